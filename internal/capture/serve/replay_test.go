package serve_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// replayChanges of 250-byte values, two to a transaction, make 280 MB: more than
// the processor's caches hold.
const replayChanges = 1_000_000

// A recording is a log in memory, which leaves the front and the client to be timed.
type recording []cursor.Batch

func record(shard change.Partition) (all recording) {
	value := []byte(strings.Repeat("0123456789", 25))
	var b cursor.Batch
	for i := range replayChanges {
		c := change.Change{TS: timestamp.TS(1 + i/2), Key: fmt.Appendf(nil, "load/%012d", i), Value: value}
		if shard.Contains(c.Key) {
			at := len(b.Changes)
			b.Changes = b.Changes.Append(c)
			r, _ := b.Changes[at:].Cut()
			b.Sum.Add(r)
		}
		if i%2 == 1 && len(b.Changes) > cursor.MaxBatchBytes-1000 || i == replayChanges-1 {
			b.Checkpoint = c.TS
			all, b = append(all, b), cursor.Batch{}
		}
	}
	return all
}

func (r recording) Open(cursor.Request) cursor.Cursor { return &r }
func (*recording) HeldBy() *cursor.Blocker            { return nil }
func (*recording) Close()                             {}

func (r *recording) Next(context.Context) (b cursor.Batch, err error) {
	if len(*r) == 0 {
		return b, io.EOF
	}
	b, *r = (*r)[0], (*r)[1:]
	return b, nil
}

func benchmarkReplay(b *testing.B, replay func(*front)) {
	for _, shards := range []uint32{1, 4} {
		b.Run(fmt.Sprint("shards=", shards), func(b *testing.B) {
			w := newWorld(b)
			for i := range shards {
				shard := change.Partition{Index: i, Of: shards}
				w.start(shard, func(c *serve.Config) { c.Cursors, c.Heartbeat = record(shard), 0 })
			}
			for b.Loop() {
				replay(w.fronts[0])
			}
			b.ReportMetric(float64(b.N*replayChanges)/b.Elapsed().Seconds(), "changes/s")
		})
	}
}

// BenchmarkReplayToGo decodes every change and checks every digest.
func BenchmarkReplayToGo(b *testing.B) {
	benchmarkReplay(b, func(f *front) {
		changes := 0
		r := f.read(f.dial(client.Config{}, f), client.Options{From: new(client.Timestamp(0)), Until: new(client.Timestamp(replayChanges / 2))})
		for batch, err := range r.Batches(testContext(f.t)) {
			for c := range must(batch, err).All() {
				changes += len(c.Value) / 250
			}
			batch.Release()
		}
		if changes != replayChanges {
			f.t.Fatalf("got %d changes", changes)
		}
	})
}

// BenchmarkReplayOverHTTP receives the lines, and does not parse them.
func BenchmarkReplayOverHTTP(b *testing.B) {
	buf := make([]byte, 256<<10)
	benchmarkReplay(b, func(f *front) {
		body := f.feed("from=0&until=%d", replayChanges/2).Body
		if n := must(io.CopyBuffer(struct{ io.Writer }{io.Discard}, body, buf)); n < 300*replayChanges {
			f.t.Fatalf("got %d bytes", n)
		}
	})
}
