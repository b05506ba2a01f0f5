package push

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// newSlowRig returns a wide rig in which locks usually live for so long that they are left alone for maxAge.
func newSlowRig(stores int) *rig {
	r := newWideRig(stores)
	for r.Age() < maxAge {
		r.Ended(maxAge)
		r.tick()
	}
	return r
}

// greatestLag runs for d with every call answered at once, and so far behind the fence.
func (r *rig) greatestLag(d, leeway time.Duration, of ...held) (worst time.Duration) {
	for end := r.now + d; r.now < end; {
		r.Ended(maxAge)
		calls := r.tick().Calls
		for _, h := range of {
			worst = max(worst, r.lag(h))
		}
		for _, call := range calls {
			r.answer(call, txn.Status{MinCommit: r.fence.Add(-leeway)})
		}
	}
	return worst
}

// A request that meets a lock has it pushed, and a lock from a slow range is applied after younger ones.
func TestALockThatIsFarBehindDoesNotWaitForAnEarlierOneThatIsNot(t *testing.T) {
	r := newSlowRig(1)
	first, second := r.lock(1, primaryOn(1)), r.lock(2, primaryOn(1))
	r.fence = r.fence.Add(farBehind / 2)
	first.Learn(txn.Status{MinCommit: r.fence})
	if worst := r.greatestLag(time.Second, 0, second); worst > farBehind+tickInterval {
		t.Fatalf("it was %s behind", worst)
	}
}

func TestALockThatAPushLeavesAlmostFarBehindDoesNotWaitForARotation(t *testing.T) {
	r := newSlowRig(1)
	if worst := r.greatestLag(3*time.Second, farBehind-2*tickInterval, r.lock(1, primaryOn(1))); worst > farBehind+tickInterval {
		t.Fatalf("it was %s behind", worst)
	}
}

func TestAnOverloadedStorePushesEarlierByAllOfItsHaste(t *testing.T) {
	r := newSlowRig(1)
	lock := r.lock(1, primaryOn(1))
	for range 100 {
		r.Delayed(maxHaste)
		if worst := r.greatestLag(tickInterval, 0, lock); worst > farBehind-maxHaste+2*tickInterval {
			t.Fatalf("it was %s behind", worst)
		}
	}
}

func TestASlowTickPushesAsManyThatAreFarBehindAsTheTicksThatItStandsFor(t *testing.T) {
	const crowd, slowTick = 4096, 100 * time.Millisecond
	r := newSlowRig(1)
	var all []held
	for i := range crowd {
		all = append(all, r.lock(timestamp.TS(1+i), primaryOn(1)))
	}
	r.greatestLag(2*time.Second, time.Second)
	r.now, r.fence = r.now+slowTick-tickInterval, r.fence.Add(slowTick-tickInterval)
	r.greatestLag(tickInterval, time.Second)
	for _, h := range all {
		if r.lag(h) > time.Second {
			t.Fatalf("one is %s behind", r.lag(h))
		}
	}
}

func TestQuickCallsToOtherStoresDoNotHideASlowOne(t *testing.T) {
	const slowCall = 300 * time.Millisecond
	r := newSlowRig(2)
	r.lock(1, primaryOn(1))
	slow := r.nextCall(t)
	quick := r.lock(2, primaryOn(2))
	for r.now-slow.sentAt < slowCall {
		r.Ended(maxAge)
		r.tick()
	}
	r.answer(slow, txn.Status{MinCommit: r.fence})
	for range 10 {
		r.Hurry(quick.Holder)
		r.greatestLag(tickInterval, 0)
	}
	if got := r.age.patience(); got > maxAge/2 {
		t.Fatalf("a lock is left alone for %s", got)
	}
	if r.greatestLag(5*time.Second, 0); r.age.patience() != maxAge {
		t.Fatalf("long afterwards, a lock is left alone for only %s", r.age.patience())
	}
}

func TestLocksThatHaveGoneAreForgottenWhileTheFenceStandsStill(t *testing.T) {
	const each = 2000
	r := newSlowRig(1)
	for range 20 {
		var all []held
		for i := range each {
			all = append(all, r.lock(timestamp.TS(1+i), primaryOn(1)))
		}
		r.Ended(maxAge)
		r.now += minAge
		r.Tick(r.fence, r.now)
		for _, h := range all {
			h.end()
		}
	}
	if r.behind.Len() > maxPushes+3*each {
		t.Fatalf("it remembers %d", r.behind.Len())
	}
}
