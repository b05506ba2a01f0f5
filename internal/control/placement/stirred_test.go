package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A fifth of the machines are starved now and then, as they were among 400 stores on shared hosts.
func TestBalanceDoesNotChaseStoresThatKeepTurningSlow(t *testing.T) {
	t.Parallel()
	const ranges, stores, seconds = 10_000, 96, 900
	w, random := newWorld(t, ranges, slices.Repeat([]int{8}, stores/8)...), rand.New(rand.NewPCG(3, 3))
	w.settle()
	w.transfers = 0
	slowUntil := make([]time.Time, stores)
	evacuated, most := 0, 0
	for range seconds {
		for i := range w.stores {
			s := &w.stores[i]
			if i%5 == 0 && !s.Slow && random.IntN(120) == 0 {
				slowUntil[i], s.SlowSince = w.now.Add(slowFor+10*time.Second), w.now
			}
			if s.Slow = w.now.Before(slowUntil[i]); !s.Slow {
				s.SlowSince = time.Time{}
			}
			s.Saturated, most = s.Slow, max(most, w.leadersOn(s.Id))
		}
		w.tick()
		evacuated += w.evacuate()
	}
	t.Logf("%d leaders were evacuated, and %d moved for balance; no store led over %d, and the mean is %d", evacuated, w.transfers-evacuated, most, ranges/stores)
	if evacuated == 0 || w.transfers > ranges*3/2 || most > 2*ranges/stores {
		t.Error("too many leaders moved, or they gathered")
	}
	for i := range w.stores {
		w.stores[i].Slow, w.stores[i].Saturated, w.stores[i].SlowSince = false, false, time.Time{}
	}
	w.run(lastProbation)
	w.settle()
	w.check(3, 15)
}
