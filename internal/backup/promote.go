package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// PromoteOptions say what a promotion may do without. The zero value allows no loss.
type PromoteOptions struct {
	// Force does without a demotion, and Offline without the location too.
	Force, Offline bool
	RollCall
}

// Promoted describes a standby that serves.
type Promoted struct {
	client.Restore
	// At is how far it has its parent's history. It is Lossless if that history ends there.
	At       timestamp.TS `json:"at"`
	Lossless bool         `json:"lossless"`
}

// Promote has a standby load the rest of the log, and serve. It only ever goes forwards, so it may be repeated.
func (c *Cluster) Promote(ctx context.Context, o PromoteOptions) (*Promoted, error) {
	record := c.latest.Load().Restore.GetStandby()
	if record == nil {
		return nil, errors.New("this cluster is not a standby, so nothing was changed: see that --control names the standby")
	} else if c.latest.Load().Lineage.GetDemotion() != nil {
		return nil, pb.ErrDemoted
	} else if record.Proven == nil || record.Url == "" {
		return nil, errors.New("this standby has yet to load its backup: let `rangefeed standby` finish that")
	}
	from, err := archive.Open(record.Url, record.S3Endpoint)
	if err != nil {
		return nil, err
	}
	s := c.newStandby(from)
	if !record.Sealed {
		err = s.takeOver(ctx, o)
	}
	lost := &pb.Period{}
	if err == nil && s.record.Unfinished() && !s.record.Standby.Lossless && !s.filled() {
		if err = s.completeSealed(ctx, o.Offline); err == nil {
			lost, err = s.completeIDs(ctx, o.Offline)
		}
	}
	for err == nil && s.record.Unfinished() { // What is proven stays so in a later timeline.
		var now *pb.SurveyResponse
		if now, err = c.survey(ctx); err == nil {
			s.record, err = askControl(ctx, c, pb.BackupsClient.FinishRestore, &pb.FinishRestoreRequest{Cluster: c.id(), Timeline: timeline.Chain(now.Origin.Timelines).Current(), LostIds: lost})
		}
	}
	if err != nil {
		return nil, err
	}
	serving, err := c.awaitServing(ctx)
	return &Promoted{serving, timestamp.TS(s.record.At), s.record.Standby.Lossless && !s.record.MayHaveServed()}, err
}

// takeOver gets the right to write, and fixes how much of the parent's history the standby will have.
func (s *standby) takeOver(ctx context.Context, o PromoteOptions) error {
	if o.Offline {
		if slices.ContainsFunc(o.NotPromoted, func(id uint64) bool { return id != s.id() }) {
			return fmt.Errorf("with --offline no other standby is asked, so --not-promoted takes only this one's id, which is %d", s.id())
		}
		return s.seal(ctx, nil, len(o.NotPromoted) > 0, false)
	}
	var h archive.Handover
	if err := s.useLocation(ctx, func() (err error) {
		if _, err = s.from.Cluster(ctx); err == nil {
			h, err = s.from.Handover(ctx)
		}
		if err != nil {
			return fmt.Errorf("%w. To promote the standby as it is, without the location, give --force --offline", err)
		}
		return nil
	}); err != nil {
		return err
	}
	demotion := h.Demotion
	if demotion == nil && !o.Force {
		return fmt.Errorf("%s records no finished demotion of cluster %d, so nothing was changed. Run `rangefeed demote` on that cluster or, "+
			"if it is lost, give --force to accept the loss of its last commits", s.from, s.record.Parent.Cluster)
	}
	neverPromoted, err := s.checkOriginals(o, h)
	if err != nil {
		return err
	}
	if err := s.checkVersion(ctx, demotion); err != nil {
		return err
	}
	s.log.Info("loading the rest of the log", "from", archive.Moment(s.reached()))
	err = s.loadRest(ctx, timestamp.Max)
	if final := timestamp.TS(demotion.GetTs()); demotion != nil && s.reached() == final {
		err = nil
	} else if demotion != nil && err == nil {
		err = logObstacle{fmt.Errorf("the log ends at %s, and the demotion was at %s", archive.Moment(s.reached()), archive.Moment(final))}
	}
	readAll := err == nil
	switch blocked := errors.As(err, new(logObstacle)); {
	case blocked && o.Force:
		s.log.Warn("the rest of the log is given up", "because", err)
		demotion = nil
	case blocked && h.Promoted != 0:
		return fmt.Errorf("%w. Mend that, or give --force to accept the loss of what follows %s", err, archive.Moment(s.reached()))
	case blocked:
		return fmt.Errorf("%w. Mend that, undo the demotion, or give --force to accept the loss of what follows %s", err, archive.Moment(s.reached()))
	case err != nil:
		return err
	}
	if demotion != nil { // The demotion can still be undone if this fails.
		s.log.Info("counting the last changes again")
		if err := s.prove(ctx, true); err != nil {
			return err
		}
		if taken, err := s.takeCarried(ctx, h, o.Force); err != nil {
			return err
		} else if !taken {
			demotion = nil
		}
	}
	if demotion == nil {
		latest, err := s.from.Latest(ctx)
		if err != nil {
			s.log.Warn("the location does not show how far the primary had come", "because", err)
		}
		if err := s.passParent(ctx, s.reached(), latest); err != nil {
			return err
		}
	}
	if err := s.callRoll(ctx, o.RollCall, func() (uint64, error) { return s.from.BeginPromotion(ctx, s.id(), demotion) },
		func(asked uint64) error { return s.from.Promote(ctx, s.id(), demotion, asked, o.NotPromoted) }); err != nil {
		return err
	}
	return s.seal(ctx, demotion, neverPromoted, readAll)
}

