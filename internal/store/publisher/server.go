package publisher

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// maxStreams is far above any number of capture nodes, so that dead
	// connections, until keepalives find them, keep nobody out.
	maxStreams = 256
	// framesInFlight lie between the loop and a stream's goroutine.
	framesInFlight = 4
	// heartbeatAfter is the longest that a stream is silent. A resting store's watermarks come sooner.
	heartbeatAfter = 300 * time.Millisecond
	// eagerEvery is the least time between two frames that have no other reason to go.
	eagerEvery = 2 * time.Millisecond
)

// Config says which store a Server speaks for.
type Config struct {
	Cluster, Store, Incarnation uint64
	// Timeline returns the id of the store's current timeline.
	Timeline func() uint64
	Limits   Limits
	// Budget is shared with the store's other scans.
	Budget *scan.Budget
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// A Server serves a Core, which lives on the store's loop, over gRPC.
type Server struct {
	pb.UnimplementedPublisherServer
	cfg     Config
	do      func(func())
	metrics *metrics
	open    atomic.Int32
	scans   sync.WaitGroup
	closed  chan struct{}
	parts   parts

	// posted is what the next Flush will run. See post.
	mu     sync.Mutex
	posted []func()
	waking atomic.Bool // A turn has been asked for, and has not begun.

	// These belong to the loop.
	core    *Core
	streams []*stream
}

// A stream joins a Session on the loop to the goroutine that sends its frames.
type stream struct {
	frames chan *pb.StreamFrame
	// blocked says that the loop found frames full, and wants to be woken.
	blocked atomic.Bool
	fail    context.CancelCauseFunc

	// These belong to the loop.
	session *Session
	eager   bool
	sent    time.Time
	alarm   *time.Timer // Wakes the loop for an eager frame.
	armed   bool
}

// NewServer returns a Server. The function do must run its argument on the loop,
// in a turn that ends with Flush, unless the loop has ended. It is never called from
// the loop, and may block.
func NewServer(source Source, do func(func()), cfg Config) *Server {
	return &Server{cfg: cfg, do: do, closed: make(chan struct{}), core: NewCore(source, cfg.Limits), metrics: newMetrics(cfg.Metrics)}
}

// Observer returns what the loop must tell about its ranges.
func (s *Server) Observer() *Core { return s.core }

// Close ends the streams, and waits for the scans in progress. Call it after the
// loop has ended, and before the engine is closed.
func (s *Server) Close() {
	close(s.closed)
	s.scans.Wait()
}

// post has f run in the next Flush, in the order of the calls. It never blocks.
//
// Going through do, each step of a catch-up and each few frames would wait behind
// all of a busy store's other input. The feed would be slowest when it has most to send.
// Each stream and each scan has only a few calls posted at a time.
func (s *Server) post(f func()) {
	s.mu.Lock()
	s.posted = append(s.posted, f)
	s.mu.Unlock()
	s.wake()
}

// wake makes sure that another Flush comes, though the store be idle. It never blocks.
func (s *Server) wake() {
	if s.waking.CompareAndSwap(false, true) {
		go s.do(func() { s.waking.Store(false) })
	}
}

// Flush takes in subscriptions, moves catch-ups on, and hands over the frames that
// are due. The loop calls it at the end of every turn. It never blocks.
func (s *Server) Flush() {
	s.mu.Lock()
	posted := s.posted
	s.posted = nil
	s.mu.Unlock()
	for _, f := range posted {
		f()
	}
	if more := s.core.Recall(); more {
		s.wake()
	}
	for _, st := range s.streams {
		if err := st.session.Err(); err != nil {
			st.fail(status.Error(codes.Aborted, err.Error()))
			continue
		}
		for st.session.Due() && st.offer() {
		}
		if st.eager && !st.armed && st.session.Pending() {
			if wait := eagerEvery - time.Since(st.sent); wait > 0 {
				st.armed = true
				st.alarm.Reset(wait)
			} else {
				st.offer()
			}
		}
	}
	for sc := s.core.NextScan(); sc != nil; sc = s.core.NextScan() {
		s.scans.Add(1)
		go func() {
			s.cfg.Budget.Urgent(sc.Run)
			s.scans.Done()
			s.post(func() { s.core.Finish(sc) })
		}()
	}
	for l := s.core.NextLookup(); l != nil; l = s.core.NextLookup() {
		s.scans.Go(func() {
			l.Run(s.cfg.Budget.Live)
			s.post(func() { s.core.FinishLookup(l) })
		})
	}
	s.metrics.update(s.core.Counts())
}

// offer passes the next frame on if there is room.
func (st *stream) offer() bool {
	if len(st.frames) == cap(st.frames) {
		st.blocked.Store(true)
		return false
	}
	st.frames <- st.session.Next()
	st.sent = time.Now()
	return true
}

// Stream implements pb.PublisherServer.
func (s *Server) Stream(rpc pb.Publisher_StreamServer) error {
	defer s.open.Add(-1)
	if s.open.Add(1) > maxStreams {
		return status.Errorf(codes.ResourceExhausted, "store %d already has %d subscribers", s.cfg.Store, maxStreams)
	}
	first, err := rpc.Recv()
	if err != nil {
		return err
	}
	if err := first.GetHello().GetTarget().Check(s.cfg.Cluster, s.cfg.Store, s.cfg.Timeline); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(rpc.Context())
	defer fail(nil)
	st := &stream{frames: make(chan *pb.StreamFrame, framesInFlight), fail: fail}
	st.alarm = time.AfterFunc(eagerEvery, func() { s.post(func() { st.armed = false }) })
	s.post(func() {
		st.session = s.core.Open(first.GetHello())
		s.streams = append(s.streams, st)
		s.metrics.streams.Inc()
	})
	defer s.onLoop(st, func() {
		st.alarm.Stop()
		st.session.Close()
		st.session = nil
		s.streams = slices.DeleteFunc(s.streams, func(o *stream) bool { return o == st })
		s.metrics.streams.Dec()
	})
	// Recv returns once this handler has, so the goroutine cannot be waited for.
	go func() { fail(s.receive(ctx, rpc, st, first)) }()
	return s.send(ctx, rpc, st)
}

// onLoop runs f on the loop, if the stream's session is open then.
func (s *Server) onLoop(st *stream, f func()) {
	s.post(func() {
		if st.session != nil {
			f()
		}
	})
}

// receive takes one request at a time, so that a subscriber cannot flood the loop.
func (s *Server) receive(ctx context.Context, rpc pb.Publisher_StreamServer, st *stream, req *pb.StreamRequest) (err error) {
	taken := make(chan struct{}, 1)
	for ; err == nil; req, err = rpc.Recv() {
		eager, previous, subscribe := req.GetEager(), req.GetPrevious(), req.GetSubscribe()
		s.onLoop(st, func() {
			st.eager = eager
			st.session.WantPrevious(previous)
			st.session.Subscribe(subscribe)
			taken <- struct{}{}
		})
		select {
		case <-taken:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

// send numbers the frames afresh, because it adds empty ones of its own. Were those
// to come from the loop, a subscriber would take a busy store for a dead connection,
// and subscribe to all its ranges again.
func (s *Server) send(ctx context.Context, rpc pb.Publisher_StreamServer, st *stream) error {
	heartbeat := time.NewTimer(heartbeatAfter)
	defer heartbeat.Stop()
	var sequence uint64
	var flushing atomic.Bool
	for ; ; heartbeat.Reset(heartbeatAfter) {
		var frame *pb.StreamFrame
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.closed:
			return status.Error(codes.Unavailable, "the store has stopped")
		case frame = <-st.frames:
			if st.blocked.Swap(false) {
				s.wake()
			}
		case <-heartbeat.C:
			frame = &pb.StreamFrame{}
			// Changes may be waiting for a watermark that does not come.
			if flushing.CompareAndSwap(false, true) {
				s.onLoop(st, func() {
					flushing.Store(false)
					if st.session.Pending() {
						st.offer()
					}
				})
			}
		}
		sequence++
		frame.Sequence = sequence
		if err := rpc.Send(frame); err != nil {
			return err
		}
	}
}
