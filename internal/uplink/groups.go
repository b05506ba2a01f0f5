package uplink

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// ReportToGroup passes on a worker's report. It returns ErrNoConsumer if the group does not exist, and was not created.
func (l *Link) ReportToGroup(ctx context.Context, req *pb.ReportToGroupRequest) (*pb.GroupAssignment, error) {
	var resp *pb.ReportToGroupResponse
	err := counted(req.Report.Deletions, func(deletions uint64) (_ uint64, _ bool, err error) {
		attempt := proto.CloneOf(req) // A hedged copy of the last may still be reading that.
		attempt.Deletions = deletions
		resp, err = call(ctx, l, pb.ControlClient.ReportToGroup, attempt)
		return resp.GetDeletions(), resp.GetDeleted(), err
	})
	switch {
	case err != nil:
		return nil, err
	case resp.Horizon != 0:
		return nil, &timestamp.TooOldError{TS: timestamp.TS(resp.TooOld), Horizon: timestamp.TS(resp.Horizon)}
	case resp.Assignment == nil:
		return nil, ErrNoConsumer
	}
	return resp.Assignment, nil
}
