package client

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// ReadIDs is for a backup's log. It calls each, in no order, for the keys that transactions have only locked, which is how
// the stores remember ids. It gives a key's first such commit above from and the horizon, and at or below until.
// It returns how long the sinks' destinations then were, or nil if control has not said. It needs the right to read all keys, and tries only once.
func (c *Client) ReadIDs(ctx context.Context, from, until Timestamp, each func(key []byte, commit Timestamp) error) (*pb.SinkLengths, error) {
	read := func(feed pb.FeedClient, ctx context.Context, p *pb.Period, opts ...grpc.CallOption) (*pb.FeedIDs, error) {
		stream, err := feed.ReadIDs(ctx, p, opts...)
		for last := (&pb.FeedIDs{}); err == nil; {
			var some *pb.FeedIDs
			if some, err = stream.Recv(); errors.Is(err, io.EOF) {
				return last, nil
			} else if err == nil {
				last, err = some, visitIDs(some.Commits, each)
			}
		}
		return nil, err
	}
	last, err := callNode(ctx, c, c.addresses()[0], read, &pb.Period{From: uint64(from), Until: uint64(until)})
	if node, failed := errors.AsType[*nodeError](err); failed {
		c.noteFailure(node)
	} else if refused, ok := errors.AsType[*RefusedError](err); ok && refused.Code == "" {
		return nil, errors.New("the cluster gives its ids only once all nodes are upgraded, and `rangefeed upgrade finalize` has been run")
	}
	return last.GetLengths(), err
}

func visitIDs(ids change.Block, each func([]byte, Timestamp) error) error {
	if err := ids.Check(); err != nil {
		return err
	}
	for r := range ids.Records() {
		if err := each(r.Key(), r.TS()); err != nil {
			return err
		}
	}
	return nil
}
