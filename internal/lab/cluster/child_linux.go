package cluster

import "syscall"

// childAttributes makes a node die with its parent, and keeps a terminal's
// Ctrl-C from reaching it before the parent has chosen an order of stopping.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
