package bench

import (
	"io"
	"strings"
	"testing"
)

func TestEveryPreviousValueIsExactThroughSplitsLeaderChangesAndKilledNodes(t *testing.T) {
	sc, cfg := briefly(t, "previous-faults")
	cfg.Updates, sc.acts[0].seconds = true, 3
	r, err := Run(t.Context(), sc, cfg, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	if s := (summary{Report: r}); s.fact(factChecked+" of keys that existed") < 1000 || !strings.Contains(r.Summary, "History clean") {
		t.Error(r)
	}
	// The feeds would be as exact if they looked up every value themselves.
	sent := func(window int) float64 { return r.Windows[window].Roles["store"].Counters[sentValues] }
	// One window is too short to go by: the consumers ask only once their checkpoints have
	// reached it, and what a store does not report in time counts towards a later one.
	var asked float64
	for window := 2; window < len(r.Windows)-1; window++ {
		asked += sent(window)
	}
	if sent(0) > 0 || asked == 0 {
		t.Errorf("the leaders sent %.0f values before anyone asked, and %.0f afterwards", sent(0), asked)
	}
}
