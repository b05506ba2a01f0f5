//go:build integration

package verify

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

// Whether the join leads in so short a run depends on the machine, so that is only logged. The simulation demands it.
func TestPromisesHoldWhileTheLogOfDecisionsSwitches(t *testing.T) {
	cfg := small(t, 3)
	cfg.DecisionLog, cfg.Duration, cfg.Trial, cfg.Hostile = Switching, 25*time.Second, false, []string{"out-of-turn", "overtaken", "distant"}
	cfg.Faults = []string{"kill", "pause", "cut-oracle", "wiped-disk", "old-disk", reshape}
	v, err := Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	mustPass(t, v, "checkpoint-complete", "nothing-else", "bank-total", "no-commit-lost")
	t.Logf("the join led in %d of its seconds", v.Faults[JoinLed])
}

// This is what once collapsed 400 stores. Each lost rack must be passed by the checkpoint while control is still starved.
func TestPromisesHoldWhileControlIsStarvedAndRacksAreLost(t *testing.T) {
	cfg := small(t, 4)
	cfg.DecisionLog, cfg.Duration, cfg.Trial, cfg.Hostile = "on", 15*time.Second, false, nil
	cfg.Stores, cfg.Racks, cfg.Faults = 6, 3, []string{fault.RackLoss}
	cfg.Stalls = cluster.Stalls{Roles: []cluster.Role{cluster.Control}, Median: 5 * time.Millisecond, Percent: 75}
	v, err := Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	if mustPass(t, v, "checkpoint-complete", "nothing-else", "bank-total", "no-commit-lost", "recovers"); v.Faults[fault.RackLoss] == 0 {
		t.Error("no rack was lost")
	}
}
