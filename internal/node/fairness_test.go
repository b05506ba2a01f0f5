package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/stats"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAClientCannotHaveOthersDroppedBySpreadingItsCallsOverConnections(t *testing.T) {
	const honestCalls, connections, callsEach = 20, 40, 4
	n, ca := startTLS(t, Limits{ClientBytes: 1 << 20})
	watch := func(dir *certs.Dir, calls int) {
		health := grpc_health_v1.NewHealthClient(dial(t, n, dir))
		for range calls {
			if stream, err := health.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{}); err == nil {
				_, _ = stream.Recv() // It fails if the connection has been dropped.
			}
		}
	}
	watch(ca.Dir(certs.Writer, "honest"), honestCalls)
	honest, hog := n.limiter.clients()[0], ca.Dir(certs.Monitor, "hog")
	for range connections {
		watch(hog, callsEach)
	}
	if honest.dropped.Load() {
		t.Error("the honest client was dropped")
	}
}

// A list of ranges costs far more time and memory than its request and its reply.
func TestAMonitorsRequestsRunOnlyAFewAtATime(t *testing.T) {
	const requests = 20
	n, ca := startTLS(t, Limits{})
	var running atomic.Int32
	finish := make(chan struct{})
	n.HTTP.HandleFunc("GET /v1/ranges", func(http.ResponseWriter, *http.Request) {
		running.Add(1)
		<-finish
	})
	var wg sync.WaitGroup
	hog := ca.Dir(certs.Monitor, "hog")
	for range requests {
		wg.Go(func() {
			if code, body := get(n, hog, "/v1/ranges"); code != http.StatusOK {
				t.Errorf("a request that had to wait got %d %s", code, body)
			}
		})
	}
	eventually(t, "all have come", func() bool { return n.limiter.open() == requests && running.Load() > 0 })
	if code, body := get(n, ca.Dir(certs.Monitor, "other"), "/metrics"); code != http.StatusOK {
		t.Errorf("another monitor got %d %s", code, body)
	}
	if got := running.Load(); got > maxMonitorRequests {
		t.Errorf("%d run at once", got)
	}
	close(finish)
	wg.Wait()
}

func TestAReplyMayNotWaitForEverBehindAShutWindow(t *testing.T) {
	const stall = 100 * time.Millisecond
	n := start(t, Config{Role: "control", Limits: Limits{Stall: stall}})
	p := dialRaw(t, n, http2.Setting{ID: http2.SettingInitialWindowSize})
	p.send(p.open("/tikvpb.Tikv/KvScan"), scanOf(1<<20), true)
	_ = p.flush() // The read fails too.
	if _, err := p.awaitHeaders(); err != nil {
		t.Fatal(err)
	}
	since := n.limiter.checks.Load()
	eventually(t, "the limit has passed twice", func() bool { return n.limiter.checks.Load() > since+2*stallChecks })
	if charged := n.limiter.clientBytes(); charged > 0 {
		t.Errorf("the node still holds %d bytes", charged)
	}
}

// awaitChecks waits until the limiter has looked at its connections so many more times.
func awaitChecks(t *testing.T, n *Node, checks int64) {
	since := n.limiter.checks.Load()
	eventually(t, "the checks have passed", func() bool { return n.limiter.checks.Load() > since+checks })
}

func TestALargeReplyMayBeReadSlowly(t *testing.T) {
	const steps, stepBytes = 20, 2 * rpc.ProgressBytes
	n := start(t, Config{Role: "control", Limits: Limits{Stall: time.Second}})
	p := dialRaw(t, n, http2.Setting{ID: http2.SettingInitialWindowSize})
	stream := p.open("/tikvpb.Tikv/KvScan")
	p.send(stream, scanOf(steps*stepBytes-100), true)
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		if code, err := p.awaitEnd(); code != "0" {
			t.Errorf("the call ended with the code %q, %v", code, err)
		}
	})
	for range steps {
		_, _ = p.WriteWindowUpdate(0, stepBytes), p.WriteWindowUpdate(stream, stepBytes)
		_ = p.flush() // The read fails too.
		awaitChecks(t, n, 2*stallChecks/steps)
	}
}

func TestAFeedMayWaitBehindAShutWindow(t *testing.T) {
	for name, open := range map[string]bool{"beside another reply": true, "with its last message": false} {
		t.Run(name, func(t *testing.T) {
			read := func(_ any, s grpc.ServerStream) error {
				if err := s.SendMsg(&pb.GetHorizonRequest{}); err != nil || !open {
					return err
				}
				<-s.Context().Done()
				return nil
			}
			feed := &grpc.ServiceDesc{ServiceName: "rangefeed.v1.Feed", Streams: []grpc.StreamDesc{{StreamName: "Read", ServerStreams: true, Handler: read}}}
			n := start(t, Config{Role: "capture", Limits: Limits{Stall: 100 * time.Millisecond}}, feed)
			p := dialRaw(t, n, http2.Setting{ID: http2.SettingInitialWindowSize})
			p.send(p.open(feedMethod), nil, true)
			_ = p.flush() // The read fails too.
			if _, err := p.awaitHeaders(); err != nil {
				t.Fatal(err)
			}
			c := n.limiter.clients()[0]
			if open {
				p.send(p.open(healthCheck), nil, true)
				_ = p.flush() // It fails only if the client has been dropped.
			}
			if awaitChecks(t, n, 2*stallChecks); c.dropped.Load() {
				t.Error("the reader was dropped")
			}
		})
	}
}

