package placement

import "testing"

func (w *world) fill(ids ...int) {
	for _, id := range ids {
		w.stores[id-1].ShortOfRoom, w.stores[id-1].Full = true, true
	}
}

func TestStoresThatAreAddedRelieveFullOnes(t *testing.T) {
	t.Parallel()
	for _, perRack := range []int{1, 10} { // The larger cluster may not use every copyset.
		w := newWorld(t, 30*perRack, perRack, perRack, perRack)
		w.settle()
		old := len(w.stores)
		for id := range old {
			w.fill(id + 1)
		}
		for _, rack := range []string{"0", "1", "2"} {
			w.add(perRack, rack)
		}
		w.settle()
		for id := range uint64(old) {
			if left := w.dir.Store(id + 1).Replicas(); left > 24 {
				t.Errorf("full store %d of %d still has %d of its 30 replicas", id+1, old, left)
			}
		}
	}
}

func TestAStoreThatIsAddedRelievesTheOnlyFullOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30, 1, 1, 1)
	w.fill(1)
	w.add(1, "0")
	if w.settle(); w.moves != 30 || w.dir.Store(1).Replicas() > 0 || w.dir.Store(1).Leaders > 0 {
		t.Errorf("after %d moves it has %d replicas and %d leaders", w.moves, w.dir.Store(1).Replicas(), w.dir.Store(1).Leaders)
	}
}

func TestAStoreInAFourthRackRelievesThreeFullOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30, 1, 1, 1)
	w.fill(1, 2, 3)
	w.add(1, "new")
	if w.settle(); max(w.dir.Store(1).Replicas(), w.dir.Store(2).Replicas(), w.dir.Store(3).Replicas()) > 23 {
		t.Errorf("there were only %d moves", w.moves)
	}
}
