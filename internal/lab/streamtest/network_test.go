package streamtest

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/capture/subscriber"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/history"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const clusterID, timelineID = 7, 9

func currentTimeline() uint64 { return timelineID }

// A network serves a world over gRPC, with the real shells. One lock stands for
// all the stores' loops.
type network struct {
	*world
	t       *testing.T
	ctx     context.Context
	mu      sync.Mutex
	servers []*publisher.Server
	view    *uplink.View
	listed  []*pb.RangeState // What the directory says, which is often stale.

	// inbox is held while the loops are too busy to take any call from the publishers.
	inbox sync.RWMutex
	// onStream, if set, is asked first about each stream. It may take it over.
	onStream func(grpc.ServerStream) (handled bool)
	// onAnswer, if set, may lose the answer to a call.
	onAnswer func() error
}

func newNetwork(t *testing.T, stores int, limits publisher.Limits) *network {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	n := &network{t: t, ctx: ctx, view: &uplink.View{ClusterID: clusterID, Stores: map[uint64]*pb.StoreInfo{}}}
	n.world = newWorld(stores, func(s *store) *publisher.Core {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		g := grpc.NewServer(append(rpc.ServerOptions(), grpc.StreamInterceptor(n.interceptStream), grpc.UnaryInterceptor(n.interceptCall))...)
		budget := scan.NewBudget()
		p := publisher.NewServer(s, n.enqueue, publisher.Config{Cluster: clusterID, Timeline: currentTimeline, Store: s.id, Limits: limits, Budget: budget})
		pb.RegisterPublisherServer(g, p)
		pb.RegisterHistoryServer(g, history.NewServer(p.Observer(), n.do, history.Config{Cluster: clusterID, Timeline: currentTimeline, Store: s.id, Budget: budget}))
		go func() { _ = g.Serve(listener) }()
		t.Cleanup(g.Stop)
		n.servers = append(n.servers, p)
		n.view.Stores[s.id] = &pb.StoreInfo{Id: s.id, Address: listener.Addr().String()}
		return p.Observer()
	})
	n.list()
	return n
}

func (n *network) do(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
	for _, p := range n.servers {
		p.Flush()
	}
}

func (n *network) enqueue(f func()) {
	n.inbox.RLock()
	defer n.inbox.RUnlock()
	n.do(f)
}

func (n *network) interceptStream(srv any, ss grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	var hook func(grpc.ServerStream) bool
	if n.do(func() { hook = n.onStream }); hook != nil && hook(ss) {
		return nil
	}
	return handler(srv, ss)
}

func (n *network) interceptCall(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	resp, err := handler(ctx, req)
	n.do(func() {
		if n.onAnswer != nil && err == nil {
			err = n.onAnswer()
		}
	})
	return resp, err
}

func (n *network) list() {
	n.listed = nil
	for _, g := range n.ranges {
		n.listed = append(n.listed, &pb.RangeState{Range: g.Range, Leader: g.leader.id})
	}
}

func (n *network) View() (*uplink.View, <-chan struct{}) { return n.view, nil }

func (n *network) Watch(ctx context.Context, f func(*uplink.View)) {
	f(n.view)
	<-ctx.Done()
}

// Ranges answers with what was true at the previous call.
func (n *network) Ranges(_ context.Context, sp span.Span) (out []*pb.RangeState, _ error) {
	n.do(func() {
		for _, s := range n.listed {
			if s.GetRange().Span().Overlaps(sp) {
				out = append(out, s)
			}
		}
		n.list()
	})
	return out, nil
}

func dial(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
	return rpc.Dial(address, nil, opts...)
}

// every runs f on the loop about each millisecond, until the result is called.
func (n *network) every(f func()) (stop func()) {
	ctx, cancel := context.WithCancel(n.ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for ticker := time.NewTicker(time.Millisecond); ctx.Err() == nil; <-ticker.C {
			n.do(f)
		}
	})
	stop = func() { cancel(); wg.Wait() }
	n.t.Cleanup(stop)
	return stop
}

// A follower is a running Subscriber whose every delivery and checkpoint is checked.
type follower struct {
	*subscriber.Subscriber
	inbox
	n       *network
	news    chan struct{}
	stopped chan error
}

func (n *network) follow(from timestamp.TS, redialAfter time.Duration) *follower {
	f := &follower{n: n, inbox: inbox{w: n.world, from: from, last: map[string]timestamp.TS{}}, news: make(chan struct{}, 1), stopped: make(chan error, 1)}
	tell := func() {
		select {
		case f.news <- struct{}{}:
		default:
		}
	}
	f.Subscriber = subscriber.New(subscriber.Config{From: from, Directory: n, Dial: dial, RedialAfter: redialAfter,
		Deliver: func(b change.Block) (err error) {
			n.do(func() { err = f.deliver(b) })
			tell()
			return err
		},
		Advanced: func(ts timestamp.TS) {
			n.do(func() {
				for _, key := range keys {
					if err := f.complete(key, ts); err != nil {
						n.t.Error(err)
					}
				}
			})
			tell()
		},
	})
	ctx, cancel := context.WithCancel(n.ctx)
	var wg sync.WaitGroup
	wg.Go(func() { f.stopped <- f.Run(ctx) })
	n.t.Cleanup(func() { cancel(); wg.Wait() })
	return f
}

