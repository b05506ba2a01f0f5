package control

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/control/horizon"
	"github.com/rangefeed/rangefeed/internal/control/sinks"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// ReportToGroup is answered by any control node. Package horizon has the rules.
func (s service) ReportToGroup(ctx context.Context, req *pb.ReportToGroupRequest) (*pb.ReportToGroupResponse, error) {
	ctx, cancel, err := s.begin(ctx)
	defer cancel()
	if err != nil {
		return nil, err
	}
	if err := req.GetReport().Check(); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if s.node.Version.Active() < version.Fourth { // The capture node has heard of the version first.
		return nil, status.Error(codes.Unavailable, "this control node has yet to take up cluster version 4")
	}
	now, err := s.now(ctx)
	if err != nil {
		return nil, unavailable(err)
	}
	if highest := max(req.Report.Done, req.GetBegin()); timestamp.TS(highest) > now {
		return nil, status.Errorf(codes.InvalidArgument, "%d is ahead of the oracle, which is at %s", highest, now)
	}
	var resp *pb.ReportToGroupResponse
	err = s.changeName(ctx, req.Report.Group, givesLease, func(r *pb.HorizonRecord) error {
		if name := req.Report.Group; req.Report.CrewSize == 0 && horizon.Find(r, name).GetOwner() == 0 && sinks.Uses(s.sinks.Local(), name) {
			return status.Error(codes.FailedPrecondition, pb.NameOfSink(name).Error())
		}
		if name := req.Report.Group; req.Report.CrewSize == 0 && req.Report.Epoch == 0 && !req.Report.Leave && horizon.Find(r, name).GetGroup() == nil {
			if found := horizon.Deletions(r, name); found != req.Deletions {
				resp = &pb.ReportToGroupResponse{Deletions: found, Deleted: horizon.WasDeleted(r, name)}
				return nil
			}
		}
		if s.node.Version.Active() >= version.Fifth {
			horizon.NoteReturn(r, req)
		}
		assignment, err := horizon.Report(r, req, now)
		resp = &pb.ReportToGroupResponse{Assignment: assignment, Deletions: req.Deletions}
		old, tooOld := errors.AsType[*timestamp.TooOldError](err)
		switch {
		case tooOld:
			resp.TooOld, resp.Horizon = uint64(old.TS), uint64(old.Horizon)
		case errors.Is(err, pb.ErrNameTaken):
			return status.Error(codes.FailedPrecondition, err.Error())
		case errors.Is(err, horizon.ErrGroupLimit):
			return status.Error(codes.ResourceExhausted, err.Error())
		}
		return nil
	})
	if err != nil {
		return nil, unavailable(err)
	}
	return resp, nil
}
