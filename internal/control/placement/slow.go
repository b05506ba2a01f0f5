package placement

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A store is behind while its syncs take over slowSync, and slowFactor times the typical store's,
	// or while most of its peers or some shard's capture nodes hear nothing from it. It is slow once that has lasted for slowAfter.
	// There is no hurry: a leader can commit on its followers' disks, and they replace a silent one.
	slowSync   = 100 * time.Millisecond
	slowFactor = 5
	slowAfter  = 2 * time.Second
	// A store stays slow for slowFor, since one that has lost its leaders may look well for that very reason.
	slowFor = 30 * time.Second
	// A spell ends when a store has not been found slow for spellGap, which is three reports.
	spellGap = 1500 * time.Millisecond
)

// A spell is a time in which a store was found slow again and again.
type spell struct{ first, last time.Time }

// A Judge tells which stores are slow. It marks only one that stands out from the others,
// so a busy machine or network, which delays all alike, marks none. The zero value is ready to use.
type Judge struct {
	// Rack and Zone, if set, return their names for a store.
	Rack, Zone func(store uint64) string

	behindSince map[uint64]time.Time
	lateSince   map[uint64]time.Time // See saturated.go.
	spells      map[uint64]spell     // The latest of each store that is slow.
	why         map[uint64]string    // What began that spell.
	unheard     map[uint64]bool      // By some shard, at the last look.
	spareable   bool                 // The other stores could lead all that those do.
	sites       map[uint64]site      // Of the stores that are up.
	// If spread, every range survives the loss of any one zone or rack, as widest says.
	widest level
	spread bool
	// fewestUnheard is the lowest count of unheard stores since there were none, and gainedAt is when it last fell.
	fewestUnheard int
	gainedAt      time.Time
}

// Slow reports whether a store should lead nothing.
func (j *Judge) Slow(id uint64) bool {
	_, slow := j.spells[id]
	return slow
}

// SlowSince returns when the store's present spell began. It is zero if the store seems to have recovered.
func (j *Judge) SlowSince(id uint64, now time.Time) time.Time {
	if s := j.spells[id]; now.Sub(s.last) < spellGap {
		return s.first
	}
	return time.Time{}
}

// Unheard reports whether a store has been behind for long enough to be slow, and some shard's capture nodes hear nothing from it.
// No store is while capture still gains stores, since a node that is only slow to connect would have half of all leaders moved at once.
func (j *Judge) Unheard(id uint64, now time.Time) bool {
	since, behind := j.behindSince[id]
	return j.unheard[id] && behind && now.Sub(since) >= slowAfter && now.Sub(j.gainedAt) >= slowAfter
}

// noteGain takes the count of unheard stores. Only a new low is a gain, so a store that comes and goes cannot keep the others waiting.
func (j *Judge) noteGain(unheard int, now time.Time) {
	switch {
	case unheard == 0 || j.fewestUnheard == 0:
		j.fewestUnheard = unheard
	case unheard < j.fewestUnheard:
		j.fewestUnheard, j.gainedAt = unheard, now
	}
}

// Pardon forgets a store's past. If it is still behind, it is soon slow again.
func (j *Judge) Pardon(id uint64) {
	delete(j.behindSince, id)
	delete(j.lateSince, id)
	delete(j.spells, id)
}

// Accuse follows a report that names a peer as slow. The peer is, if most of those that it shares
// ranges with agree. Accuse reports whether that is news. stats returns nil for a store that is down.
func (j *Judge) Accuse(id uint64, stats func(store uint64) *pb.StoreStats, now time.Time) bool {
	witnesses, accusers := 0, 0
	for _, peer := range stats(id).GetPeers() {
		if stats(peer.StoreId) != nil || !peer.Suspected { // One that has yet to report counts too.
			witnesses++
		}
		for _, seen := range stats(peer.StoreId).GetPeers() {
			if seen.StoreId == id && seen.Slow {
				accusers++
			}
		}
	}
	return 2*accusers > witnesses && j.markFor(id, "most of its peers wait much longer for it than for others", now)
}

// Why says why a store is slow, or returns "".
func (j *Judge) Why(id uint64) string {
	if !j.Slow(id) {
		return ""
	}
	return j.why[id]
}

// markFor is mark, with the reason as a person reads it.
func (j *Judge) markFor(id uint64, why string, now time.Time) (began bool) {
	if began = j.mark(id, now); began {
		j.why[id] = why
	}
	return began
}

// mark reports whether a spell has only now begun. The others must be able to
// carry the leaders, so a third of the stores at most are slow, or one zone, however large. But one that capture
// does not hear stops every feed, which is worse than any load, so any that can be spared may be slow for that.
func (j *Judge) mark(id uint64, now time.Time) bool {
	if exempt := j.Slow(id) || j.Unheard(id, now) && j.spareable; !exempt && len(j.spells) >= len(j.sites)/3 && !j.oneFailure(id) {
		return false
	}
	since := j.SlowSince(id, now)
	j.spells[id] = spell{cmp.Or(since, now), now}
	return since.IsZero()
}

// oneFailure reports whether a store and the slow ones are one zone or rack, apart from a few strays.
func (j *Judge) oneFailure(id uint64) bool {
	return j.spread && mostlyTogether(j.sitesOf(append(slices.Collect(maps.Keys(j.spells)), id)), j.widest, len(j.sites))
}

