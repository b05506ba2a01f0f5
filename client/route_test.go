package client

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func FuzzShardsAreEveryKeyOnceWhateverTheNodesSay(f *testing.F) {
	describe := func(index, of uint32, peers ...string) []byte {
		b, _ := proto.Marshal(&pb.FeedNode{ClusterId: 1, Checkpoint: 9, Shard: &pb.FeedPartition{Index: index, Of: of}, Peers: peers}) // It cannot fail.
		return b
	}
	f.Add(describe(0, 2, "b"), describe(1, 2))
	f.Add(describe(0, 1<<32-1), describe(7, 2))
	f.Add(describe(0, 2, "b"), describe(2, 2))
	f.Fuzz(func(t *testing.T, first, others []byte) {
		c, err := New(Config{Addresses: []string{"a"}, GiveUpAfter: 1, Dial: func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) {
			answer := func(_ context.Context, _ string, _, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				if address == "a" {
					return proto.Unmarshal(first, reply.(proto.Message))
				}
				return proto.Unmarshal(others, reply.(proto.Message))
			}
			return grpc.NewClient("node", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(answer))
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		nodes, whole, err := c.route(t.Context(), nil, time.Minute)
		if err != nil || whole {
			return
		}
		for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
			if holders := slices.DeleteFunc(slices.Clone(nodes), func(n captureNode) bool { return !n.shard.Contains([]byte(key)) }); len(holders) != 1 {
				t.Fatalf("%+v hold %q", holders, key)
			}
		}
	})
}
