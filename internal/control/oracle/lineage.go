package oracle

import (
	"context"
	"errors"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Break is a point at which the cluster's history does not simply go on: a restore, a promotion or a recovery.
type Break struct {
	// Timeline is the current one, in which the caller has decided on the break.
	Timeline uint64
	// Parent, if set, becomes the cluster's parent. If that has the cluster's own id, the cluster gets a new one.
	Parent *pb.Ancestor
	// Cause, if set, declares that commits above LostFrom may be lost, and says what happened.
	Cause    string
	LostFrom timestamp.TS
	// Inherited, if set, are the timelines of a parent whose history up to InheritedTo has been loaded into this cluster.
	Inherited   timeline.Chain
	InheritedTo timestamp.TS
	// Heritage is what that parent passes on of its lineage.
	Heritage *pb.Lineage
	// HasSinks says that control has the parent's last record of the sinks. Any other new parent makes that record unknown.
	HasSinks bool
	// SetBack says that control's records may be old, although the cluster gets no new parent.
	SetBack bool
	// LostIDs, if set, says that the stores were filled from a backup and its log, and lack the ids of the commits in that period.
	LostIDs *pb.Period
	// GiveUpIDs makes the ids that the cluster may have lost count as new.
	GiveUpIDs bool
	// Fill closes the stores to clients, until a later break gives the cluster a parent.
	Fill bool
	// FillUntil, if set, keeps the stores from loading anything later.
	FillUntil timestamp.TS
	// OfRanges says that the loss is of some ranges only, and WriteOff lists the stores that are given up for good.
	OfRanges bool
	WriteOff []uint64
	// OfCopy is OfRanges for those that go on from a copied directory.
	OfCopy bool
	// Rebuilt, if set, says that an empty control takes over the parent's stores. Inherited then reach up to the present.
	Rebuilt *Rebuilt
	// Demote, if set, ends the cluster's history, at a timestamp that Declare chooses. Resume undoes that.
	Demote *pb.Demotion
	Resume bool
}

// Rebuilt is what the stores remember of a control whose disks are lost.
type Rebuilt struct {
	Lineage  timeline.Lineage
	Revision uint64
}

// Rebuilt reports whether control's records were made from the stores.
func (o *Oracle) Rebuilt() bool { return o.record.Local().RevisionBase != 0 }

var errTimelineEnded = errors.New("a new timeline has begun meanwhile: try again")

// Lineage is at least as late as the timelines that were read before it.
func (o *Oracle) Lineage() timeline.Lineage {
	return timeline.Lineage{Lineage: o.record.Local().Lineage}
}

// Declare records a break, and begins a timeline with it, so that every open feed is admitted again. A loss ends at
// the mark. Declare returns once timestamps have passed that, so a feed that starts afterwards has nothing to accept.
// Any node may call it.
func (o *Oracle) Declare(ctx context.Context, b Break) error {
	horizon, id, random := o.cfg.Horizon(), o.cfg.Quorum.ClusterID(), rand.Uint32()
	if b.Parent.GetClusterId() == id {
		id = quorum.NewClusterID()
	}
	var end timestamp.TS
	err := o.record.Update(ctx, func(r *pb.OracleRecord) error {
		timelines, lineage := timeline.Chain(r.Timelines), timeline.Lineage{Lineage: r.Lineage}
		if current := timelines.Current(); uint32(current) == random {
			return nil // This is its own result.
		} else if current != b.Timeline {
			return errTimelineEnded
		}
		end = timestamp.TS(r.Mark)
		if b.Fill {
			lineage = lineage.Fill()
		}
		if b.FillUntil != 0 && lineage.GetFilling() {
			lineage = lineage.CutBack(b.FillUntil)
		}
		if b.Demote != nil || b.Resume {
			// A capture node that has yet to hear of the demotion hands out no checkpoint above the ceiling.
			lineage = lineage.Demoted(b.Demote, max(timelines.Ceiling(), end))
		}
		inheritedTo := b.InheritedTo
		if b.Rebuilt != nil {
			lineage, inheritedTo, r.RevisionBase = b.Rebuilt.Lineage, end, b.Rebuilt.Revision+1
		}
		if len(b.WriteOff) > 0 {
			lineage = lineage.WriteOff(b.WriteOff)
		}
		if b.Inherited != nil {
			timelines = timelines.Inherit(b.Inherited, inheritedTo, timelines.NextID(end, ^random))
		}
		next := timelines.NextID(end, random)
		if b.Parent != nil {
			parent := proto.CloneOf(b.Parent)
			parent.NextTimeline = next
			lineage = lineage.Inherit(b.Heritage).Descend(parent, id)
		}
		if b.SetBack || b.Parent != nil && !b.HasSinks {
			lineage = lineage.ForgetSinks(end)
		}
		if b.Cause != "" {
			lineage = lineage.Lose(&pb.Loss{Id: timeline.LossID(next), From: uint64(b.LostFrom), Until: uint64(end), Cause: b.Cause, OfRanges: b.OfRanges, OfCopy: b.OfCopy}, horizon)
		}
		if lineage = lineage.Forget(o.forgottenBy(b, end), end); b.GiveUpIDs {
			lineage = lineage.GiveUpIDs()
		}
		if timelines = timelines.Trim(horizon).Begin(next, end).From(end + 1); b.OfCopy {
			timelines = timelines.UnsettleAbove(timestamp.TS(max(r.Counted, r.Founded)))
		}
		r.Timelines, r.Lineage = timelines, lineage.Lineage
		return nil
	})
	for now := timestamp.TS(0); err == nil && now <= end; {
		sleep.For(ctx, watchInterval)
		now, err = o.NextForNode(ctx, 1)
	}
	return err
}

// forgottenBy returns what the stores cannot tell after a break that ends at end, or nil. A copy of all directories keeps each record with its writes.
func (o *Oracle) forgottenBy(b Break, end timestamp.TS) *pb.Forgotten {
	f := &pb.Forgotten{OutcomesUntil: uint64(end), Ids: b.LostIDs, RetentionMs: o.cfg.Retention.Milliseconds()}
	switch {
	case b.OfRanges, b.OfCopy:
		f.Ids, f.WritesUntil = &pb.Period{Until: uint64(end)}, uint64(end)
	case b.LostIDs == nil:
		return nil
	}
	return f
}

// Final returns the end of the cluster's history, or 0 unless it is demoted. Only the holder knows. It learns
// that with its next mark, and so before it has a timestamp above it.
func (o *Oracle) Final() timestamp.TS { return timestamp.TS(o.final.Load()) }

// checkFinal keeps from clients the timestamps at which they could commit on a store that has not heard of a demotion.
func checkFinal(ctx context.Context, ts, final timestamp.TS) error {
	if final != 0 && ts > final && ctx.Value(clientKey{}) != nil {
		return pb.ErrDemoted
	}
	return nil
}
