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

// A lock that waited for a hot key used to hold a calm cluster's checkpoint for the whole age, though several fences had seen it.
func TestALargeClusterPushesALockSoonerOnceItHasOutlivedAGapBetweenFences(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ gap, usualLife, want time.Duration }{
		{40 * ms, 0, 160 * ms},
		{100 * ms, 0, 200 * ms},
		{200 * ms, 0, 300 * ms},
		{40 * ms, 160 * ms, 400 * ms},
	} {
		r := newRig()
		r.SetClusterSize(400)
		step := func() Work {
			if r.now += tickInterval; r.now%c.gap == 0 {
				r.fence = r.fence.Add(c.gap)
			}
			r.Ended(c.usualLife)
			return r.Tick(r.fence, r.now)
		}
		for r.now < 2*time.Second {
			step()
		}
		began := r.now
		r.lock(r.fence, "a")
		for len(step().Calls) == 0 && r.now-began < maxAge {
		}
		if got := r.now - began; got != c.want {
			t.Errorf("with fences %s apart and lives of %s, a lock is pushed after %s, want %s", c.gap, c.usualLife, got, c.want)
		}
	}
}

func TestAFewSlowCommitsRaiseALargeClustersAgeOnlyByDegrees(t *testing.T) {
	const life = 200 * time.Millisecond
	after := func(periods, lives int) time.Duration {
		var p Pusher
		p.SetClusterSize(400)
		for i := range periods {
			for range lives {
				p.Ended(life)
			}
			p.age.tick(time.Duration(i)*period, period)
		}
		return p.SeenAge()
	}
	full := time.Duration(ageFactor * float64(life))
	if few, lasting, many := after(1, minLives), after(4, minLives), after(1, sureLives); few > 2*minAge || lasting != full || many != full {
		t.Errorf("the age is %s after a few slow commits, %s once they last, and %s after many", few, lasting, many)
	}
}

func TestAFewSlowCommitsDelayASmallClustersPushesOnlyByDegrees(t *testing.T) {
	const life, full = 300 * time.Millisecond, 750 * time.Millisecond
	var p Pusher
	p.SetClusterSize(4)
	for i, want := range []time.Duration{2 * minAge, 4 * minAge, 8 * minAge, full} {
		for range minLives {
			p.Ended(life)
		}
		if p.age.tick(time.Duration(i)*period, period); p.Age() != want || p.SeenAge() != full {
			t.Errorf("after %d periods a lock is pushed at %s, want %s, and the age seen is %s", i+1, p.Age(), want, p.SeenAge())
		}
	}
}
