package bulk

import (
	"cmp"
	"context"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Count implements pb.BulkServer. It is for a cluster that serves nobody, so it is outside the budget for scans.
func (s *Server) Count(ctx context.Context, req *pb.CountRequest) (*pb.CountResponse, error) {
	err := s.cfg.Check(req.Target)
	if err == nil && req.Leader == nil { // The least read of history shows that this store has every commit up to then.
		_, err = s.readStep(ctx, &pb.HistoryRequest{
			Target: req.Target, Kind: pb.HistoryRequest_KIND_KEPT_SUM, From: req.Until, Until: req.Until,
			Parts: []*pb.HistoryPart{{Start: req.Start, End: req.End}},
		})
	}
	if err != nil {
		return nil, err
	}
	sp, resp := span.Span{Start: req.Start, End: req.End}, &pb.CountResponse{}
	var view engine.View
	if err := s.atReplica(ctx, func(h *replica.Host) (err error) {
		if resp.Leader, err = h.Reach(sp, req.Leader); err == nil {
			view, _ = h.View()
		}
		return err
	}); err != nil {
		return nil, err
	}
	defer view.Close()
	var rows, changes change.Sum
	var scratch change.Block
	err = mvcc.Versions(view, sp, timestamp.TS(req.From), timestamp.TS(req.Until), func(v mvcc.Version) bool {
		scratch = scratch[:0].Append(change.Change{TS: v.TS, Key: v.Key, Value: v.Value, Delete: v.Kind == mvcc.Delete})
		if v.TS <= timestamp.TS(req.RowsUntil) {
			rows.Add(scratch.First())
		} else {
			changes.Add(scratch.First())
		}
		return ctx.Err() == nil
	})
	resp.Rows, resp.Changes = &pb.ArchiveSum{Count: rows.Count, Digest: rows.Digest}, &pb.ArchiveSum{Count: changes.Count, Digest: changes.Digest}
	return resp, cmp.Or(err, ctx.Err())
}
