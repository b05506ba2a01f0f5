//go:build !linux

package bench

import "errors"

func divideCores(int) (confine func() error, err error) {
	return nil, errors.New("--own-cores works only on Linux")
}
