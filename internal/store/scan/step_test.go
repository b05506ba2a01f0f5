package scan

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A written is a Pebble engine with hot and cold keys in several levels and the
// memtable, and all of its changes by key.
type written struct {
	*engine.Pebble
	changes [][]change.Change
	last    timestamp.TS
}

func write(t *testing.T, rng *rand.Rand) *written {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	e, err := engine.OpenPebble(engine.PebbleConfig{FS: vfs.NewMem(), Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	must(err)
	t.Cleanup(func() { must(e.Close()) })
	w := &written{Pebble: e, changes: make([][]change.Change, 2000)}
	for i := range 10_000 {
		k := rng.IntN(1 + rng.IntN(1+rng.IntN(len(w.changes))))
		w.last = w.last.Add(time.Duration(rng.IntN(200))*time.Millisecond) + 1
		v := mvcc.Version{Key: fmt.Appendf(nil, "%04d", k), TS: w.last, Start: w.last, Kind: mvcc.Put + mvcc.Kind(max(0, rng.IntN(10)-6))}
		if v.Kind == mvcc.Put {
			v.Value = bytes.Repeat([]byte{byte(i)}, rng.IntN(400))
		}
		if new(mvcc.Writer).Write(e, v); v.Kind.IsChange() {
			w.changes[k] = append(w.changes[k], change.Change{TS: v.TS, Key: v.Key, Value: v.Value, Delete: v.Kind == mvcc.Delete})
		}
		switch e.Commit(); i {
		case 6000:
			must(e.DB().Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		case 3000, 8000, 9000:
			must(e.DB().Flush())
		}
	}
	return w
}

func TestStepsOfAWindowFindWhatAFullScanWould(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	w := write(t, rng)
	for range 60 {
		// Edges exactly at a version, and just below one.
		hot := w.changes[0]
		from := hot[rng.IntN(len(hot))].TS - timestamp.TS(rng.IntN(2))
		until := from + 1 + timestamp.TS(rng.Uint64N(uint64(w.last))>>rng.IntN(40))
		partition, allowance := change.Partition{Of: rng.Uint32N(3)}, 1<<rng.IntN(18)
		var got, want change.Block
		for _, versions := range w.changes {
			for _, c := range versions {
				if from < c.TS && c.TS <= until && partition.Contains(c.Key) {
					want = want.Append(c)
				}
			}
		}
		for part, done := (Part{}), false; !done; {
			var err error
			step, before := Step{Reader: w, Partition: partition, Allowance: allowance}, len(got)
			part, done, err = step.Changes(part, from, until, func(c change.Change) { got = got.Append(c) })
			if err != nil || len(got)-before > allowance+500 {
				t.Fatalf("a step of %d gave %d bytes, %v", allowance, len(got)-before, err)
			}
		}
		if !bytes.Equal(got, want) {
			t.Fatalf("(%d, %d] in steps of %d: %d bytes, want %d", from, until, allowance, len(got), len(want))
		}
	}
}

func TestTheWorkOfANarrowWindowIsBoundedByItsChanges(t *testing.T) {
	w := write(t, rand.New(rand.NewPCG(2, 2)))
	work := func(from, until timestamp.TS) int {
		const plenty = 1 << 30
		step := Step{Reader: w, Allowance: plenty}
		if _, _, err := step.Changes(Part{}, from, until, func(change.Change) {}); err != nil {
			t.Fatal(err)
		}
		return plenty - step.Allowance
	}
	if err := w.DB().Compact(t.Context(), []byte{0}, []byte{0xff}, false); err != nil {
		t.Fatal(err)
	}
	all := work(0, timestamp.Max)
	for _, until := range []timestamp.TS{w.last, w.last / 2} {
		if got := work(until.Add(-300*time.Millisecond), until); got > all/30 {
			t.Errorf("300 ms up to %d of %d took %d, and everything %d", until, w.last, got, all)
		}
	}
}

// A rollback stands at its transaction's start, so a lock that is committed
// between two steps can land below it.
func TestAStepDoesNotEndAtARollback(t *testing.T) {
	e, key := engine.NewMemory(), []byte("k")
	put := func(ts timestamp.TS, kind mvcc.Kind) {
		new(mvcc.Writer).Write(e, mvcc.Version{Key: key, TS: ts, Start: ts, Kind: kind})
		e.Commit()
	}
	put(10, mvcc.Put)
	put(30, mvcc.Rollback)
	var got []timestamp.TS
	step := func(p Part) (Part, bool) {
		s := Step{Reader: e, Allowance: 1}
		rest, done, err := s.Changes(p, 0, timestamp.Max, func(c change.Change) { got = append(got, c.TS) })
		if err != nil {
			t.Fatal(err)
		}
		return rest, done
	}
	rest, done := step(Part{})
	if done {
		return // The key is passed, so its later commits are sent live.
	}
	put(20, mvcc.Put)
	for !done {
		rest, done = step(rest)
	}
	if len(got) != 2 {
		t.Fatalf("the steps found the versions at %v, want 10 and 20", got)
	}
}
