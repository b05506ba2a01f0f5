package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Snapshots of all disks look like a power cut. Only a capture node that has stayed up can show that they are not.

// hearWitness acts on what a capture node has seen of such a restore.
func (s *server) hearWitness(ctx context.Context, g *pb.Greeting) error {
	if len(g.LostTimelines) > 0 {
		if err := s.declareLossOf(ctx, g.LostTimelines); err != nil {
			return err
		}
	}
	if !g.Memory.GetSawSetBack() || s.roster.Local().SeenSetBack {
		return nil
	}
	return s.roster.Update(ctx, func(r *pb.RosterRecord) error { r.SeenSetBack = true; return nil })
}

// declareLossOf gives up the commits of another history of this cluster, unless a loss covers them already.
func (s *server) declareLossOf(ctx context.Context, other timeline.Chain) error {
	if err := s.quorum.Sync(ctx); err != nil {
		return err
	}
	timelines, known := s.oracle.Timelines()
	if !known {
		return errNoTimelines
	}
	from := max(timelines.SharedWith(other), 1) // Sinks take a loss from 0 for one of ranges.
	cause := fmt.Sprintf("the cluster was restored from snapshots of its disks, and a capture node remembers more of timeline %016x", other.Current())
	covers := func(loss *pb.Loss) bool {
		return loss.Cause == cause || !timeline.OfSomeRanges(loss) && loss.From <= uint64(from) && loss.Until >= uint64(other.Mark())
	}
	if timelines.Follows(other) || s.promotionAnswersFor(other) || other.Mark() <= s.lowestHorizon() || slices.ContainsFunc(s.oracle.Lineage().GetLosses(), covers) {
		return nil
	}
	if err := s.reachPresent(ctx); err != nil {
		return err
	}
	return s.declareLossOfCopies(ctx, timelines, from, cause)
}

// promotionAnswersFor reports whether the cluster lost a history while it was a standby, and knew of that when it
// was promoted. The operator has then said that it had no commits, or the promotion has declared their loss.
func (s *server) promotionAnswersFor(other timeline.Chain) bool {
	r := s.restore.Local()
	return r.CopiedAt != 0 && r.Standby.GetSealed() && !other.Has(s.oracle.Lineage().Parent().GetNextTimeline()) &&
		(r.Unfinished() || uint64(other.Mark()) <= r.Finished)
}
