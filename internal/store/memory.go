package store

import (
	"path/filepath"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/rangefeed/rangefeed/internal/store/engine"
)

const (
	// MinMemory is the least that a busy store can stay within. Its live heap is about half of that:
	// the block cache, the recent changes and the buffers of its log.
	MinMemory = 512 << 20
	// programBytes is for the pages of the program itself, which Go's limit does not count.
	programBytes = 64 << 20
	// dataPerMemory leaves the block cache room for the indexes and filters of all levels but the last.
	dataPerMemory = 100
)

// spareLogBytes returns the memory for the entries that absent followers have missed, beyond what every store keeps. The block
// cache takes half of a large store's memory, and this takes half of the rest, which leaves room for garbage. See journal/zones.md.
func spareLogBytes(memory int64) int { return int(max(memory-engine.BaseMemory, 0) / 4) }

// DefaultMemory returns the memory that suits the store in a node's directory. It follows the
// store's data rather than the machine, which may run many stores.
func DefaultMemory(dir string) int64 {
	machine, _ := memlimit.FromSystem()
	if container, err := memlimit.FromCgroup(); err == nil {
		machine = min(machine, container)
	}
	return defaultMemory(engine.BytesIn(filepath.Join(dir, dataDirName)), int64(machine))
}

// defaultMemory takes 0 for a machine whose memory is unknown.
func defaultMemory(data, machine int64) int64 {
	wanted := engine.BaseMemory + data/dataPerMemory
	if machine == 0 {
		return wanted
	}
	return max(min(wanted, machine/2), MinMemory)
}
