//go:build integration

package verify

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

func TestPromisesHoldWhileBinariesAreSwappedBothWays(t *testing.T) {
	cfg := small(t, 1)
	cfg.PreviousBinary = clustertest.PreviousBinary(t)
	cfg.Duration, cfg.Stores, cfg.Faults, cfg.Hostile, cfg.Trial = time.Second, 3, []string{reshape}, nil, false
	v, err := Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + v.String())
	if err := v.Err(); err != nil {
		t.Fatal(err)
	}
	if nodes := cfg.Controls + cfg.Stores + cfg.Captures; v.Faults[fault.SwapBinary] != 3*nodes || v.Faults[fault.Finalize] != 1 || v.Committed == 0 {
		t.Errorf("the run had %v, and %d commits", v.Faults, v.Committed)
	}
}
