package roster

import (
	"errors"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// ErrNoZone refuses a store that would end the spreading of replicas over zones.
var ErrNoZone = errors.New("all other stores have a zone, and replicas are spread over zones only while every store has one: start this store with --zone")

// AddZone gives a store a zone, unless it has one.
func AddZone(r *pb.RosterRecord, id uint64, zone string) {
	if s := Find(r, id); s != nil && !s.Gone() && s.Zone == "" {
		r.Version++
		s.Zone, s.Version = zone, r.Version
	}
}

// zoneBytes is what a zone adds to an entry.
func zoneBytes(zone string) int {
	const tagAndLength = 4
	if zone == "" {
		return 0
	}
	return len(zone) + tagAndLength
}

// NeedsZone reports whether a store, or a new one if that is nil, lacks the zone that it needs to become active.
// That is so once the active stores all have one, and not all the same.
func NeedsZone(r *pb.RosterRecord, s *pb.StoreInfo) bool {
	zones := map[string]bool{}
	for _, e := range r.Stores {
		if e.Info.State == pb.StoreInfo_STATE_ACTIVE {
			zones[e.Info.Zone] = true
		}
	}
	return s.GetZone() == "" && !zones[""] && len(zones) > 1
}
