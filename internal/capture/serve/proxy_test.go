package serve_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rangefeed/rangefeed/client"
)

func TestAReaderBehindAProxyLeavesANodeThatIsCutOffFromTheStores(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := []*front{w.start(unsharded), w.start(unsharded)}
	var connections atomic.Int64
	inTurn := func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", nodes[(connections.Add(1)-1)%2].addr)
	}
	r := w.read(w.dial(client.Config{Route: client.RouteListed, Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, append(opts, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(inTurn))...)
	}}, nodes[0]), client.Options{})
	w.cutOff(nodes[0].addr)
	w.traffic(100)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	for now := w.tick(); r.Checkpoint() < now; {
		if _, err := r.Next(ctx); err != nil {
			t.Fatalf("after %d connections: %v", connections.Load(), err)
		}
	}
}
