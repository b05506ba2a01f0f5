package placement

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAStoreThatIsShortOfRoomIsGivenNoReplica(t *testing.T) {
	w := newWorld(t, 200, 1, 1, 1, 1, 1)
	w.add(1, "new")
	const short = 6
	w.stores[short-1].ShortOfRoom = true
	w.settle() // Balance would fill it.
	w.set(false, 1)
	w.settle() // So would repair.
	if lost, given := len(w.dir.Store(1).Ranges), len(w.dir.Store(short).Ranges); lost > 0 || given > 0 {
		t.Fatalf("%d replicas were not repaired, and %d were given to the store", lost, given)
	}
	r := w.dir.ByID(1)
	if _, err := w.planner.Move(r, 0, short); err == nil || !strings.Contains(err.Error(), "short of room") {
		t.Errorf("a move to it gives %v", err)
	}
	if task, err := w.planner.Move(r, 0, 0); err != nil || task.Goal.Voters.Has(short) {
		t.Errorf("a move to any store gives %+v, %v", task, err)
	}
	for _, chunk := range w.planner.Scatter([]Cut{{Range: r, Starts: [][]byte{nil, []byte("0"), []byte("00")}}})[0] {
		if chunk.Voters.Has(short) {
			t.Error("ranges are scattered to it")
		}
	}
}

func TestLeadersLeaveAFullStoreUnlessAllAreFull(t *testing.T) {
	w := newWorld(t, 30, 1, 1, 1)
	fill := func(id int) {
		w.stores[id-1].ShortOfRoom, w.stores[id-1].Full = true, true
	}
	fill(1)
	if w.settle(); w.dir.Store(1).Leaders > 0 {
		t.Errorf("it still leads %d ranges", w.dir.Store(1).Leaders)
	}
	fill(2)
	fill(3)
	if w.settle(); w.moves+w.transfers > 0 {
		t.Errorf("with all full, there were %d moves and %d transfers", w.moves, w.transfers)
	}
}

// A damaged store gives up its data only once its ranges have undamaged leaders.
func TestLeadersLeaveDamagedStoresUnlessAllAreDamaged(t *testing.T) {
	w := newWorld(t, 30, 1, 1, 1)
	w.stores[0].Damaged, w.stores[1].Damaged = true, true
	if w.settle(); w.dir.Store(3).Leaders != 30 {
		t.Errorf("the undamaged store leads %d ranges of 30", w.dir.Store(3).Leaders)
	}
	w.stores[2].Damaged = true
	if w.settle(); w.moves+w.transfers > 0 {
		t.Errorf("with all damaged, there were %d moves and %d transfers", w.moves, w.transfers)
	}
}

// The runbook's cure for three damaged stores is to move each of their ranges to a fourth.
func TestBalanceMovesNoRangeToADamagedStore(t *testing.T) {
	w := newWorld(t, 30, 1, 1, 1)
	w.add(1, "spare")
	w.stores[3].Damaged = true
	if w.settle(); w.dir.Store(4).Replicas() > 0 {
		t.Errorf("a damaged store was given %d ranges", w.dir.Store(4).Replicas())
	}
}

func TestBalanceAsksNoDamagedLeaderForASnapshot(t *testing.T) {
	w := newWorld(t, 30, 1, 1, 1)
	for i := range w.stores {
		w.stores[i].Damaged = true
	}
	w.add(1, "spare")
	if w.settle(); w.moves > 0 {
		t.Errorf("there were %d moves", w.moves)
	}
}

func TestARangeIsSplitForAStoreThatCannotCopyItOnlyAsThatStoreSawIt(t *testing.T) {
	w := newWorld(t, 2, 1, 1, 1)
	w.settle()
	r := w.dir.ByID(1)
	for _, version := range []uint64{r.Version - 1, r.Version} {
		w.stores[0].Unwieldy = []*pb.Range{{Id: r.Id, Version: version}}
		w.planner.Observe(w.now, w.stores)
		if tasks := w.planner.Upkeep(); (len(tasks) == 1 && tasks[0].Reason == SplitBySize) != (version == r.Version) {
			t.Errorf("a store that saw version %d of %v leads to %v", version, r, tasks)
		}
	}
}
