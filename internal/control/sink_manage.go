package control

import (
	"context"
	"encoding/json"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/control/sinks"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// hasPassedOnSinks reports whether another cluster has taken the sinks' records over, so that they must not change here.
func (s *server) hasPassedOnSinks() bool {
	return s.sinks.Local().PassedOn == uint64(s.oracle.Lineage().Final())
}

func (s service) AttendSink(ctx context.Context, req *pb.AttendSinkRequest) (*pb.AttendSinkResponse, error) {
	ctx, cancel, err := s.begin(ctx)
	defer cancel()
	if err != nil {
		return nil, err
	}
	now, err := s.beginSinkRecords(ctx, req.Check())
	if err != nil {
		return nil, err
	}
	if req.Definition != nil {
		err = s.updateSinkRecords(ctx, func(r *pb.SinkRecords) {
			if !s.hasPassedOnSinks() {
				sinks.Define(r, s.sinks.Local(), req, now)
			}
		})
	}
	for i := 0; i < len(req.Reloads) && s.node.Version.Active() < version.Fifth; i++ {
		req.Reloads[i].Replaces, req.Reloads[i].FirstCreated, req.Reloads[i].LastCreated = nil, 0, 0
	}
	if len(req.Reloads) > 0 && err == nil && !s.hasPassedOnSinks() {
		err = s.updateSinkRecords(ctx, func(r *pb.SinkRecords) { sinks.NoteReloads(r, s.sinks.Local(), req) })
	}
	if req.WantsWayMs > 0 && err == nil {
		err = s.sinks.Update(ctx, func(r *pb.SinksRecord) error { sinks.AskForWay(r, req, now); return nil })
	}
	if err != nil {
		return nil, unavailable(err)
	}
	r, err := s.sinkRecords.Get(ctx)
	if err != nil {
		return nil, unavailable(err)
	}
	return &pb.AttendSinkResponse{
		Paused: sinks.PausedAt(r, req.Run.Name), Reloads: sinks.Reloads(r, req.Run.Name), GiveWayMs: sinks.WayToGive(s.sinks.Local(), req.Run, now),
	}, nil
}

func (s service) ManageSinks(ctx context.Context, req *pb.ManageSinksRequest) (*pb.ManageSinksResponse, error) {
	ctx, cancel, err := s.begin(ctx)
	defer cancel()
	if err != nil {
		return nil, err
	}
	now, err := s.beginSinkRecords(ctx, req.Check())
	if err != nil {
		return nil, err
	}
	if req.Order != pb.ManageSinksRequest_ORDER_UNSPECIFIED {
		err = s.sinkRecords.Update(ctx, func(r *pb.SinkRecords) error {
			if s.hasPassedOnSinks() {
				return status.Error(codes.FailedPrecondition, "this cluster has been demoted, and has passed its sinks on; give the order to the cluster that has taken over")
			} else if refusal := sinks.Manage(r, s.sinks.Local(), req, now); refusal != nil {
				return status.Error(codes.FailedPrecondition, refusal.Error())
			}
			return nil
		})
	}
	if err != nil {
		return nil, unavailable(err)
	}
	r, err := s.sinkRecords.Get(ctx)
	if err != nil {
		return nil, unavailable(err)
	}
	described, err := json.Marshal(sinks.DescribeRecords(r, s.sinks.Local(), s.policy().List(s.horizon.Local(), ""), req.Name, now))
	return &pb.ManageSinksResponse{Json: described}, err
}
