package bench

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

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

func TestAddedRoundTripsDelayEveryCommitAndItsCheckpoint(t *testing.T) {
	cfg := small(t)
	cfg.RoundTrip, cfg.Ranges = 20*time.Millisecond, 5
	r, err := Run(t.Context(), Scenario{acts: []act{{"steady", 1, nothing}}}, cfg, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	// Any commit crosses to its store and from there to a follower. A busy machine only adds to that.
	if w := r.Windows[0]; w.Latency.P50 < 40 || w.Covered.P50 < w.Latency.P50 {
		t.Error(r)
	}
}

func TestOldRowsAreNoPartOfARunsHistory(t *testing.T) {
	cfg := small(t)
	cfg.HeldBytes = 5e6
	r, err := Run(t.Context(), Scenario{acts: []act{{"steady", 1, nothing}}}, cfg, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Check.Behind) > 0 || r.Check.Changes == 0 || r.Check.Changes >= 2000 {
		t.Error(r)
	}
}

func TestEveryOptionOfTheFeedAndTheOldRowsAreReadAndChecked(t *testing.T) {
	for name, played := range map[string]func(*summary) bool{
		"feed-options": func(s *summary) bool {
			return s.Check.Consumers == 6 && len(s.CatchUps) == 4 && s.fact(factSnapshot+" rows") > 10_000
		},
		"old-gap": func(s *summary) bool { return s.fact(factOldGap+" changes") > 10_000 },
	} {
		t.Run(name, func(t *testing.T) {
			sc, cfg := briefly(t, name)
			cfg.HeldBytes, cfg.CaptureDisk = 5e6, 1<<20
			r, err := Run(t.Context(), sc, cfg, io.Discard)
			if err != nil {
				t.Fatal(err)
			}
			if !played(&summary{Report: r}) || !strings.Contains(r.Summary, "History clean") {
				t.Error(r)
			}
		})
	}
}

// briefly returns a scenario with a second for each window that does not follow Config.Seconds.
func briefly(t *testing.T, name string) (Scenario, Config) {
	all := Scenarios()
	sc := all[slices.IndexFunc(all, func(sc Scenario) bool { return sc.Name == name })]
	sc.acts = slices.Clone(sc.acts)
	for i := range sc.acts {
		sc.acts[i].seconds = min(sc.acts[i].seconds, 1)
	}
	cfg := small(t)
	cfg.Seconds, cfg.Local.Racks, cfg.Hottest = 2, 3, sc.Config().Hottest/10
	cfg.Peak, cfg.HotRate, cfg.HotWriters, cfg.Transactions, cfg.LargeBytes = 300, 50, 10, 2, 200_000
	return sc, cfg
}

// How well the cluster bears these is for the benchmark to say. This shows that each does what it claims.
func TestTheHarshScenariosPlayAndAreChecked(t *testing.T) {
	for name, played := range map[string]func(*summary) bool{
		"hot-key": func(s *summary) bool {
			return s.fact(oneWriter+factHotWon) > 0 && s.fact(manyWriters+factHotTries) > 0 && strings.Contains(s.Summary, "status named the hot key: before 0/")
		},
		"skewed": func(s *summary) bool {
			return s.fact(factDeadClients+" begun") >= 10 && s.before.Cool < s.before.Offered
		},
		"overload-transfers": func(s *summary) bool { return s.Windows[4].OfferedRate > 750 && s.fact(factTransfers+" made") > 0 },
		"overload-stalls":    func(s *summary) bool { return s.Windows[4].Age > 500 && s.Windows[5].CalmAfter != nil },
		"large-split":        func(s *summary) bool { return s.fact(factImported) == 2 && strings.Contains(s.Summary, "was made") },
		"large-dead":         func(s *summary) bool { return s.fact(factPrewritten) == 2 && s.fact(factImported) == 0 },
		"awkward-clients":    func(s *summary) bool { return s.fact("overtaken: times") > 0 && s.fact("old-live: most at once") > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc, cfg := briefly(t, name)
			r, err := Run(t.Context(), sc, cfg, io.Discard)
			if err != nil {
				t.Fatal(err)
			}
			if !strings.Contains(r.Summary, "History clean") || !strings.HasSuffix(r.String(), r.Summary) {
				t.Fatal(r)
			}
			if !played(&summary{Report: r, before: r.Windows[1]}) {
				t.Errorf("the scenario has not played: %s", r)
			}
		})
	}
}

func TestARunEndsWithAReportThoughTheClusterFreezes(t *testing.T) {
	for _, stock := range []bool{false, true} {
		cfg := small(t)
		cfg.Patience, cfg.Stock = time.Second, stock
		freeze := func(st *stage, _ context.Context) error { st.pause(st.cluster.Stores...); return nil }
		r, err := Run(t.Context(), Scenario{acts: []act{{"calm", 2, nothing}, {"frozen", 1, freeze}}}, cfg, io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		if r.Check.Unfinished == 0 || r.Windows[1].Latency.P99.String() != "never" {
			t.Errorf("with the stock client: %t\n%s", stock, r)
		}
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
	r, err := Run(t.Context(), Scenario{huge: true, acts: []act{{"large", 1, stockTransaction(100_000, 320)}}}, cfg, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Check.Behind) > 0 || r.Check.Changes < 100_000 {
		t.Error(r)
	}
}
