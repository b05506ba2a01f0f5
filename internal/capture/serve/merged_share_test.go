package serve_test

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/certs/certstest"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAConsumerWithMergedFeedsLeavesAnotherHalfOfANode(t *testing.T) {
	t.Parallel()
	const half = 4
	w, ca := newWorld(t), certstest.New(t)
	w.security.Certs = ca.Path(certs.Node, "capture")
	limit := func(cfg *serve.Config) { cfg.Limits.MaxFeeds = 2 * half }
	first, second := w.start(change.Partition{Index: 0, Of: 2}, limit), w.start(change.Partition{Index: 1, Of: 2}, limit)
	open := func(f *front, name string, keys *pb.FeedKeys, most int) (served int) {
		conn := must(rpc.Dial(f.addr, ca.Dir(certs.Consumer, name, "load/")))
		t.Cleanup(func() { conn.Close() })
		for range most {
			from := uint64(w.tick())
			stream := must(pb.NewFeedClient(conn).Read(testContext(t), &pb.FeedRequest{Version: pb.FeedVersion, Keys: keys, From: &from}))
			// A checkpoint that has risen shows that every shard serves the feed.
			for frame, err := stream.Recv(); err == nil; frame, err = stream.Recv() {
				if frame.GetCheckpoint().GetTs() > from {
					served++
					break
				}
			}
		}
		return served
	}
	ofFirst := &pb.FeedKeys{Start: loads.Start, End: loads.End, Partition: &pb.FeedPartition{Index: 0, Of: 2}}
	if got := open(second, "search", loads, 2); got != 2 {
		t.Fatalf("the first consumer got %d merged feeds", got)
	}
	open(first, "search", ofFirst, half)
	third := w.start(change.Partition{Index: 1, Of: 2}, limit)
	if got := open(third, "search", loads, 1); got != 0 {
		t.Errorf("a node without feeds has merged one more for the first consumer")
	}
	if got := open(first, "billing", ofFirst, half); got != half {
		t.Errorf("the second consumer got %d of the node's %d feeds", got, 2*half)
	}
}
