package uplink

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// Part has control record that a store has parted from some peers, or hears them again.
func (l *Link) Part(ctx context.Context, req *pb.PartRequest) error {
	req = proto.CloneOf(req)
	req.ClusterId = l.ClusterID()
	_, err := call(ctx, l, pb.ControlClient.Part, req)
	return err
}
