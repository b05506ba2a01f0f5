package sink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A lossyFeed has declared one loss, which the sink accepts.
type lossyFeed struct {
	*scriptedFeed
	loss client.Loss
}

func (f lossyFeed) AcceptedLosses(_ context.Context, from, until client.Timestamp, _ client.Keys) ([]client.Loss, error) {
	if max(from, f.loss.From) < min(until, f.loss.Until) {
		return []client.Loss{f.loss}, nil
	}
	return nil, nil
}

func (f lossyFeed) Recovered(context.Context) (client.Timestamp, error) {
	if f.loss.From != 0 {
		return 0, nil
	}
	return f.loss.Until, nil
}

type recordingMemory struct {
	*memory
	ledger, appends bool
}

func (m recordingMemory) Needs() Needs {
	needs := m.memory.Needs()
	needs.EveryVersion, needs.Appends = m.ledger, m.appends
	return needs
}

func TestALedgerOrALogIsNotSentATableAgainAfterALossOfRanges(t *testing.T) {
	for name, c := range map[string]struct {
		ledger, appends, refused bool
		lostFrom                 client.Timestamp
	}{
		"a ledger":              {ledger: true, refused: true},
		"a log":                 {appends: true, refused: true},
		"a mirror":              {},
		"a log after a restore": {appends: true, lostFrom: first},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, m := &scriptedFeed{}, recordingMemory{&memory{fails: never}, c.ledger, c.appends}
				life, kill := context.WithTimeout(t.Context(), 20*time.Second)
				defer kill()
				_ = run(life, f, f.read, m, testConfig())
				if err := run(t.Context(), lossyFeed{f, client.Loss{From: c.lostFrom, Until: last}}, f.read, m, testConfig()); err != nil {
					t.Fatal(err)
				}
				cfg := testConfig()
				cfg.Resend = []string{"test"}
				err := run(t.Context(), f, f.read, m, cfg)
				if refused := err != nil; refused != c.refused || refused != slices.Equal(m.log, wholeScript()) || refused && !strings.Contains(err.Error(), "loss of ranges") {
					t.Fatalf("the resend ended with %v, and left %v", err, m.log)
				}
				if err := run(t.Context(), f, f.read, m, testConfig()); err != nil || m.progress.Loading {
					t.Errorf("without the order the sink ended with %v, at %+v", err, m.progress)
				}
			})
		})
	}
}

func TestAResendThatIsUnderWayDoesNotOutliveALossOfRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m := &scriptedFeed{}, recordingMemory{memory: &memory{fails: never}, appends: true}
		life, kill := context.WithTimeout(t.Context(), 20*time.Second)
		defer kill()
		_ = run(life, f, f.read, m, testConfig())
		m.progress.Loading, m.progress.Loads = true, []Load{{Tables: []string{"test"}, Again: true, Spare: true}}
		before := slices.Clone(m.log)
		err := run(t.Context(), lossyFeed{f, client.Loss{Until: last}}, f.read, m, testConfig())
		if err == nil || !strings.Contains(err.Error(), "was being sent again") || !slices.Equal(m.log, before) || !slices.Contains(m.progress.Requires, lostRanges) {
			t.Errorf("the resend ended with %v, and left %v at %+v", err, m.log, m.progress)
		}
	})
}

func TestADropSendsNoRowAgainAfterALossOfRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m := &scriptedFeed{}, recordingMemory{memory: &memory{fails: never}, appends: true}
		start := func(feed Feed, file string, drop ...string) {
			set, err := tables.Parse([]byte(`tables: {rows: {pattern: "{kind}/{n}"}` + file + "}"))
			if err != nil {
				t.Fatal(err)
			}
			cfg := testConfig()
			m.tables, cfg.Tables, cfg.Drop = set, set, drop
			if err := run(t.Context(), feed, f.read, m, cfg); err != nil || !slices.Equal(m.log, wholeScript()) {
				t.Fatalf("it ended with %v, and stored %v", err, m.log)
			}
		}
		start(f, `, lines: {pattern: "row/{n}/{line}"}`)
		start(lossyFeed{f, client.Loss{Until: last + 1}}, "", "lines")
	})
}

// stoppedWith returns a sink that has stopped among the changes, with a dead letter.
func stoppedWith(t *testing.T, l DeadLetter) (*scriptedFeed, *memory) {
	f, m := &scriptedFeed{}, &memory{fails: never}
	life, kill := context.WithTimeout(t.Context(), 20*time.Second)
	defer kill()
	_ = f.run(life, m, testConfig())
	m.progress.Letters = []DeadLetter{l}
	return f, m
}

