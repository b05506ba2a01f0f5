package cluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// childAttributes makes a node die with its parent, and keeps a terminal's
// Ctrl-C from reaching it before the parent has chosen an order of stopping.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// stopped reports whether a signal has stopped every thread of a child, or the child is gone.
func stopped(pid int) bool {
	var info unix.Siginfo
	return unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil) != nil || info.Signo != 0
}
