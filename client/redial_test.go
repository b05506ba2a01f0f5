package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A balanced is a listed address. Its connections go to the node "b", but for the second, whose node "a" hangs.
// That one still answers pings, so nothing but the client ever gives it up.
type balanced struct {
	net.Listener
	accepted atomic.Int64
	first    chan net.Conn
	a, b     chan net.Conn
}

type handedOver struct {
	net.Listener
	conns chan net.Conn
}

func (h handedOver) Accept() (net.Conn, error) {
	if conn, ok := <-h.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p *balanced) run() {
	defer close(p.a)
	defer close(p.b)
	for {
		conn, err := p.Accept()
		if err != nil {
			return
		}
		switch p.accepted.Add(1) {
		case 1:
			p.first <- conn
			p.b <- conn
		case 2:
			p.a <- conn
		default:
			p.b <- conn
		}
	}
}

type namedNode struct {
	pb.UnimplementedFeedServer
	name string
}

func (n namedNode) Describe(context.Context, *pb.FeedDescribeRequest) (*pb.FeedNode, error) {
	return &pb.FeedNode{ClusterId: 1, Address: n.name}, nil
}

func (namedNode) Now(context.Context, *pb.FeedNowRequest) (*pb.FeedNowResponse, error) {
	return &pb.FeedNowResponse{Ts: 1}, nil
}

func TestAClientGoesBackToTheNodeThatItHadBeforeItsConnectionBroke(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := &balanced{Listener: l, first: make(chan net.Conn, 1), a: make(chan net.Conn, 1), b: make(chan net.Conn, 100)}
	go p.run()
	hang := grpc.UnaryInterceptor(func(ctx context.Context, _ any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	a, b := grpc.NewServer(hang), grpc.NewServer()
	pb.RegisterFeedServer(a, namedNode{name: "a"})
	pb.RegisterFeedServer(b, namedNode{name: "b"})
	go func() { _ = a.Serve(handedOver{l, p.a}) }()
	go func() { _ = b.Serve(handedOver{l, p.b}) }()
	defer a.Stop()
	defer b.Stop()

	c, err := New(Config{Addresses: []string{l.Addr().String()}, Route: RouteListed, Silence: 500 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := c.describe(ctx, l.Addr().String(), nil); err != nil { // As any slow call does.
		t.Fatal(err)
	}
	(<-p.first).Close()
	if _, err := c.Now(ctx); err != nil {
		t.Errorf("after %d connections: %v", p.accepted.Load(), err)
	}
}
