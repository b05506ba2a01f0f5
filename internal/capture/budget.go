package capture

import (
	"log/slog"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/capture/previous"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/timeline"
)

// The least budgets that a node accepts.
const (
	MinMemory = 32 << 20
	MinDisk   = 1 << 20
)

// One part in so many of the heap goes to each use. Together they stay under
// three quarters in practice, which leaves room for connections and for garbage.
const (
	pendingShare = 10 // Up to three times this, while a seal and a spill overlap.
	indexShare   = 32
	tailShare    = 32 // Up to twice this, if the disk is behind.
	windowShare  = 8
	replayShare  = 4
	earlyShare   = 32
	joinShare    = 8  // Only while the log of decisions is not off.
	valuesShare  = 32 // Only while previous values are asked for, which have a tail of their own too.
)

const (
	replayPatience = 500 * time.Millisecond
	wideCursors    = 8
	// valuesPatience is far above a read from a busy disk, and about as long as a failover.
	valuesPatience = time.Second
	// A feed's own lookup of previous values may return one part in lookupShare of the heap.
	lookupShare                       = 256
	wideBatchShare, maxWideBatchBytes = 512, 8 << 20
)

// The bounds on what one store may send ahead of capture's reading.
const (
	minWindowBytes = 64 << 10
	maxWindowBytes = 2 << 20
)

// streamWindow divides memory among the stores' streams. Whenever intake waits,
// every stream fills its window, and these would otherwise outgrow all the rest.
func (cfg Config) streamWindow(stores int) grpc.DialOption {
	return grpc.WithInitialWindowSize(int32(min(max(heapBytes(cfg.Memory)/windowShare/int64(max(stores, 1)), minWindowBytes), maxWindowBytes)))
}

func (cfg Config) shard(fs vfs.FS, dir string, timelines timeline.Chain, log *slog.Logger) shard.Config {
	return shard.Config{
		FS: fs, Dir: dir, Timelines: timelines, Partition: cfg.Shard, Log: log, BlockBytes: cursor.MaxBatchBytes, DiskBytes: cfg.Disk,
		PendingBytes: heapBytes(cfg.Memory) / pendingShare, IndexBytes: heapBytes(cfg.Memory) / indexShare, TailBytes: heapBytes(cfg.Memory) / tailShare,
	}
}

func (cfg Config) cursors(s *shard.Shard, sub cursor.Subscription, history cursor.History) cursor.Config {
	return cursor.Config{
		Shard: s, Subscription: sub, History: history,
		ReplayBytes: heapBytes(cfg.Memory) / replayShare, ReplayPatience: replayPatience, EarlyBytes: heapBytes(cfg.Memory) / earlyShare,
		WideCursors: wideCursors,
	}
}

func (cfg Config) joinBytes() int { return int(heapBytes(cfg.Memory) / joinShare) }

// wideBatchBytes is for each of twelve batches, whose previous values may take twice as much again.
func (cfg Config) wideBatchBytes() int {
	return int(min(heapBytes(cfg.Memory)/wideBatchShare, maxWideBatchBytes))
}

// previousBytes bounds the values that one lookup returns.
func (cfg Config) previousBytes() int {
	return int(heapBytes(cfg.Memory) / lookupShare)
}

func (cfg Config) previous(s *shard.Shard, want func(bool)) previous.Config {
	return previous.Config{Shard: s, Want: want, WaitingBytes: int(heapBytes(cfg.Memory) / valuesShare), Patience: valuesPatience}
}

const (
	// programBytes is resident without the Go runtime counting it: the parts of
	// the binary that capture runs.
	programBytes = 48 << 20
	// The runtime's limit is soft, so one part in marginShare is held back.
	marginShare = 8
	// Below minHeapLimit, which a budget of 128 MiB gives, the collector hardly stops while a few readers catch up.
	minHeapLimit = 64 << 20
	// Nearly all of capture's garbage is blocks with no pointers. A heap that is
	// mostly small would otherwise be collected dozens of times a second.
	gcPercent = 400
)

// heapBytes returns the part of a budget that the heap may take.
func heapBytes(budget int64) int64 {
	return max(budget-budget/marginShare-programBytes, budget/4)
}

// LimitMemory has the garbage collector keep the whole process within budget
// bytes. GOMEMLIMIT and GOGC in the environment take precedence.
func LimitMemory(budget int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(max(heapBytes(budget), minHeapLimit))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

// memoryInUse returns what the runtime has taken from the system and kept.
func memoryInUse() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}
