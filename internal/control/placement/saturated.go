package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A store that is short of cores still answers everybody, but each turn of its loop takes longer. A commit needs about six turns
// to reach the checkpoint, which follows the worst leader. Without its leaders such a store has about half the work, and
// holds nothing. Some of a large cluster's machines are always in that state. journal/saturated-stores.md has the runs.

const (
	// A store is saturated once its loop has been late for saturatedAfter: by lateLoop, and by lateFactor times the median.
	// Half of such spells are over in five seconds, and to chase those costs more than it gains.
	lateLoop, lateFactor = 30 * time.Millisecond, 6
	saturatedAfter       = 3 * time.Second
	// Only one store in worstShare can become so at a time, since each makes more work for its peers.
	worstShare = 8
	// It stays so until it is within recoveredShare of that limit, since the loss of its leaders alone makes it quicker.
	recoveredShare = 0.6
)

// observeLoops marks the saturated stores as slow. Among few stores, the others would soon be saturated in their place.
func (j *Judge) observeLoops(now time.Time, stats map[uint64]*pb.StoreStats) {
	if len(stats) < manyStores {
		j.lateSince = nil
		return
	}
	delay := func(id uint64) time.Duration { return time.Duration(stats[id].GetLoopDelayMicros()) * time.Microsecond }
	ids := slices.Sorted(maps.Keys(stats))
	all := make([]time.Duration, len(ids))
	for i, id := range ids {
		all[i] = delay(id)
	}
	limit := max(lateLoop, lateFactor*median(all))
	amongWorst := all[len(all)-1-len(all)/worstShare]
	late := map[uint64]time.Time{}
	for _, id := range ids {
		since, was := j.lateSince[id]
		switch {
		case j.Saturated(id, now) && delay(id) > time.Duration(recoveredShare*float64(limit)):
			late[id] = since
			j.markFor(id, "work waits much longer for its CPU than on other stores", now)
		case delay(id) <= max(limit, amongWorst):
		case was:
			late[id] = since
		default:
			late[id] = now
		}
	}
	j.lateSince = late
}

// Saturated reports whether a store's loop has long been late at the last look.
func (j *Judge) Saturated(id uint64, now time.Time) bool {
	since, late := j.lateSince[id]
	return late && now.Sub(since) >= saturatedAfter
}
