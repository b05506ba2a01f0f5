package sequence

import (
	"sort"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Bridge returns complete batches that lead from after to floor without a gap, or nil if there are none.
// They let capture go on across a change of oracle, where it would otherwise wait for the slowest store.
//
// The logged batches are the last of one epoch's, up to where that epoch has ended, and floor is that of the very next epoch.
// Empty batches are not logged. But an oracle logs the end of a stretch of complete ones before it names a gap, or lets anybody hear
// of a stamp that is not logged. So all is complete from one complete batch to the next batch, and from the last to the floor.
func Bridge(logged []*Batch, timeline uint64, after, floor timestamp.TS) (bridge []*Batch) {
	heard := sort.Search(len(logged), func(i int) bool { return logged[i].Fence > after })
	if heard == 0 {
		return nil
	}
	fillTo := func(ts timestamp.TS) {
		if after < ts {
			bridge = append(bridge, &Batch{Timeline: timeline, After: after, Fence: ts, Complete: true})
		}
	}
	for i, b := range logged[heard-1:] {
		if !b.Complete || b.Timeline != timeline || b.Fence > floor || i > 0 && b.After < after {
			return nil
		}
		if i > 0 {
			fillTo(b.After)
			bridge, after = append(bridge, b), b.Fence
		}
	}
	fillTo(floor)
	return bridge
}
