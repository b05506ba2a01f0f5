package store

import (
	"syscall"
	"time"
)

// timerSlack is how much later the kernel may end each of the process's sleeps. Its default is 50 µs.
const timerSlack = 200 * time.Microsecond

// relaxTimers makes the Go runtime wake fewer threads. Its monitor polls less often, and an idle thread
// naps longer before it steals a goroutine that has just become ready. See journal/cheap-steps.md.
func relaxTimers() {
	// New threads inherit the setting. It only saves CPU, so a failure, as in a build with cgo, does no harm.
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
