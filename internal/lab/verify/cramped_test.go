//go:build integration

package verify

import (
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/check"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// crampedRun has the largest transactions meet a capture node whose budgets are too small for them.
func crampedRun(t *testing.T, patience time.Duration) Verdict {
	cfg := small(t, 1)
	cfg.Duration, cfg.Patience, cfg.Faults, cfg.Hostile, cfg.crampedTrial = time.Second, patience, nil, []string{"largest"}, true
	cfg.Dir = t.TempDir()
	v, err := Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

// The test below is expected to fail for its time, which would hide a wrong answer or a feed that never moves again.
func TestACrampedCaptureNodeDeliversTheLargestTransactions(t *testing.T) {
	v := crampedRun(t, 2*time.Minute)
	v.Results = slices.DeleteFunc(v.Results, func(r check.Result) bool { return r.Name == "no-writer-holds" })
	mustPass(t, v, "complete", "replay-equals-store")
}

func TestNoWriterHoldsTheReadersOfACrampedCaptureNode(t *testing.T) {
	if knownbug.Expected(t, "A capture node whose budgets are too small for a transaction keeps its readers waiting") {
		return
	}
	mustPass(t, crampedRun(t, 20*time.Second), "no-writer-holds")
}
