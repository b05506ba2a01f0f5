package scan

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// previousOf reads some spans in steps, each of which goes on to the next span if it has allowance left.
func previousOf(t *testing.T, like Step, from, until timestamp.TS, spans ...span.Span) (got change.Block) {
	for part := (Part{Span: spans[0]}); len(spans) > 0; {
		step := like
		trail := step.NewTrail(until)
		var err error
		for done := true; done && err == nil && len(spans) > 0; {
			if part, done, err = step.Previous(trail, part, from, until, func(c change.Change) { got = got.Append(c) }); done {
				if spans = spans[1:]; len(spans) > 0 {
					part = Part{Span: spans[0]}
				}
			}
		}
		if err = errors.Join(err, trail.Close()); err != nil {
			t.Fatal(err)
		}
	}
	return got
}

func TestAScanOfPreviousValuesFindsEachChangesPredecessor(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	w := write(t, rng)
	for range 60 {
		from := timestamp.TS(rng.Uint64N(uint64(w.last)))
		until := from + 1 + timestamp.TS(rng.Uint64N(uint64(w.last))>>rng.IntN(8))
		step := Step{Reader: w, Partition: change.Partition{Of: rng.Uint32N(3)}, Allowance: 1 << (8 + rng.IntN(13)), Slack: rng.IntN(2) << 16}
		middle := fmt.Appendf(nil, "%04d", rng.IntN(300))
		spans := []span.Span{{Start: middle}, {End: middle}} // The later keys come first.
		var want change.Block
		for _, sp := range spans {
			for _, versions := range w.changes {
				old := change.Change{Delete: true}
				for _, c := range versions {
					if from < c.TS && c.TS <= until && sp.Contains(c.Key) && step.Partition.Contains(c.Key) {
						want = want.Append(change.Change{TS: c.TS, Key: c.Key, Value: old.Value, Delete: old.Delete})
					}
					old = c
				}
			}
		}
		if got := previousOf(t, step, from, until, spans...); !bytes.Equal(got, want) {
			t.Fatalf("(%d, %d] in steps of %d: %d bytes, want %d", from, until, step.Allowance, len(got), len(want))
		}
	}
}

// A tally counts the work that is asked of an engine.
type tally struct {
	engine.Reader
	searches, steps, valueBytes int
}

type talliedIterator struct {
	engine.Iterator
	*tally
}

func (c *tally) Iter(b engine.Bounds) engine.Iterator { return talliedIterator{c.Reader.Iter(b), c} }

func (it talliedIterator) SeekLT(key []byte) bool { it.searches++; return it.Iterator.SeekLT(key) }
func (it talliedIterator) Next() bool             { it.steps++; return it.Iterator.Next() }
func (it talliedIterator) Value() []byte          { it.valueBytes += it.ValueLen(); return it.Iterator.Value() }

func TestAScanOfPreviousValuesWalksOnlyWhereThatIsCheaperThanSearching(t *testing.T) {
	for name, c := range map[string]struct{ changes, keysApart, older, valueBytes, searches, steps, fetched int }{
		"close together":     {changes: 500, keysApart: 4, older: 2, valueBytes: 10, searches: 0, steps: 500 * 10, fetched: 500 * 2},
		"far apart":          {changes: 100, keysApart: 300, older: 1, valueBytes: 10, searches: 100, steps: 100 * 10, fetched: 100},
		"many older":         {changes: 50, keysApart: 1, older: 200, valueBytes: 10, searches: 50, steps: 50 * 3, fetched: 50 * 3},
		"large older values": {changes: 5, keysApart: 1, older: 4, valueBytes: 100 << 10, searches: 5, steps: 5 * 2, fetched: 5},
	} {
		e, value := engine.NewMemory(), make([]byte, c.valueBytes)
		var want change.Block
		for i := range c.changes * c.keysApart {
			key := fmt.Appendf(nil, "%06d", i)
			for ts := range timestamp.TS(c.older) {
				new(mvcc.Writer).Write(e, mvcc.Version{Key: key, TS: 1 + ts, Kind: mvcc.Put, Value: value})
			}
			if i%c.keysApart == 0 {
				new(mvcc.Writer).Write(e, mvcc.Version{Key: key, TS: 1000, Kind: mvcc.Delete})
				want = want.Append(change.Change{TS: 1000, Key: key, Value: value})
			}
		}
		e.Commit()
		work := &tally{Reader: e}
		got := previousOf(t, Step{Reader: work, Allowance: 1 << 30}, 999, 1000, span.Span{})
		if !bytes.Equal(got, want) || work.searches > c.searches || work.steps > c.steps || work.valueBytes > c.fetched*c.valueBytes {
			t.Errorf("%s: %d of %d bytes took %d searches, %d steps and %d bytes of values", name, len(got), len(want), work.searches, work.steps, work.valueBytes)
		}
	}
}

// The walk runs out of steps amid the deletions that collection has left, and searches must take over.
func TestAScanOfPreviousValuesGetsPastCollectedGarbage(t *testing.T) {
	w := write(t, rand.New(rand.NewPCG(4, 4)))
	before := previousOf(t, Step{Reader: w, Allowance: 1 << 30}, w.last/2, w.last, span.Span{})
	for i := range 140_000 {
		key := mvcc.AppendKey(nil, engine.VersionPrefix, fmt.Appendf(nil, "0500/%06d", i))
		w.Delete(append(key, make([]byte, engine.VersionSuffixBytes)...))
	}
	w.Commit()
	if err := w.DB().Flush(); err != nil {
		t.Fatal(err)
	}
	work := &tally{Reader: w}
	if after := previousOf(t, Step{Reader: work, Allowance: 1 << 30}, w.last/2, w.last, span.Span{}); !bytes.Equal(before, after) || work.searches < 500 {
		t.Errorf("%d bytes became %d, after %d searches", len(before), len(after), work.searches)
	}
}
