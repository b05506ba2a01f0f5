package capture

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// steadyHistory has Harborline's 250 changes in every millisecond, and gives them out at no cost.
type steadyHistory struct {
	cursor.Subscription
	scans atomic.Int64
}

const changesPerMillisecond = 250

func (*steadyHistory) Oldest(span.Span) frontier.Status {
	return frontier.Status{Resolved: timestamp.Max}
}

// Scan goes through all the time for one key after another, as the stores do.
func (h *steadyHistory) Scan(_ context.Context, _ backfill.Keys, from, until timestamp.TS, emit func(change.Block) error) error {
	const answerBytes, millisecond, stride = 64 << 10, 1 << timestamp.LogicalBits, 97
	h.scans.Add(1)
	key, value, answer := make([]byte, 16), make([]byte, 250), change.Block{}
	for k := range changesPerMillisecond * stride {
		binary.BigEndian.PutUint64(key, uint64(k))
		// Each key is written every stride milliseconds, so that a run is spread over the whole stretch.
		const period = stride * millisecond
		for ts := from/period*period + timestamp.TS(k%stride*millisecond+k/stride+1); ts <= until; ts += period {
			if ts > from {
				answer = answer.Append(change.Change{TS: ts, Key: key, Value: value})
			}
		}
		if len(answer) >= answerBytes {
			if err := emit(answer); err != nil {
				return err
			}
			answer = make(change.Block, 0, 2*answerBytes)
		}
	}
	return emit(answer)
}

func processCPU() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // It cannot fail for this process.
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkReplayOfTwoMinutesAtHarborline is capture's own part of a replay, with the default
// memory: 8.5 GB through a real disk. With the least disk there are no spools.
func BenchmarkReplayOfTwoMinutesAtHarborline(b *testing.B) {
	const gap = 2 * time.Minute
	from := timestamp.At(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	for name, disk := range map[string]int64{"least disk": MinDisk, "default disk": 20 << 30} {
		b.Run(name, func(b *testing.B) {
			cfg, history := Config{Memory: 512 << 20, Disk: disk}, &steadyHistory{}
			LimitMemory(cfg.Memory)
			s, err := shard.Open(cfg.shard(vfs.Default, b.TempDir(), timeline.Chain{}.Begin(1, 0), slog.Default()))
			if err != nil {
				b.Fatal(err)
			}
			s.Restart(from.Add(gap))
			source := cursor.NewSource(cfg.cursors(s, history, history))
			var changes, peak uint64
			var longest time.Duration
			began := processCPU()
			for b.Loop() {
				c := source.Open(cursor.Request{From: from, Until: from.Add(gap)})
				for batches := 0; ; batches++ {
					asked := time.Now()
					batch, err := c.Next(b.Context())
					if errors.Is(err, io.EOF) {
						break
					} else if err != nil {
						b.Fatal(err)
					}
					changes, longest = changes+batch.Sum.Count, max(longest, time.Since(asked))
					if batches%100 == 0 {
						peak = max(peak, memoryInUse())
					}
				}
				c.Close()
			}
			if want := uint64(b.N) * uint64(gap.Milliseconds()) * changesPerMillisecond; changes != want {
				b.Fatalf("got %d changes, want %d", changes, want)
			}
			b.ReportMetric(float64(b.N)*gap.Seconds()/b.Elapsed().Seconds(), "times-live")
			b.ReportMetric(float64(processCPU()-began)/float64(changes), "cpu-ns/change")
			b.ReportMetric(float64(history.scans.Load())/float64(b.N), "scans")
			b.ReportMetric(longest.Seconds(), "longest-wait-s")
			b.ReportMetric(float64(peak>>20), "peak-MiB")
		})
	}
}
