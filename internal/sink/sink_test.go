package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The scripted feed has rows "row/0" to "row/9" at timestamp first. Each later
// timestamp up to last is a transaction of two changes, which arrive in two
// batches. Every third has a checkpoint.
const (
	first client.Timestamp = 100
	last  client.Timestamp = 160
)

type scriptedFeed struct {
	mu       sync.Mutex
	acked    client.Timestamp
	rowsRead int
	restored bool // It refuses every history.
	unsure   bool // It can check no history.
	reports  []client.SinkReport
}

func historyAt(ts client.Timestamp) string { return fmt.Sprint("history of ", ts) }

func (*scriptedFeed) Now(context.Context) (client.Timestamp, error) { return first, nil }

func (*scriptedFeed) Recovered(context.Context) (client.Timestamp, error) { return 0, nil }

func (*scriptedFeed) RecoveriesUnknown(context.Context) (*client.Timestamp, error) {
	return new(client.Timestamp), nil
}

func (*scriptedFeed) SinkLedger(context.Context, client.SinkLedgerRequest) (client.SinkReceipts, error) {
	return client.SinkReceipts{}, client.ErrNoSinkOrders
}

func (*scriptedFeed) SinkReloads(context.Context, client.SinkReport, []client.SinkReload) ([]client.SinkReload, error) {
	return nil, nil
}

func (*scriptedFeed) AttendSink(context.Context, client.SinkReport, *client.SinkDefinition) (client.SinkAttendance, error) {
	return client.SinkAttendance{}, nil
}

func (*scriptedFeed) AskForWay(context.Context, string, client.Timestamp, time.Duration) error {
	return nil
}

func (*scriptedFeed) SinkOrders(context.Context, client.SinkOrdersRequest) (client.SinkOrders, error) {
	return client.SinkOrders{}, nil
}

func (*scriptedFeed) AcceptedLosses(context.Context, client.Timestamp, client.Timestamp, client.Keys) ([]client.Loss, error) {
	return nil, nil
}

func (*scriptedFeed) Audit(context.Context, client.Timestamp, client.Timestamp, client.Keys) (client.Sum, error) {
	return client.Sum{}, errors.ErrUnsupported
}

func (f *scriptedFeed) Ack(_ context.Context, _ string, ts client.Timestamp) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.acked = max(f.acked, ts)
	return nil
}

func (f *scriptedFeed) AckAsSink(ctx context.Context, name string, ts client.Timestamp, _ client.SinkReport) error {
	return f.Ack(ctx, name, ts)
}

func block(ts client.Timestamp, key string) client.Block {
	return client.Block(nil).Append(change.Change{TS: ts, Key: []byte(key)})
}

func (f *scriptedFeed) read(_ context.Context, o client.Options) (reader, error) {
	if o.History != "" && (f.restored || o.History != historyAt(*o.From)) {
		return nil, &client.HistoryDivergedError{Message: o.History}
	}
	if *o.From < first || o.History != "" && f.unsure {
		return nil, &client.ResumeTooOldError{Horizon: first}
	}
	s := &script{feed: f, from: *o.From, ends: o.Until != nil}
	if len(o.Keys.End) > 0 { // A dead letter is looked up. Every key is there, with an empty value.
		s.feed, s.batches = &scriptedFeed{}, []client.Batch{{Rows: block(*o.From, string(o.Keys.Start))}}
		return s, nil
	}
	all := pb.BoundsOf(span.Set{})
	if resume := (&pb.FeedResume{Left: all, Next: all}); o.Rolling && o.SnapshotResume != resume.Text() {
		if o.SnapshotResume != "" || len(o.SnapshotAfter) > 0 {
			return nil, &client.RefusedError{Message: "this feed has not given that position"}
		}
		s.batches = append(s.batches, client.Batch{Progress: &client.Progress{Resume: resume.Text()}, History: historyAt(*o.From)})
	}
	if o.Snapshot {
		for i := range 10 {
			if key := fmt.Sprint("row/", i); key > string(o.SnapshotAfter) {
				s.batches = append(s.batches, client.Batch{Rows: block(*o.From, key), History: historyAt(*o.From)})
			}
		}
		s.batches = append(s.batches, client.Batch{Checkpoint: &client.Checkpoint{TS: *o.From, History: historyAt(*o.From)}})
	}
	for ts := *o.From + 1; ts <= last && !o.Snapshot; ts++ {
		s.batches = append(s.batches, client.Batch{Changes: block(ts, "a")}, client.Batch{Changes: block(ts, "b")})
		if (ts-first)%3 == 0 {
			s.batches[len(s.batches)-1].Checkpoint = &client.Checkpoint{TS: ts, History: historyAt(ts)}
		}
	}
	return s, nil
}

