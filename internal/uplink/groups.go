package uplink

import (
	"context"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// ReportToGroup passes on a worker's report. It returns ErrNoConsumer if the group does not exist, and was not created.
func (l *Link) ReportToGroup(ctx context.Context, req *pb.ReportToGroupRequest) (*pb.GroupAssignment, error) {
	resp, err := call(ctx, l, pb.ControlClient.ReportToGroup, req)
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
