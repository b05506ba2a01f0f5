package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// watchLoops has a judge see some stores for a while, each with a loop that is so many milliseconds late.
func watchLoops(j *Judge, now *time.Time, d time.Duration, stores uint64, late func(id uint64) uint32) (slow []uint64) {
	for end := now.Add(d); now.Before(end); *now = now.Add(200 * time.Millisecond) {
		stats := map[uint64]*pb.StoreStats{}
		for id := uint64(1); id <= stores; id++ {
			stats[id] = &pb.StoreStats{LoopDelayMicros: 1000 * late(id)}
		}
		j.Observe(*now, stats)
	}
	for id := uint64(1); id <= stores; id++ {
		if j.Slow(id) {
			slow = append(slow, id)
		}
	}
	return slow
}

func except(usual, unusual uint32, upTo uint64) func(uint64) uint32 {
	return func(id uint64) uint32 {
		if id <= upTo {
			return unusual + uint32(upTo-id)
		}
		return usual
	}
}

func TestOnlyTheFewStoresWhoseLoopsStandOutAreSaturated(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stores uint64
		late   func(uint64) uint32
		lasts  time.Duration
		want   []uint64
	}{
		"a starved machine":  {32, except(3, 40, 3), 3400 * time.Millisecond, []uint64{1, 2, 3}},
		"a moment":           {32, except(3, 90, 3), 2800 * time.Millisecond, nil},
		"a small delay":      {32, except(1, 25, 3), time.Minute, nil},
		"a busy cluster":     {32, except(20, 100, 3), time.Minute, nil},
		"a third of it busy": {32, except(3, 40, 11), time.Minute, []uint64{1, 2, 3, 4}},
		"a small cluster":    {9, except(3, 40, 1), time.Minute, nil},
	} {
		now := time.Unix(0, 0)
		if got := watchLoops(&Judge{}, &now, c.lasts, c.stores, c.late); !slices.Equal(got, c.want) {
			t.Errorf("after %s, slow are %v, want %v", name, got, c.want)
		}
	}
}

func TestASaturatedStoreIsFoundSoonAndStaysSlowWhileItsMachineIsStarved(t *testing.T) {
	t.Parallel()
	j, now := &Judge{}, time.Unix(0, 0)
	if watchLoops(j, &now, 3200*time.Millisecond, 32, except(3, 40, 1)); !j.Slow(1) || !j.Saturated(1, now) {
		t.Error("it is not saturated yet")
	}
	if slow := watchLoops(j, &now, 10*slowFor, 32, except(3, 22, 1)); len(slow) != 1 {
		t.Error("it has recovered, only because it leads nothing")
	}
	if slow := watchLoops(j, &now, slowFor+time.Second, 32, except(3, 4, 1)); len(slow) != 0 {
		t.Error("it is still slow, long after its machine has recovered")
	}
}

// That is one in four seconds among 400 stores, which the budget for other slow stores would not allow.
func TestAStoreIsRelievedEveryEightSecondsAndTheLeadersDoNotGather(t *testing.T) {
	t.Parallel()
	const ranges, stores, starvedFor = 20_000, 200, 40
	w := newWorld(t, ranges, slices.Repeat([]int{8}, stores/8)...)
	w.settle()
	for second := range 1200 {
		newest := second / 8 * 7 % stores
		for i := range w.stores {
			w.stores[i].Slow, w.stores[i].Saturated, w.stores[i].SlowSince = false, false, time.Time{}
		}
		for earlier := max(second-starvedFor, 0); earlier <= second; earlier++ {
			s := &w.stores[earlier/8*7%stores]
			s.Slow, s.Saturated, s.SlowSince = true, true, w.now
		}
		w.tick()
		w.evacuate()
		id := w.stores[newest].Id
		for _, r := range w.dir.Store(id).Ranges {
			if r.Leader == id && r.VotersThat(func(id uint64) bool { return !w.stores[id-1].Slow }) > 0 {
				t.Fatalf("after %d s, a saturated store still leads range %d", second, r.Id)
			}
		}
	}
	for _, s := range w.stores {
		if leaders := w.dir.Store(s.Id).Leaders; leaders > 2*ranges/stores {
			t.Errorf("store %d leads %d ranges", s.Id, leaders)
		}
	}
}
