package placement

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// The third store is slow, and keeps all of its ranges in spite of its orders, as it does amid large commits.
func TestAStoreThatCaptureDoesNotHearKeepsNoRangeForALargeCommit(t *testing.T) {
	for name, c := range map[string]struct {
		heard []uint64
		keeps bool
	}{"unheard": {[]uint64{1, 2}, false}, "only slow": {[]uint64{1, 2, 3}, true}} {
		w := newWorld(t, 6, 1, 1, 1)
		var j Judge
		led, s := w.dir.Store(3).Leaders, &w.stores[2]
		var orderedAt time.Time
		for orderedAt.IsZero() || w.now.Sub(orderedAt) < time.Second {
			w.now = w.now.Add(100 * time.Millisecond)
			stats := map[uint64]*pb.StoreStats{1: {}, 2: {}, 3: {SyncDelayMicros: 1e6}}
			j.Observe(w.now, stats, &pb.CaptureState{HeardStores: c.heard})
			s.Slow, s.SlowSince, s.Unheard = j.Slow(3), j.SlowSince(3, w.now), j.Unheard(3, w.now)
			w.planner.Observe(w.now, w.stores)
			if len(w.planner.Evacuations()) > 0 {
				orderedAt = w.now
			}
			for _, task := range w.planner.Upkeep() {
				if orderedAt.IsZero() || w.now.Equal(orderedAt) {
					t.Fatalf("%s: a range is moved before the store could obey an order", name)
				}
				w.carryOut(task)
				w.planner.End(task, nil)
			}
		}
		if left := w.dir.Store(3).Leaders; led == 0 || c.keeps && left != led || !c.keeps && left != 0 {
			t.Errorf("%s: a second after its order it leads %d ranges of %d", name, left, led)
		}
	}
}

func TestAnyMinorityOfTheStoresIsSlowIfCaptureDoesNotHearIt(t *testing.T) {
	hears := func(shard uint32, stores ...uint64) *pb.CaptureState {
		return &pb.CaptureState{Info: &pb.CaptureInfo{Shard: shard, Shards: 2}, HeardStores: stores}
	}
	for name, c := range map[string]struct {
		captures []*pb.CaptureState
		want     []uint64
	}{
		"two are unheard":                   {[]*pb.CaptureState{hears(0, 1, 2, 3)}, []uint64{1, 4, 5}},
		"one is, and a third are slow":      {[]*pb.CaptureState{hears(0, 1, 2, 3, 4)}, []uint64{1, 5}},
		"two shards miss most between them": {[]*pb.CaptureState{hears(0, 1, 2, 3), hears(1, 1, 4, 5)}, []uint64{1}},
	} {
		var j Judge
		stats := map[uint64]*pb.StoreStats{1: {SyncDelayMicros: 1e6}, 2: {}, 3: {}, 4: {}, 5: {}}
		for second := range int64(5) {
			j.Observe(time.Unix(second, 0), stats, c.captures...)
		}
		if got := slices.Sorted(maps.Keys(j.spells)); !slices.Equal(got, c.want) {
			t.Errorf("%s: slow are %v, want %v", name, got, c.want)
		}
	}
}

// The only capture node starts among 96 stores, and connects to two more in each second.
func TestACaptureNodeThatIsStillConnectingCausesNoStormOfHandOvers(t *testing.T) {
	t.Parallel()
	const stores = 96
	for name, c := range map[string]struct {
		heard       func(halfSeconds int) int
		least, most int // Of the stores that are ordered to hand over their leaders.
	}{
		"it reaches every store":            {func(n int) int { return min(49+n, stores) }, 0, 8},
		"it gets no further than 56 stores": {func(n int) int { return min(49+n, 56) }, 40, 47},
		"and one of those comes and goes":   {func(n int) int { return min(49+n, 56-n%2) }, 40, 47},
	} {
		w := newWorld(t, 6000, slices.Repeat([]int{8}, stores/8)...)
		var j Judge
		stats, ordered := map[uint64]*pb.StoreStats{}, map[uint64]bool{}
		for _, s := range w.stores {
			stats[s.Id] = &pb.StoreStats{}
		}
		for halfSeconds := range 50 {
			w.now = w.now.Add(500 * time.Millisecond)
			j.Observe(w.now, stats, &pb.CaptureState{HeardStores: slices.Sorted(maps.Keys(stats))[:c.heard(halfSeconds)]})
			for i := range w.stores {
				s := &w.stores[i]
				s.Slow, s.SlowSince, s.Unheard = j.Slow(s.Id), j.SlowSince(s.Id, w.now), j.Unheard(s.Id, w.now)
			}
			w.planner.Observe(w.now, w.stores)
			for _, id := range w.planner.Evacuations() {
				ordered[id] = true
			}
		}
		if len(ordered) < c.least || len(ordered) > c.most {
			t.Errorf("%s: %d stores were ordered to hand over their leaders, want %d to %d", name, len(ordered), c.least, c.most)
		}
		t.Logf("%s: %d stores had orders", name, len(ordered))
	}
}
