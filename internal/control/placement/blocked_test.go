package placement

import (
	"strings"
	"testing"
)

func TestARepairThatCannotBeginSaysWhy(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 1, 1, 1)
	expect := func(want string) {
		t.Helper()
		w.settle()
		if got := w.planner.WhyNoRepair(); !strings.HasSuffix(got, want) || want == "" && got != "" {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	expect("")
	w.set(false, 1)
	w.stores[1].Slow = true // That is not why.
	expect("cannot leave store 1, since there is no other store: add one")
	w.stores[1].Slow = false
	w.add(1, "new")
	w.stores[3].UsedBytes, w.stores[3].RoomBytes = 1e6, 1e6
	w.setSizes(func(int) uint64 { return 1e7 })
	expect("no store can take it: stores [4] are short of room")
	w.stores[3].RoomBytes, w.stores[3].Permitted = 1e12, true
	expect("no store can take it: stores [4] are about to stop")
	w.stores[3].Permitted = false
	if expect(""); w.dir.Store(1).Replicas() > 0 {
		t.Error("the ranges were not repaired")
	}
	w.set(false, 2, 3)
	expect("since most of its stores are down")
}
