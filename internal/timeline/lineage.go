package timeline

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxAncestors bounds a lineage. The positions of an ancestor that has been forgotten are refused.
const maxAncestors = 64

// A Lineage lists the clusters that one was restored from, and the losses that it has declared.
// The zero value is that of a cluster which has neither. No method changes it.
type Lineage struct{ *pb.Lineage }

// Parent returns the cluster that this one was restored from, or nil.
func (l Lineage) Parent() *pb.Ancestor {
	if n := len(l.GetAncestors()); n > 0 {
		return l.Ancestors[n-1]
	}
	return nil
}

// DescendsFrom reports whether the cluster with that id is an ancestor.
func (l Lineage) DescendsFrom(id uint64) bool {
	return slices.ContainsFunc(l.GetAncestors(), func(a *pb.Ancestor) bool { return a.ClusterId == id })
}

// CopiedFrom reports whether this cluster runs on copies of the directories of the one with that id.
func (l Lineage) CopiedFrom(id uint64) bool {
	for _, a := range slices.Backward(l.GetAncestors()) {
		if !a.Copied || a.ClusterId == id {
			return a.Copied
		}
	}
	return false
}

// Original returns the id of the earliest cluster that this one was copied from, or 0.
func (l Lineage) Original() uint64 {
	for _, a := range l.GetAncestors() {
		if l.CopiedFrom(a.ClusterId) {
			return a.ClusterId
		}
	}
	return 0
}

// Descend returns the lineage of a cluster that has been restored from parent, and has a new id.
func (l Lineage) Descend(parent *pb.Ancestor, id uint64) Lineage {
	ancestors := append(slices.Clip(l.GetAncestors()), parent)
	next := l.clone()
	next.ClusterId, next.Ancestors, next.Filling = id, ancestors[max(len(ancestors)-maxAncestors, 0):], false
	next.FillUntil = 0
	return next
}

// Lose returns the lineage with one more loss, and without those that no feed can reach any longer.
func (l Lineage) Lose(loss *pb.Loss, horizon timestamp.TS) Lineage {
	next := l.clone()
	next.Losses = append(l.Unaccepted(horizon, timestamp.Max, nil), loss)
	return next
}

// Fill returns the lineage of a cluster that a restore has begun to fill. Descend ends that.
func (l Lineage) Fill() Lineage {
	next := l.clone()
	next.Filling = true
	return next
}

// CutBack returns the lineage of a cluster that is filled only up to ts.
func (l Lineage) CutBack(ts timestamp.TS) Lineage {
	next := l.clone()
	next.FillUntil = uint64(ts)
	return next
}

// Demoted returns the lineage of a cluster whose history ends at final or, if d is nil, goes on again.
func (l Lineage) Demoted(d *pb.Demotion, final timestamp.TS) Lineage {
	next := l.clone()
	if next.Demotion = proto.CloneOf(d); d != nil {
		next.Demotion.Final = uint64(final)
	}
	return next
}

// Final returns where the cluster's history ends, which is Max unless it is demoted.
func (l Lineage) Final() timestamp.TS {
	return cmp.Or(timestamp.TS(l.GetDemotion().GetFinal()), timestamp.Max)
}

// WriteOff returns the lineage of a cluster that has given up some more stores for good.
func (l Lineage) WriteOff(stores []uint64) Lineage {
	next := l.clone()
	next.WrittenOff = slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.WrittenOff, stores))))
	return next
}

// WroteOff reports whether a recovery has given up a store.
func (l Lineage) WroteOff(store uint64) bool {
	_, found := slices.BinarySearch(l.GetWrittenOff(), store)
	return found
}

// OfSomeRanges reports whether a loss took commits from some ranges only, while the history of the others went on.
func OfSomeRanges(loss *pb.Loss) bool { return loss.OfRanges || loss.OfCopy }

// LostRanges reports whether a loss of some ranges has followed ts, and so may have taken any of the commits up to it.
func (l Lineage) LostRanges(ts timestamp.TS) bool {
	return slices.ContainsFunc(l.GetLosses(), func(loss *pb.Loss) bool { return OfSomeRanges(loss) && uint64(ts) < loss.Until })
}

// Excuses reports whether a reader may go on from ts although it has had changes that are lost, as after a recovery of ranges.
func (l Lineage) Excuses(ts timestamp.TS) bool {
	return slices.ContainsFunc(l.GetLosses(), func(loss *pb.Loss) bool { return loss.OfRanges && uint64(ts) < loss.Until })
}

// Recovered returns the end of the last loss of ranges, or 0.
func (l Lineage) Recovered() (ts timestamp.TS) {
	for _, loss := range l.GetLosses() {
		if OfSomeRanges(loss) {
			ts = max(ts, timestamp.TS(loss.Until))
		}
	}
	return ts
}

func (l Lineage) clone() Lineage { return Lineage{proto.CloneOf(cmp.Or(l.Lineage, &pb.Lineage{}))} }

// LossID names a loss after the timeline that begins with it.
func LossID(timeline uint64) string { return fmt.Sprintf("%016x", timeline) }

// LostSince returns the losses that have been declared from the restore of an ancestor on.
// It returns nil if that restore has none, or if the cluster with that id is no ancestor.
func (l Lineage) LostSince(ancestor uint64) []*pb.Loss {
	for _, a := range l.GetAncestors() {
		i := slices.IndexFunc(l.Losses, func(loss *pb.Loss) bool { return loss.Id == LossID(a.NextTimeline) })
		if a.ClusterId == ancestor && i >= 0 {
			return l.Losses[i:]
		}
	}
	return nil
}

// Unaccepted returns the losses that may have taken commits above from and at or below until, but for those with the given ids.
func (l Lineage) Unaccepted(from, until timestamp.TS, accepted []string) (losses []*pb.Loss) {
	for _, loss := range l.GetLosses() {
		if max(uint64(from), loss.From) < min(uint64(until), loss.Until) && !slices.Contains(accepted, loss.Id) {
			losses = append(losses, loss)
		}
	}
	return losses
}
