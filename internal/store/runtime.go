package store

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// maxCores is more than a store's one loop can keep busy. Given all of a large
	// machine, its garbage collector would take cores from the other stores there.
	maxCores = 8
	// minGarbageBytes is how much garbage may gather however small the heap is. The
	// loop is slow during a collection, and one slow store holds the checkpoint.
	minGarbageBytes = 96 << 20
	// maxGCPercent bounds the effect of a heap that has grown since we looked.
	maxGCPercent = 400
	tuneInterval = 2 * time.Second
)

// TuneRuntime suits the whole process to running one store, until ctx ends.
// GOMAXPROCS and GOGC in the environment take precedence.
func TuneRuntime(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxCores {
		runtime.GOMAXPROCS(maxCores)
	}
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := 100; ; {
		runtimemetrics.Read(live)
		// In whole hundreds, since each change stops the world.
		if want := min(100*(1+int(minGarbageBytes/max(live[0].Value.Uint64(), 1))), maxGCPercent); want != percent {
			percent = want
			debug.SetGCPercent(percent)
		}
		select {
		case <-time.After(tuneInterval):
		case <-ctx.Done():
			return
		}
	}
}
