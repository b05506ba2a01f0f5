//go:build race

package sink

import "runtime"

// With several threads, the race detector itself sometimes fails a check of its own in these tests' bubbles of synctest.
// It finds races by their order and not by their timing, so one thread serves it. Without it, the tests use all.
func init() { runtime.GOMAXPROCS(1) }
