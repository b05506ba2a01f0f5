package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func (w *world) sharingRacks() int {
	return w.dir.CountVoters(LayoutOf(w.stores).SameRack)
}

// Store 1 is alone in its rack.
func TestNothingGivesUpARackThatIsAlive(t *testing.T) {
	t.Parallel()
	for name, afflict := range map[string]func(w *world){
		"only others hear it": func(w *world) {
			if w.up(1) {
				w.set(false, 1)
			}
			w.stores[0].Vouched, w.stores[0].CutOff = w.now, true
		},
		"it hears no peer": func(w *world) {
			for i := range w.stores {
				w.stores[i].Peers = []*pb.PeerStats{{StoreId: 3, Suspected: i == 0}, {StoreId: 5, Suspected: i == 0}}
			}
		},
		"it keeps restarting": func(w *world) { w.stores[0].LoopingSince = time.Unix(1, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 40, 1, 2, 2)
			w.stores[1].StoreInfo = &pb.StoreInfo{Id: 2, Rack: w.stores[1].Rack, State: pb.StoreInfo_STATE_DRAINING}
			for range 120 {
				afflict(w)
				w.tick()
			}
			all := slices.Collect(w.dir.Overlapping(span.Span{}))
			for i, r := range all[1:] {
				if task, err := w.planner.Move(r, 1, 0); err == nil {
					w.carryOut(task)
				}
				if task, err := w.planner.Merge(all[i], r); err == nil {
					w.carryOut(task)
				}
			}
			if sharing, undrained := w.sharingRacks(), w.dir.Store(2).Replicas(); sharing+undrained > 0 {
				t.Errorf("%d ranges have two replicas in one rack, and the draining store keeps %d", sharing, undrained)
			}
			if led := w.dir.Store(1).Leaders; led > 0 {
				t.Errorf("the store still leads %d ranges", led)
			}
			w.stores[0].CutOff = false
			w.set(false, 1)
			if w.settle(); w.dir.Store(1).Replicas() > 0 {
				t.Error("the rack is not replaced once it is dead")
			}
		})
	}
}

func TestARepairIsRefusedOnceTheRackThatItLeavesIsBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1, 2, 2)
	w.set(false, 1)
	w.now = w.now.Add(DefaultRepairAfter)
	w.planner.Observe(w.now, w.stores)
	r, voters := w.dir.ByID(1), w.planner.Upkeep()[0].Goal.Voters
	if err := w.planner.CheckRacks(r, voters[:]); err != nil {
		t.Errorf("with the rack dead: %v", err)
	}
	w.set(true, 1)
	if w.planner.Observe(w.now, w.stores); w.planner.CheckRacks(r, voters[:]) == nil {
		t.Errorf("the range may still move to %v", voters)
	}
}
