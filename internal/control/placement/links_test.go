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

func TestAStoreThatIsCutOffFromAllItsPeersIsReplacedUntilItHearsOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 100, 1, 1, 1, 1, 1)
	w.settle()
	cut := func(suspected func(a, b uint64) bool, lasts time.Duration) (replicas int) {
		for i := range w.stores {
			s := &w.stores[i]
			s.Peers = nil
			for peer := uint64(1); peer <= 5; peer++ {
				if peer != s.Id {
					s.Peers = append(s.Peers, &pb.PeerStats{StoreId: peer, Suspected: suspected(s.Id, peer)})
				}
			}
		}
		for range lasts / time.Second {
			w.tick()
		}
		return w.dir.Store(1).Replicas()
	}
	alone := func(a, b uint64) bool { return a == 1 || b == 1 }
	had := w.dir.Store(1).Replicas()
	if cut(func(uint64, uint64) bool { return true }, time.Minute) != had {
		t.Error("no store heard any other, and one was blamed")
	}
	if cut(func(a, b uint64) bool { return alone(a, b) && a+b > 3 }, time.Minute) != had {
		t.Error("a store that hears a peer was replaced")
	}
	if cut(alone, DefaultRepairAfter/2) != had {
		t.Error("the store was replaced before its time")
	}
	if left := cut(alone, 2*brokenFor); left > 0 {
		t.Errorf("%d ranges count on a store that none of their others can reach", left)
	}
	if cut(func(uint64, uint64) bool { return false }, 5*time.Minute) == 0 {
		t.Error("the store is given nothing after its links are mended")
	}
}

func TestAStoreThatKeepsRestartingIsReplacedUnlessAnotherDoesToo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 100, 1, 1, 1, 1, 1)
	w.settle()
	after := func(d time.Duration) (replicas int) {
		for range d / time.Second {
			w.tick()
		}
		return w.dir.Store(1).Replicas()
	}
	had := w.dir.Store(1).Replicas()
	w.stores[0].LoopingSince, w.stores[1].LoopingSince = w.now, w.now
	if after(2*minCrashLoop) != had {
		t.Error("a range that may be crashing its stores was moved to others")
	}
	w.stores[0].LoopingSince, w.stores[1].LoopingSince = w.now, time.Time{}
	if after(minCrashLoop/2) != had {
		t.Error("the store was replaced before its time")
	}
	if left := after(minCrashLoop); left > 0 {
		t.Errorf("%d ranges count on a store that keeps restarting", left)
	}
	if w.stores[0].LoopingSince = (time.Time{}); after(5*time.Minute) == 0 {
		t.Error("the store is given nothing once it stays up")
	}
}