// canSpare reports whether some of the stores that are up are a minority, or lie within a few zones or racks of three or more.
// A range spans three, so however many stores those have, it has a voter in another.
func (j *Judge) canSpare(some map[uint64]bool, few int) bool {
	return 2*len(some) < len(j.sites) || j.spread && countApart(j.sitesOf(slices.Collect(maps.Keys(some))), j.widest) <= few
}

func (j *Judge) sitesOf(stores []uint64) iter.Seq[site] {
	return func(yield func(site) bool) {
		for _, id := range stores {
			if !yield(j.sites[id]) {
				return
			}
		}
	}
}

// locate takes the stores that are up.
func (j *Judge) locate(up []uint64) {
	name := func(of func(uint64) string, id uint64) string {
		if of == nil {
			return ""
		}
		return of(id)
	}
	zoned := !slices.ContainsFunc(up, func(id uint64) bool { return name(j.Zone, id) == "" })
	j.sites = make(map[uint64]site, len(up))
	for _, id := range up {
		j.sites[id] = siteOf(id, name(j.Zone, id), name(j.Rack, id), zoned)
	}
	j.widest, j.spread = widestLevel(j.sitesOf(up))
}

// Observe takes the latest stats of each store that is up, and the state of each capture node that is.
func (j *Judge) Observe(now time.Time, stats map[uint64]*pb.StoreStats, captures ...*pb.CaptureState) {
	if j.spells == nil {
		j.behindSince, j.spells = map[uint64]time.Time{}, map[uint64]spell{}
		j.why = map[uint64]string{}
	}
	syncTime := func(id uint64) time.Duration {
		return time.Duration(min(stats[id].GetSyncDelayMicros(), uint64(time.Hour.Microseconds()))) * time.Microsecond
	}
	ids := slices.Sorted(maps.Keys(stats))
	j.locate(ids)
	var all []time.Duration
	for _, id := range ids {
		all = append(all, syncTime(id))
	}
	limit := max(slowSync, slowFactor*median(all))
	cutOff, unheard := suspectedByMost(stats), j.unheardByAShard(stats, captures)
	j.unheard, j.spareable = unheard, j.canSpare(unheard, 2) // Two shards may stand at the two ends of a link.
	j.noteGain(len(unheard), now)
	behind := func(id uint64) bool { return stats[id] != nil && (syncTime(id) > limit || cutOff[id] || unheard[id]) }
	maps.DeleteFunc(j.behindSince, func(id uint64, _ time.Time) bool { return !behind(id) })
	maps.DeleteFunc(j.spells, func(id uint64, s spell) bool { return stats[id] == nil || now.Sub(s.last) >= slowFor })
	for _, id := range ids {
		since, known := j.behindSince[id]
		if !known && behind(id) {
			j.behindSince[id] = now
		}
		if known && now.Sub(since) >= slowAfter {
			switch {
			case cutOff[id]:
				j.markFor(id, "most of its peers do not hear it", now)
			case unheard[id]:
				j.markFor(id, "no capture node of some shard hears it", now)
			default:
				j.markFor(id, fmt.Sprintf("its disk took %s to sync", syncTime(id).Round(time.Millisecond)), now)
			}
		}
	}
	j.observeLoops(now, stats)
}

// suspectedByMost returns the stores that over half of their peers have given up on. One that has given up on all of
// its peers has no say, or a zone that is cut off would be half of every other store's witnesses.
func suspectedByMost(stats map[uint64]*pb.StoreStats) map[uint64]bool {
	witnesses, suspicions, most := map[uint64]int{}, map[uint64]int{}, map[uint64]bool{}
	for _, s := range stats {
		deaf := !slices.ContainsFunc(s.GetPeers(), func(peer *pb.PeerStats) bool { return !peer.Suspected })
		for _, peer := range s.GetPeers() {
			witnesses[peer.StoreId]++
			if peer.Suspected && (!deaf || len(s.Peers) == 1) {
				suspicions[peer.StoreId]++
			}
		}
	}
	for id, n := range suspicions {
		most[id] = 2*n > witnesses[id]
	}
	return most
}

// unheardByAShard returns the stores that some shard's best capture node does not hear. A checkpoint
// needs one node that hears every leader, so every feed waits. A node that misses half of the stores, in more than one rack, is itself at fault, and has no say.
func (j *Judge) unheardByAShard(stats map[uint64]*pb.StoreStats, captures []*pb.CaptureState) map[uint64]bool {
	type shard struct{ index, of uint32 }
	fewest, unheard := map[shard]map[uint64]bool{}, map[uint64]bool{}
	byAddress := func(a, b *pb.CaptureState) int {
		return cmp.Compare(a.GetInfo().GetAddress(), b.GetInfo().GetAddress())
	}
	for _, c := range slices.SortedStableFunc(slices.Values(captures), byAddress) {
		missed := make(map[uint64]bool, len(stats))
		for id := range stats {
			missed[id] = true
		}
		for _, id := range c.HeardStores {
			delete(missed, id)
		}
		s := shard{c.GetInfo().GetShard(), c.GetInfo().GetShards()}
		if best, known := fewest[s]; (!known || len(missed) < len(best)) && j.canSpare(missed, 1) {
			fewest[s] = missed
		}
	}
	for _, missed := range fewest {
		maps.Copy(unheard, missed)
	}
	return unheard
}

// median returns the lower one, or 0 of none. It sorts its argument.
func median(all []time.Duration) time.Duration {
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return all[(len(all)-1)/2]
}
