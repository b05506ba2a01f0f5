package push

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

func TestALargeClusterDoesNotPushLocksThatItsFencesMiss(t *testing.T) {
	for stores, want := range map[int]time.Duration{3: minAge, 100: minAge, 400: 300 * time.Millisecond} {
		var p Pusher
		p.SetClusterSize(stores)
		for range minLives {
			p.age.observe(0)
		}
		if p.age.tick(0, 0); p.Age() != want {
			t.Errorf("among %d stores, a lock is pushed after %s, want %s", stores, p.Age(), want)
		}
	}
}

// A push gains only what the latest fence allows, so one that came just before a fence left the checkpoint a whole gap older.
func TestAnOldLockIsPushedRightAfterEachOfALargeClustersFences(t *testing.T) {
	const gap = 200 * time.Millisecond
	r := newRig()
	r.SetClusterSize(400)
	h := r.lock(r.fence, "a")
	for r.now += tickInterval; r.now < 5*time.Second; r.now += tickInterval {
		if r.now%gap == 0 {
			r.fence = r.fence.Add(gap)
		}
		for _, call := range r.Tick(r.fence, r.now).Calls {
			r.answer(call, txn.Status{MinCommit: r.fence})
		}
		if r.now > time.Second && r.now%gap >= 2*tickInterval && r.lag(h) > 0 {
			t.Fatalf("%s after a fence, the lock is %s behind it", r.now%gap, r.lag(h))
		}
	}
}
