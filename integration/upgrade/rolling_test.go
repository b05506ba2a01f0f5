//go:build integration

package upgrade

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/lab/verify"
)

func TestPromisesHoldWhileThePreviousReleaseIsSwappedBothWays(t *testing.T) {
	t.Parallel()
	swapBothWays(t, "f024a890")
}

func TestPromisesHoldWhileTheReleaseBeforeThatIsSwappedBothWays(t *testing.T) {
	t.Parallel()
	swapBothWays(t, "c8955f36")
}

func swapBothWays(t *testing.T, commit string) {
	cfg := verify.Defaults()
	cfg.Binary, cfg.PreviousBinary, cfg.Progress = clustertest.Binary(t), binaryOf(t, commit), t.Output()
	cfg.Seed, cfg.Duration, cfg.Patience, cfg.Rate, cfg.Stores = 1, time.Second, 2*time.Minute, 50, 3
	cfg.Faults, cfg.Hostile, cfg.Trial = []string{"reshape"}, nil, false
	v, err := verify.Run(t.Context(), cfg)
	check(t, err)
	t.Log("\n" + v.String())
	check(t, v.Err())
	if nodes := cfg.Controls + cfg.Stores + cfg.Captures; v.Faults[fault.SwapBinary] != 3*nodes || v.Faults[fault.Finalize] != 1 || v.Committed == 0 {
		t.Errorf("the run had %v, and %d commits", v.Faults, v.Committed)
	}
}
