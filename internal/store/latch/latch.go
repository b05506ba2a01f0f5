// Package latch keeps conflicting commands apart while their effects go through Raft,
// and holds the requests that wait for a latch, for a lock or for a time.
//
// A latch is on a key, for an owner. A request waits for one latch, and is woken only
// when that is released or its time is up. So the work is in proportion to the releases,
// and not to the number of requests that wait.
//
// The package has no goroutines or clock, and is not safe for concurrent use.
package latch

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// seed keeps clients from choosing keys whose hashes collide. A collision can only make
// a request wait for no reason, so nothing else depends on it.
var seed = maphash.MakeSeed()

// An ID names a latch.
type ID struct {
	key   uint64
	owner timestamp.TS
}

// On returns the latch on key for the transaction that began at owner, or for all if that is zero.
func On(key []byte, owner timestamp.TS) ID { return ID{maphash.Bytes(seed, key), owner} }

// For returns the latch on the same key for another owner.
func (id ID) For(owner timestamp.TS) ID { return ID{id.key, owner} }

type waiter[T any] struct {
	request T
	latch   ID
	until   time.Duration
	woken   bool
}

// A Table is the latches of one store. The zero value is ready to use.
type Table[T any] struct {
	held    map[ID]int
	byLatch map[ID][]*waiter[T]
	all     []*waiter[T] // Among them some that were woken since the last Expire.
}

// Held reports whether a latch is held.
func (t *Table[T]) Held(id ID) bool { return t.held[id] > 0 }

// Acquire takes a latch. The caller has made sure that it conflicts with nobody.
func (t *Table[T]) Acquire(id ID) {
	if t.held == nil {
		t.held = map[ID]int{}
	}
	t.held[id]++
}

// Release gives a latch back, and wakes those who waited for it, in the order in which they came.
func (t *Table[T]) Release(id ID, wake func(T)) {
	if n := t.held[id]; n > 1 {
		t.held[id] = n - 1
		return
	}
	delete(t.held, id)
	waiters := t.byLatch[id]
	delete(t.byLatch, id)
	for _, w := range waiters {
		w.woken = true
		wake(w.request)
	}
}

// Wait holds a request until a latch is next released, or until a time. The latch need
// not be held yet: a lock is waited for by the latch of its commit or rollback.
func (t *Table[T]) Wait(request T, id ID, until time.Duration) {
	if t.byLatch == nil {
		t.byLatch = map[ID][]*waiter[T]{}
	}
	w := &waiter[T]{request: request, latch: id, until: until}
	t.byLatch[id], t.all = append(t.byLatch[id], w), append(t.all, w)
}

// Expire wakes the requests whose time has come.
func (t *Table[T]) Expire(now time.Duration, wake func(T)) {
	woken := func(w *waiter[T]) bool { return w.woken }
	thinned := map[ID]bool{}
	for _, w := range t.all {
		if !w.woken && w.until <= now {
			w.woken, thinned[w.latch] = true, true
			wake(w.request)
		}
	}
	t.all = slices.DeleteFunc(t.all, woken)
	for id := range thinned {
		t.byLatch[id] = slices.DeleteFunc(t.byLatch[id], woken)
		if len(t.byLatch[id]) == 0 {
			delete(t.byLatch, id)
		}
	}
}

// Awaited reports whether any request waits for a latch.
func (t *Table[T]) Awaited(id ID) bool { return len(t.byLatch[id]) > 0 }

// AnyWaiting reports whether any request waits.
func (t *Table[T]) AnyWaiting() bool { return len(t.byLatch) > 0 }
