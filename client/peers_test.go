package client

import (
	"context"
	"errors"
	"net"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A member is a capture node that refuses the calls that are marked for another cluster.
type member struct {
	pb.UnimplementedFeedServer
	cluster uint64
	peers   []string
	known   chan struct{} // Closed once a client has shown that it knows the peers.
}

func (m *member) serve(t *testing.T) (address string, stop func()) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if ids := metadata.ValueFromIncomingContext(ctx, pb.FeedClusterKey); len(ids) > 0 && ids[0] != strconv.FormatUint(m.cluster, 10) {
			return nil, status.Error(codes.Unavailable, "this node belongs to another cluster")
		}
		return handle(ctx, req)
	}))
	pb.RegisterFeedServer(server, m)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	return l.Addr().String(), server.Stop
}

func (m *member) Describe(ctx context.Context, req *pb.FeedDescribeRequest) (*pb.FeedNode, error) {
	if len(req.KnownPeers) > 0 && m.known != nil {
		close(m.known)
		<-ctx.Done()
	}
	return &pb.FeedNode{ClusterId: m.cluster, Peers: m.peers}, nil
}

func (m *member) Now(context.Context, *pb.FeedNowRequest) (*pb.FeedNowResponse, error) {
	return &pb.FeedNowResponse{Ts: m.cluster}, nil
}

// The address of a node that the client was only told of has since gone to another cluster.
func TestAClientThatOnlyMakesCallsDoesNotStrayToAnotherCluster(t *testing.T) {
	reused, _ := (&member{cluster: 2}).serve(t)
	own := &member{cluster: 1, peers: []string{reused}, known: make(chan struct{})}
	address, stop := own.serve(t)
	c, err := New(Config{Addresses: []string{address}, Silence: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Now(t.Context()); err != nil {
		t.Fatal(err)
	}
	<-own.known
	stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if now, err := c.Now(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with its own cluster down, the client got the time %d and the error %v", now, err)
	}
}
