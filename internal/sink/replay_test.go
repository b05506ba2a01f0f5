package sink

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// runLookingUp is scriptedFeed.run on a store in which every key is there, with an empty value.
func (f *scriptedFeed) runLookingUp(ctx context.Context, m *memory, cfg Config) error {
	read := func(ctx context.Context, o client.Options) (reader, error) {
		if len(o.Keys.End) == 0 {
			return f.read(ctx, o)
		}
		return &script{feed: &scriptedFeed{}, ends: true, batches: []client.Batch{{Rows: block(*o.From, string(o.Keys.Start))}}}, nil
	}
	return run(ctx, f, read, m, cfg)
}

func TestDeadLetterIsReplayedOnceWhateverFailsOrIsKilled(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			f, m, cfg := &scriptedFeed{}, &memory{fails: never, refuses: []string{"b@160", "row/3@100"}[seed%2]}, testConfig()
			cfg.DeadLetter = filepath.Join(t.TempDir(), "letters")
			if err := f.runLookingUp(t.Context(), m, cfg); err != nil {
				t.Fatal(err)
			}
			cfg.Replay = true
			for range 3 { // It is refused again each time, and must not be lost.
				if err := f.runLookingUp(t.Context(), m, cfg); err != nil || len(m.log) != len(wholeScript())-1 {
					t.Fatalf("seed %d: stored %d, %v", seed, len(m.log), err)
				}
			}
			m.refuses, m.fails = "", func() bool { return random.IntN(3) == 0 }
			for range 10 {
				life, kill := context.WithTimeout(t.Context(), time.Duration(random.IntN(2000))*time.Millisecond)
				_ = f.runLookingUp(life, m, cfg)
				kill()
			}
			err := f.runLookingUp(t.Context(), m, cfg)
			if got, want := slices.Sorted(slices.Values(m.log)), slices.Sorted(slices.Values(wholeScript())); err != nil || !slices.Equal(got, want) {
				t.Fatalf("seed %d: stored %v, %v", seed, m.log, err)
			}
		})
	}
}

func TestReplayLeavesOutWhatTheDestinationMustNotGet(t *testing.T) {
	letter := func(key, ts, rest string) string {
		return `{"type":"change","ts":"` + ts + `","key":"` + key + `",` + rest + "}\n"
	}
	const put, resumed = `"op":"put","value":""`, `{"type":"resumed","sink":"test","checkpoint":"130"}` + "\n"
	for name, c := range map[string]struct{ file, want string }{
		"listed twice":              {letter("x", "110", put) + letter("x", "110", put), "x@110"},
		"superseded by a letter":    {letter("x", "110", put) + letter("x", "120", put), "x@120"},
		"superseded in the store":   {letter("x", "110", `"op":"put","value":"old"`) + letter("y", "110", `"op":"delete"`), ""},
		"brought again by the feed": {letter("x", "130", put) + letter("y", "131", put) + resumed + letter("z", "140", put), "x@130 z@140"},
		"not yet passed":            {letter("x", "161", put), ""},
		"before the sink's start":   {letter("x", "100", put), ""},
		"torn by a crash":           {`{"type":"change","ts":"11` + "\n" + letter("x", "110", put), "x@110"},
		"not a letter":              {letter("x", "110", `"op":"put"`), "line 1 is not a dead letter"},
		"another sink's":            {strings.Replace(resumed, "test", "other", 1), "another sink's"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, m, cfg := &scriptedFeed{}, &memory{fails: never}, testConfig()
			err := f.run(t.Context(), m, cfg)
			cfg.DeadLetter, cfg.Replay, m.log = filepath.Join(t.TempDir(), "letters"), true, nil
			err = errors.Join(err, os.WriteFile(cfg.DeadLetter, []byte(c.file), 0o600), f.runLookingUp(t.Context(), m, cfg))
			if got := strings.Join(m.log, " "); err == nil && got != c.want || err != nil && (c.want == "" || !strings.Contains(err.Error(), c.want)) {
				t.Errorf("%s: replayed %q, with %v; want %q", name, got, err, c.want)
			}
		})
	}
}

func TestLetterWhoseChangeArrivedAfterAllIsNotReplayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, m, cfg := &scriptedFeed{}, &memory{fails: never, refuses: "b@158"}, testConfig()
		cfg.DeadLetter = filepath.Join(t.TempDir(), "letters")
		life, kill := context.WithCancel(t.Context())
		defer kill()
		m.fails = func() bool { // The sink dies between the letter and its commit.
			if text, _ := os.ReadFile(cfg.DeadLetter); len(text) > 0 {
				kill()
			}
			return life.Err() != nil
		}
		_ = f.runLookingUp(life, m, cfg)
		m.refuses, m.fails = "", never
		err := f.runLookingUp(t.Context(), m, cfg)
		cfg.Replay = true
		if err = errors.Join(err, f.runLookingUp(t.Context(), m, cfg)); err != nil || !slices.Equal(m.log, wholeScript()) {
			t.Fatalf("stored %v, %v", m.log, err)
		}
	})
}

func FuzzAnyDeadLetterFileIsReadOrRefused(f *testing.F) {
	f.Add(`{"type":"row","key_base64":"/w==","value":""}` + "\n" + `{"type":"resumed","sink":"test","checkpoint":"130"}`)
	f.Fuzz(func(t *testing.T, text string) {
		path := filepath.Join(t.TempDir(), "letters")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		index, err := (&runner{cfg: testConfig()}).indexLetters(path, Progress{Start: first, Checkpoint: last})
		if err == nil && (!slices.IsSorted(index.lines) || len(index.latest) > len(index.lines)) {
			t.Fatalf("the index is %+v", index)
		}
	})
}
