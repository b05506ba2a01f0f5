package store

import (
	"context"
	"math"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/replica"
)

const (
	// minCompactedBytes is the least garbage that is worth a compaction of its own. ampleCompactedBytes is
	// worth one however large the store, since each also rewrites the top levels, which hold about that much.
	minCompactedBytes, ampleCompactedBytes = 1 << 20, 512 << 20
	// One part in garbageShare of a range may be garbage, or in shortGarbageShare once room is short.
	garbageShare, shortGarbageShare = 3, 30
)

// A reclaimer compacts where much has been deleted. Pebble reclaims that in its own time, which without writes is never.
type reclaimer struct {
	disk *engine.Pebble
	// takeWaste is [replica.Host.TakeWaste].
	takeWaste func(share uint64) []engine.Bounds

	// These two are as of the last takeWaste.
	taken      replica.Counts
	takenShare uint64
	pending    []engine.Bounds
	// wasFull says that everything has been compacted since room was last ample.
	wasFull bool
}

func (rc *reclaimer) giveBackSpace(ctx context.Context, now replica.Counts) {
	room, share := rc.disk.Room(), uint64(garbageShare)
	switch room {
	case engine.Ample:
		rc.wasFull = false
	case engine.Short:
		share = shortGarbageShare
	case engine.Full:
		share = math.MaxUint64
		// It takes no values until it has room. Nobody knows where keys were deleted before this start, or were left to later writes.
		rc.wasFull = rc.wasFull || rc.disk.Compact(ctx)
	}
	enough := max(minCompactedBytes, min(rc.disk.TableBytes()/share, ampleCompactedBytes))
	due := now.GarbageBytes-rc.taken.GarbageBytes > enough || room != engine.Ample && now.Destroyed != rc.taken.Destroyed
	// With less room, garbage is worth compacting that was not before.
	if (due || share > max(rc.takenShare, garbageShare)) && len(rc.pending) == 0 {
		rc.pending, rc.taken, rc.takenShare = rc.takeWaste(share), now, share
	}
	if len(rc.pending) > 0 && rc.disk.CompactWithin(ctx, rc.pending...) {
		rc.pending = nil
	}
}
