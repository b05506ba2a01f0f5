package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Handover says which cluster has the right to write. The location decides that, since it is all that the clusters share.
// Its steps are numbered files, each created only if it is absent, by a command that has read all before it.
// So of the promotion after a demotion and the undoing of that demotion, only one can be recorded.
type Handover struct {
	Steps uint64
	// Demotion describes the cluster at the end of its history. It is nil unless a standby can be, or was, promoted with no loss.
	Demotion *pb.ArchiveOrigin
	// Promoted is the standby that has taken over, or 0.
	Promoted uint64
	// undone is the final timestamp of the last demotion that was.
	undone uint64
}

func handoverPath(step uint64) string { return fmt.Sprint("handover/", step) }

// HandoverSteps returns how many steps there are.
func (a *Archive) HandoverSteps(ctx context.Context) (uint64, error) {
	steps, err := a.listNumbers(ctx, "handover")
	if err != nil || len(steps) == 0 {
		return 0, err
	}
	return steps[len(steps)-1], nil
}

// Handover reads all steps.
func (a *Archive) Handover(ctx context.Context) (h Handover, _ error) {
	steps, err := a.HandoverSteps(ctx)
	if err != nil {
		return h, err
	}
	for h.Steps < steps {
		h.Steps++
		var s pb.ArchiveHandover
		if err := a.read(ctx, handoverPath(h.Steps), &s); err != nil {
			return h, err
		}
		switch s.Step {
		case pb.ArchiveHandover_STEP_BEGUN:
		case pb.ArchiveHandover_STEP_DEMOTED:
			h.Demotion = s.Origin
		case pb.ArchiveHandover_STEP_UNDONE:
			h.Demotion, h.undone = nil, s.Origin.GetTs()
		case pb.ArchiveHandover_STEP_PROMOTED:
			h.Demotion, h.Promoted = s.Origin, s.Standby
		default:
			return h, a.faultf(handoverPath(h.Steps), "was written by a later release")
		}
	}
	return h, nil
}

// handOver appends the step that next chooses, unless that is nil, and returns how many there then are.
func (a *Archive) handOver(ctx context.Context, next func(Handover) (*pb.ArchiveHandover, error)) (uint64, error) {
	for {
		h, err := a.Handover(ctx)
		if err != nil {
			return 0, err
		}
		step, problem := next(h)
		if problem != nil {
			return 0, &FileError{a.String(), problem}
		} else if step == nil {
			return h.Steps, nil
		}
		if _, err := a.write(ctx, handoverPath(h.Steps+1), step); !errors.Is(err, fs.ErrExist) || ctx.Err() != nil {
			return h.Steps + 1, err
		}
	}
}

var errUndone = errors.New("records that the demotion has been undone: if that cluster does not commit yet, run `rangefeed demote --undo` on it again")

// BeginDemotion returns the number of steps that UndoDemotion must find, so that no empty directory can stand in for the location.
func (a *Archive) BeginDemotion(ctx context.Context) (steps uint64, _ error) {
	return a.handOver(ctx, func(Handover) (*pb.ArchiveHandover, error) {
		return &pb.ArchiveHandover{Step: pb.ArchiveHandover_STEP_BEGUN}, nil
	})
}

// LacksCarried reports whether an earlier release has recorded the demotion at final. That may be recorded again, even after a promotion has begun.
func (h Handover) LacksCarried(final uint64) bool {
	return h.Demotion != nil && h.Demotion.Ts == final && h.Demotion.Carried == nil
}

// CompleteDemotion lets a standby be promoted with no loss, at the origin's timestamp.
func (a *Archive) CompleteDemotion(ctx context.Context, origin *pb.ArchiveOrigin) error {
	_, err := a.handOver(ctx, func(h Handover) (*pb.ArchiveHandover, error) {
		if h.undone >= origin.Ts {
			return nil, errUndone
		} else if mends := h.LacksCarried(origin.Ts) && origin.Carried != nil; !mends && (h.Promoted != 0 || h.Demotion.GetTs() == origin.Ts) {
			return nil, nil
		}
		return &pb.ArchiveHandover{Step: pb.ArchiveHandover_STEP_DEMOTED, Origin: origin}, nil
	})
	return err
}

