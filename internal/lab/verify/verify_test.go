package verify

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/check"
	"github.com/rangefeed/rangefeed/internal/lab/clients"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// small returns a run that fits two cores.
func small(t *testing.T, seed uint64) Config {
	if runtime.GOOS != "linux" {
		t.Skip("the faults need Linux")
	}
	cfg := Defaults()
	cfg.Seed, cfg.Duration, cfg.Patience, cfg.Rate, cfg.Stores = seed, 30*time.Second, 2*time.Minute, 50, 4
	// Ten consumers cannot read a hundred megabytes each in time on two cores. The integration tests play that writer.
	cfg.Hostile = slices.DeleteFunc(cfg.Hostile, func(name string) bool { return name == "largest" })
	cfg.Binary, cfg.Progress = clustertest.Binary(t), t.Output()
	return cfg
}

// mustPass also fails a run in which any of the named checkers had nothing to
// judge. With no names, that is all of them.
func mustPass(t *testing.T, v Verdict, exercised ...string) {
	t.Helper()
	t.Log("\n" + v.String())
	if err := v.Err(); err != nil {
		t.Fatal(err)
	}
	for _, r := range v.Results {
		if r.Checked == 0 && (len(exercised) == 0 || slices.Contains(exercised, r.Name)) {
			t.Errorf("%s had nothing to check", r.Name)
		}
	}
}

// mustPassButForItsTime lets a known issue excuse a checkpoint that a writer has held, and the readers that are then still behind
// when the run ends. A change that is missing below a reader's checkpoint breaks another promise, which is not excused.
func mustPassButForItsTime(t *testing.T, v Verdict, excuse func(failure string)) {
	t.Helper()
	for _, name := range []string{"no-writer-holds", "recovers", "complete"} { // Each is excused only after the one before.
		i := slices.IndexFunc(v.Results, func(r check.Result) bool { return r.Name == name && r.Violations > 0 })
		if i < 0 {
			break
		}
		excuse(name + " is broken: " + v.Results[i].Examples[0])
		v.Results[i].Violations, v.Results[i].Examples = 0, nil
	}
	mustPass(t, v, "no-writer-holds")
}

func TestPromisesHoldUnderOverlappingFaults(t *testing.T) {
	v, err := Run(t.Context(), small(t, 1))
	if err != nil {
		t.Fatal(err)
	}
	restless := slices.IndexFunc(v.Results, func(r check.Result) bool { return r.Name == "returns-to-calm" && r.Violations > 0 })
	if restless >= 0 && runtime.NumCPU() <= 2 { // Another package's tests then share them.
		r := &v.Results[restless]
		for len(r.Examples) == r.Violations && r.Violations > 0 && strings.HasSuffix(r.Examples[0], check.MerelySlow) {
			knownbug.Excuse(t, "A hot key's losers can keep all commits slow in a cluster with under two cores", r.Examples[0])
			r.Violations, r.Examples = r.Violations-1, r.Examples[1:]
		}
	}
	mustPass(t, v)
	for _, honest := range []string{"hot-key", "distant", "heartbeat-flood", "pile-up"} {
		if v.Commits[honest] == 0 {
			t.Errorf("no %s transaction committed", honest)
		}
	}
}

func TestBankKeepsItsTotalAndEveryAcknowledgedCommit(t *testing.T) {
	cfg := small(t, 2)
	cfg.Captures, cfg.Faults = 0, []string{"kill", "pause", "wiped-disk", "old-disk", reshape}
	v, err := Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	mustPass(t, v, "bank-total", "no-commit-lost", "oracle-linearizable", "keys-linearizable")
}

func TestHistoriesOfTwoRecordersPassOnlyTogether(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Captures: 2, Shards: 2})
	names := []string{"a", "b"}
	histories := make([]*history.History, len(names))
	var recorders sync.WaitGroup
	for i, name := range names {
		recorders.Go(func() {
			var err error
			histories[i], err = Record(t.Context(), clients.Config{Control: c.ControlAddrs(), Capture: c.CaptureAddrs(),
				Process: name, Prefix: "run/", Seed: uint64(i), Rate: 20, Patience: 2 * time.Minute, Reshape: true,
				Hostile: Defaults().Hostile}, 5*time.Second)
			if err != nil {
				t.Error(err)
			}
		})
	}
	if recorders.Wait(); t.Failed() {
		return
	}
	mustPass(t, Judge(histories...), "complete", "replay-equals-store", "bank-total")
	if Judge(histories[0]).Err() == nil {
		t.Error("one history passed alone, though its feed has the other's writes")
	}
}

func TestRunRefusesADirectoryWithFilesInIt(t *testing.T) {
	cfg := Defaults()
	cfg.Dir = t.TempDir()
	if err := os.WriteFile(cfg.Dir+"/precious", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Run(t.Context(), cfg); err == nil {
		t.Fatal("it ran")
	}
}

func TestCommandNamesAllThatDiffersFromTheDefaults(t *testing.T) {
	cfg := Defaults()
	cfg.Seed, cfg.Faults, cfg.Captures = 7, nil, 0
	if got, want := cfg.Command(), "rangefeed verify --seed 7 --duration 1m0s --faults= --captures=0"; got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}
