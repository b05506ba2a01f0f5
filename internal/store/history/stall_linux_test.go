package history

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"sort"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A busyStore has 1,125 replicas, and leads every third.
type busyStore struct {
	engine *engine.Pebble
	led    []scan.Range
}

func (s *busyStore) View() (engine.View, timestamp.TS) { return s.engine.View(), 0 }

func (s *busyStore) Led(sp span.Span) iter.Seq[scan.Range] {
	return func(yield func(scan.Range) bool) {
		for _, r := range s.led[sort.Search(len(s.led), func(i int) bool { return s.led[i].Span.EndsAfter(sp.Start) }):] {
			if !r.Span.Overlaps(sp) || !yield(r) {
				return
			}
		}
	}
}

// fill writes 3,750 changes of 250 bytes for each second, to keys of which a few are far busier than the rest.
func (s *busyStore) fill(from timestamp.TS, length time.Duration) {
	const replicas, rate = 1125, 3750
	for i := 0; i < replicas; i += 3 {
		s.led = append(s.led, scan.Range{Span: span.Prefix(fmt.Appendf(nil, "%04d/", i)), Resolved: timestamp.Max, LastWrite: timestamp.Max})
	}
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 250)
	rng := rand.New(random)
	var w mvcc.Writer
	for i := range int(length.Seconds()) * rate {
		ts := from.Add(time.Duration(i)*time.Second/rate) + timestamp.TS(1+i%8)
		_, _ = random.Read(value[:100])
		w.Write(s.engine, mvcc.Version{Key: fmt.Appendf(nil, "%04d/load/%08d", rng.IntN(replicas), rng.IntN(1+rng.IntN(2000))), TS: ts, Start: ts - 1, Kind: mvcc.Put, Value: value})
		if i%32 == 0 {
			s.engine.Commit()
			s.engine.Truncate()
		}
		if i%(rate*15) == 0 { // A real store has the time to flush each memtable by itself.
			_ = s.engine.DB().Flush()
		}
	}
	for s.engine.Commit(); s.engine.DB().Metrics().Compact.NumInProgress > 0; {
		time.Sleep(100 * time.Millisecond)
	}
}

// read asks as a capture node of one shard in six does, among hundreds of stores.
func (s *busyStore) read(ctx context.Context, kind pb.HistoryRequest_Kind, from, until timestamp.TS) (changes, calls int, err error) {
	server := NewServer(s, func(f func()) { f() }, Config{Cluster: 1, Store: 1, Budget: scan.NewBudget()})
	var parts []*pb.HistoryPart
	for _, r := range s.led {
		parts = append(parts, encode(scan.Part{Span: r.Span}))
	}
	for ; len(parts) > 0; calls++ {
		resp, err := server.Read(ctx, &pb.HistoryRequest{
			Target: pb.NewStreamTarget(1, 0, 1), Kind: kind, Parts: parts, From: uint64(from), Until: uint64(until), MaxBytes: 64 << 10, Partitions: 6,
		})
		if err != nil {
			return 0, 0, err
		}
		parts, changes = resp.Unread, changes+count([]change.Block{resp.Changes})
	}
	return changes, calls, nil
}

func processTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkOneStoresShareOfAStall is one of Harborline's stores, after a consumer has stalled for ten minutes. It holds
// only those minutes, in 700 MB. With the one core that scans get, six shards catch up at times-live. Give it -benchtime 3x.
func BenchmarkOneStoresShareOfAStall(b *testing.B) {
	const stall = 10 * time.Minute
	e, err := engine.OpenPebble(engine.PebbleConfig{Dir: b.TempDir(), Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	if err != nil {
		b.Fatal(err)
	}
	defer e.Close()
	s, began := &busyStore{engine: e}, timestamp.At(time.Now().Add(-time.Hour))
	s.fill(began, stall)
	for _, kind := range []pb.HistoryRequest_Kind{pb.HistoryRequest_KIND_CHANGES, pb.HistoryRequest_KIND_PREVIOUS} {
		for _, width := range []time.Duration{50 * time.Millisecond, 2 * time.Second, 12 * time.Second, time.Minute} {
			for _, ago := range []time.Duration{9 * time.Minute, time.Minute} {
				b.Run(fmt.Sprintf("%s/%s/%s-ago", kind, width, ago), func(b *testing.B) {
					from, before := began.Add(stall-ago), processTime()
					var changes, calls int
					for b.Loop() {
						if changes, calls, err = s.read(b.Context(), kind, from, from.Add(width)); err != nil {
							b.Fatal(err)
						}
					}
					work := (processTime() - before) / time.Duration(b.N)
					b.ReportMetric(float64(changes), "changes")
					b.ReportMetric(float64(calls), "calls")
					b.ReportMetric(work.Seconds()*1000, "cpu-ms")
					b.ReportMetric(width.Seconds()/(6*work.Seconds()), "times-live")
				})
			}
		}
	}
}