func (f *follower) await(reached func() bool) {
	f.n.t.Helper()
	for !reached() {
		select {
		case <-f.news:
		case err := <-f.stopped:
			f.n.t.Fatalf("the subscriber stopped with %v, held by %+v", err, f.Oldest(span.Span{}))
		}
	}
}

func (f *follower) awaitNow() {
	f.n.t.Helper()
	var now timestamp.TS
	f.n.do(func() { now = f.n.next() })
	defer f.n.every(f.n.watermarks)()
	f.await(func() bool { return f.Checkpoint() >= now })
}

func TestTheShellsKeepThePromisesThroughChurn(t *testing.T) {
	n := newNetwork(t, 3, publisher.Limits{BufferBytes: 200, FrameBytes: 60, StepBytes: 2000, Slice: 50 * time.Millisecond})
	lazy, eager := n.follow(0, 0), n.follow(0, 0)
	eager.SetEager(true)
	rng := rand.New(rand.NewPCG(1, 2))
	for range 10 {
		for range 500 {
			n.do(func() { n.churn(rng) })
		}
		n.do(n.heal)
		lazy.awaitNow()
		eager.awaitNow()
	}
}

func TestAnEagerSubscriberGetsChangesWithoutAWatermark(t *testing.T) {
	n := newNetwork(t, 1, publisher.Limits{})
	f := n.follow(0, 0)
	f.awaitNow()
	f.SetEager(true)
	// A heartbeat would carry them too, but for all of these it would take 150 s.
	for want := 1; want <= 1000; want++ {
		n.do(func() { n.put(keys[want%len(keys)]) })
		f.await(func() (arrived bool) {
			n.do(func() { arrived = f.count == want })
			return arrived
		})
	}
}

func TestAStreamThatEndsCleanlyOrGoesSilentIsOpenedAgain(t *testing.T) {
	n := newNetwork(t, 1, publisher.Limits{})
	var clean, silent sync.Once
	n.do(func() {
		n.put("a")
		n.onStream = func(ss grpc.ServerStream) (handled bool) {
			if clean.Do(func() { handled = true }); !handled {
				silent.Do(func() { handled = true })
				if handled {
					<-ss.Context().Done()
				}
			}
			return handled
		}
	})
	n.follow(0, 500*time.Millisecond).awaitNow()
}

func TestRunReturnsTheHorizonThatPassedItsStart(t *testing.T) {
	n := newNetwork(t, 1, publisher.Limits{})
	n.do(func() { n.collect(n.put("a")) })
	err := <-n.follow(0, 0).stopped
	if tooOld, ok := errors.AsType[*subscriber.TooOldError](err); !ok || tooOld.Horizon != n.horizon {
		t.Fatalf("got %v, want the horizon %d", err, n.horizon)
	}
}

func TestAStoreRefusesCallsMeantForAnotherStoreClusterOrTimeline(t *testing.T) {
	n := newNetwork(t, 1, publisher.Limits{})
	conn, err := dial(n.view.Stores[1].GetAddress())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for target, want := range map[*pb.StreamTarget]codes.Code{
		pb.NewStreamTarget(clusterID, 0, 2):            codes.FailedPrecondition,
		pb.NewStreamTarget(clusterID+1, 0, 1):          codes.FailedPrecondition,
		pb.NewStreamTarget(clusterID, timelineID+1, 1): codes.Unavailable,
	} {
		stream, err := pb.NewPublisherClient(conn).Stream(n.ctx)
		if err == nil {
			_ = stream.Send(&pb.StreamRequest{Hello: &pb.StreamHello{Target: target}})
			_, err = stream.Recv()
		}
		_, readErr := pb.NewHistoryClient(conn).Read(n.ctx, &pb.HistoryRequest{Target: target, Kind: pb.HistoryRequest_KIND_SUM})
		if status.Code(err) != want || status.Code(readErr) != want {
			t.Errorf("%v: got %v and %v, want %s", target, err, readErr, want)
		}
	}
}

func TestACatchUpAndItsFramesDoNotWaitInABusyStoresInbox(t *testing.T) {
	n := newNetwork(t, 1, publisher.Limits{FrameBytes: 60, StepBytes: 200})
	n.do(func() {
		for i := range 200 {
			n.put(keys[i%len(keys)])
		}
	})
	n.inbox.Lock()
	defer n.inbox.Unlock()
	n.follow(0, 0).awaitNow()
}

func TestAStalledLoopDoesNotBreakItsStreamsButAStoppedOneDoes(t *testing.T) {
	const redialAfter = 1500 * time.Millisecond
	n := newNetwork(t, 1, publisher.Limits{})
	var streams atomic.Int32
	n.do(func() {
		n.onStream = func(grpc.ServerStream) bool {
			streams.Add(1)
			return false
		}
	})
	f := n.follow(0, redialAfter)
	f.awaitNow()
	before := streams.Load()
	time.Sleep(redialAfter / 4) // The subscriber's callbacks take the loop's lock, so let them finish.
	n.do(func() { time.Sleep(2 * redialAfter) })
	f.awaitNow()
	if streams.Load() != before {
		t.Fatal("the subscriber dialled again")
	}
	n.servers[0].Close()
	for streams.Load() == before {
		if !sleep.For(n.ctx, time.Millisecond) {
			t.Fatal("the stream outlived its store")
		}
	}
}
