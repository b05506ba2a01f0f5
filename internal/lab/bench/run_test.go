package bench

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
)

func small(t *testing.T) Config {
	return Config{
		Traffic: workload.Traffic{Rate: 200}, Seconds: 3, Ranges: 20, Consumers: 2,
		Local: cluster.Config{Binary: clustertest.Binary(t), Stores: 3, Captures: 2},
	}
}

func TestARunWithLocksSplitsAndAStallIsCheckedAndMeasured(t *testing.T) {
	sc := Scenario{setUp: stallOne, afterwards: (*stage).replay, acts: []act{
		{"locks", mainWindow, (*stage).Locks}, {"stalled", 2, nothing}, {"storm", 1, (*stage).Storm},
	}}
	r, err := Run(t.Context(), sc, small(t), io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(r)
	w := r.Windows[0]
	if len(r.Check.Behind) > 0 || r.Check.Consumers != 2 || r.Check.Changes < 2000 || w.Committed == 0 || w.Lag.P50 <= 0 || w.Latency.P50 <= 0 {
		t.Error("the run was not measured in full")
	}
	if len(r.CatchUps) != 1 || r.Windows[1].Consumers[1].Age < 1900 {
		t.Error("the stall does not show")
	}
	if !slices.Contains(r.Facts, result.Fact{Name: "the long transaction: committed at the first try", Value: 1}) {
		t.Error("the long transaction did not commit")
	}
}

func TestAWriteThatNoWriterRecordedVoidsTheRun(t *testing.T) {
	sneak := func(st *stage, ctx context.Context) error {
		return st.meddle(ctx, func(m *meddler) { m.db.Submit(&lean.Txn{Writes: m.anywhere(), Done: func(lean.Result) {}}) })
	}
	r, err := Run(t.Context(), Scenario{acts: []act{{"sneaking", 2, sneak}}}, small(t), io.Discard)
	if _, broken := errors.AsType[*result.BrokenError](err); !broken || r != nil {
		t.Fatalf("got %v and the figures:\n%s", err, r)
	}
}

// TiKV's client asks for splits when a range gets 100,000 keys and 32 MiB of one transaction.
func TestATransactionThatMakesTheStockClientAskForSplitsArrivesWhole(t *testing.T) {
	cfg := small(t)
	cfg.Rate, cfg.Ranges, cfg.Consumers, cfg.Local.Captures = 10, 1, 1, 1
	r, err := Run(t.Context(), Scenario{acts: []act{{"large", 1, stockTransaction(100_000, 320)}}}, cfg, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Check.Behind) > 0 || r.Check.Changes < 100_000 {
		t.Error(r)
	}
}