func TestALetterFromBeforeALossOfRangesStaysUntilItsKeyIsSent(t *testing.T) {
	for name, l := range map[string]DeadLetter{
		"a put":    letterOf("test", client.Change{Key: []byte("row/3"), TS: first + 1, Value: []byte("lost")}, errDown),
		"a delete": letterOf("test", client.Change{Key: []byte("row/3"), TS: first + 1, Delete: true}, errDown),
		"folded":   {Table: "test", TS: first + 1, ReplacedBy: last - 9, History: historyAt(last - 9)},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, m := stoppedWith(t, l)
			for _, feed := range []Feed{lossyFeed{f, client.Loss{Until: last - 3}}, f} {
				if err := run(t.Context(), feed, f.read, m, testConfig()); err != nil || len(m.progress.Letters) != 1 || !slices.Equal(m.log, wholeScript()) {
					t.Fatalf("%s: it ended with %v and the letters %v, and stored %v", name, err, m.progress.Letters, m.log)
				}
			}
			cfg := testConfig()
			cfg.Resend = []string{"test"}
			if err := f.run(t.Context(), m, cfg); err != nil || len(m.progress.Letters) != 0 {
				t.Errorf("%s: a resend ended with %v and the letters %v", name, err, m.progress.Letters)
			}
		})
	}
}

func TestANewColumnKeepsItsLetterForARowThatTheStoreHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m := stoppedWith(t, DeadLetter{})
		cfg := testConfig()
		m.progress.Letters, cfg.DeadLetters = nil, true
		row := client.Change{Key: []byte("row/3"), TS: first + 1, Value: []byte("lost")}
		if err := run(t.Context(), lossyFeed{f, client.Loss{Until: last}}, f.read, refilling{m, row}, cfg); err != nil || len(m.progress.Letters) != 1 {
			t.Errorf("got %v, with the letters %v", err, m.progress.Letters)
		}
	})
}

func TestAnEarlierValueInTheStoreMakesNoRoomForALetter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost := func(i int) DeadLetter {
			return letterOf("test", client.Change{Key: fmt.Append(nil, i), TS: first + 1, Value: []byte("lost")}, errDown)
		}
		f, m := stoppedWith(t, lost(0))
		for i := 1; i < maxLetters; i++ {
			m.progress.Letters = append(m.progress.Letters, lost(i))
		}
		cfg := testConfig()
		m.refuses, cfg.DeadLetters = "b@157", true
		err := run(t.Context(), lateFeed{lossyFeed{f, client.Loss{Until: last}}}, f.read, m, cfg)
		if refused, ok := errors.AsType[*RefusedError](err); !ok || refused.Full == nil || len(m.progress.Letters) != maxLetters {
			t.Errorf("got %v, with %d letters", err, len(m.progress.Letters))
		}
	})
}

// A lateFeed's present is the end of its script.
type lateFeed struct{ Feed }

func (lateFeed) Now(context.Context) (client.Timestamp, error) { return last, nil }

// loadAcrossALossOfRanges ends a first load whose feed had sent the changes up to some timestamp.
func loadAcrossALossOfRanges(t *testing.T, sent client.Timestamp, cfg Config) {
	synctest.Test(t, func(t *testing.T) {
		f, m := &scriptedFeed{}, &memory{fails: never}
		life, kill := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer kill()
		_ = f.run(life, m, testConfig())
		scripted := m.progress.LoadPlace.Resume
		m.progress.LoadPlace.Resume = (&pb.FeedResume{Ts: uint64(first), Since: uint64(first), Until: uint64(sent)}).Text()
		recovered := func(ctx context.Context, o client.Options) (reader, error) {
			if at := pb.ParseResume(o.SnapshotResume); at != nil && at.Recovered < uint64(last) { // A node says so once the load has let changes pass.
				return nil, &client.HistoryDivergedError{Message: "rows would come again"}
			} else if at != nil {
				o.SnapshotResume = scripted
			}
			return f.read(ctx, o)
		}
		before := len(m.log)
		err := run(t.Context(), lossyFeed{f, client.Loss{Until: last}}, recovered, m, cfg)
		if cfg.RepeatRows { // This feed then repeats them all.
			m.log = m.log[before:]
		}
		if err != nil || !slices.Equal(m.log, wholeScript()) {
			t.Fatalf("it ended with %v, and stored %v", err, m.log)
		}
	})
}

func TestAFirstLoadThatHasLetNoChangePassOutlivesALossOfRanges(t *testing.T) {
	loadAcrossALossOfRanges(t, first, testConfig())
}

func TestAFirstLoadThatCannotSiftItsRowsOutlivesALossOfRanges(t *testing.T) {
	if knownbug.Expected(t, "A webhook stops if its first load was under way at `recover ranges`", "rows would come again") {
		return
	}
	loadAcrossALossOfRanges(t, first+1, testConfig())
}

func TestAFirstLoadThatMayRepeatItsRowsOutlivesALossOfRanges(t *testing.T) {
	cfg := testConfig()
	cfg.RepeatRows = true
	loadAcrossALossOfRanges(t, first+1, cfg)
}
