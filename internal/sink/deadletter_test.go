package sink

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// runThroughKills runs a sink to its end, and kills it again and again on the way.
func (f *scriptedFeed) runThroughKills(t *testing.T, m *memory, cfg Config, random *rand.Rand) {
	t.Helper()
	for err := errDown; err != nil; {
		life, kill := context.WithTimeout(t.Context(), time.Duration(random.IntN(20_000))*time.Millisecond)
		err = f.run(life, m, cfg)
		if err != nil && life.Err() == nil {
			t.Fatal(err)
		}
		kill()
	}
}

func TestDeadLetterIsKeptAndReplayedOnceWhateverFailsOrIsKilled(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			f, cfg := &scriptedFeed{}, testConfig()
			m := &memory{fails: func() bool { return random.IntN(12) == 0 }, refuses: []string{"b@160", "row/3@100"}[seed%2]}
			for run := range 3 { // It is refused again at each start, and must not be lost, even without the flag.
				cfg.DeadLetters = run == 0
				f.runThroughKills(t, m, cfg, random)
				if len(m.log) != len(wholeScript())-1 || len(m.progress.Letters) != 1 {
					t.Fatalf("seed %d: stored %d, with the letters %v", seed, len(m.log), m.progress.Letters)
				}
			}
			m.refuses, m.fails = "", func() bool { return random.IntN(3) == 0 }
			f.runThroughKills(t, m, cfg, random)
			f.runThroughKills(t, m, cfg, random)
			got, want := slices.Sorted(slices.Values(m.log)), slices.Sorted(slices.Values(wholeScript()))
			if !slices.Equal(got, want) || len(m.progress.Letters) > 0 {
				t.Fatalf("seed %d: stored %v, with the letters %v", seed, m.log, m.progress.Letters)
			}
		})
	}
}

// A refilling destination works a row's columns out again, and meets one that it has refused before.
type refilling struct {
	*memory
	row client.Change
}

type refillingWriter struct {
	Writer
	refuse func() error
}

func (d refilling) Open(ctx context.Context, s Session) (Writer, Progress, error) {
	w, p, err := d.memory.Open(ctx, s)
	return refillingWriter{w, func() error { return s.Refuse(d.row, errors.New("unfit")) }}, p, err
}

func (w refillingWriter) Backfill(context.Context, tables.Definitions, func() error) error {
	return w.refuse()
}

func TestLetterThatAFillRefusesAgainStopsNoEdit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, cfg := &scriptedFeed{}, &memory{fails: never, refuses: "row/3@100"}, testConfig()
		cfg.DeadLetters = true
		if err := f.run(t.Context(), m, cfg); err != nil || len(m.progress.Letters) != 1 {
			t.Fatalf("got %v, with the letters %v", err, m.progress.Letters)
		}
		cfg.DeadLetters = false
		row := client.Change{Key: []byte("row/3"), TS: first}
		if err := run(t.Context(), f, f.read, refilling{m, row}, cfg); err != nil || len(m.progress.Letters) != 1 {
			t.Errorf("got %v, with the letters %v", err, m.progress.Letters)
		}
	})
}

func TestReplayLeavesOutWhatTheDestinationMustNotGet(t *testing.T) {
	for name, c := range map[string]struct {
		table  string
		change client.Change
		want   string
	}{
		"what the store has":       {"test", client.Change{TS: 110}, "x@110"},
		"changed in the store":     {"test", client.Change{TS: 110, Value: []byte("old")}, ""},
		"written again":            {"test", client.Change{TS: 110, Delete: true}, ""},
		"the feed will bring it":   {"test", client.Change{TS: last + 1}, ""},
		"another table has it now": {"parent", client.Change{TS: 110}, "x@110"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, m, held := &scriptedFeed{}, &memory{fails: never}, &letterSet{}
			held.reset(nil)
			c.change.Key = []byte("x")
			err := errors.Join(f.run(t.Context(), m, testConfig()), held.add(c.table, c.change, errDown))
			m.progress.Letters, m.log = held.list(), nil
			err = errors.Join(err, f.run(t.Context(), m, testConfig()))
			if got := strings.Join(m.log, " "); err != nil || got != c.want || len(m.progress.Letters) > 0 {
				t.Errorf("%s: replayed %q and kept %v, with %v; want %q", name, got, m.progress.Letters, err, c.want)
			}
		})
	}
}

func TestLaterChangeSettlesALetterUnlessEveryVersionMatters(t *testing.T) {
	for everyVersion, want := range map[bool]int{false: 1, true: 3} {
		held := &letterSet{everyVersion: everyVersion}
		held.reset(nil)
		for i, key := range []string{"a", "a", "b"} {
			if err := held.add("t", client.Change{TS: client.Timestamp(i), Key: []byte(key)}, errDown); err != nil {
				t.Fatal(err)
			}
		}
		held.sift([]client.Change{{TS: 9, Key: []byte("b")}}, false, nil)
		if got := held.list(); len(got) != want {
			t.Errorf("with everyVersion %t, the letters are %v", everyVersion, got)
		}
	}
}

