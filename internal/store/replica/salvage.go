package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/tracker"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/recent"
	"github.com/rangefeed/rangefeed/internal/store/rejoin"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file is the store's part in `rangefeed recover ranges`. Package control/salvage makes the plan.

// listReplicas implements [Host.ListReplicas].
func (mon *monitor) listReplicas() (held []*pb.HeldReplica) {
	for _, rangeID := range slices.Sorted(maps.Keys(mon.replicas.byID)) {
		r := mon.replicas.byID[rangeID]
		h := &pb.HeldReplica{RangeId: rangeID, Id: r.id, Range: r.desc, Applied: r.applied, Absorbs: r.merge.GetRight().GetId(), Copies: r.copies}
		if r.desc != nil {
			h.ProposedJoint, h.Uncopied = mon.proposedJoint(r), r.leader != nil && r.leader.uncopied
			h.LastWrite, h.Bytes, h.Leads = uint64(r.table.LastWrite), r.table.Bytes, mon.isFollowed(r)
		}
		held = append(held, h)
	}
	return held
}

// isFollowed reports whether r leads a quorum that supports it, or has asked it for a snapshot. That their stores
// are alive is not enough: r may have been deposed unawares, and the range have left those stores since.
func (mon *monitor) isFollowed(r *replica) bool {
	return r.leader != nil && r.desc.HasQuorum(func(id uint64) bool {
		return id == r.id || mon.peers.Alive(id) && (slices.Contains(r.leader.supporters, id) || r.progress(id).State == tracker.StateSnapshot)
	})
}

// replace implements [Host.Replace]. The old replica ends and the new ones begin in one group of writes.
//
// They get only the versions that the old one has applied. The rest of its log may never have been committed. And its
// locks may be hours old, so one could commit below a checkpoint that consumers already have.
func (lc *lifecycle) replace(order *pb.Replacement) error {
	old := lc.replicas.byID[order.Old.GetRangeId()]
	if lc.hasReplaced(old, order) {
		return nil
	}
	if err := lc.checkReplacement(old, order); err != nil {
		return err
	}
	image, vacated := &pb.RangeImage{}, []span.Span(nil)
	if old != nil {
		// After a restart the engine may have versions that the replica has yet to apply again.
		image.LastWrite = uint64(max(old.table.LastWrite, lc.clock.HighestFence))
		image.Bytes, image.Unmeasured = old.table.Bytes/uint64(max(len(order.Ranges), 1)), true
		vacated = span.Only(old.desc.Span()).Without(spansOf(order.Ranges)...).Spans()
		lc.unload(old)
		old.table.Erase(lc.storage.disk)
		lc.storage.write(lc.storage.tombstone(old.rangeID, old.id+1)) // Its range may live on elsewhere, with fewer keys.
	}
	for _, sp := range vacated {
		lc.storage.write(vacancy(sp))
	}
	for _, desc := range order.Ranges {
		r := lc.create(desc, tableOf(image), &pb.ReplicaRecord{}, rejoin.NoPast(), false)
		r.tail, r.salvaged = recent.Unknown(r.table.LastWrite), true
		r.table.Bar(timestamp.TS(order.Barred))
	}
	lc.storage.requestSync()
	for _, sp := range vacated {
		lc.storage.clear(sp)
	}
	return nil
}

// hasReplaced reports whether an order is a repeat.
func (lc *lifecycle) hasReplaced(old *replica, order *pb.Replacement) bool {
	if len(order.Ranges) == 0 {
		return old == nil
	}
	_, known := lc.storage.recorded[order.Ranges[0].GetId()]
	return known
}

func (lc *lifecycle) checkReplacement(old *replica, order *pb.Replacement) error {
	// A range whose voters had yet to hear of it may have come to life since. It could then have commits after the loss, and a quorum without this store.
	if was := order.Old; was != nil && (old == nil || old.desc == nil || !old.desc.SameEpoch(was.Range) || old.applied != was.Applied || old.copies != was.Copies) {
		return fmt.Errorf("range %d has changed since it was listed", was.RangeId)
	}
	for _, desc := range order.Ranges {
		if !usable(&pb.RangeImage{Range: desc, Index: firstIndex}) || desc.ReplicaOn(lc.peers.Self.Store) == 0 ||
			desc.Span().Empty() || old != nil && !old.desc.Span().Covers(desc.Span()) {
			return errors.New("a new range is malformed, or is not for this store")
		}
		if others := lc.replicas.overlapping(desc.Span(), 1); old == nil && len(others) > 0 {
			return fmt.Errorf("range %d has some of the keys %s here", others[0].rangeID, desc.Span())
		}
	}
	return nil
}

func spansOf(ranges []*pb.Range) (spans []span.Span) {
	for _, r := range ranges {
		spans = append(spans, r.Span())
	}
	return spans
}