type script struct {
	feed    *scriptedFeed
	from    client.Timestamp
	batches []client.Batch
	ends    bool
}

func (s *script) Next(ctx context.Context) (client.Batch, error) {
	next := time.After(400 * time.Millisecond)
	if len(s.batches) > 0 && s.batches[0].Progress != nil {
		next = time.After(0) // It comes together with the first row.
	}
	if len(s.batches) == 0 {
		if s.ends {
			return client.Batch{}, io.EOF
		}
		next = nil
	}
	select {
	case <-next:
	case <-ctx.Done():
		return client.Batch{}, context.Cause(ctx)
	}
	b := s.batches[0]
	if s.batches = s.batches[1:]; len(b.Rows) > 0 {
		s.feed.rowsRead++
	}
	return b, nil
}

func (s *script) History() string { return historyAt(s.from) }

func (*script) Close() {}

func wholeScript() (all []string) {
	for i := range 10 {
		all = append(all, fmt.Sprintf("row/%d@%d", i, first))
	}
	for ts := first + 1; ts <= last; ts++ {
		all = append(all, fmt.Sprint("a@", ts), fmt.Sprint("b@", ts))
	}
	return all
}

// memory is a transactional destination that fails when it is told to.
type memory struct {
	fails   func() bool
	refuses string
	tables  *tables.Set

	mu       sync.Mutex
	progress Progress
	commits  int
	log      []string
}

var errDown = errors.New("down")

func (m *memory) Needs() Needs {
	set := cmp.Or(m.tables, tables.Default("test"))
	return Needs{Tables: set, Schema: SchemaOf(set, func(t *tables.Table) string { return t.Name })}
}

func (m *memory) Open(_ context.Context, s Session) (Writer, Progress, error) {
	if m.fails() {
		return nil, Progress{}, errDown
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return &memoryWriter{m: m, session: s, commits: m.commits}, m.progress, s.Admit(m.progress)
}

type memoryWriter struct {
	m       *memory
	session Session
	commits int
	written []string
}

func (w *memoryWriter) Write(_ context.Context, changes []client.Change) error {
	for _, c := range changes {
		if name := fmt.Sprintf("%s@%d", c.Key, c.TS); name != w.m.refuses {
			w.written = append(w.written, name)
		} else if err := w.session.Refuse(c, errors.New("unfit")); err != nil {
			return err
		}
	}
	if w.m.fails() {
		return errDown
	}
	return nil
}

func (*memoryWriter) Flush(context.Context) error { return nil }

func (w *memoryWriter) Commit(_ context.Context, p Progress) error {
	w.m.mu.Lock()
	defer w.m.mu.Unlock()
	if w.m.fails() || w.commits != w.m.commits {
		return errDown
	}
	w.commits++
	w.m.progress, w.m.commits, w.m.log, w.written = p, w.commits, append(w.m.log, w.written...), nil
	if w.m.fails() { // It went through, but the answer is lost.
		return errDown
	}
	return nil
}

func (*memoryWriter) CheckSiblings(context.Context) error { return nil }

func (*memoryWriter) Place() string { return "memory" }

func (*memoryWriter) Close() {}

func never() bool { return false }

func testConfig() Config {
	return Config{Name: "test", Snapshot: true, Until: new(last), Log: slog.New(slog.DiscardHandler)}
}

func (f *scriptedFeed) run(ctx context.Context, m *memory, cfg Config) error {
	return run(ctx, f, f.read, m, cfg)
}

func TestEachChangeIsStoredOnceWhateverFailsOrIsKilled(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			f, m := &scriptedFeed{}, &memory{fails: func() bool { return random.IntN(12) == 0 }}
			for err := errDown; err != nil; {
				life, kill := context.WithTimeout(t.Context(), time.Duration(random.IntN(20_000))*time.Millisecond)
				if err = f.run(life, m, testConfig()); err != nil && life.Err() == nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				if kill(); f.acked > max(first, m.progress.Checkpoint) {
					t.Fatalf("seed %d: acknowledged %d, but stored only %d", seed, f.acked, m.progress.Checkpoint)
				}
			}
			if !slices.Equal(m.log, wholeScript()) || f.acked != last {
				t.Fatalf("seed %d: acknowledged %d and stored %v", seed, f.acked, m.log)
			}
		})
	}
}

