package sink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

func expectRefusal(t *testing.T, err error, saying string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), saying) {
		t.Fatalf("it ended with %v, want %q", err, saying)
	}
}

func expectSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestUntilThatHasBeenPassedIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, cfg := &scriptedFeed{}, &memory{fails: never}, testConfig()
		expectSuccess(t, f.run(t.Context(), m, cfg))
		commits := m.commits
		cfg.Until = new(last - 1)
		expectRefusal(t, f.run(t.Context(), m, cfg), "already past --until")
		if m.commits != commits {
			t.Error("the refused start took the progress over")
		}
		for _, until := range []client.Timestamp{last, 0} {
			cfg.Until = &until
			expectSuccess(t, f.run(t.Context(), m, cfg))
		}
	})
}

func TestSnapshotThatADestinationHasNotHadIsRefusedUntilItIsSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, cfg := &scriptedFeed{}, &memory{fails: never}, testConfig()
		cfg.Snapshot = false
		expectSuccess(t, f.run(t.Context(), m, cfg))
		cfg.Snapshot = true // As by default.
		expectSuccess(t, f.run(t.Context(), m, cfg))
		cfg.SnapshotDemanded = true
		expectRefusal(t, f.run(t.Context(), m, cfg), "--resend test")
		for _, cfg.Resend = range [][]string{{"test"}, nil} {
			expectSuccess(t, f.run(t.Context(), m, cfg))
		}
		if len(m.log) != len(wholeScript()) {
			t.Errorf("it stored %v", m.log)
		}
	})
}

func TestResendAmidALoadSendsEveryRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, cfg := &scriptedFeed{}, &memory{fails: never}, testConfig()
		cfg.Until = new(first)
		for range 3 { // In the first snapshot, and then in a resend.
			life, kill := context.WithTimeout(t.Context(), 3500*time.Millisecond)
			_ = f.run(life, m, cfg)
			if kill(); len(m.progress.Loads) > 2 {
				t.Fatalf("the loads pile up: %v", m.progress.Loads)
			}
			cfg.Resend = []string{"test"}
		}
		if !m.progress.LoadBegun() {
			t.Fatalf("stopped at %+v, which is not inside a load", m.progress)
		}
		m.log = nil
		expectSuccess(t, f.run(t.Context(), m, cfg))
		if got := slices.Compact(slices.Sorted(slices.Values(m.log))); !slices.Equal(got, wholeScript()[:10]) {
			t.Errorf("it sent %v", m.log)
		}
	})
}

func TestDiscardHasNoEffectWhereACorrectionSettlesALetter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, d, cfg := feedAt{&scriptedFeed{}, last}, &lateRefuser{memory: &memory{fails: never}}, testConfig()
		cfg.From, cfg.DiscardUntil = new(first), new(last)
		if _, refused := errors.AsType[*RefusedError](run(t.Context(), f, f.read, d, cfg)); !refused {
			t.Error("the sink got past a refused change without a letter")
		}
	})
}

// A failover brings back the progress from before the replay, under the same owner.
func TestLetterThatComesBackIsReplayedOnTheNextConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, cfg := &scriptedFeed{}, &memory{fails: never, refuses: "row/3@100"}, testConfig()
		cfg.Until, cfg.DeadLetters = new(first), true
		expectSuccess(t, f.run(t.Context(), m, cfg))
		letters := m.progress.Letters
		m.refuses, cfg.Until = "", new(last)
		time.AfterFunc(10*time.Second, func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.progress.Letters, m.commits = letters, m.commits+1
		})
		if err := f.run(t.Context(), m, cfg); err != nil || len(m.progress.Letters) > 0 {
			t.Errorf("it ended with %v, and the letters %v", err, m.progress.Letters)
		}
	})
}

func TestRowIsLeftToTheReplayOnlyWhereThatWrites(t *testing.T) {
	row := client.Change{TS: first, Row: true, Key: []byte("x")}
	for _, keepsRefused := range []bool{false, true} {
		held := &letterSet{keepsRefused: keepsRefused}
		held.reset(nil)
		expectSuccess(t, held.add("t", row, errDown))
		if written := held.sift([]client.Change{row}, true, nil); len(written)+held.count != 1 || (len(written) == 1) != keepsRefused {
			t.Errorf("with keepsRefused %t, %d rows are written and %d letters left", keepsRefused, len(written), held.count)
		}
	}
}

