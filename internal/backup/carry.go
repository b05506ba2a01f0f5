package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A switchover loses nothing, so it carries what the log may lack: all transactions' ids, and control's record of the sinks.

// A needsUndo is an obstacle to a promotion with no loss that only another demotion can remove.
type needsUndo struct{ why, then string }

func (e needsUndo) Error() string {
	return fmt.Sprintf("%s: run `rangefeed demote --undo`, %s", e.why, e.then)
}

// refuseLossless words the refusal of a promotion without --force. Once the location records any promotion, the demotion cannot be undone.
func (s *standby) refuseLossless(h archive.Handover, err error) error {
	undo, advised := errors.AsType[needsUndo](err)
	switch {
	case !advised || h.Promoted == 0:
		return fmt.Errorf("%w. The standby was not promoted; --force does that all the same, and declares a loss", err)
	case h.Promoted == s.id():
		return fmt.Errorf("%s. %s already records this standby's promotion, so the demotion stands: give --force to finish that, which declares a loss", undo.why, s.from)
	}
	return fmt.Errorf("%s %w", s.from, h.CheckPromotion(s.id(), nil))
}

// loadCarriedIDs gives the standby's stores every id that a demotion has exported, since the backup and the log may lack some.
func (s *standby) loadCarriedIDs(ctx context.Context, demotion *pb.ArchiveOrigin) error {
	s.log.Info("loading the transactions' ids")
	return s.durably(ctx, func(timestamp.TS) error {
		return s.outlast(ctx, func() error {
			loaded := &pb.LoadedIDs{}
			err := s.loadIDs(ctx, loaded, timestamp.TS(demotion.Ts), demotion.Carried.Ids)
			if err == nil && !loaded.Lost.Empty() {
				err = needsUndo{"a file of the demotion's ids is missing or damaged", "and demote again"}
			}
			return err
		})
	})
}

// namesOf returns every name that a demotion passes on. One whose hold has lapsed has no expiry. It goes along, or its reader would begin anew.
func namesOf(origin *pb.ArchiveOrigin) (names []*pb.Hold) {
	for _, h := range origin.Consumers {
		if h.Expires < origin.Ts {
			h.Expires = 0
		}
		if !strings.HasPrefix(h.Name, pb.BackupHoldPrefix) {
			names = append(names, h)
		}
	}
	return names
}

// checkCarried returns why a standby in the state own cannot take over all that a demoted cluster had.
func checkCarried(demotion *pb.ArchiveOrigin, own *pb.SurveyResponse) error {
	if demotion.Carried == nil {
		return errors.New("an earlier release has recorded the demotion, without the transactions' ids and the sinks' records: start the demoted cluster with the new binary, and run `rangefeed demote` on it again")
	}
	for _, h := range consumersOf(demotion) {
		if horizon := historyOfStandby(own).Highest(h.Keys.Spans()...); isHeld(h, demotion.Carried) && timestamp.TS(h.HeldFrom()) < horizon {
			return needsUndo{
				fmt.Sprintf("this standby has the history only from %s, and consumer %q had not come so far", archive.Moment(horizon), h.Name),
				"let the consumer catch up or delete it, and demote again",
			}
		}
	}
	if name := loadFromBefore(own.Restore.GetParent().GetTs(), demotion); name != "" {
		return needsUndo{fmt.Sprintf("consumer %q is amid a snapshot that may be from before this standby's backup", name), "let the consumer finish or delete it, and demote again"}
	}
	return nil
}

// A history is a message that gives a cluster's horizons.
type history interface {
	GetHorizon() uint64
	GetSpared() *pb.Spared
}

// horizonFor returns the timestamp from which a cluster has the history of a consumer's keys.
func horizonFor(h *pb.Hold, of history) timestamp.TS {
	return horizons.Of(of.GetHorizon(), of.GetSpared()).Highest(h.Keys.Spans()...)
}

func isHeld(h *pb.Hold, by history) bool { return horizonFor(h, by) <= timestamp.TS(h.HeldFrom()) }

// historyOfStandby returns its horizons, none of which is below its backup.
func historyOfStandby(own *pb.SurveyResponse) horizons.Map {
	return horizons.Of(own.Horizon, own.Spared).Max(horizons.Flat(timestamp.TS(own.Restore.GetParent().GetTs())))
}

// loadFromBefore names a consumer or a sink that is amid a rolling snapshot which a cluster from that backup could not complete, or returns "".
func loadFromBefore(backup uint64, origin *pb.ArchiveOrigin) string {
	for _, h := range consumersOf(origin) {
		var began uint64
		if h.LacksRows() {
			began = h.SnapshotBegan
		}
		for _, e := range origin.Carried.GetSinks() {
			if e.Report.Name != h.Name {
				continue
			}
			if began = e.Report.GetLoadBegan(); e.Report.LoadBegan == nil && e.Report.State == pb.SinkLoading {
				began = 1 // A sink of an earlier release does not say since when.
			}
		}
		if began != 0 && began < backup && isHeld(h, origin.Carried) {
			return h.Name
		}
	}
	return ""
}

// takeCarried loads what a demotion has carried. It reports false if a forced promotion must do without that.
func (s *standby) takeCarried(ctx context.Context, h archive.Handover, force bool) (bool, error) {
	demotion := h.Demotion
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
		return false, s.refuseLossless(h, err)
	}
	s.log.Warn("the promotion will declare a loss", "because", err)
	return false, nil
}
