package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A store's fill is the share of its capacity that its data takes. Its capacity is what it could hold before it was short of room.
//
// No move for balance takes a store above easyFill, unless the giver stays fuller still. So such a move never
// raises the stores' excess over easyFill, each move for space lowers it, and the two kinds cannot undo each other for ever.
const (
	easyFill = 0.6
	// A store above pressedFill gives replicas to any that is emptier by fillMargin, however few it has.
	pressedFill, fillMargin = 0.7, 0.05
	// No move takes a store above mostOfDisk of its whole disk. The rest is for the writes that go on meanwhile.
	mostOfDisk = 0.85
	// A repair that puts two replicas in one rack, only because the third is down, is worth less. It stops at crowdingShare.
	crowdingShare = 0.6
	// reclaimTime is about how long compactions may take to give back the space of a replica that has left.
	reclaimTime = 5 * time.Minute
)

// A disk predicts a store's fill from the sizes of its ranges, since what the store reports lags behind its moves.
type disk struct {
	capacity float64 // 0 if unknown.
	// mostFill is the fill beyond which no move may take it.
	mostFill float64
	// overhead is what the store takes beyond that, such as its Raft log.
	overhead float64
	// density is what it takes for each byte of its ranges.
	density float64
	// observed is the bytes of its ranges, and held adds a fading share of those that have left.
	observed, held float64
}

// maxDensity is more than a byte of a range ever takes on disk, so the rest is overhead.
const maxDensity = 2

// observe takes the store's latest report, and the bytes of the ranges that it has now. As far as ranges that have
// left can explain a rise of density, it is believed only slowly, or a store would go on shedding until it had compacted.
func (d *disk) observe(s Store, bytes int, elapsed time.Duration) {
	used := float64(s.UsedBytes - min(s.UsedBytes, s.PassingBytes))
	if d.capacity = used + float64(s.RoomBytes); s.RoomBytes == 0 && !s.ShortOfRoom {
		d.capacity = 0
	}
	density := cmp.Or(d.density, 1)
	if bytes > 0 {
		density = min(used/float64(bytes), maxDensity)
	}
	d.overhead = used - density*float64(bytes)
	fade := min(elapsed.Seconds()/reclaimTime.Seconds(), 1)
	d.observed = float64(bytes)
	d.held = d.observed + max(d.held-d.observed, 0)*(1-fade)
	if d.density > 0 && density > d.density {
		density = max(d.density+(density-d.density)*fade, min(used/d.held, density))
	}
	d.density = density
}

// limitFills follows the making of the plan.
func (p *Planner) limitFills() {
	share := mostOfDisk
	if p.crowding() {
		share = crowdingShare
	}
	for id := range p.stores {
		s := &p.stores[id]
		if s.mostFill = 1; s.capacity > 0 && s.FreeBytes > 0 {
			s.mostFill = min(1, share*float64(s.UsedBytes+s.FreeBytes)/s.capacity)
		}
	}
}

// crowding reports whether ranges must share racks, for want of one that is down and that no operator has given up.
func (p *Planner) crowding() bool {
	if p.plan.apart[rackLevel] == directory.Replicas {
		return false
	}
	var sites []site
	for id := 1; id < len(p.stores); id++ {
		s := &p.stores[id]
		if s.planned || s.State == pb.StoreInfo_STATE_ACTIVE && s.replicas > 0 && !slices.Contains(p.orders.GetWithoutZones(), s.Zone) {
			sites = append(sites, s.site)
		}
	}
	return countApart(slices.Values(sites), rackLevel) > p.plan.apart[rackLevel]
}

// fill returns the store's fill once all running tasks are done, and it has been given some more bytes.
func (s *store) fill(more int) float64 {
	if s.capacity == 0 {
		return 0
	}
	// The density seems low while snapshots are on their way, so further bytes count at least in full.
	bytes := float64(s.bytes + more)
	return (s.overhead + s.density*bytes + max(1-s.density, 0)*max(bytes-s.observed, 0)) / s.capacity
}

// crammed reports whether the store is full, and would still be short of room without its passing bytes. To move replicas for
// those would only make more of them, here and on the taker.
func (s *store) crammed() bool { return s.Full && s.RoomBytes == 0 }

func (s *store) pressed() bool { return s.crammed() || s.fill(0) > pressedFill }

// holds reports whether the store's disk could take a replica of r.
func (s *store) holds(r *directory.Range) bool {
	return s.capacity == 0 || s.fill(int(r.Bytes)) <= s.mostFill
}

// spares reports whether a move of r for balance leaves the receiver no more crowded than it need be.
// Only a giver that already refuses its writers may take a receiver above mostOfDisk.
func spares(from, to *store, r *directory.Range) bool {
	return (from.crammed() || to.holds(r)) && to.fill(int(r.Bytes)) <= max(easyFill, from.fill(-int(r.Bytes)))
}

// relieves reports whether a move of r is worth making for the giver's space alone. A full store
// gives up even an empty range, since it is no part of the quorum that the range needs for new values.
func relieves(from, to *store, r *directory.Range) bool {
	return from.crammed() || from.pressed() && r.Bytes > 0 && from.fill(0)-to.fill(0) >= fillMargin
}
