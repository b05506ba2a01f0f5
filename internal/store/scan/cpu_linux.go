package scan

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Work runs f, and returns its time on a core.
func Work(f func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := coreTime()
	f()
	return coreTime() - before
}

// offCore runs f, and returns how long it has waited.
func offCore(f func()) time.Duration {
	began := time.Now()
	worked := Work(f)
	return time.Since(began) - worked
}

// coreTime returns how long the thread has been on a core.
func coreTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Every Linux has this clock.
	return time.Duration(t.Nano())
}
