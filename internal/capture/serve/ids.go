package serve

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// ReadIDs gives up on stores that do not answer, since its caller holds changes that they may have lost.
func (s service) ReadIDs(p *pb.Period, stream grpc.ServerStreamingServer[pb.FeedIDs]) error {
	ctx, until := stream.Context(), timestamp.TS(p.GetUntil())
	if err := node.CheckKeys(ctx, span.Set{}); err != nil {
		return grpcError(err)
	}
	select {
	case <-s.cfg.Started:
	default:
		return grpcError(httpapi.Unavailable("this capture node is not serving yet"))
	}
	if !s.idReads.TryAcquire(1) {
		return grpcError(httpapi.Unavailable("this capture node reads ids for too many callers"))
	}
	defer s.idReads.Release(1)
	var sending atomic.Bool
	stalled := func(context.Context) error {
		if sending.Load() {
			return nil
		}
		return httpapi.Unavailable("some range does not answer")
	}
	_, err := backfill.UnlessCutOff(ctx, stalled, func(ctx context.Context) (change.Sum, error) {
		return change.Sum{}, s.cfg.History.Scan(ctx, backfill.Keys{IDs: true}, timestamp.TS(p.GetFrom()), until, func(ids change.Block) error {
			sending.Store(true)
			defer sending.Store(false)
			return stream.Send(&pb.FeedIDs{Commits: ids})
		})
	})
	if view, _ := s.cfg.Control.View(); err == nil && len(view.Lineage.Unaccepted(until-1, until, nil)) > 0 {
		err = httpapi.Unavailable("the cluster may have lost some of those commits since")
	}
	if err != nil {
		return grpcError(err)
	}
	last := &pb.FeedIDs{}
	_ = s.askControl(ctx, func(ctx context.Context) (err error) { // The ids are of use without these.
		last.Lengths, err = s.cfg.Control.SinkLengths(ctx)
		return err
	})
	return stream.Send(last)
}