// A lateRefuser refuses an old version of a key while it writes the last transaction.
type lateRefuser struct {
	*memory
	*memoryWriter
	refuse func() error
}

func (l *lateRefuser) Open(ctx context.Context, s Session) (Writer, Progress, error) {
	w, p, err := l.memory.Open(ctx, s)
	l.memoryWriter = w.(*memoryWriter)
	l.refuse = func() error { return s.Refuse(client.Change{TS: 110, Key: []byte("x"), Value: []byte("old")}, errDown) }
	return l, p, err
}

func (l *lateRefuser) Write(ctx context.Context, changes []client.Change) error {
	if slices.ContainsFunc(changes, func(c client.Change) bool { return c.TS == last }) {
		return errors.Join(l.memoryWriter.Write(ctx, changes), l.refuse())
	}
	return l.memoryWriter.Write(ctx, changes)
}

func TestLetterIsSettledByAChangeThatWasWrittenBeforeItsRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, cfg := &scriptedFeed{}, &memory{fails: never}, testConfig()
		cfg.DeadLetters = true
		if err := run(t.Context(), f, f.read, &lateRefuser{memory: m}, cfg); err != nil || len(m.progress.Letters) > 0 {
			t.Errorf("the letters are %v, with %v", m.progress.Letters, err)
		}
	})
}

// A key that fitted no table is read again, at the same checkpoint, for the table that is added for it.
func TestLetterOfAnAddedTableTakesThePlaceOfTheStraysOwn(t *testing.T) {
	held, row := &letterSet{}, client.Change{TS: 100, Row: true, Key: []byte("invoice/1/line/1")}
	held.reset(nil)
	err := errors.Join(held.add("invoices", row, errDown), held.add("lines", row, errDown))
	if got := held.list(); err != nil || len(got) != 1 || got[0].Table != "lines" {
		t.Errorf("the letters are %v, with %v; the replay would settle one of the invoices' without writing it", got, err)
	}
}

func TestLettersStopAtTheirLimitWhichFitsOneRecord(t *testing.T) {
	for _, key := range []string{"k", strings.Repeat("\x01", 4000)} {
		held := &letterSet{}
		held.reset(nil)
		var err error
		for i := 0; err == nil; i++ {
			err = held.add("t", client.Change{TS: 1 << 62, Row: true, Key: fmt.Append(nil, key, i)}, errors.New(strings.Repeat(`"`, 9000)))
		}
		text, _ := json.Marshal(held.list())
		if !errors.Is(err, errTooManyLetters) || held.count > maxLetters || len(text) > maxLetterBytes {
			t.Errorf("%d letters in %d bytes, and then %v", held.count, len(text), err)
		}
	}
}

func FuzzAnyBytesSurviveAsALettersKey(f *testing.F) {
	f.Add("100%\x00\xff+é\ufffd")
	f.Fuzz(func(t *testing.T, key string) {
		var back Escaped
		text, err := json.Marshal(Escaped(key))
		if err = errors.Join(err, json.Unmarshal(text, &back)); err != nil || string(back) != key {
			t.Fatalf("%q became %s and then %q: %v", key, text, back, err)
		}
	})
}

// A flooder refuses more rows than there may be letters, as it writes the change at first+1.
type flooder struct {
	*memory
	*memoryWriter
	// corrected says which of the keys the store has replaced.
	corrected func(i int) bool
	passed    func() // Called once they are committed.
	stored    []Progress
}

func (f *flooder) Open(ctx context.Context, s Session) (Writer, Progress, error) {
	w, p, err := f.memory.Open(ctx, s)
	f.memoryWriter = w.(*memoryWriter)
	return f, p, err
}

func (f *flooder) Write(ctx context.Context, changes []client.Change) error {
	for i := 0; i < maxLetters+10 && changes[0].TS == first+1 && string(changes[0].Key) == "a"; i++ {
		c := client.Change{TS: first + 1, Row: true, Key: fmt.Append(nil, "x", i)}
		if f.corrected(i) {
			c.Value = []byte("old")
		}
		if err := f.session.Refuse(c, errDown); err != nil {
			return err
		}
	}
	return f.memoryWriter.Write(ctx, changes)
}

func (f *flooder) Commit(ctx context.Context, p Progress) error {
	if f.stored = append(f.stored, p); p.Checkpoint > first {
		defer f.passed()
	}
	return f.memoryWriter.Commit(ctx, p)
}

type feedAt struct {
	*scriptedFeed
	now client.Timestamp
}

func (f feedAt) Now(context.Context) (client.Timestamp, error) { return f.now, nil }

