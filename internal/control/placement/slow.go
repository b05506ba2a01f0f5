package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A store is behind if its delay is over slowDelay, and slowFactor times the
	// typical store's. A busy machine or network delays all alike, and marks none.
	slowDelay  = 100 * time.Millisecond
	slowFactor = 5
	// So is one that says it is ailing. It is slow once it has been behind for slowAfter,
	// less a forgiveness-th of the time between. It stays so for slowFor, since a
	// store that has lost its leaders may look well for that very reason.
	slowAfter   = 2 * time.Second
	forgiveness = 8
	slowFor     = 30 * time.Second
	// suspectedDelay is the round trip that a peer's suspicion counts as.
	suspectedDelay = time.Second
)

// A Judge tells which stores are slow. The zero value is ready to use.
type Judge struct {
	observed  time.Time
	behindFor map[uint64]time.Duration
	slowUntil map[uint64]time.Time
}

// Slow reports whether a store should lead nothing.
func (j *Judge) Slow(id uint64) bool {
	_, slow := j.slowUntil[id]
	return slow
}

// Pardon forgets a store's past. If it is still behind, it is soon slow again.
func (j *Judge) Pardon(id uint64) {
	delete(j.behindFor, id)
	delete(j.slowUntil, id)
}

// Observe takes the latest stats of each store that is up.
func (j *Judge) Observe(now time.Time, stats map[uint64]*pb.StoreStats) {
	if j.slowUntil == nil {
		j.observed, j.behindFor, j.slowUntil = now, map[uint64]time.Duration{}, map[uint64]time.Time{}
	}
	elapsed := min(now.Sub(j.observed), slowAfter/2)
	j.observed = now
	delays := delays(stats)
	limit := max(slowDelay, slowFactor*median(slices.Collect(maps.Values(delays))))
	maps.DeleteFunc(j.behindFor, func(id uint64, _ time.Duration) bool { return stats[id] == nil })
	maps.DeleteFunc(j.slowUntil, func(id uint64, until time.Time) bool { return stats[id] == nil || !now.Before(until) })
	worstFirst := slices.SortedFunc(maps.Keys(delays), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(delays[b], delays[a]), cmp.Compare(a, b))
	})
	for _, id := range worstFirst {
		if delays[id] <= limit && !stats[id].Ailing {
			j.behindFor[id] = max(j.behindFor[id]-elapsed/forgiveness, 0)
			continue
		}
		j.behindFor[id] = min(j.behindFor[id]+elapsed, slowAfter)
		// The others must be able to carry the leaders, so a third at most are slow.
		if j.behindFor[id] >= slowAfter && (j.Slow(id) || len(j.slowUntil) < len(stats)/3) {
			j.slowUntil[id] = now.Add(slowFor)
		}
	}
}

// delays returns each store's own delay, plus its round trip as most peers see it.
func delays(stats map[uint64]*pb.StoreStats) map[uint64]time.Duration {
	const maxMicros = uint64(time.Hour / time.Microsecond)
	micros := func(n uint64) time.Duration { return time.Duration(min(n, maxMicros)) * time.Microsecond }
	trips := map[uint64][]time.Duration{}
	for _, s := range stats {
		for _, peer := range s.Peers {
			if peer.Suspected {
				trips[peer.StoreId] = append(trips[peer.StoreId], suspectedDelay)
			} else {
				trips[peer.StoreId] = append(trips[peer.StoreId], micros(peer.RoundTripMicros))
			}
		}
	}
	delays := make(map[uint64]time.Duration, len(stats))
	for id, s := range stats {
		delays[id] = micros(s.SyncDelayMicros) + micros(s.LoopDelayMicros) + median(trips[id])
	}
	return delays
}

// median returns the lower one, or 0 of none. It sorts its argument.
func median(all []time.Duration) time.Duration {
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return all[(len(all)-1)/2]
}
