package pdconn

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A distantOracle serves one request of a stream at a time, as a control node does.
type distantOracle struct {
	pdpb.UnimplementedPDServer
	// trip returns the round trip of the nth message, and whether that is answered.
	trip            func(n int64) (time.Duration, bool)
	clock, messages atomic.Int64
}

func (*distantOracle) GetMembers(context.Context, *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	return &pdpb.GetMembersResponse{}, nil
}

func (o *distantOracle) Tso(stream pdpb.PD_TsoServer) error {
	for {
		r, err := stream.Recv()
		if err != nil {
			return err
		}
		trip, answered := o.trip(o.messages.Add(1))
		time.Sleep(trip / 2)
		last := o.clock.Add(int64(r.GetCount()))
		if time.Sleep(trip / 2); !answered {
			return status.Error(codes.Unavailable, "not leader")
		}
		_ = stream.Send(&pdpb.TsoResponse{Count: r.GetCount(), Timestamp: &pdpb.Timestamp{Logical: last}})
	}
}

// askEachMillisecond does so for a second, checks the answers, and returns the mean wait.
func askEachMillisecond(t *testing.T, o *distantOracle) time.Duration {
	listener, server := bufconn.Listen(1<<16), grpc.NewServer()
	pdpb.RegisterPDServer(server, o)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	c, err := Open(t.Context(), []string{"oracle"}, nil, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	const calls = 1000
	var answers sync.WaitGroup
	var waited time.Duration
	seen := map[timestamp.TS]bool{}
	for i := range calls {
		answers.Add(1)
		began, before := time.Now(), timestamp.TS(o.clock.Load())
		c.Timestamps(1, func(ts timestamp.TS) {
			if ts <= before || seen[ts] || len(seen) != i {
				t.Errorf("call %d began after timestamp %d, and got %d (twice: %t) as answer %d", i, before, ts, seen[ts], len(seen))
			}
			seen[ts], waited = true, waited+time.Since(began)
			answers.Done()
		})
		time.Sleep(time.Millisecond)
	}
	answers.Wait()
	return waited / calls
}

func TestBatchesOverlapOnlyOnTheirWayAndTimestampsStillFollowRealTime(t *testing.T) {
	const far = 24 * time.Millisecond // One batch at a time would wait half as long again, and send 43 messages.
	for name, tc := range map[string]struct {
		trip        func(n int64) (time.Duration, bool)
		maxWait     time.Duration
		maxMessages int64
	}{
		"far away":       {func(int64) (time.Duration, bool) { return far, true }, far * 5 / 4, 43 * maxBatchesInFlight},
		"near, but busy": {func(n int64) (time.Duration, bool) { return min(time.Duration(n*n)*time.Millisecond, far), true }, 2 * far, 48},
		"far, and busy":  {func(n int64) (time.Duration, bool) { return time.Duration(min(n*n, 4)) * far, true }, 8 * far, 20},
		"batches overtake each other, and some fail": {
			func(n int64) (time.Duration, bool) { return far + time.Duration(n%4/3)*far, n%11 != 0 }, 4 * far, 43 * maxBatchesInFlight,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				o := &distantOracle{trip: tc.trip}
				if wait := askEachMillisecond(t, o); wait > tc.maxWait || o.messages.Load() > tc.maxMessages {
					t.Errorf("the mean wait was %s with %d messages, want at most %s and %d", wait, o.messages.Load(), tc.maxWait, tc.maxMessages)
				}
			})
		})
	}
}
