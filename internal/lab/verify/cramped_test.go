//go:build integration

package verify

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestNoWriterHoldsTheReadersOfACrampedCaptureNode(t *testing.T) {
	if knownbug.Expected(t, "A capture node whose budgets are too small for a transaction keeps its readers waiting") {
		return
	}
	cfg := small(t, 1)
	cfg.Duration, cfg.Patience, cfg.Faults, cfg.Hostile, cfg.crampedTrial = time.Second, 20*time.Second, nil, []string{"largest"}, true
	v, err := Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	mustPass(t, v, "no-writer-holds")
}
