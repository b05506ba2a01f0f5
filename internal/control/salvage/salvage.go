package salvage

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Gap is some keys that no range can serve.
type Gap struct {
	span.Span
	// Source is the latest replica that has the keys, or nil.
	Source *pb.HeldReplica
}

// A Plan lists the gaps in key order.
type Plan struct {
	Gaps []Gap
	// Outdated are the replicas that have keys of some gap, and are the source of none.
	Outdated []*pb.HeldReplica
	// Uncopied counts the ranges of earlier recoveries that take no writes yet.
	Uncopied int
	// Obstacle, if set, names a replica of a working range that still has keys of a gap. No orders may be given until it has caught up.
	Obstacle error

	version uint64 // The highest of any replica.
}

// Equal reports whether two plans fill the same gaps from the same replicas.
func (p Plan) Equal(other Plan) bool {
	return slices.EqualFunc(p.Gaps, other.Gaps, func(a, b Gap) bool {
		return a.Equal(b.Span) && a.Source.GetId() == b.Source.GetId() && a.Source.GetRange().SameEpoch(b.Source.GetRange())
	})
}

// Find takes the ids of the stores that are left, and all of their replicas.
func Find(stores []uint64, replicas []*pb.HeldReplica) Plan {
	withData := slices.DeleteFunc(slices.Clone(replicas), func(r *pb.HeldReplica) bool { return r.Range == nil })
	slices.SortFunc(withData, earlier)
	pieces := latestByKey(withData)
	working := workingRanges(pieces, stores, replicas)

	var plan Plan
	plan.Gaps = slices.DeleteFunc(pieces, func(p Gap) bool { return p.Source != nil && working[p.Source.RangeId] == p.Source })
	sources, absorbed := map[*pb.HeldReplica]bool{}, map[[2]uint64]bool{}
	for _, gap := range plan.Gaps {
		sources[gap.Source] = true
	}
	inUse := func(r *pb.HeldReplica) bool { return working[r.RangeId].GetRange().ReplicaOn(pb.StoreOf(r.Id)) == r.Id }
	for _, r := range withData {
		plan.version = max(plan.version, r.Range.Version)
		if r.Uncopied {
			plan.Uncopied++
		}
		if r.Absorbs != 0 && inUse(r) {
			absorbed[[2]uint64{r.Absorbs, pb.StoreOf(r.Id)}] = true
		}
	}
	for _, r := range withData {
		switch {
		case !plan.touches(r.Range.Span()):
		case inUse(r) || absorbed[[2]uint64{r.RangeId, pb.StoreOf(r.Id)}]:
			plan.Obstacle = fmt.Errorf("store %d has yet to catch up with a split or merge of range %d", pb.StoreOf(r.Id), r.RangeId)
		case !sources[r]:
			plan.Outdated = append(plan.Outdated, r)
		}
	}
	return plan
}

// earlier orders replicas that share a key. Two of the same version are of the same range.
func earlier(a, b *pb.HeldReplica) int {
	return cmp.Or(cmp.Compare(a.Range.Version, b.Range.Version), cmp.Compare(a.Applied, b.Applied), cmp.Compare(a.RangeId, b.RangeId), cmp.Compare(a.Id, b.Id))
}

// latestByKey tiles the keyspace with pieces that each name their latest replica. It takes the replicas earliest first.
func latestByKey(replicas []*pb.HeldReplica) (pieces []Gap) {
	starts := [][]byte{nil}
	for _, r := range replicas {
		starts = append(starts, r.Range.Start, r.Range.End)
	}
	slices.SortFunc(starts, bytes.Compare)
	starts = slices.CompactFunc(starts, bytes.Equal)
	latest := make([]*pb.HeldReplica, len(starts))
	for _, r := range replicas {
		first, _ := slices.BinarySearchFunc(starts, r.Range.Start, bytes.Compare)
		for i := first; i < len(starts) && r.Range.Span().Contains(starts[i]); i++ {
			latest[i] = r
		}
	}
	for i, start := range starts {
		if i > 0 && latest[i] == latest[i-1] {
			continue
		}
		if i > 0 {
			pieces[len(pieces)-1].End = start
		}
		pieces = append(pieces, Gap{span.Span{Start: start}, latest[i]})
	}
	return pieces
}

// workingRanges returns the latest replica of each range that has a leader, or could elect one.
//
// A voter counts only if its store has listed it. The range may have moved on from that store, and been lost elsewhere.
// A move that may have been committed needs a quorum too, since a restarted replica waits for one. See package rejoin.
// A leader counts only if a quorum of its stores is left, since it may have yet to miss the others.
func workingRanges(pieces []Gap, stores []uint64, replicas []*pb.HeldReplica) map[uint64]*pb.HeldReplica {
	isLeft := func(voter uint64) bool { return slices.Contains(stores, pb.StoreOf(voter)) }
	listed, led := map[[2]uint64]bool{}, map[uint64]bool{}
	for _, r := range replicas {
		listed[[2]uint64{r.RangeId, r.Id}], led[r.RangeId] = true, led[r.RangeId] || r.Leads && r.Range.HasQuorum(isLeft)
	}
	hasQuorum := func(r *pb.Range) bool {
		return r.HasQuorum(func(voter uint64) bool { return listed[[2]uint64{r.Id, voter}] })
	}
	stuckMoves := map[uint64]uint64{} // The latest conf_version of each range.
	for _, r := range replicas {
		if joint := r.ProposedJoint; joint != nil && !hasQuorum(joint) {
			stuckMoves[r.RangeId] = max(stuckMoves[r.RangeId], joint.ConfVersion)
			led[r.RangeId] = led[r.RangeId] && !r.Leads // A leader that has the move will commit it.
		}
	}
	working := map[uint64]*pb.HeldReplica{}
	for _, p := range pieces {
		r := p.Source.GetRange()
		if r != nil && p.Equal(r.Span()) && (led[r.Id] || hasQuorum(r) && stuckMoves[r.Id] <= r.ConfVersion) {
			working[r.Id] = p.Source
		}
	}
	return working
}

func (p Plan) touches(sp span.Span) bool {
	i, _ := slices.BinarySearchFunc(p.Gaps, sp.Start, func(g Gap, key []byte) int { return bytes.Compare(g.Start, key) })
	return i < len(p.Gaps) && p.Gaps[i].Overlaps(sp) || i > 0 && p.Gaps[i-1].Overlaps(sp)
}
