package backup

import (
	"context"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// cutBack gives up the changes of which a sealed standby holds only some. Why says what keeps it from reading the rest.
func (s *standby) cutBack(ctx context.Context, why error) error {
	from, until := archive.Moment(s.reached()), archive.Moment(timestamp.TS(s.record.At))
	s.log.Warn("the standby gives up some changes, of which it holds only a part", "from", from, "to", until, "because", why)
	return s.update(ctx, func(r *pb.RestoreRecord) error {
		r.At, r.Standby.CutBack = r.Standby.Reached.Ts, true
		for _, t := range r.Parent.Timelines {
			t.Began, t.Settled, t.Heard, t.Mark = min(t.Began, r.At), min(t.Settled, r.At), min(t.Heard, r.At), min(t.Mark, r.At)
		}
		return nil
	})
}

// unload has the stores remove what cutBack has given up.
func (s *standby) unload(ctx context.Context) error {
	// With any write of the record, control makes sure that the stores load none of it again.
	if err := s.update(ctx, func(*pb.RestoreRecord) error { return nil }); err != nil {
		return err
	}
	return s.durably(ctx, func(timestamp.TS) error {
		// Once the present is settled, the loads that were under way have been applied.
		if err := s.durably(ctx, func(timestamp.TS) error { return nil }); err != nil {
			return err
		}
		return s.spread(ctx, job{countLanes, func(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget, p piece) ([]byte, error) {
			resp, err := store.Unload(ctx, &pb.LoadRequest{Target: target, Start: p.span.Start, End: p.span.End, Backup: s.backup})
			return resp.GetEnd(), err
		}}, []piece{{}})
	})
}
