package placement

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestRepairGoesRoundABrokenLink(t *testing.T) {
	t.Parallel()
	// With four racks, the two ends of the link are needed in every range.
	for _, racks := range [][]int{{1, 1, 1, 1, 1}, {1, 1, 1, 1}} {
		w := newWorld(t, 100, racks...)
		w.settle()
		w.stores[0].Peers = []*pb.PeerStats{{StoreId: 2, Suspected: true}}
		w.set(false, 3)
		w.stores[2].Since = w.now.Add(-time.Hour)
		var stuck []*Task
		for range 200 {
			w.now = w.now.Add(time.Second)
			w.planner.Observe(w.now, w.stores)
			stuck = slices.DeleteFunc(stuck, func(task *Task) bool {
				outdated := w.planner.Outdated(task)
				if outdated {
					w.planner.End(task, context.Canceled)
				}
				return outdated
			})
			for _, task := range w.planner.Upkeep() {
				r := w.dir.ByID(task.Ranges[0].Id)
				if far := 3 - r.Leader; r.Leader <= 2 && task.Goal.Voters.Has(far) && !r.VoterOn(far) {
					stuck = append(stuck, task)
					continue
				}
				w.carryOut(task)
				w.planner.End(task, nil)
			}
		}
		if left := w.dir.Store(3).Replicas(); left > 0 {
			t.Errorf("of %d stores, the lost one still has %d replicas", len(racks), left)
		}
	}
}

func TestALinkIsBrokenOnlyAfterALastingSilence(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, 1, 1)
	for i, step := range []struct {
		peers  []*pb.PeerStats
		lasts  time.Duration
		broken bool
	}{
		{[]*pb.PeerStats{{StoreId: 2, Suspected: true}}, brokenAfter / 2, false},
		{nil, brokenAfter, false},
		{[]*pb.PeerStats{{StoreId: 2, Suspected: true}}, brokenAfter / 2, false},
		{[]*pb.PeerStats{{StoreId: 2, Suspected: true}}, brokenAfter, true},
		{nil, brokenFor / 2, true},
		{[]*pb.PeerStats{{StoreId: 2}}, time.Second, false},
		{[]*pb.PeerStats{{StoreId: 2, Suspected: true}}, 2 * brokenAfter, true},
		{nil, brokenFor, false},
	} {
		w.stores[0].Peers = step.peers
		for range step.lasts / time.Second {
			w.tick()
		}
		if got := w.planner.broken(2, 1); got != step.broken {
			t.Errorf("after step %d, broken is %t", i, got)
		}
	}
}
