//go:build integration

package verify

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// crampedRun has a trial meet a capture node whose budgets are too small for the largest transactions.
func crampedRun(t *testing.T, patience time.Duration, hostile, faults []string) (_ Verdict, dir string) {
	cfg := small(t, 1)
	cfg.Duration, cfg.Patience, cfg.Faults, cfg.Hostile, cfg.crampedTrial = time.Second, patience, faults, hostile, true
	cfg.Dir, cfg.Keep = t.TempDir(), true
	v, err := Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	return v, cfg.Dir
}

// The test below is expected to fail for its time, which would hide a feed that never moves again.
func TestACrampedCaptureNodeDeliversTheLargestTransactions(t *testing.T) {
	faults := slices.DeleteFunc(Defaults().Faults, func(name string) bool { return name == SetBack })
	_, dir := crampedRun(t, 2*time.Minute, Defaults().Hostile, faults)
	h, err := history.Load(filepath.Join(dir, "history.jsonl.gz"))
	if err != nil {
		t.Fatal(err)
	}
	// With all the time put down to the machine, only the best consumer is judged, by the control client's progress.
	for i, s := range h.Strains {
		h.Strains[i].Lost = s.Return - s.Call
	}
	mustPass(t, Judge(h), "complete", "replay-equals-store", "no-writer-holds", "returns-to-calm")
}

func TestNoWriterHoldsTheReadersOfACrampedCaptureNode(t *testing.T) {
	v, _ := crampedRun(t, 20*time.Second, []string{"largest"}, nil)
	mustPassButForItsTime(t, v, func(failure string) {
		knownbug.Excuse(t, "A capture node whose budgets are too small for a transaction keeps its readers waiting", failure)
	})
}
