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

// A Gate makes a process's disk hang, on Linux.
type Gate struct{}

// Install always fails.
func (*Gate) Install() error { return errNeedsLinux }

// Shut does nothing.
func (*Gate) Shut(string) (reopen func()) { return func() {} }
