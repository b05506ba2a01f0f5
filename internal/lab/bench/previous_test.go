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
}
