package node

import (
	"cmp"
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// minGarbageBytes is how much garbage may gather however small the heap is. A node
	// is slow during a collection, and one slow store or oracle holds the checkpoint.
	minGarbageBytes = 96 << 20
	maxGCPercent    = 400
	limitStepBytes  = 64 << 20
	tuneInterval    = 250 * time.Millisecond
)

// A tuning is the collector's settings. They move in steps, since each change stops the world.
type tuning struct {
	percent    int
	limitBytes int64
}

// tuningFor suits a process with that much of live heap, and of stacks and the runtime's
// own records. The limit leaves room for half as much garbage as there is live heap: under
// a fixed one, a node that really needs more would do nothing but collect.
func tuningFor(liveBytes, otherBytes, minLimitBytes, extraBytes int64) tuning {
	wanted := otherBytes + liveBytes + liveBytes/2 + extraBytes
	return tuning{
		percent:    min(100*(1+int((minGarbageBytes+extraBytes)/max(liveBytes, 1))), maxGCPercent),
		limitBytes: max(minLimitBytes, (wanted+limitStepBytes-1)/limitStepBytes*limitStepBytes),
	}
}

func measureMemory() (liveBytes, otherBytes int64) {
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	runtimemetrics.Read(samples)
	bytes := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return bytes(0), bytes(1) - bytes(2) - bytes(3) - bytes(4)
}

// TuneCollector has the whole process stay within minLimitBytes, or more if its live heap needs that, until ctx ends.
// Clients can multiply the heap in a tenth of a second, and a percentage alone would then allow gigabytes of garbage.
// GOGC and GOMEMLIMIT in the environment each take precedence.
// extraBytes, unless it is nil, says how much more garbage may gather.
func TuneCollector(ctx context.Context, minLimitBytes int64, extraBytes *atomic.Int64) {
	extraBytes = cmp.Or(extraBytes, new(atomic.Int64))
	for last := (tuning{}); ctx.Err() == nil; sleep.Aligned(ctx, tuneInterval) {
		liveBytes, otherBytes := measureMemory()
		next := tuningFor(liveBytes, otherBytes, minLimitBytes, extraBytes.Load())
		if next.percent != last.percent && os.Getenv("GOGC") == "" {
			debug.SetGCPercent(next.percent)
		}
		if next.limitBytes != last.limitBytes && os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(next.limitBytes)
		}
		last = next
	}
}
