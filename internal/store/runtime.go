package store

import (
	"context"
	"os"
	"runtime"

	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	_ "github.com/rangefeed/rangefeed/internal/store/malloc" // It tunes C's allocator.
)

const (
	// maxCores is more than a store's one loop can keep busy. Given all of a large
	// machine, its garbage collector would take cores from the other stores there.
	maxCores = 8
	// maxHugeBytes is about the heap of a busy store. The kernel may keep that much resident once it has been used.
	maxHugeBytes = 256 << 20
)

// TuneRuntime suits the whole process to running one store in so many bytes of memory, until ctx ends.
// GOMAXPROCS, GOGC and GOMEMLIMIT in the environment each take precedence.
func TuneRuntime(ctx context.Context, memory int64) {
	if runtime.GOMAXPROCS(0) > maxCores {
		setCores(maxCores)
	}
	relaxTimers()
	adviseHugePages(min(memory/4, maxHugeBytes))
	node.TuneCollector(ctx, memory-programBytes-engine.OutsideHeap(memory), nil)
}

func setCores(cores int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(cores)
	}
}
