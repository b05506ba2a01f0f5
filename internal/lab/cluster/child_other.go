//go:build !linux

package cluster

import "syscall"

// childAttributes leaves a node in its parent's process group, the nearest
// that other systems come to ending it with its parent.
func childAttributes() *syscall.SysProcAttr { return nil }

// stopped takes a signal to act at once.
func stopped(int) bool { return true }
