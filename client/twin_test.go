package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestOnlyCheckpointsThatHaveBecomeLateMakeAStreamLookAtTheTwin(t *testing.T) {
	for name, c := range map[string]struct {
		age   func(elapsed time.Duration) time.Duration
		looks int
	}{
		"the reader's clock is an hour fast": {func(time.Duration) time.Duration { return time.Hour }, 0},
		"it is catching up":                  {func(d time.Duration) time.Duration { return time.Hour - d }, 0},
		"it falls ever further behind":       {func(d time.Duration) time.Duration { return d / 2 }, 15},
		"every tenth second is late":         {func(d time.Duration) time.Duration { return (d % (10 * time.Second)).Truncate(9*time.Second) / 9 }, 12},
	} {
		l, began, looks := lateness{}, time.Unix(1<<30, 0), 0
		for d := time.Duration(0); d < time.Minute; d += 10 * time.Millisecond {
			if l.due(timestamp.At(began.Add(d-c.age(d))), began.Add(d)) {
				looks++
			}
		}
		if looks != c.looks {
			t.Errorf("%s: it looked %d times in a minute", name, looks)
		}
	}
}

// A pacedNode has a checkpoint that advances at a share of the speed of time. Its streams get half that speed in any case.
type pacedNode struct {
	pb.UnimplementedFeedServer
	began time.Time
	share float64
}

func (n pacedNode) checkpoint(share float64) uint64 {
	return uint64(timestamp.At(n.began.Add(time.Duration(share * float64(time.Since(n.began))))))
}

func (n pacedNode) Describe(context.Context, *pb.FeedDescribeRequest) (*pb.FeedNode, error) {
	return &pb.FeedNode{ClusterId: 1, Checkpoint: n.checkpoint(n.share)}, nil
}

func (n pacedNode) Read(_ *pb.FeedRequest, stream pb.Feed_ReadServer) error {
	err := stream.Send(&pb.FeedBatch{From: new(uint64(1))})
	for ; err == nil; time.Sleep(10 * time.Millisecond) {
		err = stream.Send(&pb.FeedBatch{Checkpoint: &pb.FeedCheckpoint{Ts: n.checkpoint(0.5)}})
	}
	return err
}

func TestAStreamLeavesANodeThatAdvancesMoreSlowlyThanItsTwin(t *testing.T) {
	t.Parallel()
	leaveForTwin(t, 0.5)
}

func TestAStreamLeavesANodeThatKeepsUpButSendsTooSlowly(t *testing.T) {
	t.Parallel()
	leaveForTwin(t, 1)
}

func leaveForTwin(t *testing.T, ownShare float64) {
	var addresses []string
	for _, share := range []float64{ownShare, 1} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		pb.RegisterFeedServer(server, pacedNode{began: time.Now(), share: share})
		go func() { _ = server.Serve(l) }()
		t.Cleanup(server.Stop)
		addresses = append(addresses, l.Addr().String())
	}
	c, err := New(Config{Addresses: addresses, Route: RouteListed})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	conn := &connection{client: c, silence: time.Minute}
	conn.ctx, conn.cancel = context.WithTimeout(t.Context(), time.Minute)
	defer conn.cancel()
	s, err := conn.openStream(captureNode{address: addresses[0]}, &pb.FeedRequest{})
	for err == nil {
		_, err = s.next()
	}
	if left, ok := errors.AsType[*nodeError](err); !ok || !errors.Is(left.err, errTrailing) {
		t.Errorf("the stream ended with: %v", err)
	}
}
