package history

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// scanTime is how long a sharedStore takes over each scan, by the simulated clock.
const scanTime = 20 * time.Millisecond

// A sharedStore has one range, and counts how often that is scanned.
type sharedStore struct {
	*store
	server   *Server
	scans    atomic.Int64
	resolved atomic.Uint64
	// versions has each row's, oldest first.
	versions [][]mvcc.Version
}

type countedView struct {
	engine.View
	scans *atomic.Int64
}

func (v countedView) Iter(b engine.Bounds) engine.Iterator {
	v.scans.Add(1)
	time.Sleep(scanTime)
	return v.View.Iter(b)
}

func (s *sharedStore) View() (engine.View, timestamp.TS) {
	return countedView{s.engine.View(), &s.scans}, 0
}

func (s *sharedStore) Led(span.Span) iter.Seq[scan.Range] {
	return func(yield func(scan.Range) bool) { yield(scan.Range{Resolved: timestamp.TS(s.resolved.Load())}) }
}

// newSharedStore has rows that were put and deleted at random, at the timestamps up to 10.
func newSharedStore(t *testing.T, rows, valueBytes int) *sharedStore {
	s := &sharedStore{store: newStore(t, 1), versions: make([][]mvcc.Version, rows)}
	s.server = NewServer(s, func(f func()) { f() }, Config{Cluster: 1, Store: 1, Budget: scan.NewBudget()})
	for range 10 {
		s.writeSome(valueBytes)
	}
	return s
}

// writeSome changes a fifth of the rows at the next timestamp.
func (s *sharedStore) writeSome(valueBytes int) {
	ts := timestamp.TS(s.resolved.Load() + 1)
	random := rand.New(rand.NewPCG(uint64(ts), 0))
	for row := range s.versions {
		v := mvcc.Version{Key: fmt.Appendf(nil, "%05d", row), TS: ts, Kind: mvcc.Put, Value: bytes.Repeat([]byte{byte(ts)}, valueBytes)}
		if random.IntN(5) == 0 {
			v.Kind, v.Value = mvcc.Delete, nil
		}
		if random.IntN(5) == 0 {
			s.versions[row] = append(s.versions[row], v)
			new(mvcc.Writer).Write(s.engine, v)
		}
	}
	s.engine.Commit()
	s.resolved.Store(uint64(ts))
}

// A rowReader goes through its rows as a capture node does.
type rowReader struct {
	partition change.Partition
	rest      span.Span
	at, until timestamp.TS
	callBytes uint32
	done      bool
}

func (r *rowReader) request() *pb.HistoryRequest {
	return &pb.HistoryRequest{
		Target: pb.NewStreamTarget(1, 0, 1), Kind: pb.HistoryRequest_KIND_UNCHANGED_ROWS, Parts: []*pb.HistoryPart{{Start: r.rest.Start, End: r.rest.End}},
		From: uint64(r.at), Until: uint64(r.until), Partition: r.partition.Index, Partitions: r.partition.Of, MaxBytes: r.callBytes,
	}
}

// call makes one call, and checks its answer.
func (s *sharedStore) call(ctx context.Context, r *rowReader) {
	resp, err := s.server.Read(ctx, r.request())
	if ctx.Err() != nil {
		return
	}
	covered := r.rest
	if r.done = len(resp.GetUnread()) == 0; !r.done {
		r.rest = resp.Unread[0].Span()
		covered.End = r.rest.Start
	}
	var want change.Block
	for _, versions := range s.versions {
		if len(versions) == 0 || !covered.Contains(versions[0].Key) || !r.partition.Contains(versions[0].Key) {
			continue
		}
		var last mvcc.Version
		for _, v := range versions {
			if v.TS <= r.until {
				last = v
			}
		}
		if last.Kind == mvcc.Put && last.TS <= r.at {
			want = want.Append(change.Change{TS: r.at, Key: last.Key, Value: last.Value})
		}
	}
	if err != nil || !bytes.Equal(resp.GetChanges(), want) {
		s.t.Errorf("%+v got %d bytes for %v, and should have got %d others: %v", r, len(resp.GetChanges()), covered, len(want), err)
	}
}

