//go:build !linux

package scan

import "time"

// Work runs f, and takes all of its time for time on a core.
func Work(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}

// offCore runs f, and takes all of its time for waiting.
func offCore(f func()) time.Duration { return Work(f) }
