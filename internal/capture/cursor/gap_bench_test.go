package cursor

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// manyStores are 400 that cost nothing, with a commit of two changes every 4 µs. So a read of them shows what capture alone allows.
type manyStores struct{ end timestamp.TS }

const storeCount, commitGap, changeBytes = 400, (1 << timestamp.LogicalBits) / 250, 661

func (m manyStores) Oldest(span.Span) frontier.Status { return frontier.Status{Resolved: m.end} }
func (manyStores) Marks() []frontier.Mark             { return nil }
func (manyStores) SetEager(bool)                      {}

func (manyStores) Scan(ctx context.Context, keys backfill.Keys, from, until timestamp.TS, emit func(change.Block) error) error {
	const half, answerBytes = storeCount / 2, 64 << 10
	var one sync.Mutex
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(4)
	value := bytes.Repeat([]byte("v"), 620)
	for store := range uint64(storeCount) {
		g.Go(func() error {
			answer, key := change.Block(nil), make([]byte, 24)
			first, last := uint64(from/commitGap)+1, uint64(until/commitGap)
			for commit := first + (store%half+half-first%half)%half; commit <= last && ctx.Err() == nil; commit += half {
				binary.BigEndian.PutUint64(key, store)
				binary.BigEndian.PutUint64(key[8:], commit)
				if keys.Partition.Contains(key) {
					answer = answer.Append(change.Change{TS: timestamp.TS(commit * commitGap), Key: key, Value: value})
				}
				if len(answer) < answerBytes && commit+half <= last {
					continue
				}
				received := bytes.Clone(answer)
				one.Lock()
				err := emit(received)
				one.Unlock()
				if answer = answer[:0]; err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return g.Wait()
}

// BenchmarkAGapOfManyStores reads b.N changes, with the memory of a node of 2 GiB. Give it -benchtime 10000000x.
func BenchmarkAGapOfManyStores(b *testing.B) {
	for _, partitions := range []uint32{1, 16, 64} {
		b.Run(fmt.Sprint(partitions), func(b *testing.B) { readGap(b, partitions, false) })
	}
	b.Run("group-of-16", func(b *testing.B) { readGap(b, 16, true) })
}

func readGap(b *testing.B, partitions uint32, ofGroup bool) {
	s, err := shard.Open(shard.Config{
		FS: vfs.Default, Dir: b.TempDir(), Timelines: timeline.Chain{}.Begin(1, 0), Log: slog.New(slog.DiscardHandler),
		BlockBytes: MaxBatchBytes, PendingBytes: 64 << 20, TailBytes: 16 << 20, IndexBytes: 16 << 20, DiskBytes: 20 << 30,
	})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	const from = 1 << 30 * commitGap
	stores := manyStores{from + timestamp.TS(b.N/2+1)*commitGap}
	s.Restart(stores.end)
	source := NewSource(Config{Shard: s, Subscription: stores, History: stores, ReplayBytes: 436 << 20, ReplayPatience: 500 * time.Millisecond})
	b.ResetTimer()
	var count atomic.Uint64
	var readers errgroup.Group
	for index := range partitions {
		readers.Go(func() (err error) {
			req := Request{From: from, Until: stores.end, Partition: change.Partition{Index: index, Of: partitions}}
			if ofGroup {
				req.Partition, req.Slots = change.Partition{}, worker(index, partitions)
			}
			c := source.Open(req)
			defer c.Close()
			for err == nil {
				var batch Batch
				batch, err = c.Next(b.Context())
				count.Add(uint64(len(batch.Changes) / changeBytes))
			}
			return err
		})
	}
	if err := readers.Wait(); !errors.Is(err, io.EOF) || count.Load() != uint64(b.N/2+1)*2 {
		b.Fatalf("%d changes, and %v", count.Load(), err)
	}
	b.ReportMetric(float64(count.Load())/b.Elapsed().Seconds(), "changes/s")
	b.ReportMetric(float64(source.Stats().ReplayedBytes)/changeBytes/float64(count.Load()), "times-scanned")
}
