package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAReaderPrefersTheSoundNodesOfItsOwnZone(t *testing.T) {
	t.Parallel()
	now := timestamp.At(time.Unix(1_800_000_000, 0))
	node := func(zone string, shard uint32, behind time.Duration) *pb.FeedNode {
		return &pb.FeedNode{ClusterId: 1, Zone: zone, Shard: &pb.FeedPartition{Index: shard, Of: 2}, Checkpoint: uint64(now.Add(-behind))}
	}
	nodes := map[string]*pb.FeedNode{"a0": node("a", 0, 0), "a1": node("a", 1, 0), "b0": node("b", 0, 0), "b1": node("b", 1, 0), "c0": node("c", 0, time.Minute), "c1": node("c", 1, 0)}
	for zone, want := range map[string]string{"": "[a0 a1]", "b": "[b0 b1]", "c": "[c1 a0]", "elsewhere": "[a0 a1]"} {
		c, err := New(Config{Addresses: []string{"a0", "a1", "b0", "b1", "c0", "c1"}, Zone: zone, Dial: func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) {
			answer := func(_ context.Context, _ string, _, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				proto.Merge(reply.(proto.Message), nodes[address])
				return nil
			}
			return grpc.NewClient("node", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(answer))
		}})
		if err != nil {
			t.Fatal(err)
		}
		all, err := c.survey(t.Context(), nil, time.Minute, func([]captureNode) bool { return false })
		var got []string
		for _, n := range cover(sound(all), Partition{}) {
			got = append(got, n.address)
		}
		if c.Close(); err != nil || fmt.Sprint(got) != want {
			t.Errorf("in zone %q it chooses %v, and not %s: %v", zone, got, want, err)
		}
	}
}
