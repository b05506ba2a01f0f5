package placement

import (
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Zoned reports whether every active store has a zone. Zones count for nothing until then: while
// a cluster is being relabelled, the few stores that a zone seems to have would be sent a replica of every range.
func Zoned(stores []Store) bool {
	zoned := false
	for _, s := range stores {
		if s.State == pb.StoreInfo_STATE_ACTIVE {
			if zoned = s.Zone != ""; !zoned {
				break
			}
		}
	}
	return zoned
}

// DownZones returns the zones that have replicas to answer for, and of whose active stores fewer than half are up.
// It also counts the other zones.
func DownZones(stores []Store) (down []string, others int) {
	if !Zoned(stores) {
		return nil, 0
	}
	type tally struct{ active, up int }
	zones := map[string]tally{}
	for _, s := range stores {
		switch t := zones[s.Zone]; {
		case s.State == pb.StoreInfo_STATE_ACTIVE && (s.Up || s.CutOff):
			zones[s.Zone] = tally{t.active + 1, t.up + 1}
		case s.State == pb.StoreInfo_STATE_ACTIVE:
			zones[s.Zone] = tally{t.active + 1, t.up}
		case s.State == pb.StoreInfo_STATE_DISPLACED && s.Zone != "":
			zones[s.Zone] = t
		}
	}
	for _, name := range slices.Sorted(maps.Keys(zones)) {
		if t := zones[name]; t.up == 0 || 2*t.up < t.active {
			down = append(down, name)
		}
	}
	return down, len(zones) - len(down)
}

// AwaitedZones returns the zones that are down, and whose replicas are left where they are. To replace them in two zones
// would fill those, and would protect against little: each range would then depend on one of the two.
func AwaitedZones(stores []Store, orders *pb.PlacementOrders) []string {
	down, others := DownZones(stores)
	if others >= directory.Replicas || len(down)+others == 1 {
		return nil
	}
	return slices.DeleteFunc(down, func(name string) bool { return slices.Contains(orders.GetWithoutZones(), name) })
}

// Shunned reports whether a zone has been evacuated, or most of its stores are being found slow.
func Shunned(zone string, stores []Store, orders *pb.PlacementOrders) bool {
	up, slow := 0, 0
	for _, s := range stores {
		if s.Up && s.Zone == zone {
			if up++; !s.SlowSince.IsZero() {
				slow++
			}
		}
	}
	return 2*slow > up && slow > 1 || slices.Contains(orders.GetEvacuatedZones(), zone)
}

// An outage is a time in which a zone was awaited.
type outage struct {
	spell
	awaited bool // It goes on.
}

// observeZones comes before Observe looks at each store.
func (p *Planner) observeZones(stores []Store) {
	awaited := AwaitedZones(stores, p.orders)
	for _, name := range awaited {
		if !p.outages[name].awaited {
			p.outages[name] = outage{spell{first: p.now}, true}
		}
	}
	for name, o := range p.outages {
		if o.awaited = slices.Contains(awaited, name); o.awaited {
			o.last = p.now
		}
		p.outages[name] = o
		// One that was brief may only have been this node's view, just after its own start.
		over := o.last.Sub(o.first) < p.cfg.RepairAfter || p.now.Sub(o.last) >= p.cfg.LatestRepair
		if !o.awaited && (over || slices.Contains(p.orders.GetWithoutZones(), name)) {
			delete(p.outages, name)
		}
	}
}

// downWithZone reports whether a store's replicas wait for it, because its zone is down or has only just returned.
// The first stores to return would otherwise be sent the replicas of all that boot a little later.
func (p *Planner) downWithZone(s Store) bool {
	o, known := p.outages[s.Zone]
	return known && !s.Since.After(o.last)
}
