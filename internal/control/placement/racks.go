package placement

import (
	"slices"
	"strconv"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func (s Store) rack() string { return rackOf(s.Id, s.Rack) }

// rackOf takes a store and the name of its rack. One without a name is a rack of its own.
func rackOf(store uint64, name string) string {
	if name == "" {
		return "\x00" + strconv.FormatUint(store, 10)
	}
	return name
}

// RacksUp counts the racks that have an active store that is up, or is only cut off from this node.
func RacksUp(stores []Store) int {
	racks := map[string]bool{}
	for _, s := range stores {
		if (s.Up || s.CutOff) && s.State == pb.StoreInfo_STATE_ACTIVE {
			racks[s.rack()] = true
		}
	}
	return len(racks)
}

// SameRack reports whether two of some stores, with store n at index n-1, are known to be in one rack.
func SameRack(stores []Store, a, b uint64) bool {
	return min(a, b) > 0 && max(a, b) <= uint64(len(stores)) && stores[a-1].rack() == stores[b-1].rack()
}

// choosePlanned decides which stores should hold replicas, and reports whether that has changed. An ailing store
// keeps its own if its rack would otherwise be given up: a third rack that is of little use now is still
// safer than two replicas in one, which would commit without any other rack.
func (p *Planner) choosePlanned() (changed bool) {
	alive := func(s *store) bool { return !s.lost && s.State == pb.StoreInfo_STATE_ACTIVE }
	sound := map[string]bool{}
	for id := 1; id < len(p.stores) && len(sound) < directory.Replicas; id++ {
		if s := &p.stores[id]; alive(s) && !s.ailing {
			sound[s.rack] = true
		}
	}
	for id := 1; id < len(p.stores); id++ {
		s := &p.stores[id]
		planned := alive(s) && (!s.ailing || len(sound) < directory.Replicas && !sound[s.rack])
		changed, s.planned = changed || s.planned != planned, planned
	}
	return changed
}

// CheckRacks refuses to make some stores r's voters if they are on fewer racks than r is now, and than are alive.
// A move may take minutes, so the rack that was dead when it was planned may be back when the voters are to be swapped.
func (p *Planner) CheckRacks(r *directory.Range, voters []uint64) error {
	racks := func(stores []uint64) int {
		var names []string
		for _, id := range stores {
			if rack := p.at(id).rack; !slices.Contains(names, rack) {
				names = append(names, rack)
			}
		}
		return len(names)
	}
	if racks(voters) < min(racks(storesOf(r.NewVoters())), p.plan.racks) {
		return refuse("range %d would give up a rack that is alive by moving to stores %v", r.Id, voters)
	}
	return nil
}

// sharesARack reports whether some voters are on fewer racks than they could be.
func (p *Planner) sharesARack(voters []uint64) bool { return !p.plan.spread(storesOf(voters)...) }

func storesOf(replicas []uint64) []uint64 {
	stores := make([]uint64, len(replicas))
	for i, id := range replicas {
		stores[i] = pb.StoreOf(id)
	}
	return stores
}