func TestSinkTouchesNothingOnceTheClusterHasBeenSetBack(t *testing.T) {
	for name, life := range map[string]time.Duration{
		"before the first row": 100 * time.Millisecond,
		"in the snapshot":      3500 * time.Millisecond,
		"among the changes":    20 * time.Second,
		"at its until":         time.Hour,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &memory{fails: never}
				ctx, kill := context.WithTimeout(t.Context(), life)
				defer kill()
				_ = new(scriptedFeed).run(ctx, m, testConfig())

				restored, commits := &scriptedFeed{restored: true}, m.commits
				err := restored.run(t.Context(), m, testConfig())
				if _, ok := errors.AsType[*client.HistoryDivergedError](err); !ok || m.commits != commits || restored.acked != 0 {
					t.Fatalf("it made %d commits, acknowledged %d and ended with %v", m.commits-commits, restored.acked, err)
				}
			})
		})
	}
}

func TestSinkTouchesNothingIfTheClusterCannotCheckItsPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &memory{fails: never}
		if err := new(scriptedFeed).run(t.Context(), m, testConfig()); err != nil {
			t.Fatal(err)
		}
		unsure, commits := &scriptedFeed{unsure: true}, m.commits
		err := unsure.run(t.Context(), m, testConfig())
		if _, ok := errors.AsType[*client.ResumeTooOldError](err); !ok || m.commits != commits || unsure.acked != 0 {
			t.Fatalf("it made %d commits, acknowledged %d and ended with %v", m.commits-commits, unsure.acked, err)
		}
	})
}

func TestBoundsThatStoredProgressOverridesAreNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m := &scriptedFeed{}, &memory{fails: never}
		for _, run := range []struct {
			from, until client.Timestamp
			warnings    int
		}{{first, last, 0}, {first, last, 0}, {first + 1, last, 1}} {
			var log strings.Builder
			cfg := testConfig()
			cfg.From, cfg.Until, cfg.Log = &run.from, &run.until, slog.New(slog.NewTextHandler(&log, nil))
			if err := f.run(t.Context(), m, cfg); err != nil || strings.Count(log.String(), "WARN") != run.warnings {
				t.Errorf("%+v: %v\n%s", run, err, &log)
			}
		}
	})
}

func TestSnapshotResumesPartWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m := &scriptedFeed{}, &memory{fails: never}
		life, kill := context.WithTimeout(t.Context(), 3500*time.Millisecond)
		defer kill()
		_ = f.run(life, m, testConfig())
		loaded := len(m.log)
		if !m.progress.Loading || loaded == 0 {
			t.Fatalf("stopped at %+v, which is not inside the snapshot", m.progress)
		}
		f.rowsRead = 0
		if err := f.run(t.Context(), m, testConfig()); err != nil || f.rowsRead != 10-loaded {
			t.Fatalf("read %d rows with %d loaded: %v", f.rowsRead, loaded, err)
		}
	})
}

