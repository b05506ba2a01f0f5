package capture

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/capture/subscriber"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// BenchmarkSimulatedStores runs one unsharded capture, from its sockets to a
// cursor, with 2 GiB of memory, against simulated stores under open-loop
// load. An iteration is one second of it:
//
//	go test ./internal/capture -run '^$' -bench SimulatedStores -benchtime 10x
func BenchmarkSimulatedStores(b *testing.B) {
	for _, stores := range []*simulated{
		{Stores: 400, Ranges: 150_000, ChangesPerSecond: 500_000},
		{Stores: 400, Ranges: 150_000, ChangesPerSecond: 1_000_000},
		{Stores: 1000, Ranges: 375_000, ChangesPerSecond: 313_000}, // One shard's part, of four.
		{Stores: 1000, Ranges: 375_000, ChangesPerSecond: 1_250_000},
	} {
		b.Run(fmt.Sprintf("stores=%d/rate=%d", stores.Stores, stores.ChangesPerSecond), func(b *testing.B) { benchmarkIntake(b, stores) })
	}
}

func benchmarkIntake(b *testing.B, stores *simulated) {
	// Every range is subscribed to before the load begins.
	stores.Tick, stores.Begin = 25*time.Millisecond, time.Now().Add(6*time.Second)
	stores.start(b)
	c := startIntake(b, stores).Open(cursor.Request{From: timestamp.At(stores.Begin.Add(2*time.Second)) - 1, Until: timestamp.Max})
	defer c.Close()
	const maxLag = 5 * time.Second
	ctx, cancel := context.WithTimeout(b.Context(), 2*time.Minute)
	defer cancel()
	next := func() cursor.Batch {
		batch, err := c.Next(ctx)
		if err != nil || batch.Checkpoint != 0 && time.Since(batch.Checkpoint.Time()) > maxLag {
			b.Fatalf("capture fell behind; its cursor's error is %v", err)
		}
		return batch
	}
	var began timestamp.TS
	for began == 0 || !endsMillisecond(began) {
		began = next().Checkpoint
	}

	var lags []time.Duration // One for each hundred changes.
	var changes int64
	var memory uint64
	at, cpuBefore := began, cpuTime()
	for b.Loop() {
		for end := at.Add(time.Second); at < end || !endsMillisecond(at); {
			batch := next()
			for r := range batch.Changes.Records() {
				if changes++; changes%100 == 0 {
					lags = append(lags, time.Since(r.TS().Time()))
				}
			}
			at = max(at, batch.Checkpoint)
		}
		memory = max(memory, memoryInUse())
	}
	cpu := cpuTime() - cpuBefore
	if want := stores.Stores * (stores.count(at.Time().UnixMilli()) - stores.count(began.Time().UnixMilli())); changes != want {
		b.Fatalf("%d changes arrived of %d", changes, want)
	}
	slices.Sort(lags)
	b.ReportMetric(float64(changes)/b.Elapsed().Seconds(), "changes/s")
	b.ReportMetric(float64(changes)/cpu.Seconds(), "changes/cpu-s")
	b.ReportMetric(lags[len(lags)/2].Seconds()*1000, "p50-lag-ms")
	b.ReportMetric(lags[len(lags)*99/100].Seconds()*1000, "p99-lag-ms")
	b.ReportMetric(float64(memory>>20), "MiB")
}

func endsMillisecond(ts timestamp.TS) bool { return (ts+1)%(1<<timestamp.LogicalBits) == 0 }

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail for the own process.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func startIntake(b *testing.B, stores *simulated) *cursor.Source {
	cfg := Config{Memory: 2 << 30, Disk: 2 << 30}
	LimitMemory(cfg.Memory)
	sh, err := shard.Open(cfg.shard(vfs.Default, b.TempDir(), timeline.Chain{}.Begin(1, 0), slog.Default()))
	if err != nil {
		b.Fatal(err)
	}
	from := timestamp.At(time.Now())
	sh.Restart(from)
	ctx, stop := context.WithCancel(b.Context())
	sub := subscriber.New(subscriber.Config{
		From: from, Directory: simulatedDirectory{stores}, Advanced: sh.Advance,
		Deliver: func(changes change.Block) error { return sh.Add(ctx, changes) },
		Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
			return rpc.Dial(address, nil, append(opts, cfg.streamWindow(int(stores.Stores)))...)
		},
	})
	var running sync.WaitGroup
	for _, run := range []func(context.Context) error{sh.Run, sub.Run} {
		running.Go(func() {
			if err := run(ctx); err != nil {
				b.Error(err)
			}
		})
	}
	b.Cleanup(func() { stop(); running.Wait(); _ = sh.Close() })
	return cursor.NewSource(cfg.cursors(sh, sub, noHistory{}))
}

type noHistory struct{}

func (noHistory) Scan(context.Context, backfill.Keys, timestamp.TS, timestamp.TS, func(change.Block) error) error {
	return errors.New("the log has a gap, and simulated stores have no history")
}

func (h noHistory) ScanWide(ctx context.Context, keys backfill.Keys, from, until timestamp.TS, emit func(change.Block) error) error {
	return h.Scan(ctx, keys, from, until, emit)
}
