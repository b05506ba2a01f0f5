package serve_test

import (
	"context"
	"fmt"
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

// A pausable connection delivers nothing once it is paused, and stays open.
type pausable struct {
	net.Conn
	paused *atomic.Bool
}

func (p pausable) Read(b []byte) (int, error) {
	for {
		if n, err := p.Conn.Read(b); err != nil || !p.paused.Load() {
			return n, err
		}
	}
}

// These connections have no pings, so nothing but the client ever gives one up.
func TestAClientBehindAProxyLeavesAPausedNode(t *testing.T) {
	t.Parallel()
	for _, reads := range []bool{true, false} {
		t.Run(fmt.Sprint("reads=", reads), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			nodes := []*front{w.start(unsharded), w.start(unsharded)}
			var paused atomic.Bool
			var sincePause atomic.Int64
			proxy := func(ctx context.Context, _ string) (net.Conn, error) {
				if paused.Load() && sincePause.Add(1) > 1 { // Its first choice is the paused node again.
					return new(net.Dialer).DialContext(ctx, "tcp", nodes[1].addr)
				}
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", nodes[0].addr)
				return pausable{conn, &paused}, err
			}
			c := w.dial(client.Config{Route: client.RouteListed, Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
				return grpc.NewClient(address, append(opts, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(proxy))...)
			}}, nodes[0])
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			_, err := c.Now(ctx)
			if reads {
				r := w.read(c, client.Options{})
				paused.Store(true)
				w.traffic(100)
				for now := w.tick(); err == nil && r.Checkpoint() < now; {
					_, err = r.Next(ctx)
				}
			} else if paused.Store(true); err == nil {
				_, err = c.Now(ctx)
			}
			if err != nil {
				t.Fatalf("after %d new connections: %v", sincePause.Load(), err)
			}
		})
	}
}
