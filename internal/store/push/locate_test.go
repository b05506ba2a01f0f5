package push

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// locateAll gives a store some orphaned locks, whose primaries lie in so many ranges that it does not know.
// It returns how many keys control was asked for, and how long it took until each range had been.
func locateAll(stores, locks, ranges int) (asked int, took time.Duration) {
	r := newRig()
	r.routes.Clear()
	r.SetClusterSize(stores)
	for i := range locks {
		r.lock(r.fence-timestamp.TS(i), fmt.Sprintf("%06d", i%ranges))
	}
	for found := map[string]bool{}; len(found) < ranges && r.now < time.Minute; {
		r.now, r.fence = r.now+tickInterval, r.fence.Add(tickInterval)
		work := r.Tick(r.fence, r.now)
		calls := append(r.followed, work.Calls...)
		r.followed = nil
		for _, call := range calls {
			r.answer(call, txn.Status{MinCommit: r.fence})
		}
		var states []*pb.RangeState
		for _, key := range work.Locate {
			found[string(key)] = true
			states = append(states, &pb.RangeState{Range: &pb.Range{Start: key, End: fmt.Appendf(nil, "%s~", key)}, Leader: near})
		}
		asked += len(states)
		r.Located(states)
	}
	return asked, r.now
}

func TestAStoreAsksControlForEachPrimaryOnce(t *testing.T) {
	if asked, _ := locateAll(400, 1000, 10); asked != 10 {
		t.Errorf("control was asked for %d keys, want 10", asked)
	}
}

func TestAStoreFindsThousandsOfPrimariesSoonIfControlIsQuick(t *testing.T) {
	const locks = maxPushes + 100
	for stores, most := range map[int]time.Duration{3: 100 * time.Millisecond, 400: 600 * time.Millisecond, 1000: 600 * time.Millisecond} {
		_, few := locateAll(stores, 1, 1)
		if _, many := locateAll(stores, locks, locks); many-few > most {
			t.Errorf("among %d stores, one primary was sought after %s, and the last of %d after %s", stores, few, locks, many)
		}
	}
}

// Four hundred such stores have thousands of parts in doubt, and control has one core for them all.
// When each asked for all its keys at once, no answer ever came in time, and the cluster never committed again.
func TestAStoreAsksAStarvedControlForNoMoreThanItAnswersSoon(t *testing.T) {
	const stores, questions, perKey = 400, 3000, 400 * 5 * time.Microsecond
	r := newRig()
	r.routes.Clear()
	r.SetClusterSize(stores)
	answered := make([]bool, questions)
	var states []*pb.RangeState
	var dueAt time.Duration
	do := func(work Work) {
		for _, call := range work.Calls {
			r.answer(call, txn.Status{MinCommit: timestamp.Max, Decided: true})
		}
		for _, key := range work.Locate {
			states = append(states, &pb.RangeState{Range: &pb.Range{Start: key, End: fmt.Appendf(nil, "%s~", key)}, Leader: near})
			if dueAt = r.now + time.Duration(len(states))*perKey; dueAt > r.now+time.Second {
				t.Fatalf("it has asked for %d keys at once", len(work.Locate))
			}
		}
	}
	for ; slices.Contains(answered, false); r.now += tickInterval {
		if r.now > 3*questions*perKey/2 {
			t.Fatalf("after %s, questions are still open", r.now)
		}
		if len(states) > 0 && r.now >= dueAt {
			r.Located(states)
			states = nil
		}
		for i := range answered {
			if !answered[i] && r.now%(5*tickInterval) == 0 {
				r.Ask(txn.ID{Start: 1, Primary: fmt.Sprintf("%06d", i)}, func(s txn.Status) { answered[i] = answered[i] || s.Decided })
			}
		}
		do(r.Tick(r.fence, r.now))
		do(r.Flush())
	}
}
