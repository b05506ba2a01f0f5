package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/control/directory"
)

// rangesToExplain is how many ranges WhyNoRepair looks at, since every task waits meanwhile.
const rangesToExplain = 64

// WhyNoRepair explains one range that cannot leave a store which is lost or draining, or returns "". A range that only waits its turn is not one.
func (p *Planner) WhyNoRepair() string {
	looks := 0
	for id := 1; id < len(p.stores); id++ {
		if p.stores[id].planned {
			continue
		}
		if p.orders.GetPaused() && p.dir.Store(uint64(id)).Replicas() > 0 {
			return fmt.Sprintf("no range can leave store %d until `rangefeed repair resume`", id)
		}
		for _, r := range p.dir.Store(uint64(id)).Ranges {
			if looks++; looks > rangesToExplain {
				return ""
			}
			_, hasPlace := p.nearest(r, Repair, func(directory.Copyset) bool { return true })
			switch {
			case p.running[r.Id] != nil:
			case !r.QuorumOn(func(id uint64) bool { return p.at(id).Up }):
				return fmt.Sprintf("range %d cannot leave store %d, since most of its stores are down", r.Id, id)
			case !hasPlace:
				return fmt.Sprintf("range %d cannot leave store %d, since %s", r.Id, id, p.whyNoPlace(r))
			}
		}
	}
	return ""
}

// whyNoPlace says what is wrong with each store that a range could move to.
func (p *Planner) whyNoPlace(r *directory.Range) string {
	const shown = 5
	byReason := map[string][]uint64{}
	for id := 1; id < len(p.stores); id++ {
		s := &p.stores[id]
		var reason string
		switch {
		case !s.planned, r.VoterOn(s.Id):
			continue
		case !s.Up:
			reason = "down"
		case s.Full || s.ShortOfRoom || !s.holds(r):
			if reason = "short of room"; p.crowding() {
				reason = "over 60% full, which is the limit while a third rack is down: bring it back, add stores, or give its stores up with `rangefeed store lost`"
			}
		case s.Permitted || s.Stopping:
			reason = "about to stop"
		case !s.sound():
			reason = "slow or ailing"
		default:
			reason = "in the wrong zone or rack, or not paired with its other stores"
		}
		if len(byReason[reason]) < shown {
			byReason[reason] = append(byReason[reason], s.Id)
		}
	}
	if len(byReason) == 0 {
		return "there is no other store: add one"
	}
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		parts = append(parts, fmt.Sprintf("stores %v are %s", byReason[reason], reason))
	}
	return "no store can take it: " + strings.Join(parts, "; ")
}
