package placement

import (
	"iter"
	"slices"
	"strconv"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A level is a size of failure. A range's replicas are kept apart at each, as far as the stores allow.
type level int

const (
	zoneLevel level = iota
	rackLevel
	levels
)

func (l level) String() string { return [levels]string{"zone", "rack"}[l] }

// A site names what a store fails with at each level. Until the cluster is [Zoned], all stores are in the zone "".
type site [levels]string

// siteOf takes a store without a rack's name for a rack of its own. Racks of one name in two zones are two racks.
func siteOf(store uint64, zone, rack string, zoned bool) site {
	if rack == "" {
		rack = "\x00" + strconv.FormatUint(store, 10)
	}
	if !zoned {
		return site{rackLevel: rack}
	}
	return site{zone, zone + "\x00" + rack}
}

func (s Store) siteIf(zoned bool) site { return siteOf(s.Id, s.Zone, s.Rack, zoned) }

// countApart returns how many zones, or racks, some sites are in. It counts no further than a range needs.
func countApart(sites iter.Seq[site], l level) int {
	names := make([]string, 0, directory.Replicas)
	for s := range sites {
		if !slices.Contains(names, s[l]) {
			if names = append(names, s[l]); len(names) == directory.Replicas {
				break
			}
		}
	}
	return len(names)
}

// apart is countApart for some stores.
func (p *Planner) apart(l level, stores ...uint64) int {
	return countApart(func(yield func(site) bool) {
		for _, id := range stores {
			if !yield(p.at(id).site) {
				return
			}
		}
	}, l)
}

// A Layout tells where stores are. Store n is at index n-1.
type Layout struct {
	stores []Store
	sites  []site
}

// LayoutOf takes all stores.
func LayoutOf(stores []Store) Layout {
	l, zoned := Layout{stores, make([]site, len(stores))}, Zoned(stores)
	for i, s := range stores {
		l.sites[i] = s.siteIf(zoned)
	}
	return l
}

// RacksUp counts the racks that have an active store that is up, or is only cut off from this node.
func (l Layout) RacksUp() int { return l.countUp(rackLevel) }

// ZonesUp counts such zones. It is at most 1 until the cluster is [Zoned].
func (l Layout) ZonesUp() int { return l.countUp(zoneLevel) }

func (l Layout) countUp(at level) int {
	names := map[string]bool{}
	for i, s := range l.stores {
		if (s.Up || s.CutOff) && s.State == pb.StoreInfo_STATE_ACTIVE {
			names[l.sites[i][at]] = true
		}
	}
	return len(names)
}

// SameRack reports whether two stores are known to be in one rack.
func (l Layout) SameRack(a, b uint64) bool { return l.same(rackLevel, a, b) }

// SameZone does so for a zone.
func (l Layout) SameZone(a, b uint64) bool { return l.same(zoneLevel, a, b) }

func (l Layout) same(at level, a, b uint64) bool {
	return min(a, b) > 0 && max(a, b) <= uint64(len(l.sites)) && l.sites[a-1][at] == l.sites[b-1][at]
}

// OneFailure reports whether some stores could all be missing for one reason, among others that could all be there.
func (l Layout) OneFailure(some, all []uint64) bool {
	sitesOf := func(ids []uint64) iter.Seq[site] {
		return func(yield func(site) bool) {
			for _, id := range ids {
				if !yield(l.sites[id-1]) {
					return
				}
			}
		}
	}
	at, ok := widestLevel(sitesOf(all))
	return ok && mostlyTogether(sitesOf(some), at, len(all))
}

// widestLevel returns the largest size of failure that every range survives on these sites.
func widestLevel(all iter.Seq[site]) (level, bool) {
	for l := range levels {
		if countApart(all, l) == directory.Replicas {
			return l, true
		}
	}
	return 0, false
}

// strayDivisor: while a zone fails, one in so many of all stores may have troubles of its own.
const strayDivisor = 10

// mostlyTogether reports whether some of so many stores are in one zone or rack, apart from a few strays.
func mostlyTogether(some iter.Seq[site], l level, all int) bool {
	counts, n, most := map[string]int{}, 0, 0
	for s := range some {
		counts[s[l]]++
		n, most = n+1, max(most, counts[s[l]])
	}
	return n-most <= all/strayDivisor
}

// choosePlanned decides which stores should hold replicas, and reports whether that has changed. An ailing store
// keeps its own if its zone or rack would otherwise be given up: a third one that is of little use now is still
// safer than two replicas in one, which would commit without any other.
func (p *Planner) choosePlanned() (changed bool) {
	alive := func(s *store) bool {
		return !s.lost && s.State == pb.StoreInfo_STATE_ACTIVE || s.State == pb.StoreInfo_STATE_DISPLACED && p.outages[s.site[zoneLevel]].awaited
	}
	sound := [levels]map[string]bool{{}, {}}
	for id := 1; id < len(p.stores); id++ {
		for l := range levels {
			if s := &p.stores[id]; alive(s) && !s.ailing && len(sound[l]) < directory.Replicas {
				sound[l][s.site[l]] = true
			}
		}
	}
	for id := 1; id < len(p.stores); id++ {
		s := &p.stores[id]
		needed := func(l level) bool { return len(sound[l]) < directory.Replicas && !sound[l][s.site[l]] }
		planned := alive(s) && (!s.ailing || needed(zoneLevel) || needed(rackLevel))
		changed, s.planned = changed || s.planned != planned, planned
	}
	return changed
}

// CheckRacks refuses to make some stores r's voters if they are in fewer zones or racks than r is now, and than are alive.
// A move may take minutes, so the rack that was dead when it was planned may be back when the voters are to be swapped.
func (p *Planner) CheckRacks(r *directory.Range, voters []uint64) error {
	for l := range levels {
		if p.apart(l, voters...) < min(p.apart(l, storesOf(r.NewVoters())...), p.plan.apart[l]) {
			return refuse("range %d would give up a %s that is alive by moving to stores %v", r.Id, l, voters)
		}
	}
	return nil
}

// crowded reports whether some voters are in fewer zones or racks than they could be.
func (p *Planner) crowded(voters []uint64) bool { return !p.plan.spread(storesOf(voters)...) }

func storesOf(replicas []uint64) []uint64 {
	stores := make([]uint64, len(replicas))
	for i, id := range replicas {
		stores[i] = pb.StoreOf(id)
	}
	return stores
}
