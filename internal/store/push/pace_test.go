package push

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// primaryOn returns a key that is led by that store, in a rig from newWideRig.
func primaryOn(store int) string { return fmt.Sprintf("%04d", store) }

// newWideRig returns a rig whose primaries are led by stores 1 to n.
func newWideRig(n int) *rig {
	r := newRig()
	for store := 1; store <= n; store++ {
		r.Located([]*pb.RangeState{route(primaryOn(store), primaryOn(store+1), uint64(store))})
	}
	return r
}

// answerAll is a tick in which every store answers at once.
func (r *rig) answerAll() (calls, pushes int) {
	for _, call := range r.tick().Calls {
		calls, pushes = calls+1, pushes+len(call.Pushes)
		r.answer(call, txn.Status{MinCommit: r.fence})
	}
	return calls, pushes
}

func TestPushesAndCallsAreRareHoweverLongLocksUsuallyLive(t *testing.T) {
	const stores, perTick, warmUp, ticks = 400, 25, 100, 600
	for _, millis := range []int{20, 50, 100, 200, 400} {
		usual := time.Duration(millis) * time.Millisecond
		type life struct {
			held
			began, lasts time.Duration
		}
		r, random := newWideRig(stores), rand.New(rand.NewPCG(1, 1))
		var live []life
		var calls, pushes int
		for tick := range timestamp.TS(warmUp + ticks) {
			for i := range timestamp.TS(perTick) {
				// Most live about as long as is usual, and one in a hundred three times as long.
				lasts := usual/2 + time.Duration(random.Int64N(int64(usual)))
				if random.IntN(100) == 0 {
					lasts = 3 * usual
				}
				live = append(live, life{r.lock(1+tick*perTick+i, primaryOn(1+random.IntN(stores))), r.now, lasts})
			}
			live = slices.DeleteFunc(live, func(l life) bool {
				if r.now-l.began >= l.lasts {
					l.end()
					r.Ended(l.lasts)
				}
				return l.Range() == 0
			})
			if c, p := r.answerAll(); tick >= warmUp {
				calls, pushes = calls+c, pushes+p
			}
		}
		if limit := perTick * ticks / 50; pushes > limit || calls > limit {
			t.Errorf("with lives of %s, %d locks cost %d pushes in %d calls", usual, perTick*ticks, pushes, calls)
		}
	}
}

// Promise 12 allows two seconds. The primary's leader holds back a quarter of the age for
// the client, and the rest of the way to a consumer needs some time too.
func TestOldTransactionsKeepThePromiseWithinTheRationOfCalls(t *testing.T) {
	const promise, restOfTheWay = 2 * time.Second, 100 * time.Millisecond
	for _, c := range []struct {
		stores, old int
		usual       time.Duration
	}{
		{400, 100_000, 0}, {1000, 100_000, 0}, {400, 100_000, time.Second}, {1000, 100_000, time.Second}, {1000, 1000, 0}, {1000, 1000, time.Second},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			r, random := newWideRig(c.stores), rand.New(rand.NewPCG(1, 1))
			var all []held
			var worst time.Duration
			mostCalls := 0
			for r.now < 6*time.Second {
				for range minLives {
					r.Ended(c.usual)
				}
				// They come in half a second, once the age has settled.
				for n := 0; r.now > period && n < c.old/25 && len(all) < c.old; n++ {
					all = append(all, r.lock(timestamp.TS(1+len(all)), primaryOn(1+random.IntN(c.stores))))
				}
				for _, h := range all {
					worst = max(worst, r.lag(h)+tickInterval)
				}
				calls, _ := r.answerAll()
				if ration := 1 + int(callsPerAge*tickInterval/r.Age()) + c.stores/maxWaitTicks; calls > ration {
					t.Fatalf("at %s a tick made %d calls, and the ration is %d", r.now, calls, ration)
				}
				mostCalls = max(mostCalls, calls)
			}
			t.Logf("at most %d calls in a tick, and %s behind", mostCalls, worst)
			if worst+r.Age()/4+restOfTheWay > promise {
				t.Errorf("a lock was %s behind, at an age of %s", worst, r.Age())
			}
		})
	}
}

func TestInheritedLocksGoAheadOfTheStoresThatWaitForACall(t *testing.T) {
	const stores = 400
	for name, store := range map[string]int{"an idle store": stores + 1, "a store that is waiting": 0} {
		r := newWideRig(stores + 1)
		for i := range stores {
			r.lock(timestamp.TS(100+i), primaryOn(1+i))
		}
		for r.now < time.Second {
			r.answerAll()
		}
		if store == 0 {
			store = int(r.ready[len(r.ready)-1].store)
		}
		h := newRig().lock(7, primaryOn(store))
		h.Tracked = false
		r.Inherit([]*txn.Holder{h.Holder})
		if first := r.tick().Calls[0]; !slices.ContainsFunc(first.Pushes, func(p txn.Push) bool { return p.ID == h.ID }) {
			t.Errorf("with its primary on %s, the first call has only %v", name, first.Pushes)
		}
	}
}

// The lock's own round of Raft may have been slow, and a starved store's ticks understate the time.
func TestALockThatIsFarBehindIsPushedHoweverLongLocksUsuallyLive(t *testing.T) {
	r := newWideRig(1)
	for r.Age() < maxAge {
		r.Ended(maxAge)
		r.tick()
	}
	h := r.lock(1, primaryOn(1))
	r.fence = r.fence.Add(farBehind)
	for range 2 * minAge / tickInterval {
		r.answerAll()
	}
	if r.lag(h) > farBehind {
		t.Fatalf("it is %s behind", r.lag(h))
	}
}

func TestSlowCallsMakePushesBeginSooner(t *testing.T) {
	const callTime, leeway = 400 * time.Millisecond, maxAge / 4
	r := newWideRig(1)
	var all []held
	var sent *Call
	var worst time.Duration
	for r.now < 10*time.Second {
		r.Ended(maxAge)
		if sent != nil && r.now-sent.sentAt >= callTime {
			r.answer(sent, txn.Status{MinCommit: sent.fence.Add(-leeway)})
			sent = nil
		}
		for _, sent = range r.tick().Calls {
		}
		all = append(all, r.lock(timestamp.TS(1+len(all)), primaryOn(1)))
		if r.now > 5*time.Second {
			for _, h := range all {
				worst = max(worst, r.lag(h))
			}
		}
	}
	if worst > leeway+3*(callTime+tickInterval) { // It just misses one call, waits for the next, and the last answer was that old.
		t.Fatalf("a lock was %s behind", worst)
	}
}
