//go:build !linux

package fault

import (
	"errors"
	"net"
)

var errNeedsLinux = errors.New("this fault needs Linux")

func diallingSocket(net.Conn) (string, error) { return "", errNeedsLinux }
func holds(int, string) bool                  { return false }
func limitFiles(int, uint64) error            { return errNeedsLinux }
