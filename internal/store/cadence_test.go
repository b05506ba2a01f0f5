package store

import (
	"testing"
	"time"
)

func TestOnlySteadyTrafficInALargeClusterFollowsTheCadence(t *testing.T) {
	var c cadence
	now := time.Unix(1, 0)
	for _, step := range []struct {
		name          string
		stores, turns int
		gap           time.Duration
		sent, want    bool
	}{
		{"a small cluster's traffic", minCadenceStores - 1, 1000, time.Microsecond, true, false},
		{"light traffic", 100, 1000, 2 * maxPeriod, true, false},
		{"a burst", 100, burstTurns - 1, 0, true, false},
		{"steady traffic", 100, 1000, maxPeriod / 2, true, true},
		{"turns that come late, or send only now and then", 100, 1000, 3 * maxPeriod, true, true},
		{"a short silence", 100, quietPeriods - 1, maxPeriod, false, true},
		{"a longer one", 100, 1, maxPeriod, false, false},
		{"a flood", 1000, 100_000, time.Microsecond, true, true},
		{"a rest", 1000, burstTurns + 1, maxPeriod, false, false},
		{"the first commit after it", 1000, burstTurns, 0, true, false},
	} {
		var got bool
		for range step.turns {
			now = now.Add(step.gap)
			got = c.endTurn(now, periodFor(step.stores), step.sent)
		}
		if got != step.want {
			t.Fatalf("after %s, following the cadence is %v", step.name, got)
		}
	}
}