func TestEarlierFormatIsTakenOverWithoutSendingALoadedKeyAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, cfg := &scriptedFeed{}, testConfig()
		m := &memory{fails: never, tables: parse(t, `rows: {pattern: "row/{n}", value: any}, parts: {pattern: "row/{n}/{part}", value: any}`)}
		cfg.Until = new(first)
		expectSuccess(t, f.run(t.Context(), m, cfg))
		m.progress.Version, m.progress.Prefixes, m.log = earlierVersion, nil, nil
		for _, key := range []string{"row/1", "row/1/a"} { // The snapshot of parts has brought the second.
			m.progress.Letters = append(m.progress.Letters, letterOf("rows", client.Change{TS: first, Row: true, Key: []byte(key)}, errDown))
		}
		expectSuccess(t, f.run(t.Context(), m, cfg))
		if p := m.progress; p.Version != ProgressVersion || len(p.Letters) > 0 || len(p.Prefixes) != 2 || !slices.Equal(m.log, []string{"row/1@100"}) {
			t.Errorf("it wrote %v, and stored %+v", m.log, p)
		}
		m.progress.Requires = []string{"something later"}
		expectRefusal(t, f.run(t.Context(), m, cfg), "format 3 with something later")
	})
}

// A registry answers for names as control does.
type registry struct {
	scriptedFeed
	destinations map[string]string
}

func (f *registry) ReportSink(_ context.Context, r client.SinkReport) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch known := f.destinations[r.Name]; {
	case r.Destination == "":
	case known != "" && known != r.Destination:
		return &client.RefusedError{Code: client.SinkNameTaken}
	case r.Process != "":
		f.destinations[r.Name] = r.Destination
	}
	return nil
}

func TestPartitionsThatBeginTogetherMustBeOfOneSink(t *testing.T) {
	for saying, differ := range map[string]func(*Config, *share){
		"<nil> <nil>":                func(*Config, *share) {},
		"use the old settings":       func(cfg *Config, _ *share) { cfg.Keys.Partition.Of = 3 },
		"was begun with --snapshot":  func(cfg *Config, _ *share) { cfg.Snapshot = true },
		"is not in this destination": func(_ *Config, s *share) { s.all = []*memory{{}, s.memory} },
	} {
		synctest.Test(t, func(t *testing.T) {
			f, all := &registry{destinations: map[string]string{}}, []*memory{{fails: never}, {fails: never}}
			var both sync.WaitGroup
			var ends [2]error
			for i := range uint32(2) {
				cfg, d := testConfig(), share{all[i], all}
				cfg.Snapshot, cfg.Until, cfg.Keys.Partition = false, new(first), client.Partition{Index: i, Of: 2}
				if i == 1 {
					differ(&cfg, &d)
				}
				both.Go(func() { ends[i] = run(t.Context(), f, f.read, d, cfg) })
				time.Sleep(100 * time.Millisecond) // A commit takes ten times as long.
			}
			both.Wait()
			if got := fmt.Sprint(ends); !strings.Contains(got, saying) {
				t.Errorf("they ended with %s, want %q", got, saying)
			}
		})
	}
}

// A supervisor starts the one that was refused again, and it has its progress by then.
func TestPartitionsThatBeganWithASnapshotAndWithoutAreRefusedUntilItIsSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, all := &registry{destinations: map[string]string{}}, []*memory{{fails: never}, {fails: never}}
		start := func(i uint32, resend ...string) error {
			cfg := testConfig()
			cfg.Snapshot, cfg.Until, cfg.Keys.Partition, cfg.Resend = i == 0, new(first), client.Partition{Index: i, Of: 2}, resend
			return run(t.Context(), f, f.read, share{all[i], all}, cfg)
		}
		var both sync.WaitGroup
		for i := range uint32(2) {
			both.Go(func() { _ = start(i) })
			time.Sleep(100 * time.Millisecond)
		}
		both.Wait()
		expectRefusal(t, start(0), "give partition 1 --resend test")
		expectRefusal(t, start(1), "give partition 1 --resend test")
		expectSuccess(t, start(1, "test"))
		expectSuccess(t, start(0))
		expectSuccess(t, start(1))
	})
}

func TestResendThatTheHorizonHasPassedIsNotStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, cfg := &scriptedFeed{}, &memory{fails: never}, testConfig()
		expectSuccess(t, f.run(t.Context(), m, cfg))
		cfg.Resend = []string{"test"}
		err := run(t.Context(), f, func(context.Context, client.Options) (reader, error) {
			return nil, &client.ResumeTooOldError{Horizon: last + 1}
		}, m, cfg)
		if _, tooOld := errors.AsType[*client.ResumeTooOldError](err); !tooOld || m.progress.Loading {
			t.Errorf("it ended with %v, and left the loads %v", err, m.progress.Loads)
		}
	})
}
