package bench

import (
	"io"
	"testing"
)

func TestARecoveryIsTimedUnderLoad(t *testing.T) {
	t.Parallel()
	sc, cfg := briefly(t, "recover")
	cfg.Rate, cfg.Seconds, cfg.Ranges, cfg.Local.Stores, cfg.Local.Racks, cfg.Local.Captures = 20, 1, 6, 5, 5, 1
	r, err := Run(t.Context(), sc, cfg, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	s := &summary{Report: r}
	if s.fact(factRecovery+" ranges") == 0 || s.fact(factConfirmed+" to a checkpoint above the loss") == 0 {
		t.Error(r)
	}
}
