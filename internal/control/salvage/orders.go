package salvage

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// unseenVersions puts the new ranges above the splits and merges of which no replica is left, since a cache of routes may still have those.
const unseenVersions = 1 << 16

// A Store is one that may be given a new range.
type Store struct {
	ID uint64
	// Rack is empty for a rack of its own.
	Rack string

	// Unfit says that it is draining, damaged or short of room, and so is the last choice.
	Unfit bool
	Zone  string
}

// Orders are the replacements that each store is to make, by its id.
type Orders map[uint64][]*pb.Replacement

// Orders returns the two steps that carry the plan out. All stores must finish the first before any begins the second, or
// an outdated replica could keep a new range off its store for good. Wherever the steps stop, a new plan loses no more than this one.
//
// The new ranges get the ids from firstID on. There must be at least three stores, and they must include those of the sources.
func (p Plan) Orders(stores []Store, firstID uint64, lostUntil timestamp.TS) (destroy, create Orders) {
	destroy, create = Orders{}, Orders{}
	for _, r := range p.Outdated {
		destroy[pb.StoreOf(r.Id)] = append(destroy[pb.StoreOf(r.Id)], &pb.Replacement{Old: r})
	}
	given, bySource := map[uint64]int{}, map[*pb.HeldReplica]*pb.Replacement{}
	for i, gap := range p.Gaps {
		old := gap.Source.GetRange()
		r := &pb.Range{
			Id: firstID + uint64(i), Start: gap.Start, End: gap.End, Version: p.version + unseenVersions, ConfVersion: 1,
			Pinned: old.GetPinned() && bytes.Equal(old.Start, gap.Start),
		}
		chosen := chooseStores(stores, pb.StoreOf(gap.Source.GetId()), given)
		for _, s := range chosen {
			r.Voters = append(r.Voters, pb.ReplicaID(r.ConfVersion, s.ID))
			given[s.ID]++
		}
		order := bySource[gap.Source]
		if order == nil || gap.Source == nil {
			order = &pb.Replacement{Old: gap.Source, Barred: uint64(lostUntil)}
			bySource[gap.Source], create[chosen[0].ID] = order, append(create[chosen[0].ID], order)
		}
		order.Ranges = append(order.Ranges, r)
	}
	return destroy, create
}

// chooseStores returns the stores of one new range, with that of its source first, if it has one.
// It spreads the copying over many stores. Placement brings the ranges back to its own plan later.
func chooseStores(stores []Store, source uint64, given map[uint64]int) (chosen []Store) {
	const isSource, fits, sharesZone, sharesRack, unfit, taken = 0, 1, 2, 3, 4, 5
	rank := func(s Store) int {
		switch {
		case slices.Contains(chosen, s):
			return taken
		case s.ID == source:
			return isSource
		case s.Unfit:
			return unfit
		case s.Rack != "" && slices.ContainsFunc(chosen, func(other Store) bool { return other.Rack == s.Rack && other.Zone == s.Zone }):
			return sharesRack
		case s.Zone != "" && slices.ContainsFunc(chosen, func(other Store) bool { return other.Zone == s.Zone }):
			return sharesZone
		}
		return fits
	}
	for range directory.Replicas {
		chosen = append(chosen, slices.MinFunc(stores, func(a, b Store) int {
			return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(given[a.ID], given[b.ID]))
		}))
	}
	return chosen
}
