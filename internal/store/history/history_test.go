package history

import (
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A store leads some ranges, on a disk that takes as long over each read however many it is given at once.
type store struct {
	vfs.FS
	t       *testing.T
	engine  *engine.Pebble
	ranges  int
	latency atomic.Int64
	reads   atomic.Int64
	stepped atomic.Int64
}

type slowFile struct {
	vfs.File
	s *store
}

func (s *store) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := s.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return slowFile{f, s}, nil
}

func (f slowFile) ReadAt(p []byte, offset int64) (int, error) {
	f.s.reads.Add(1)
	time.Sleep(time.Duration(f.s.latency.Load()))
	return f.File.ReadAt(p, offset)
}

func (s *store) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func newStore(t *testing.T, ranges int) *store {
	s := &store{FS: vfs.NewMem(), t: t, ranges: ranges}
	var err error
	s.engine, err = engine.OpenPebble(engine.PebbleConfig{FS: s, Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	s.must(err)
	t.Cleanup(func() { s.must(s.engine.Close()) })
	return s
}

func (s *store) write(rangeIndex, row int, ts timestamp.TS, value []byte) {
	key := fmt.Appendf(nil, "%03d/%05d", rangeIndex, row)
	new(mvcc.Writer).Write(s.engine, mvcc.Version{Key: key, TS: ts, Start: ts - 1, Kind: mvcc.Put, Value: value})
}

func (s *store) View() (engine.View, timestamp.TS) { return countingView{s.engine.View(), s}, 0 }

// A countingView adds up the keys that its iterators step over.
type countingView struct {
	engine.View
	s *store
}

func (v countingView) Iter(b engine.Bounds) engine.Iterator {
	return countingIterator{v.View.Iter(b), v.s}
}

type countingIterator struct {
	engine.Iterator
	s *store
}

func (it countingIterator) Close() error {
	it.s.stepped.Add(int64(it.Stepped()))
	return it.Iterator.Close()
}

func (s *store) Led(sp span.Span) iter.Seq[scan.Range] {
	return func(yield func(scan.Range) bool) {
		for i := range s.ranges {
			r := scan.Range{Span: span.Prefix(fmt.Appendf(nil, "%03d/", i)), Resolved: timestamp.Max, LastWrite: timestamp.Max}
			if !r.Span.Intersect(sp).Empty() && !yield(r) {
				return
			}
		}
	}
}

// scan reads as a capture node does, one call at a time, and returns the changes of each.
func (s *store) scan(from, until timestamp.TS, maxBytes uint32) (answers []change.Block) {
	server := NewServer(s, func(f func()) { f() }, Config{Cluster: 1, Store: 1, Budget: scan.NewBudget()})
	for parts := []*pb.HistoryPart{{}}; len(parts) > 0; {
		resp, err := server.Read(s.t.Context(), &pb.HistoryRequest{
			Target: pb.NewStreamTarget(1, 0, 1), Kind: pb.HistoryRequest_KIND_CHANGES, Parts: parts, From: uint64(from), Until: uint64(until), MaxBytes: maxBytes,
		})
		s.must(err)
		parts, answers = resp.Unread, append(answers, resp.Changes)
	}
	return answers
}

func count(answers []change.Block) (n int) {
	for _, b := range answers {
		for range b.Records() {
			n++
		}
	}
	return n
}

// As at Harborline, each change of the gap lies in a block of its own among old rows, and they were
// written as fast as the disk reads one block after another. The clock is simulated, so only the
// disk and the budget's rests take time. The counts of reads and of keys bound the work.
func TestAGapThatLiesHoursBackIsReadFasterThanItGrows(t *testing.T) { synctest.Test(t, readAnOldGap) }

func readAnOldGap(t *testing.T) {
	const ranges, rows, changesPerRange, latency = 64, 1000, 4, 10 * time.Millisecond
	const gap = ranges * changesPerRange * latency
	s, random, value := newStore(t, ranges), rand.NewChaCha8([32]byte{}), make([]byte, 250)
	from := timestamp.At(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	for i := range ranges {
		for row := range rows {
			ts := from.Add(-24 * time.Hour)
			if row%(rows/changesPerRange) == rows/changesPerRange/2 {
				ts = from.Add(gap)
			}
			_, _ = random.Read(value)
			s.write(i, row, ts, value)
		}
		s.engine.Commit()
	}
	s.must(s.engine.DB().Compact(t.Context(), []byte{0}, []byte{0xff}, false))

	s.reads.Store(0)
	s.latency.Store(int64(latency))
	began := time.Now()
	changes := count(s.scan(from, from.Add(gap), 0))
	took, reads := time.Since(began), s.reads.Load()
	t.Logf("a gap of %s took %s, %d reads and %d steps", gap, took, reads, s.stepped.Load())
	if changes != ranges*changesPerRange || reads < int64(changes) || reads > int64(changes)*5/4 {
		t.Fatalf("%d changes were found in %d reads", changes, reads)
	}
	if stepped := s.stepped.Load(); stepped < int64(changes) || stepped > ranges*rows/4 {
		t.Errorf("it stepped over %d of %d keys", stepped, ranges*rows)
	}
	if took > gap/2 {
		t.Errorf("a gap of %s took %s to read", gap, took)
	}
}

func TestAnAnswerFromManyRangesExceedsItsLimitByOneValueAtMost(t *testing.T) {
	const ranges, rows, valueBytes, maxBytes = 32, 3, 100 << 10, 64 << 10
	s := newStore(t, ranges)
	for i := range ranges * rows {
		s.write(i/rows, i%rows, 10, []byte(strings.Repeat("v", valueBytes)))
	}
	s.engine.Commit()
	answers := s.scan(0, 10, maxBytes)
	for _, b := range answers {
		if len(b) > maxBytes+valueBytes {
			t.Errorf("an answer has %d bytes", len(b))
		}
	}
	if n := count(answers); n != ranges*rows {
		t.Errorf("got %d changes", n)
	}
}

// Among hundreds of stores a capture node asks each for little. Its shard's changes of one minute lie among many others.
func TestASmallAnswerMayPassOverMuchAndFetchesNoOtherShardsValues(t *testing.T) {
	const ranges, rows, valueBytes, maxBytes = 8, 2000, 100, 16 << 10
	m := &metered{store: newStore(t, ranges)}
	for i := range ranges * rows {
		m.write(i/rows, i%rows, timestamp.TS(10+i%50), make([]byte, valueBytes))
	}
	m.engine.Commit()
	resp, err := NewServer(m, func(f func()) { f() }, Config{Cluster: 1, Store: 1, Budget: scan.NewBudget()}).Read(t.Context(), &pb.HistoryRequest{
		Target: pb.NewStreamTarget(1, 0, 1), Kind: pb.HistoryRequest_KIND_CHANGES, Parts: []*pb.HistoryPart{{}}, From: 9, Until: 10, MaxBytes: maxBytes, Partitions: 32,
	})
	m.must(err)
	if n := count([]change.Block{resp.Changes}); n == 0 || len(resp.Unread) > 0 || m.taken.Load() != int64(n*valueBytes) {
		t.Errorf("one call gave %d changes, fetched %d bytes and left %d ranges unread", n, m.taken.Load(), len(resp.Unread))
	}
}
