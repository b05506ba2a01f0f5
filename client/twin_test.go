package client

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/change"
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
	err := readFirst(t, pacedNode{began: time.Now(), share: ownShare}, pacedNode{began: time.Now(), share: 1})
	if left, ok := errors.AsType[*nodeError](err); !ok || !errors.Is(left.err, errTrailing) {
		t.Errorf("the stream ended with: %v", err)
	}
}

// readFirst reads a stream from the first of some nodes of one shard, and returns why it has ended.
func readFirst(t *testing.T, nodes ...pb.FeedServer) error {
	var addresses []string
	for _, node := range nodes {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		pb.RegisterFeedServer(server, node)
		go func() { _ = server.Serve(l) }()
		t.Cleanup(server.Stop)
		addresses = append(addresses, l.Addr().String())
	}
	c, err := New(Config{Addresses: addresses, Route: RouteListed})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	conn := &connection{client: c, silence: time.Minute, stallPatience: new(atomic.Int64)}
	conn.stallPatience.Store(int64(3 * time.Second))
	conn.ctx, conn.cancel = context.WithTimeout(t.Context(), time.Minute)
	defer conn.cancel()
	s, err := conn.openStream(captureNode{address: addresses[0]}, &pb.FeedRequest{})
	for err == nil {
		_, err = s.next()
	}
	return err
}

func TestAReaderThatIsCatchingUpGivesItsNodeTimeToGatherSpeed(t *testing.T) {
	for name, c := range map[string]struct {
		deficit  func(elapsed time.Duration) time.Duration
		leavesAt time.Duration
	}{
		"a live reader falls behind":             {func(d time.Duration) time.Duration { return d }, 2 * time.Second},
		"a backlog grows for good":               {func(d time.Duration) time.Duration { return time.Minute + d }, catchUpPatience + time.Second},
		"a backlog grows for 10 s, then shrinks": {func(d time.Duration) time.Duration { return time.Hour - (d - 10*time.Second).Abs() }, 0},
		"a backlog shrinks by leaps":             {func(d time.Duration) time.Duration { return time.Hour + d - 3*d.Truncate(20*time.Second) }, 0},
	} {
		var d delivery
		var leftAt time.Duration
		for elapsed := time.Duration(0); elapsed < 3*time.Minute && leftAt == 0; elapsed += time.Second {
			if d.losesGround(c.deficit(elapsed), true, false, time.Unix(1<<30, 0).Add(elapsed)) {
				leftAt = elapsed
			}
		}
		if leftAt != c.leavesAt {
			t.Errorf("%s: it left after %s, want %s", name, leftAt, c.leavesAt)
		}
	}
}

// A narrowNode's feed is an hour behind, and each of its messages is long in coming.
type narrowNode struct {
	pb.UnimplementedFeedServer
}

func (narrowNode) Describe(context.Context, *pb.FeedDescribeRequest) (*pb.FeedNode, error) {
	return &pb.FeedNode{ClusterId: 1, Checkpoint: uint64(timestamp.At(time.Now()))}, nil
}

func (narrowNode) Read(_ *pb.FeedRequest, stream pb.Feed_ReadServer) error {
	from := uint64(timestamp.At(time.Now().Add(-time.Hour)))
	err := stream.Send(&pb.FeedBatch{From: &from})
	for until := time.Now().Add(catchUpPatience - time.Second); err == nil && time.Now().Before(until); time.Sleep(slowMessage * 3 / 2) {
		from++
		err = stream.Send(&pb.FeedBatch{Checkpoint: &pb.FeedCheckpoint{Ts: from}})
	}
	return stream.Send(&pb.FeedBatch{End: true})
}

func TestAStreamThatIsFarBehindDoesNotWaitForASlowLinkToGatherSpeed(t *testing.T) {
	t.Parallel()
	err := readFirst(t, narrowNode{}, narrowNode{})
	if left, ok := errors.AsType[*nodeError](err); !ok || !errors.Is(left.err, errTrailing) {
		t.Errorf("the stream ended with: %v", err)
	}
}

// A congestedNode's backlog has no checkpoint for long, and its heartbeats are old when they arrive.
type congestedNode struct{ narrowNode }

