package uplink

import (
	"context"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Restoring asks a quorum of control whether a restore is filling the cluster.
func (l *Link) Restoring(ctx context.Context) (bool, error) {
	resp, err := call(ctx, l, pb.ControlClient.GetHorizon, &pb.GetHorizonRequest{})
	return resp.GetRestoring(), err
}

// ForFeeds is a Link that admits no feed, and renews no feed's lease, while a restore is filling the cluster.
type ForFeeds struct{ *Link }

// Horizon is that of the Link, or pb.ErrRestoring.
func (f ForFeeds) Horizon(ctx context.Context) (timestamp.TS, error) {
	resp, err := call(ctx, f.Link, pb.ControlClient.GetHorizon, &pb.GetHorizonRequest{})
	if err != nil {
		return 0, err
	} else if resp.Restoring {
		return 0, pb.ErrRestoring
	}
	return f.hearHorizon(ctx, resp)
}
