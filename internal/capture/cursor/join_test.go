package cursor

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// join takes the log to the present, ahead of the stores.
func (w *world) join() {
	for _, r := range w.between(span.Set{}, w.shard.Head(), w.now) {
		w.must(w.shard.Add(w.t.Context(), change.Block{}.AppendRecord(r)))
		w.must(w.shard.Spill())
	}
	w.joined = w.now
	w.shard.RunAhead(w.now)
	w.must(w.shard.Seal())
}

// completeFor returns the highest checkpoint that a reader may be given.
func (w *world) completeFor(req Request) timestamp.TS {
	if req.Confirmed {
		return w.resolvedOf(req.Keys)
	}
	return max(w.resolvedOf(req.Keys), w.joined)
}

func TestAConfirmedReaderKeepsToItsOwnRangesWhileTheJoinRunsAhead(t *testing.T) {
	w := newWorld(t, 1<<20)
	start := w.now
	plain, confirmed := w.read(Request{From: start}), w.read(Request{From: start, Confirmed: true})
	third := w.read(Request{From: start, Keys: rangeKeys(2), Confirmed: true})
	w.commit(10, "a1", "c1")
	w.resolve(0, 1, 3)
	first := w.now
	w.commit(10, "a1", "c2")
	w.join()
	plain.mustReach(w.now)
	confirmed.mustReach(start)
	third.mustReach(start)

	w.resolve(2)
	confirmed.mustReach(first)
	third.mustReach(w.now)
	w.settle()
	confirmed.mustReach(w.now)
}

func TestAConfirmedReaderInACrowdKeepsItsOwnCeiling(t *testing.T) {
	w := newWorld(t, 1<<20)
	c := w.read(Request{From: w.now, Keys: rangeKeys(2), Confirmed: true}).Cursor.(*cursor)
	c.sieve.following = true
	defer func() { c.sieve.following = false }()
	w.commit(10, "a1", "c1")
	w.resolve(2)
	for i := range 60 {
		w.read(Request{From: w.now, Keys: prefixes(fmt.Sprint("b", i))}).drain()
	}
	w.join()
	c.lookAgain()
	if ceiling, held := c.confirmedShortOf(w.now); c.ahead != 0 || held {
		t.Errorf("the reader would pass the log up to %d, and its ceiling is %d, with its range at %d", c.ahead, ceiling, w.now)
	}
}

func FuzzEveryCursorKeepsItsPromisesBehindAJoin(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		playStory(t, seed, true, []span.Set{rangeKeys(0), rangeKeys(3), prefixes("b1", "c")})
	})
}
