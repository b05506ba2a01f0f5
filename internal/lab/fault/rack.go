package fault

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
)

// RackLoss is the fault that needs stores in at least three racks, and Plan.Clients.
const RackLoss = "rack-loss"

// Moves and merges go on for this long before a rack is lost, so that it finds them at every step.
const minChurn, maxChurn = 500 * time.Millisecond, 2 * time.Second

// Clients are what the loss of a rack asks of those who use the cluster. Each method that
// waits gives up in the end, and records whether it had to.
type Clients interface {
	// Churn moves, merges and splits ranges as fast as it can until ctx ends.
	Churn(ctx context.Context)
	// Await repeats an attempt until it succeeds, and reports whether it did.
	Await(what string, attempt func(context.Context) error) bool
	// AwaitCheckpoint waits for the checkpoint to pass a fresh timestamp.
	AwaitCheckpoint(what string) bool
}

// rackLoss kills or freezes all the stores of a rack amid moves and merges, and keeps
// them away until the checkpoint has gone on without them. One time in three their disks
// never return. No other fault is in force, so every range must still have a quorum.
func (t *turn) rackLoss() error {
	rack, way := t.pickOf(cluster.Store).Rack, []string{"killed", "frozen"}[t.IntN(2)]
	forGood := t.IntN(3) == 0
	nodes := t.unspared(slices.DeleteFunc(t.ofRole(cluster.Store), func(v *victim) bool { return v.Rack != rack })...)
	if !t.awaitThreeRacks() {
		return nil
	}
	stop, await := t.beginChurn()
	defer await()
	defer stop()

	return t.own(nodes, func() (err error) {
		lost := time.Now()
		for _, v := range nodes {
			v.BeginPause() // Also before a kill, so that all fall silent in the same moment.
			defer v.Resume()
		}
		if way == "killed" {
			killTogether(nodes)
		}
		if t.Clients.AwaitCheckpoint("the checkpoint goes on without rack " + rack) {
			t.did("%s %s, and the checkpoint passed that after %.1fs", rack, way, time.Since(lost).Seconds())
		} else {
			t.did("%s %s, and the checkpoint stood", rack, way)
		}
		if !forGood {
			t.last()
			return nil
		}
		stop()
		t.Clients.Await("the replicas of rack "+rack+" are replaced", t.replaced(rack))
		t.detail += "; its disks never returned"
		killTogether(nodes)
		for _, v := range nodes {
			err = errors.Join(err, os.RemoveAll(v.Dir))
		}
		return err
	})
}

// beginChurn returns once moves and merges have gone on for a while.
func (t *turn) beginChurn() (stop, await func()) {
	var churn sync.WaitGroup
	churning, stop := context.WithCancel(t.ctx)
	churn.Go(func() { t.Clients.Churn(churning) })
	sleep.For(t.ctx, t.between(minChurn, maxChurn))
	return stop, churn.Wait
}

// replaced returns an attempt that succeeds once all ranges are whole without a rack.
func (t *turn) replaced(rack string) func(context.Context) error {
	return func(ctx context.Context) error {
		s := t.status(ctx)
		if !s.Ready || slices.ContainsFunc(s.Stores, func(store storeStatus) bool { return store.Rack == rack && store.Replicas > 0 }) {
			return errors.New("some range still has a replica there, or no leader")
		}
		return nil
	}
}

// awaitThreeRacks waits until every key has been seen at rest on three racks, since repair may
// have had only two. That need not be true of all at once: from there on, no move may depend on a rack.
func (t *turn) awaitThreeRacks() bool {
	unseen := []span.Span{{}}
	return t.Clients.Await("every range is on three racks", func(ctx context.Context) error {
		racks := map[uint64]string{}
		for _, store := range t.status(ctx).Stores {
			racks[store.ID] = store.Rack
		}
		ranges, listed := t.ranges(ctx)
		if !listed || !t.whole(ctx, cluster.Store) {
			return errors.New("a store or a replica is missing")
		}
		var still []span.Span
		for _, r := range ranges {
			keys, on := span.Span{Start: r.Start, End: r.End}, map[string]bool{}
			for _, store := range r.Voters {
				on[racks[store]] = true
			}
			atRest := len(r.Voters) == 3 && len(on) == 3 && len(r.Learners) == 0
			if !atRest && slices.ContainsFunc(unseen, keys.Overlaps) {
				still = append(still, keys)
			}
		}
		if unseen = still; len(unseen) > 0 {
			return errors.New("some range has two replicas in one rack, or never ends its move")
		}
		return nil
	})
}

// ranges returns all ranges, as the first control node that answers lists them.
func (r *Rig) ranges(ctx context.Context) ([]adminapi.Range, bool) {
	for _, n := range r.Controls {
		var page adminapi.Ranges
		if body, ok := fetch(ctx, n, "/v1/ranges?limit=10000"); ok && json.Unmarshal(body, &page) == nil {
			return page.Ranges, !page.More
		}
	}
	return nil, false
}
