//go:build !linux

package bench

import "errors"

func trimPageCache(int, string, int64) (int64, error) { return 0, errors.New("that takes Linux") }
