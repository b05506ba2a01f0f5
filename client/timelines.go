package client

import (
	"context"
	"slices"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// TimelinesUpTo is for a backup's log. It returns the restarts that have led to a timeline,
// oldest first. There are none if the node does not know that timeline, or is of an earlier release.
func (c *Client) TimelinesUpTo(ctx context.Context, id uint64) ([]*pb.TimelineStart, error) {
	reply, err := call(ctx, c, pb.FeedClient.Now, &pb.FeedNowRequest{Timelines: true})
	all := reply.GetTimelines()
	return all[:slices.IndexFunc(all, func(t *pb.TimelineStart) bool { return t.Id == id })+1], err
}