func TestSinkPassesTheLimitOnLettersOnlyForWhatTheStoreHasCorrected(t *testing.T) {
	const correctedBy = first + 30
	for name, c := range map[string]struct {
		corrected func(i int) bool
		stops     bool
	}{
		"none":      {func(int) bool { return false }, true},
		"too few":   {func(i int) bool { return i < 5 }, true},
		"the first": {func(i int) bool { return i < 20 }, false},
		"the last":  {func(i int) bool { return i >= maxLetters }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, d, cfg := feedAt{&scriptedFeed{}, correctedBy}, &flooder{memory: &memory{fails: never}, corrected: c.corrected}, testConfig()
			cfg.From, cfg.DeadLetters = new(first), true
			ctx, kill := context.WithCancel(t.Context())
			d.passed = kill // The second start replays the letters.
			_ = run(ctx, f, f.read, d, cfg)
			err := run(t.Context(), f, f.read, d, cfg)
			kill()
			if refused, _ := errors.AsType[*RefusedError](err); (refused != nil) != c.stops || !c.stops && d.progress.Checkpoint != last {
				t.Fatalf("%s: it ended at %d with %v", name, d.progress.Checkpoint, err)
			}
			for _, p := range d.stored {
				vouches := !slices.ContainsFunc(p.Letters, func(l DeadLetter) bool { return l.ReplacedBy != 0 && l.TS == first+1 })
				if lacks := p.Checkpoint > first && p.Checkpoint < correctedBy; lacks == vouches {
					t.Fatalf("%s: at %d, the destination lacks corrections: %t, and no letter says so: %t", name, p.Checkpoint, lacks, vouches)
				}
			}
		})
	}
}

func TestKeyIsNamedAsTheLettersShowIt(t *testing.T) {
	for text, want := range map[string]Escaped{"a/1": "a/1", "a%00": "a\x00", "a%2500": "a%00", "100%": "100%", "a%20b": "a%20b", "a%E2%80%A8": "a\u2028", "a\u2029": "a\u2029"} {
		if got := keyNamed(text); got != want {
			t.Errorf("%q names %q, want %q", text, got, want)
		}
	}
}

// A keyOrdered destination is given changes above the checkpoint that it stores.
type keyOrdered struct{ *memory }

func (k keyOrdered) Needs() Needs {
	needs := k.memory.Needs()
	needs.KeyOrder = true
	return needs
}

// The letter has taken the place of one for the key's version at the checkpoint, which the destination lacks too.
func TestLetterAboveTheCheckpointStaysUntilItsChangeComesAgain(t *testing.T) {
	for refuses, want := range map[string]int{"b@160": 1, "": 0} {
		synctest.Test(t, func(t *testing.T) {
			f, d, cfg := &scriptedFeed{}, keyOrdered{&memory{fails: never}}, testConfig()
			cfg.DeadLetters = true
			if err := run(t.Context(), f, f.read, d, cfg); err != nil {
				t.Fatal(err)
			}
			const checkpoint = last - 3
			d.progress.Checkpoint, d.progress.History, d.log = checkpoint, historyAt(checkpoint), nil
			d.progress.Letters = []DeadLetter{letterOf("test", client.Change{TS: last, Key: []byte("b")}, errDown)}
			cfg.Until = new(checkpoint)
			if err := run(t.Context(), f, f.read, d, cfg); err != nil || len(d.progress.Letters) != 1 || len(d.log) > 0 {
				t.Fatalf("a start wrote %v, left the letters %v, and ended with %v", d.log, d.progress.Letters, err)
			}
			cfg.Until, d.refuses = new(last), refuses
			if err := run(t.Context(), f, f.read, d, cfg); err != nil || len(d.progress.Letters) != want {
				t.Fatalf("past the change, the letters are %v, with %v; want %d", d.progress.Letters, err, want)
			}
		})
	}
}

// The destination cannot fill in a column, so the table is sent again for it.
func TestCuredLettersLeaveRoomForThoseOfANewColumn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, held := &scriptedFeed{}, &memory{fails: never}, &letterSet{}
		start := func(columns string) (err error) {
			if m.tables, err = tables.Parse([]byte(`tables: {all: {pattern: "{k}", columns: {` + columns + `}}}`)); err != nil {
				t.Fatal(err)
			}
			cfg := testConfig()
			cfg.Tables, cfg.DeadLetters = m.tables, true
			return f.run(t.Context(), m, cfg)
		}
		err := start("a: text")
		held.reset(nil)
		for i := range maxLetters {
			err = errors.Join(err, held.add("all", client.Change{TS: last, Key: fmt.Append(nil, "cured", i)}, errDown))
		}
		m.progress.Letters, m.refuses = held.list(), fmt.Sprint("row/3@", last)
		if err = errors.Join(err, start("a: text, b: text")); err != nil || len(m.progress.Letters) != 1 {
			t.Errorf("there are %d letters, with %v", len(m.progress.Letters), err)
		}
	})
}
