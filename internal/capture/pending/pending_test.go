package pending

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const blockBytes = 128

func put(ts timestamp.TS, key string, valueBytes int) change.Block {
	return change.Block{}.Append(change.Change{TS: ts, Key: []byte(key), Value: make([]byte, valueBytes)})
}

func spill(t *testing.T, s *Set, maxBytes int64) *Run {
	t.Helper()
	run, err := s.View().Spill(maxBytes)
	if err != nil {
		t.Fatal(err)
	}
	if run != nil {
		s.Spilled(run)
	}
	return run
}

// fill adds random changes with many repeats, spilling now and then, and returns
// them as a sorted set.
func fill(t *testing.T, rng *rand.Rand, s *Set) []change.Record {
	var all []change.Record
	spillOdds := 1 + rng.IntN(2000)
	for range 3000 {
		ts, key := timestamp.TS(1+rng.IntN(1+rng.IntN(40))), rng.IntN(1000)
		b := put(ts, fmt.Sprint(key), []int{0, 9, 30, 2 * blockBytes}[key%4])
		// A block with much spare room is copied, and the others are kept.
		s.Add(slices.Grow(b, rng.IntN(2)*blockBytes))
		if all = append(all, b.First()); rng.IntN(spillOdds) == 0 {
			spill(t, s, 1<<20)
		}
	}
	slices.SortFunc(all, change.Compare)
	return slices.CompactFunc(all, func(a, b change.Record) bool { return bytes.Equal(a, b) })
}

func joined(all []change.Record, keep func(change.Record) bool) (b change.Block) {
	for _, r := range all {
		if keep(r) {
			b = b.AppendRecord(r)
		}
	}
	return b
}

func TestMergeAndTrimMatchASortedList(t *testing.T) {
	for seed := range uint64(20) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), NewSet(vfs.NewMem(), "", blockBytes)
		all := fill(t, rng, s)
		for after := timestamp.TS(0); after < 40; {
			upTo := after + timestamp.TS(1+rng.IntN(10))
			var got change.Block
			err := s.View().Merge(after, upTo, func(r change.Record) error { got = got.AppendRecord(r); return nil })
			if want := joined(all, func(r change.Record) bool { return after < r.TS() && r.TS() <= upTo }); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("seed %d, (%d, %d]: %d bytes and error %v, want %d bytes", seed, after, upTo, len(got), err, len(want))
			}
			s.Trim(upTo)
			after = upTo
		}
		if u := s.Usage(); u != (Usage{}) {
			t.Fatalf("seed %d: a sealed set takes %+v", seed, u)
		}
	}
}

func TestPicksAddUpToASortedList(t *testing.T) {
	for seed := range uint64(20) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), NewSet(vfs.NewMem(), "", blockBytes)
		all := fill(t, rng, s)
		// Few keys make a pick stop for the blocks that it has read, not for its size.
		prefix := []byte("777")[:seed%4]
		keep := func(r change.Record) bool { return bytes.HasPrefix(r.Key(), prefix) }
		var got change.Block
		for at := (change.Position{}); at.Complete() < 40; {
			p := NewPicker(at, 40, 8*blockBytes, keep)
			if err := s.View().Pick(p, 0); err != nil {
				t.Fatal(err)
			}
			b, next := p.Result()
			if next.Compare(at) <= 0 || len(b) > 8*blockBytes || next.Inside() && len(b) > 0 && b.First().TS() != next.TS {
				t.Fatalf("seed %d: %d bytes from %v to %v", seed, len(b), at, next)
			}
			got, at = append(got, b...), next
		}
		if want := joined(all, keep); !bytes.Equal(got, want) {
			t.Fatalf("seed %d: picked %d bytes, want %d", seed, len(got), len(want))
		}
	}
}

func TestArrivalsSurviveASpillUnderTheirReader(t *testing.T) {
	s, seen := NewSet(vfs.NewMem(), "", blockBytes), timestamp.TS(0)
	var at Bookmark
	read := func() bool {
		b, next, err := s.View().Arrivals(at)
		if at = next; err != nil {
			t.Fatal(err)
		}
		for r := range b.Records() {
			if r.TS() > seen+1 {
				t.Fatalf("version %d came after %d", r.TS(), seen)
			}
			seen = max(seen, r.TS())
		}
		return len(b) > 0
	}
	for ts := timestamp.TS(1); ts <= 500; ts++ {
		if s.Add(slices.Grow(put(ts, "k", 1), int(ts%5)*blockBytes)); ts%11 == 0 {
			read()
		}
		if ts%70 == 0 {
			spill(t, s, 1<<20)
		}
	}
	for read() {
	}
	if seen != 500 {
		t.Fatalf("the reader ended at version %d", seen)
	}
}

func TestDamagedRunFailsAMergeWithoutAGapAndIsThenLost(t *testing.T) {
	fs := vfs.NewMem()
	s := NewSet(fs, "", blockBytes)
	for ts := range timestamp.TS(100) {
		s.Add(put(ts+1, "k", 1))
	}
	run := spill(t, s, 1000)
	f, err := fs.OpenReadWrite(run.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := f.WriteAt([]byte{0xff}, 500); err != nil {
		t.Fatal(err)
	}
	var last timestamp.TS
	err = s.View().Merge(0, 100, func(r change.Record) error {
		if last++; r.TS() != last {
			t.Fatalf("got version %d, want %d", r.TS(), last)
		}
		return nil
	})
	bad, ok := errors.AsType[*RunError](err)
	if !ok || len(s.LoseRun(bad.Run)) != 1 || s.View().Lost != run.newest || s.View().Lost <= last {
		t.Fatalf("after %d changes and error %v, lost up to %d", last, err, s.View().Lost)
	}
}

func TestRestartTellsEvenAReaderThatWasUpToDate(t *testing.T) {
	s := NewSet(vfs.NewMem(), "", blockBytes)
	s.Add(put(1, "k", 1))
	_, at, err := s.View().Arrivals(Bookmark{})
	if s.Restart(9); err != nil || s.View().Lost != 9 || at.Offset >= s.View().LostBefore {
		t.Errorf("a reader at %d has error %v and the view %+v", at.Offset, err, s.View())
	}
}

func FuzzADamagedRunGivesOnlyWhatWasSpilled(f *testing.F) {
	f.Add(uint16(500), []byte{0xff})
	f.Add(uint16(0), []byte{})
	f.Fuzz(func(t *testing.T, offset uint16, scribble []byte) {
		fs := vfs.NewMem()
		s := NewSet(fs, "", blockBytes)
		for ts := range timestamp.TS(100) {
			s.Add(put(ts+1, "k", 1))
		}
		file, err := fs.OpenReadWrite(spill(t, s, 1000).path, vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = file.WriteAt(bytes.Clone(scribble), int64(offset%1000))
		}
		if err != nil {
			t.Fatal(err)
		}
		var last timestamp.TS
		err = s.View().Merge(0, 100, func(r change.Record) error {
			if last++; !bytes.Equal(r, put(last, "k", 1).First()) {
				t.Fatalf("version %d came back as %q", last, r)
			}
			return nil
		})
		if _, damaged := errors.AsType[*RunError](err); !damaged && last != 100 {
			t.Fatalf("the merge ended after %d changes, with %v", last, err)
		}
	})
}
