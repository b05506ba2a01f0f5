package tikv

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/store/replica"
)

// BenchmarkRequestPath times requests through a node's limits and this package's, to a store that answers at once.
func BenchmarkRequestPath(b *testing.B) {
	const batchSize = 64
	s := newStore()
	s.keep = func(req *replica.Request) bool {
		req.Done(&kvrpcpb.GetResponse{NotFound: true}, nil)
		return true
	}
	n, err := node.Open(node.Config{Role: "store", Data: b.TempDir(), Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	check(b, err)
	Register(n.GRPC, Config{
		Store: func() (Store, error) { return s, nil }, Connection: node.Connection, Requests: node.Requests,
		Caller: func(context.Context) string { return "" }, Limits: s.limits, Log: n.Log,
		Refusals: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "refusals"}, []string{"reason"}),
	})
	var serving sync.WaitGroup
	serving.Go(func() { _ = n.Serve(b.Context()) }) // If it fails, so do the calls.
	b.Cleanup(func() { serving.Wait(); n.Close() })
	conn, err := rpc.Dial(n.Addr, nil)
	check(b, err)
	defer conn.Close()
	client, get := tikvpb.NewTikvClient(conn), &kvrpcpb.GetRequest{Key: k, Version: 20}

	b.Run("unary", func(b *testing.B) {
		for b.Loop() {
			if reply, err := client.KvGet(b.Context(), get); !reply.GetNotFound() {
				b.Fatal(reply, err)
			}
		}
	})
	b.Run("batch", func(b *testing.B) {
		stream, err := client.BatchCommands(b.Context())
		check(b, err)
		batch := times(batchSize, get)
		for b.Loop() {
			check(b, stream.Send(batch))
			for answered := 0; answered < batchSize; {
				reply, err := stream.Recv()
				if err != nil || !reply.Responses[0].GetGet().GetNotFound() {
					b.Fatal(reply, err)
				}
				answered += len(reply.Responses)
			}
		}
	})
}
