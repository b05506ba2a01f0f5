package sink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/rangefeed/rangefeed/client"
)

// An index has documents above its checkpoint.
type index struct {
	keyOrdered
	documents []client.Change
	most      int // That one search has had the sink remember.
	written   int // Committed or not.
}

func (x *index) Open(ctx context.Context, s Session) (Writer, Progress, error) {
	w, p, err := x.memory.Open(ctx, s)
	return indexWriter{w, x}, p, err
}

type indexWriter struct {
	Writer
	*index
}

func (w indexWriter) Write(ctx context.Context, changes []client.Change) error {
	w.written += len(changes)
	return w.Writer.Write(ctx, changes)
}

func (indexWriter) Reached() map[string]client.Timestamp { return nil }

func (w indexWriter) Held(_ context.Context, _ client.Partition, from, until client.Timestamp, whole bool, visit func(client.Change) error) error {
	var found int
	for _, c := range w.documents {
		if c.TS <= from || c.TS > until {
			continue
		}
		if err := visit(c); err != nil {
			return err
		}
		if found++; !whole {
			w.most = max(w.most, found)
		}
	}
	return nil
}

// readExactly is the scripted feed, which ends at any Until.
func (f *scriptedFeed) readExactly(ctx context.Context, o client.Options) (reader, error) {
	r, err := f.read(ctx, o)
	if s, ok := r.(*script); ok && !o.Snapshot && o.Until != nil && *o.Until > *o.From {
		s.batches = s.batches[:2*(*o.Until-*o.From)]
		s.batches[len(s.batches)-1].Checkpoint = &client.Checkpoint{TS: *o.Until, History: historyAt(*o.Until)}
	}
	return r, err
}

// resume runs a sink that has stored the first checkpoint, with these letters, to the last.
func (x *index) resume(t *testing.T, cfg Config, letters ...DeadLetter) error {
	f, loading := &scriptedFeed{}, cfg
	x.memory, loading.Until = &memory{fails: never}, new(first)
	if err := run(t.Context(), f, f.readExactly, x, loading); err != nil {
		t.Fatal(err)
	}
	x.progress.Letters = letters
	return run(t.Context(), f, f.readExactly, x, cfg)
}

func TestLostDocumentIsFoundAmongMoreThanTheSinkMayRemember(t *testing.T) {
	const limit, resent = 8, first + 31
	var sound []client.Change
	for ts := last; ts > first; ts-- {
		sound = append(sound, client.Change{TS: ts, Key: []byte("a")})
	}
	for i := range 3 * limit {
		sound = append(sound, client.Change{TS: resent, Key: fmt.Append(nil, "row/", i)})
	}
	for lost := first; lost <= last; lost++ { // The first lies at the checkpoint, and so stands for none.
		synctest.Test(t, func(t *testing.T) {
			x, cfg := &index{documents: append(slices.Clone(sound), client.Change{TS: lost, Key: []byte("lost"), Delete: true})}, testConfig()
			cfg.maxEarly = limit
			switch err := x.resume(t, cfg); {
			case x.most > limit:
				t.Fatalf("the sink remembered %d documents", x.most)
			case lost == first && (err != nil || !slices.Equal(x.log, wholeScript())):
				t.Fatalf("a sound index was given %v, and then %v", x.log, err)
			case lost > first && (!errors.As(err, new(*client.HistoryDivergedError)) || x.progress.Checkpoint >= lost):
				t.Fatalf("with a document lost at %d, the sink stored %d and ended with %v", lost, x.progress.Checkpoint, err)
			}
		})
	}
}

// The letter may have taken the place of one for the version that the store has again, which a replay would not recognise.
func TestSinkStopsAtALetterThatTheClusterHasLost(t *testing.T) {
	for value, lost := range map[string]bool{"lost": true, "": false} {
		synctest.Test(t, func(t *testing.T) {
			x := &index{}
			err := x.resume(t, testConfig(), letterOf("test", client.Change{TS: last - 4, Key: []byte("c"), Value: []byte(value)}, errDown))
			if lost && (!errors.As(err, new(*client.HistoryDivergedError)) || x.progress.Checkpoint >= last-4) || !lost && err != nil {
				t.Fatalf("with a letter for %q, the sink stored %d and ended with %v", value, x.progress.Checkpoint, err)
			}
		})
	}
}

// A laterFeed's clock has passed all of its script.
type laterFeed struct{ *scriptedFeed }

func (laterFeed) Now(context.Context) (client.Timestamp, error) { return last, nil }

func TestSinkWritesNothingBeforeItFindsADocumentThatTheClusterHasLost(t *testing.T) {
	var sound []client.Change
	for ts := first + 1; ts <= last; ts++ {
		sound = append(sound, client.Change{TS: ts, Key: []byte("a")})
	}
	for _, limit := range []int{8, maxEarlyChanges} {
		for lost := first; lost <= last; lost++ { // The first lies at the checkpoint, and so stands for none.
			synctest.Test(t, func(t *testing.T) {
				f, x, cfg := &scriptedFeed{}, &index{}, testConfig()
				x.memory, cfg.Until = &memory{fails: never}, new(first)
				if err := run(t.Context(), f, f.readExactly, x, cfg); err != nil {
					t.Fatal(err)
				}
				x.documents, x.written = append(slices.Clone(sound), client.Change{TS: lost, Key: []byte("lost"), Delete: true}), 0
				cfg.Until, cfg.maxEarly = new(last), limit
				switch err := run(t.Context(), laterFeed{f}, f.readExactly, x, cfg); {
				case lost == first && (err != nil || !slices.Equal(x.log, wholeScript())):
					t.Fatalf("a sound index was given %v, and then %v", x.log, err)
				case lost > first && (!errors.As(err, new(*client.HistoryDivergedError)) || x.written > 0 || f.acked > first):
					t.Fatalf("with a document lost at %d, the sink wrote %d, acknowledged %d and ended with %v", lost, x.written, f.acked, err)
				}
			})
		}
	}
}
