package push

import (
	"fmt"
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

func TestAStoreBeyondItsShareOfLookUpsWaitsButNotForLong(t *testing.T) {
	const locks = maxPushes + 100
	for stores, least := range map[int]time.Duration{3: 0, 400: maxLocateWait, 1000: maxLocateWait} {
		_, few := locateAll(stores, 1, 1)
		if _, many := locateAll(stores, locks, locks); many-few < least || many-few > least+100*time.Millisecond {
			t.Errorf("among %d stores, one primary was sought after %s, and the last of %d after %s", stores, few, locks, many)
		}
	}
}
