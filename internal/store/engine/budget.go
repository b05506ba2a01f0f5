package engine

import (
	"os"
	"runtime"
	"syscall"

	"github.com/rangefeed/rangefeed/internal/change"
)

const (
	// BaseMemory is enough for a store with little data. Most of it is for locks, Raft's logs and clients' requests.
	BaseMemory = 1 << 30
	// baseCacheBytes is the block cache's part of that, or of any less. The cache gets half of any more.
	baseCacheBytes = 128 << 20
	// memoryPerOpenFile lets a store keep all its tables open if it has a hundredth of their size in memory.
	memoryPerOpenFile = 128 << 10
)

// cacheBytes returns the block cache's share of memory, at a size at which it can hold the largest value. A search
// for a key reads the blocks beside it, so one that the cache cannot hold is read from the
// disk again for every key nearby.
//
// A block must fit one shard, beside that shard's part of the memtables. Pebble makes four
// shards for each core, or four in all if they would be under 4 MiB, and has no option for that.
func cacheBytes(memory int64, cores int) int64 {
	const shardsPerCore, minShardBytes = 4, 4 << 20
	share := baseCacheBytes + max(memory-BaseMemory, 0)/2
	shards := int64(shardsPerCore * cores)
	if share/shards >= 2*change.MaxValueBytes {
		return share
	}
	return min(share, shards*minShardBytes-1)
}

// OutsideHeap returns how much of a process's memory an engine takes where Go's limit does not count it.
func OutsideHeap(memory int64) int64 {
	if cacheIsInC {
		return cacheBytes(memory, runtime.GOMAXPROCS(0))
	}
	return 0
}

// memTableBytes returns the size of a memtable. Pebble keeps two, and takes them out of the cache. They
// leave five eighths of it, so that a shard still has room for the largest value. See journal/collection.md.
func memTableBytes(cache int64) int {
	return int(min(max(cache*3/16, minMemTableBytes), maxMemTableBytes))
}

// openFiles returns how many files to keep open. Most of the process's descriptors are left for connections.
func openFiles(memory int64) int {
	var allowed syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &allowed) // Pebble takes zero for its default.
	return int(min(uint64(memory/memoryPerOpenFile), allowed.Cur/4))
}

// BytesIn returns about the size of the tables of an engine that is not open, or 0 if there is none.
func BytesIn(dir string) (size int64) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && entry.Name() != ballastName {
			size += info.Size()
		}
	}
	return size
}
