package store

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// recoveryService is what `rangefeed recover ranges` has control call.
type recoveryService struct {
	pb.UnimplementedRangeRecoveryServer
	*process
}

func (p recoveryService) ListReplicas(ctx context.Context, req *pb.ListReplicasRequest) (*pb.ListReplicasResponse, error) {
	resp := &pb.ListReplicasResponse{}
	return resp, p.inTimeline(ctx, req.Store, req.Timeline, func(s *store) error {
		resp.Replicas = s.host.ListReplicas()
		return nil
	})
}

func (p recoveryService) Replace(ctx context.Context, req *pb.ReplaceRequest) (*pb.ReplaceResponse, error) {
	return &pb.ReplaceResponse{}, p.inTimeline(ctx, req.Store, req.Timeline, func(s *store) error {
		s.node.Log.Warn("replacing the replicas of ranges that have lost their quorums", "replacements", len(req.Replacements))
		for _, order := range req.Replacements {
			if err := s.host.Replace(order); err != nil {
				return err
			}
		}
		return nil
	})
}

// inTimeline runs f on the loop, if this is the given store and it is then in the given timeline.
// By then the store no longer listens to those that have been written off.
func (p recoveryService) inTimeline(ctx context.Context, id, timeline uint64, f func(*store) error) error {
	refusal, err := serve(ctx, p.process, func(ctx context.Context, s *store) (*status.Status, error) {
		return await(ctx, s, func(reply func(*status.Status)) {
			view, _ := s.link.View()
			if s.id != id || view.Timelines.Current() != timeline {
				reply(status.New(codes.Unavailable, "it is another store by now, or is in another timeline"))
				return
			}
			s.host.SetGoneStores(view.NeverReturns)
			reply(status.Convert(f(s)))
		})
	})
	if err != nil {
		return err
	}
	return refusal.Err()
}
