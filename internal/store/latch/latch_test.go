package latch

import (
	"strings"
	"testing"
)

// A rig's requests are names.
type rig struct {
	Table[string]
	woken []string
}

func (r *rig) wake(name string) { r.woken = append(r.woken, name) }

func (r *rig) hasWoken(t *testing.T, want string) {
	t.Helper()
	if got := strings.Join(r.woken, " "); got != want {
		t.Fatalf("woke %q, want %q", got, want)
	}
	r.woken = nil
}

var a, b = On([]byte("a"), 0), On([]byte("b"), 0)

func TestALatchIsOnOneKeyForOneOwner(t *testing.T) {
	var r rig
	r.Acquire(a.For(7))
	if !r.Held(On([]byte("a"), 7)) || r.Held(a) || r.Held(a.For(8)) || r.Held(b.For(7)) {
		t.Fatalf("%v are held", r.held)
	}
}

func TestTheLastReleaseWakesItsOwnWaitersInOrder(t *testing.T) {
	var r rig
	r.Wait("early", a, 100) // The latch is not held yet.
	r.Acquire(a)
	r.Acquire(a)
	r.Wait("other", b, 100)
	r.Wait("late", a, 100)
	r.Release(a, r.wake)
	r.hasWoken(t, "")
	r.Release(a, r.wake)
	r.hasWoken(t, "early late")
	if r.Held(a) {
		t.Fatal("it is still held")
	}
}

func TestAWaiterIsWokenOnceAndThenForgotten(t *testing.T) {
	var r rig
	r.Acquire(a)
	r.Wait("patient", a, 20)
	r.Wait("hasty", a, 10)
	r.Wait("lonely", b, 20)
	r.Expire(9, r.wake)
	r.hasWoken(t, "")
	r.Expire(10, r.wake)
	r.hasWoken(t, "hasty")
	r.Release(a, r.wake)
	r.hasWoken(t, "patient")
	r.Expire(20, r.wake)
	r.hasWoken(t, "lonely")
	if len(r.held)+len(r.byLatch)+len(r.all) > 0 {
		t.Fatalf("it still has %+v", r.Table)
	}
}