func (congestedNode) Read(_ *pb.FeedRequest, stream pb.Feed_ReadServer) error {
	err := stream.Send(&pb.FeedBatch{From: new(uint64(timestamp.At(time.Now().Add(-time.Hour))))})
	for ; err == nil; time.Sleep(slowMessage * 3 / 2) {
		err = stream.Send(&pb.FeedBatch{
			Changes:   Block(nil).Append(change.Change{TS: 1, Key: []byte("a")}),
			Heartbeat: &pb.FeedHeartbeat{NodeCheckpoint: uint64(timestamp.At(time.Now().Add(-time.Minute)))},
		})
	}
	return err
}

func TestAStreamLeavesASlowLinkThatBringsNoCheckpoint(t *testing.T) {
	t.Parallel()
	err := readFirst(t, congestedNode{}, congestedNode{})
	if left, ok := errors.AsType[*nodeError](err); !ok || !errors.Is(left.err, errBehind) {
		t.Errorf("the stream ended with: %v", err)
	}
}

// A stalledNode is up to date, and its feed gets no further.
type stalledNode struct{ narrowNode }

func (stalledNode) Read(_ *pb.FeedRequest, stream pb.Feed_ReadServer) error {
	err := stream.Send(&pb.FeedBatch{From: new(uint64(timestamp.At(time.Now().Add(-time.Minute))))})
	for ; err == nil; time.Sleep(50 * time.Millisecond) {
		err = stream.Send(&pb.FeedBatch{Heartbeat: &pb.FeedHeartbeat{NodeCheckpoint: uint64(timestamp.At(time.Now()))}})
	}
	return err
}

func TestAStreamLeavesANodeThatIsUpToDateAndSendsOnlyHeartbeats(t *testing.T) {
	t.Parallel()
	err := readFirst(t, stalledNode{}, stalledNode{})
	if left, ok := errors.AsType[*nodeError](err); !ok || !errors.Is(left.err, errStalled) {
		t.Errorf("the stream ended with: %v", err)
	}
}

// A replayingNode is an hour ahead of its feed, which gains nothing. Its twin is a second further on.
type replayingNode struct {
	pb.UnimplementedFeedServer
	checkpoint Timestamp
	cutOff     bool
	asked      *atomic.Int64
}

func (n replayingNode) Describe(context.Context, *pb.FeedDescribeRequest) (*pb.FeedNode, error) {
	n.asked.Add(1)
	return &pb.FeedNode{ClusterId: 1, Checkpoint: uint64(n.checkpoint)}, nil
}

func (n replayingNode) Read(_ *pb.FeedRequest, stream pb.Feed_ReadServer) error {
	from, own := uint64(n.checkpoint.Add(-time.Hour)), uint64(n.checkpoint)
	err := stream.Send(&pb.FeedBatch{From: &from})
	for ; err == nil && (n.cutOff || n.asked.Load() < 6); time.Sleep(10 * time.Millisecond) {
		if from++; !n.cutOff {
			own++
		}
		err = errors.Join(stream.Send(&pb.FeedBatch{Checkpoint: &pb.FeedCheckpoint{Ts: from}}), stream.Send(&pb.FeedBatch{Heartbeat: &pb.FeedHeartbeat{NodeCheckpoint: own}}))
	}
	return stream.Send(&pb.FeedBatch{End: true})
}

// The other node would have to begin the scans of the backlog again. The feed ends once the stream has compared the two nodes three times.
func TestAStreamThatIsFarBehindLeavesOnlyANodeThatStandsStill(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []bool{false, true} {
		now, asked := timestamp.At(time.Now()), new(atomic.Int64)
		err := readFirst(t, replayingNode{checkpoint: now, cutOff: cutOff, asked: asked}, replayingNode{checkpoint: now.Add(time.Second), asked: asked})
		if left, ok := errors.AsType[*nodeError](err); cutOff && (!ok || !errors.Is(left.err, errBehind)) || !cutOff && !errors.Is(err, io.EOF) {
			t.Errorf("with a node that is cut off (%v), the stream ended with: %v", cutOff, err)
		}
	}
}
