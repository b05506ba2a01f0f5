package store

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/replica"
)

const (
	// minCompactedBytes is the least garbage that is worth a compaction of its own. ampleCompactedBytes is
	// worth one however large the store, since each also rewrites the top levels, which hold about that much.
	minCompactedBytes, ampleCompactedBytes = 1 << 20, 512 << 20
	// One part in garbageShare of a range may be garbage, or in shortGarbageShare once room is short.
	garbageShare, shortGarbageShare = 3, 30
	// What replicas have left behind, when they were replaced or moved away, may take one part in vacatedShare of the ample room.
	vacatedShare = 4
	// A snapshot that would leave less than the reserve, and one part in slackShare more, waits for that room. The more is
	// replaced between two compactions, the fewer of them it takes. It waits for roomPatience at the most,
	// which its sender outlasts, and looks after each roomInterval.
	slackShare                 = 3
	roomPatience, roomInterval = 10 * time.Second, 50 * time.Millisecond
)

// A reclaimer compacts where much has been deleted. Pebble reclaims that in its own time, which without writes is never.
type reclaimer struct {
	disk *engine.Pebble
	// takeWaste is [replica.Host.TakeWaste].
	takeWaste func(share uint64) []engine.Bounds
	// compacted is the count of vacated bytes as of the last compaction of them.
	compacted atomic.Uint64

	// These two are as of the last takeWaste.
	taken      replica.Counts
	takenShare uint64
	pending    []engine.Bounds
	// wasFull says that everything has been compacted since room was last ample.
	wasFull bool
	// installed counts the snapshots as of when the disk was last cramped.
	installed uint64
}

func (rc *reclaimer) giveBackSpace(ctx context.Context, now replica.Counts) {
	room, share := rc.disk.Room(), uint64(garbageShare)
	if rc.disk.Cramped() { // What earlier snapshots have replaced may be in the way of the next.
		room, rc.wasFull, rc.installed = engine.Full, rc.wasFull && rc.installed == now.SnapshotsInstalled, now.SnapshotsInstalled
	}
	switch room {
	case engine.Ample:
		rc.wasFull = false
	case engine.Short:
		share = shortGarbageShare
	case engine.Full, engine.Spent:
		share = math.MaxUint64
		// It takes no values until it has room. Nobody knows where keys were deleted before this start, or were left to later writes.
		rc.wasFull = rc.wasFull || rc.disk.Compact(ctx)
	}
	enough := max(minCompactedBytes, min(rc.disk.TableBytes()/share, ampleCompactedBytes))
	vacated := now.Destroyed != rc.taken.Destroyed || now.SnapshotsInstalled != rc.taken.SnapshotsInstalled
	affordable := max(minCompactedBytes, rc.disk.RoomBytes()/vacatedShare)
	due := now.GarbageBytes-rc.taken.GarbageBytes > enough || now.VacatedBytes-rc.taken.VacatedBytes > affordable || room != engine.Ample && vacated
	// A store that takes no more entries would otherwise keep the files that its last burst has left.
	shrinks := rc.disk.Room() >= engine.Full && rc.disk.LogIsLarge()
	// With less room, garbage is worth compacting that was not before.
	if (due || shrinks || share > max(rc.takenShare, garbageShare)) && len(rc.pending) == 0 {
		rc.pending, rc.taken, rc.takenShare = rc.takeWaste(share), now, share
	}
	if (shrinks || len(rc.pending) > 0 || (due || room != engine.Ample) && rc.disk.HasCutTables()) && rc.disk.CompactWithin(ctx, rc.pending...) {
		rc.pending = nil
	}
	if len(rc.pending) == 0 {
		rc.compacted.Store(rc.taken.VacatedBytes)
	}
}

// awaitRoom comes before a snapshot that replaces a replica. They arrive faster than the replaced bytes are
// freed, and would fill a disk that has room for them all. So each waits a while for those before it.
func (rc *reclaimer) awaitRoom(ctx context.Context, size, vacated uint64) {
	ctx, cancel := context.WithTimeout(ctx, roomPatience)
	defer cancel()
	lacksRoom := func() bool {
		space := rc.disk.Space()
		return space.Reserve > 0 && space.Free < space.Reserve+space.Reserve/slackShare+size
	}
	for lacksRoom() && (rc.compacted.Load() < vacated || rc.disk.Compacting()) && sleep.For(ctx, roomInterval) {
	}
}

// deletions are the keys that a pass of sweeps has deleted, and not yet compacted.
type deletions struct {
	bytes  uint64
	bounds []engine.Bounds // One for each kind of key.
}

func (d *deletions) add(keys [][]byte) {
	if len(keys) == 0 {
		return
	}
	for _, key := range keys {
		d.bytes += uint64(len(key))
	}
	lower, upper := slices.MinFunc(keys, bytes.Compare), append(bytes.Clone(slices.MaxFunc(keys, bytes.Compare)), 0)
	// A piece has keys of one kind, and a pass goes through each kind in order.
	if i := slices.IndexFunc(d.bounds, func(b engine.Bounds) bool { return b.Lower[0] == lower[0] && bytes.Compare(b.Upper, upper) < 0 }); i >= 0 {
		d.bounds[i].Upper = upper
	} else {
		d.bounds = append(d.bounds, engine.Bounds{Lower: lower, Upper: upper})
	}
}