func TestOlderCopyEndsAndDoesNotTakeItsPlaceBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, older := &memory{fails: never}, make(chan error, 1)
		go func() { older <- new(scriptedFeed).run(t.Context(), m, testConfig()) }()
		time.Sleep(10 * time.Second)
		if err := new(scriptedFeed).run(t.Context(), m, testConfig()); err != nil {
			t.Fatal(err)
		}
		if err := <-older; !errors.Is(err, ErrFenced) || !slices.Equal(m.log, wholeScript()) {
			t.Fatalf("the older copy ended with %v, leaving %v", err, m.log)
		}
	})
}

func TestOlderCopyThatTheHorizonHasPassedSaysThatItWasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, older := &scriptedFeed{}, &memory{fails: never}, make(chan error, 1)
		pausedAtItsSnapshot := func(ctx context.Context, o client.Options) (reader, error) {
			if !o.Snapshot {
				return f.read(ctx, o)
			}
			time.Sleep(time.Hour)
			return nil, &client.ResumeTooOldError{Horizon: last}
		}
		go func() { older <- run(t.Context(), f, pausedAtItsSnapshot, m, testConfig()) }()
		time.Sleep(10 * time.Second)
		if err := new(scriptedFeed).run(t.Context(), m, testConfig()); err != nil {
			t.Fatal(err)
		}
		if err := <-older; !errors.Is(err, ErrFenced) {
			t.Fatalf("the older copy ended with %v", err)
		}
	})
}

func TestLastCheckpointIsStoredThoughTheFeedFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, cfg := &scriptedFeed{}, &memory{fails: never}, testConfig()
		cfg.Until, cfg.Interval = nil, 5*time.Minute
		life, kill := context.WithTimeout(t.Context(), time.Hour)
		defer kill()
		if _ = f.run(life, m, cfg); m.progress.Checkpoint != last || m.commits != 3 {
			t.Fatalf("stored %d in %d commits; want the claim, the snapshot and the rest", m.progress.Checkpoint, m.commits)
		}
	})
}

func TestRefusedChangeStopsTheSinkUnlessItIsSetAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, cfg := &scriptedFeed{}, &memory{fails: never, refuses: "b@160"}, testConfig()
		err := f.run(t.Context(), m, cfg)
		if refused, ok := errors.AsType[*RefusedError](err); !ok || string(refused.Key) != "b" || m.progress.Checkpoint >= 160 {
			t.Fatalf("ended at %d with %v", m.progress.Checkpoint, err)
		}
		cfg.DeadLetters = true
		if err := f.run(t.Context(), m, cfg); err != nil {
			t.Fatal(err)
		}
		got := m.progress.Letters
		if len(got) != 1 || got[0].Key != "b" || got[0].TS != 160 || got[0].Reason != "unfit" || len(m.log) != len(wholeScript())-1 {
			t.Fatalf("stored %d, and set aside %+v", len(m.log), got)
		}
		if reported := f.reports[len(f.reports)-1].DeadLetters; *reported != 1 {
			t.Errorf("it reported %d dead letters", *reported)
		}
	})
}

func TestStartThatTheFeedRefusesIsNotStored(t *testing.T) {
	m, cfg := &memory{fails: never}, testConfig()
	cfg.From = new(first - 1)
	err := new(scriptedFeed).run(t.Context(), m, cfg)
	if _, ok := errors.AsType[*client.ResumeTooOldError](err); !ok || m.commits != 0 {
		t.Fatalf("%d commits, and %v", m.commits, err)
	}
}

func TestProgressOfAnotherFormatOrOtherSettingsIsRefused(t *testing.T) {
	for want, p := range map[string]Progress{
		"format 4":     {Version: ProgressVersion + 1},
		"old settings": {Version: ProgressVersion, Settings: "partitions=2"},
	} {
		err := new(scriptedFeed).run(t.Context(), &memory{fails: never, progress: p}, testConfig())
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