// checkVersion refuses a standby that would drop what its parent's control has kept. Demotion may be nil.
func (s *standby) checkVersion(ctx context.Context, demotion *pb.ArchiveOrigin) error {
	own, err := s.survey(ctx)
	if err != nil {
		return err
	}
	if err := cmp.Or(demotion, s.record.Parent).CheckHeir(own.KnownVersion()); err != nil {
		return fmt.Errorf("this standby %w, and then run this again. It was not promoted; if that cannot be done, --force --offline promotes it as it is, and declares a loss", err)
	}
	return nil
}

// checkOriginals reports whether the standby is known never to have been promoted. One that runs on copied directories cannot
// tell, since an offline promotion shows only on the originals. So the operator must say, or accept a loss.
func (s *standby) checkOriginals(o PromoteOptions, h archive.Handover) (neverPromoted bool, _ error) {
	vouched := slices.Contains(o.NotPromoted, s.id())
	if s.record.CopiedAt != 0 && h.Promoted != s.id() && !vouched && !o.Force {
		return false, fmt.Errorf("this standby runs on copies of its directories, and cannot tell whether their originals were promoted with --offline, so nothing was changed. "+
			"If they never were, run this again with --not-promoted %d. Otherwise give --force, which declares the loss of their commits", s.id())
	}
	return vouched && h.Promoted != s.id(), nil
}

// loadRest is load, up to the end of the log.
func (s *standby) loadRest(ctx context.Context, until timestamp.TS) error {
	return s.outlast(ctx, func() error { return s.load(ctx, until, false) })
}

// seal stops the standby from following the log any further. Its demotion is nil if the promotion is forced.
// ReadAll says that it has just read the log to its end.
func (s *standby) seal(ctx context.Context, demotion *pb.ArchiveOrigin, neverPromoted, readAll bool) error {
	s.log.Info("promoting the standby")
	return s.update(ctx, func(r *pb.RestoreRecord) error {
		if r.Standby.Sealed {
			return nil
		}
		r.Standby.Sealed, r.Standby.Lossless, r.Standby.NeverPromoted = true, demotion.GetTs() == r.At, neverPromoted
		known := r.Parent
		if r.Standby.Lossless {
			known, r.Parent.Lengths, r.Parent.Imports = demotion, demotion.Lengths, demotion.Imports
			r.Parent.Lineage, r.Parent.Carried = demotion.Lineage, &pb.ArchiveCarried{Sinks: demotion.Carried.GetSinks(), Deleted: demotion.Carried.GetDeleted(), AllNamesBack: demotion.Carried.GetAllNamesBack()}
			r.Parent.SinkRecords = demotion.SinkRecords
		} else if !readAll || r.MayHaveServed() {
			r.Parent.SinkRecords = r.Parent.SinkRecords.Unawaited()
		}
		r.Parent.Timelines, r.Parent.Consumers = archive.TimelinesUpTo(known, r.Standby.Timelines, timestamp.TS(r.At)), known.Consumers
		r.Standby.Timelines = nil
		return nil
	})
}

// completeSealed loads and proves what some command had begun to load when a promotion was forced. If the rest
// of that cannot be read, it goes back to the last whole checkpoint, since the standby may be the only copy that is left.
func (s *standby) completeSealed(ctx context.Context, offline bool) error {
	if at := timestamp.TS(s.record.At); s.reached() < at {
		err := s.load(ctx, at, false)
		if !offline && err != nil {
			err = s.loadRest(ctx, at)
		}
		if err != nil && !errors.As(err, new(logObstacle)) {
			return err
		} else if s.reached() < at {
			if err := s.cutBack(ctx, err); err != nil {
				return err
			}
		}
	}
	if s.record.Standby.CutBack {
		if err := s.unload(ctx); err != nil {
			return err
		}
	}
	s.log.Info("counting the last changes again")
	return s.prove(ctx, true)
}

// completeIDs loads the last ids of a forced promotion if it can, and returns which are lost.
func (s *standby) completeIDs(ctx context.Context, offline bool) (*pb.Period, error) {
	if !offline {
		if err := s.outlast(ctx, func() error { return s.followIDs(ctx) }); errors.As(err, new(logObstacle)) {
			s.log.Warn("the last transactions' ids are given up", "because", err)
		} else if err != nil {
			return nil, err
		}
	}
	return s.lostIDs(ctx, s.record.Standby.Ids, timestamp.TS(s.record.At))
}
