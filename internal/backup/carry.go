package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A switchover loses nothing, so it carries what the log may lack: all transactions' ids, and control's record of the sinks.

var errCannotCarry = errors.New("some of this cluster's nodes may run a release whose switchover forgets transactions' ids: upgrade them, and run `rangefeed upgrade finalize`")

// loadCarriedIDs gives the standby's stores every id that a demotion has exported, since the backup and the log may lack some.
func (s *standby) loadCarriedIDs(ctx context.Context, demotion *pb.ArchiveOrigin) error {
	s.log.Info("loading the transactions' ids")
	return s.durably(ctx, func(timestamp.TS) error {
		return s.outlast(ctx, func() error {
			loaded := &pb.LoadedIDs{}
			err := s.loadIDs(ctx, loaded, timestamp.TS(demotion.Ts), demotion.Carried.Ids)
			if err == nil && !loaded.Lost.Empty() {
				err = errors.New("a file of the demotion's ids is missing or damaged: run `rangefeed demote --undo`, and demote again")
			}
			return err
		})
	})
}

// checkCarried returns why a standby in the state own cannot take over all that a demoted cluster had.
func checkCarried(demotion *pb.ArchiveOrigin, own *pb.SurveyResponse) error {
	if demotion.Carried == nil {
		return errors.New("an earlier release has recorded the demotion, without the transactions' ids and the sinks' records: upgrade the demoted cluster, and run `rangefeed upgrade finalize` and then `rangefeed demote` on it again")
	} else if !own.Carries {
		return errCannotCarry
	}
	horizon := max(own.Horizon, own.Restore.GetParent().GetTs())
	for _, h := range demotion.Consumers {
		if demotion.Carried.Horizon <= h.HeldFrom() && h.HeldFrom() < horizon {
			return fmt.Errorf("this standby has the history only from %s, and consumer %q had not come so far: "+
				"run `rangefeed demote --undo`, let the consumer catch up or delete it, and demote again", archive.Moment(timestamp.TS(horizon)), h.Name)
		}
	}
	if name := loadFromBefore(own.Restore.GetParent().GetTs(), demotion); name != "" {
		return fmt.Errorf("consumer %q is amid a snapshot from before this standby's backup: "+
			"run `rangefeed demote --undo`, let the consumer finish or delete it, and demote again", name)
	}
	return nil
}

// loadFromBefore names a consumer or a sink that is amid a rolling snapshot which a cluster from that backup could not complete, or returns "".
func loadFromBefore(backup uint64, origin *pb.ArchiveOrigin) string {
	for _, h := range consumersOf(origin) {
		var began uint64
		if h.LacksRows() {
			began = h.SnapshotBegan
		}
		for _, e := range origin.Carried.GetSinks() {
			if e.Report.Name == h.Name {
				began = e.Report.GetLoadBegan()
			}
		}
		if began != 0 && began < backup && origin.Carried.GetHorizon() <= h.HeldFrom() {
			return h.Name
		}
	}
	return ""
}

// takeCarried loads what a demotion has carried. It reports false if a forced promotion must do without that.
func (s *standby) takeCarried(ctx context.Context, demotion *pb.ArchiveOrigin, force bool) (bool, error) {
	own, err := s.survey(ctx)
	if err != nil {
		return false, err
	}
	if err = checkCarried(demotion, own); err == nil {
		if len(demotion.Carried.Ids.GetFiles()) > 0 {
			err = s.loadCarriedIDs(ctx, demotion)
		}
		if !isRefusal(err) {
			return err == nil, err
		}
	}
	if !force {
		return false, fmt.Errorf("%w. The standby was not promoted; --force does that all the same, and declares a loss", err)
	}
	s.log.Warn("the promotion will declare a loss", "because", err)
	return false, nil
}
