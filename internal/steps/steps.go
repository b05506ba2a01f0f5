// Package steps takes the place of a mutex that every call of a busy writer would have to pass.
//
// Once a goroutine has waited for a sync.Mutex for a millisecond, that is handed from one sleeper to the next, and each use costs a wake-up.
// If calls come faster than those, the sleepers' queue never ends, though the cores are idle. See journal/a-sudden-load.md.
package steps

import "sync/atomic"

// roundsInPassing is how many batches of steps a caller runs, before it leaves the rest to a new goroutine.
const roundsInPassing = 4

// A Queue runs steps one at a time, in the order of their coming. Nobody ever waits to add one. The zero value is ready for use.
type Queue struct {
	due     atomic.Pointer[step] // The latest.
	running atomic.Bool
	toClose []chan struct{}
}

type step struct {
	run  func()
	next *step
}

// Do runs f before it returns, unless another goroutine is running steps. It may also run other callers' steps.
func (q *Queue) Do(f func()) {
	mine := &step{run: f, next: q.due.Load()}
	for !q.due.CompareAndSwap(mine.next, mine) {
		mine.next = q.due.Load()
	}
	q.runDue()
}

// Await is Do, and returns once f has run. A step must not call it.
func (q *Queue) Await(f func()) {
	done := make(chan struct{})
	q.Do(func() {
		f()
		q.CloseSoon(done)
	})
	<-done
}

// CloseSoon closes c once others may run steps again, since waking a goroutine may take a system call. Only a step may call it.
func (q *Queue) CloseSoon(c chan struct{}) { q.toClose = append(q.toClose, c) }

func (q *Queue) runDue() {
	for range roundsInPassing {
		if q.due.Load() == nil || !q.running.CompareAndSwap(false, true) {
			return
		}
		var first *step
		for latest := q.due.Swap(nil); latest != nil; {
			earlier := latest.next
			latest.next, first = first, latest
			latest = earlier
		}
		for ; first != nil; first = first.next {
			first.run()
		}
		toClose := q.toClose
		q.toClose = nil
		q.running.Store(false)
		for _, c := range toClose {
			close(c)
		}
	}
	go q.runDue()
}
