//go:build integration

package verify

import (
	"testing"
	"time"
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
