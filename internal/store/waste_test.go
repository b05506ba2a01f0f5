package store

import (
	"context"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/replica"
)

func TestAStoreFreesWhatSnapshotsReplaceBeforeTheNextOnesFillIt(t *testing.T) {
	t.Parallel()
	const reserve, rangeBytes = 1 << 30, 600 << 20
	files, disk := openGauged(t)
	passes := 0
	space := reclaimer{disk: disk, takeWaste: func(uint64) []engine.Bounds { passes++; return nil }}
	replaced := replica.Counts{SnapshotsInstalled: 1, VacatedBytes: rangeBytes}
	waits := func(patience time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		space.awaitRoom(ctx, 2*rangeBytes, replaced.VacatedBytes)
		return ctx.Err() != nil
	}

	files.free.Store(20 * reserve)
	if space.giveBackSpace(t.Context(), replaced); passes > 0 || waits(roomPatience/2) {
		t.Fatal("a store with much room compacts for one range, or makes the next wait")
	}
	files.free.Store(2*reserve + reserve/4)
	if disk.Room() != engine.Ample || !waits(4*roomInterval) {
		t.Fatal("a snapshot that would leave little more than the reserve does not wait")
	}
	if space.giveBackSpace(t.Context(), replaced); passes != 1 || waits(roomPatience/2) {
		t.Fatalf("after %d compactions, it still waits", passes)
	}
}