// checkUndo says why the steps themselves forbid the undoing of a demotion.
func (h Handover) checkUndo(d *pb.Demotion) error {
	if h.Steps < d.Steps {
		return errors.New("has no record of the demotion, so it cannot show that no standby has been promoted: run this where the location can be reached")
	} else if h.Promoted != 0 {
		return fmt.Errorf("records that cluster %d has been promoted, so this one must never commit again. "+
			"If that one does not serve yet, run `rangefeed promote` on it again", h.Promoted)
	}
	return nil
}

// ask adds a step for the standbys to answer in their notes, unless check fails, and returns its number.
func (a *Archive) ask(ctx context.Context, check func(Handover) error) (asked uint64, _ error) {
	return a.handOver(ctx, func(h Handover) (*pb.ArchiveHandover, error) {
		return &pb.ArchiveHandover{Step: pb.ArchiveHandover_STEP_BEGUN}, check(h)
	})
}

// SilentStandbys are those that have yet to answer BeginUndo or BeginPromotion.
type SilentStandbys []uint64

// IDs returns their cluster ids, with commas between them.
func (s SilentStandbys) IDs() string {
	ids := make([]string, len(s))
	for i, id := range s {
		ids[i] = fmt.Sprint(id)
	}
	return strings.Join(ids, ",")
}

func (s SilentStandbys) Error() string { return "there is no answer from standby " + s.IDs() }

// grant is handOver for a step that lets a cluster write. An offline promotion leaves no step. So each standby that
// has ever followed the location must have answered the step asked, or be among those that are known not to be promoted.
func (a *Archive) grant(ctx context.Context, asked uint64, notPromoted []uint64, next func(Handover) (*pb.ArchiveHandover, error)) error {
	silent, err := a.silentStandbys(ctx, asked, notPromoted)
	if err != nil {
		return err
	}
	_, err = a.handOver(ctx, func(h Handover) (*pb.ArchiveHandover, error) {
		step, err := next(h)
		if len(silent) > 0 {
			step = nil
		}
		return step, err
	})
	if err == nil && len(silent) > 0 {
		return silent
	}
	return err
}

// BeginUndo asks the standbys whether they have been promoted, for UndoDemotion.
func (a *Archive) BeginUndo(ctx context.Context, d *pb.Demotion) (asked uint64, _ error) {
	return a.ask(ctx, func(h Handover) error { return h.checkUndo(d) })
}

// UndoDemotion fails unless no standby has been promoted. None can then be any longer, except by force.
func (a *Archive) UndoDemotion(ctx context.Context, d *pb.Demotion, asked uint64, notPromoted []uint64) error {
	return a.grant(ctx, asked, notPromoted, func(h Handover) (*pb.ArchiveHandover, error) {
		if err := h.checkUndo(d); err != nil || h.undone >= d.Final {
			return nil, err
		}
		return &pb.ArchiveHandover{Step: pb.ArchiveHandover_STEP_UNDONE, Origin: &pb.ArchiveOrigin{Ts: d.Final}}, nil
	})
}

// CheckPromotion says why the steps themselves forbid the promotion of a standby.
func (h Handover) CheckPromotion(standby uint64, demotion *pb.ArchiveOrigin) error {
	switch {
	case h.Promoted == standby:
	case h.Promoted != 0:
		return fmt.Errorf("records that another standby, cluster %d, has been promoted: if that one is lost for good, give --force --offline", h.Promoted)
	case demotion != nil && h.Demotion.GetTs() != demotion.Ts:
		return errUndone
	}
	return nil
}

// BeginPromotion asks the standbys whether they have been promoted, for Promote.
func (a *Archive) BeginPromotion(ctx context.Context, standby uint64, demotion *pb.ArchiveOrigin) (asked uint64, _ error) {
	return a.ask(ctx, func(h Handover) error { return h.CheckPromotion(standby, demotion) })
}

// Promote gives a standby the right to write, after a demotion that still stands or, if that is nil, by force.
// It fails unless no other standby has been promoted.
func (a *Archive) Promote(ctx context.Context, standby uint64, demotion *pb.ArchiveOrigin, asked uint64, notPromoted []uint64) error {
	return a.grant(ctx, asked, append([]uint64{standby}, notPromoted...), func(h Handover) (*pb.ArchiveHandover, error) {
		if err := h.CheckPromotion(standby, demotion); err != nil || h.Promoted == standby {
			return nil, err
		}
		return &pb.ArchiveHandover{Step: pb.ArchiveHandover_STEP_PROMOTED, Origin: demotion, Standby: standby}, nil
	})
}
