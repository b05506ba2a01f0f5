package store

import (
	"runtime"
	"runtime/debug"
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

// adviseHugePages asks for huge pages for the next so many bytes of the heap. The loop visits cold objects all
// over it, and with small pages most visits also miss the TLB. See journal/store-cpu.md.
//
// Go has no setting for that. But it keeps what it has mapped, and uses the lowest addresses
// first. So this takes the memory, marks it and gives it back, without ever touching it.
func adviseHugePages(bytes int64) {
	const pieceBytes = 4 << 20 // Go clears all of a piece if any of it has been used before.
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = syscall.Madvise(pieces[i], syscall.MADV_HUGEPAGE) // A kernel without huge pages refuses.
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}

// nap sleeps in the kernel. Go's timers would wake one thread only to have it wake the caller's.
// A signal may end the nap early, which does no harm. See journal/peak.md.
func nap(d time.Duration) { _ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(d))), nil) }