func TestFeedsOfManyPrefixesAreNotChargedAsIfTheyWereStillBeingDecoded(t *testing.T) {
	const feeds, prefixes, prefixBytes = 256, 64, 100
	read := func(_ any, s grpc.ServerStream) error {
		if err := errors.Join(s.RecvMsg(new(pb.FeedRequest)), s.SendMsg(new(pb.FeedBatch))); err != nil {
			return err
		}
		<-s.Context().Done()
		return nil
	}
	feed := &grpc.ServiceDesc{ServiceName: "rangefeed.v1.Feed", Streams: []grpc.StreamDesc{{StreamName: "Read", ServerStreams: true, Handler: read}}}
	// This is an eighth of a capture node's feeds, in an eighth of its default.
	n := start(t, Config{Role: "capture", Limits: Limits{ClientBytes: 32 << 20}}, feed)
	reader := pb.NewFeedClient(dial(t, n, nil))
	for i := range feeds {
		stream, err := reader.Read(t.Context(), &pb.FeedRequest{Keys: &pb.FeedKeys{Prefixes: slices.Repeat([][]byte{make([]byte, prefixBytes)}, prefixes)}})
		if err == nil {
			_, err = stream.Recv()
		}
		if err != nil {
			t.Fatalf("feed %d got: %v", i, err)
		}
	}
}

// After a restart of the cluster, every reader comes back at once and waits for its position to be checked.
func TestFeedsOfManyPrefixesAreNotDroppedWhileTheyWaitToBeAccepted(t *testing.T) {
	const feeds, prefixes, prefixBytes = 256, 64, 100
	read := func(_ any, s grpc.ServerStream) error {
		if err := errors.Join(s.RecvMsg(new(pb.FeedRequest)), s.SendHeader(nil)); err != nil {
			return err
		}
		<-s.Context().Done()
		return nil
	}
	feed := &grpc.ServiceDesc{ServiceName: "rangefeed.v1.Feed", Streams: []grpc.StreamDesc{{StreamName: "Read", ServerStreams: true, Handler: read}}}
	n := start(t, Config{Role: "capture", Limits: Limits{ClientBytes: 32 << 20}}, feed)
	reader := pb.NewFeedClient(dial(t, n, nil))
	open := func(prefixes [][]byte) bool {
		stream, err := reader.Read(t.Context(), &pb.FeedRequest{Keys: &pb.FeedKeys{Prefixes: prefixes}})
		if err != nil {
			return false
		}
		header, _ := stream.Header() // It is nil if the call has failed.
		return header != nil
	}
	for i := range feeds {
		if !open(slices.Repeat([][]byte{make([]byte, prefixBytes)}, prefixes)) {
			t.Fatalf("feed %d was dropped", i)
		}
	}
	const tooMany, sliceBytes = 10_000, 24
	before := n.limiter.clientBytes()
	if ok, charged := open(make([][]byte, tooMany)), n.limiter.clientBytes()-before; !ok || charged < tooMany*sliceBytes {
		t.Errorf("a request of %d empty prefixes was charged %d bytes", tooMany, charged)
	}
}

// gRPC loses a reply that is queued just after its call's reset. Only this event shows that.
func TestAReplyToACallThatWasResetIsNotWaitedFor(t *testing.T) {
	c := &conn{limiter: newConnLimiter(Limits{})}
	reset := &call{conn: c, replies: backlog{conn: c}}
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), callKey{}, reset))
	reset.replies.adjust(1, 0)
	cancel()
	statsHandler{}.HandleRPC(ctx, &stats.OutPayload{})
	if checks := c.outbox.longestWait(2 * stallChecks); checks > 0 {
		t.Errorf("it has waited for %d checks", checks)
	}
}

func TestAReplyThatIsLostToAResetIsChargedForJustAsLongAsItIsKept(t *testing.T) {
	c := &conn{limiter: newConnLimiter(Limits{})}
	c.memory.Open(&c.limiter.memory)
	reset := &call{conn: c, replies: backlog{conn: c}}
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), callKey{}, reset))
	written := reset.replies.track(nil).(rpc.Tracked).Queued(freeBytes)
	cancel()
	statsHandler{}.HandleRPC(ctx, &stats.OutPayload{})
	charged := func() int64 {
		runtime.GC()
		c.queueEmptied()
		c.outbox.releaseCollected()
		return c.charged()
	}
	if bytes := charged(); bytes < freeBytes {
		t.Errorf("only %d bytes are charged while gRPC has the reply", bytes)
	}
	runtime.KeepAlive(written)
	if bytes := charged(); bytes != 0 {
		t.Errorf("%d bytes are charged for good", bytes)
	}
}

func TestAClientThatGivesUpOnCallsIsLeftWithNoCharge(t *testing.T) {
	n, ca := startTLS(t, Limits{})
	health := grpc_health_v1.NewHealthClient(dial(t, n, ca.Dir(certs.Monitor, "hasty")))
	if _, err := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}); err != nil {
		t.Fatal(err)
	}
	c := n.limiter.clients()[0]
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			var patience time.Duration
			for range 3000 {
				ctx, cancel := context.WithCancel(t.Context())
				giveUp := time.AfterFunc(rand.N(patience+1), cancel)
				// About half of the calls are to be answered in time.
				if _, err := health.Check(ctx, &grpc_health_v1.HealthCheckRequest{}); err != nil {
					patience += patience/8 + time.Microsecond
				} else {
					patience -= patience / 8
				}
				giveUp.Stop()
				cancel()
			}
		})
	}
	callers.Wait()
	eventually(t, "less than one call is charged", func() bool {
		runtime.GC()
		return c.charged() < callBytes
	})
}