// readPartitions reads all partitions at once, each at its own timestamps. Before each call, one waits for as
// long as pause says. It returns the store's scans, and how long each partition took.
func (s *sharedStore) readPartitions(of, callBytes uint32, pause func(index, call int) time.Duration) (scans int64, took []time.Duration) {
	took = make([]time.Duration, of)
	var all sync.WaitGroup
	for i := range of {
		all.Go(func() {
			r, began := &rowReader{partition: change.Partition{Index: i, Of: of}, at: 9 - timestamp.TS(i%2), until: 10, callBytes: callBytes / of}, time.Now()
			for call := 0; !r.done; call++ {
				time.Sleep(pause(int(i), call))
				s.call(s.t.Context(), r)
			}
			took[i] = time.Since(began)
		})
	}
	all.Wait()
	time.Sleep(time.Minute) // The store forgets them.
	return s.scans.Swap(0), took
}

func TestPartitionsShareTheirScans(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const callBytes = 16 << 10
		s := newSharedStore(t, 4000, 250)
		alone, oneFeed := s.readPartitions(1, callBytes, func(int, int) time.Duration { return time.Millisecond })

		together, _ := s.readPartitions(4, callBytes, func(int, int) time.Duration { return time.Millisecond })
		late, _ := s.readPartitions(4, callBytes, func(index, call int) time.Duration {
			if call == 0 {
				return time.Duration(index) * 2 * scanTime
			}
			return time.Millisecond
		})
		t.Logf("one feed took %d scans, four partitions %d, and %d if they began one after another", alone, together, late)
		if together > alone*3/2 || late > 2*alone {
			t.Error("they did not share them")
		}

		_, took := s.readPartitions(4, callBytes, func(index, _ int) time.Duration { return time.Duration(index/3) * 5 * time.Second })
		if took[0] > took[3]/10 {
			t.Errorf("beside a partition that took %s, another took %s, where one feed takes %s", took[3], took[0], oneFeed[0])
		}
	})
}

// Readers of different numbers of partitions, spans, timestamps and sizes of call come and go, lose answers and give up calls.
func TestSharedScansGiveEachReaderExactlyItsRows(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rows = 300
		s := newSharedStore(t, rows, 20)
		var all sync.WaitGroup
		for seed := range uint64(12) {
			all.Go(func() {
				random := rand.New(rand.NewPCG(seed, 1))
				for range 10 {
					r := &rowReader{
						partition: change.Partition{Index: uint32(seed % 3), Of: uint32(3 + seed/9)}, at: 1 + timestamp.TS(random.IntN(5)), until: 5, callBytes: 256 << random.IntN(3),
						rest: span.Span{Start: fmt.Appendf(nil, "%05d", random.IntN(rows/10)), End: fmt.Appendf(nil, "%05d", rows/2+random.IntN(rows))},
					}
					for !r.done {
						time.Sleep(time.Duration(random.Int64N(int64(scanTime))))
						r.until = min(r.until+timestamp.TS(random.IntN(10)/9), 10)
						ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(30*scanTime))))
						s.call(ctx, r)
						cancel()
					}
				}
			})
		}
		all.Wait()
	})
}

// The range had not yet had the changes at 11 when the first partition read its keys.
func TestNoRowsAreKeptForAPartitionThatIsAheadOfTheRange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSharedStore(t, 1000, 20)
		first := &rowReader{partition: change.Partition{Of: 2}, at: 10, until: 10, callBytes: 4096}
		second := &rowReader{partition: change.Partition{Index: 1, Of: 2}, at: 10, until: 10, callBytes: 4096}
		s.call(t.Context(), first)
		s.call(t.Context(), second)
		second.until = 11
		resp, err := s.server.Read(t.Context(), second.request())
		if err != nil || len(resp.Unresolved) == 0 {
			t.Fatal(resp, err)
		}
		s.call(t.Context(), first)
		s.writeSome(20)
		s.call(t.Context(), second)
	})
}
