package serve

import (
	"context"
	"errors"
	"net/http"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// These keep a reader from taking a part of a rolling snapshot for the whole.

// checkSweepable refuses to go on with a snapshot that is older than a backup which the cluster was filled from. A sweep tells by a
// key's commit timestamp whether its row has come with a change, and a backup does not keep those. A recovery of ranges can lose them too.
func (s *Server) checkSweepable(r *request) error {
	if !r.rolling {
		return nil
	}
	at, err := r.resumePoint()
	if err != nil || at.left.Empty() {
		return err
	}
	view, _ := s.cfg.Control.View()
	if at.ts < at.until && view.Lineage.Recovered() > max(at.ts, at.recovered) {
		return diverged("a recovery of ranges may have lost changes that had brought rows of this rolling snapshot, which would now come again")
	}
	for _, a := range view.Lineage.GetAncestors() {
		if backup := timestamp.TS(a.BackupTs); at.ts < backup {
			e := httpapi.Errorf(http.StatusGone, httpapi.CodeResumeTooOld, "this rolling snapshot began at %s, and the cluster was made from a later backup, of %s, "+
				"so it cannot tell which rows are still to come; begin a new snapshot, without from, in an empty copy", at.ts, backup)
			e.Horizon = &backup
			return e
		}
	}
	return nil
}

// partialHistory marks a history that the reader gets before its last row. A sink copies the changes apart from the rows, and so must resume from one.
func (s *rolling) partialHistory(history string) string {
	p, err := timeline.Parse(history)
	if err != nil || s.req.sink {
		return history
	}
	p.Partial = true
	return p.String()
}

// skipsRows reports whether r would go on without a rolling snapshot, from the middle of one.
func (r *request) skipsRows() bool {
	p, err := timeline.Parse(r.history)
	return err == nil && p.Partial && !r.snapshot
}

var errSkipsRows = httpapi.Conflict("this history is from the middle of a rolling snapshot, so changes alone would leave rows missing. " +
	"Resume the snapshot, from the reader's own history or with snapshot_resume, or ask for a rolling snapshot again. If you need no more rows, leave history out")

// snapshotMark returns up to where an acknowledgement does not show that the reader has the rows that r asks for, or 0.
// An earlier feed of the name may have had any checkpoint before now, and its acknowledgement may be repeated or arrive late.
func (r *request) snapshotMark(hold *pb.Hold, now timestamp.TS) timestamp.TS {
	switch resumed := len(r.snapshotAfter) > 0 || r.snapshotResume != ""; {
	case !r.snapshot || r.sink || r.From == 0:
		return 0
	case hold == nil || resumed && hold.LacksRows():
		return r.From - 1 // A checkpoint at From itself is whole.
	}
	return now - 1
}

// withLoaded returns a checkpoint's history, with the proof that lets its acknowledgement clear the name's mark although it is not above that.
func (f *feed) withLoaded(c *client.Checkpoint) string {
	if c.Partial || c.TS > f.req.loaded || f.req.earlierClient {
		return c.History
	}
	p, err := timeline.Parse(c.History)
	if err != nil {
		return c.History
	}
	p.Loaded = f.req.loaded
	return p.String()
}

// notePartial tells control of the partial checkpoints that a named consumer is about to get, and so before it can acknowledge one.
// A sink never resumes by its name.
func (s *rolling) notePartial(ctx context.Context) error {
	r := &s.req
	if r.consumer == "" || r.sink {
		return nil
	}
	return s.askControl(ctx, func(ctx context.Context) error {
		_, err := s.cfg.Control.StartConsumer(ctx, r.consumer, s.at.until, &pb.Claim{UnderWay: true, PartialThrough: uint64(s.at.until), SnapshotBegan: uint64(s.at.ts)}, r.deletions)
		if errors.As(err, new(*timestamp.TooOldError)) || errors.As(err, new(*uplink.DeletionsError)) {
			return nil // The name has been deleted, which does not end its feeds.
		}
		return err
	})
}

// markPartial comes before the acknowledgement of a partial checkpoint. The name lacks its feed's mark if it has been deleted meanwhile.
func (s *Server) markPartial(ctx context.Context, name string, ts timestamp.TS, deletions *uint64) error {
	hold, err := s.cfg.Control.Consumer(ctx, name)
	if errors.Is(err, uplink.ErrNoConsumer) || err == nil && max(hold.Ts, hold.PartialThrough) < uint64(ts) {
		_, err = s.cfg.Control.StartConsumer(ctx, name, ts, &pb.Claim{PartialThrough: uint64(ts)}, deletions)
	}
	return err
}

func snapshotUnfinished(h *pb.Hold) *httpapi.Error {
	return httpapi.Conflict("consumer %q began a snapshot, and no acknowledgement shows that it has had the last row, so changes alone could leave rows missing. "+
		"Resume it from its saved position, or ask for a snapshot again. Then acknowledge a whole checkpoint with its history, or any checkpoint above %d. "+
		"If it needs no more rows, give from=%d", h.Name, h.PartialThrough, h.Ts)
}
