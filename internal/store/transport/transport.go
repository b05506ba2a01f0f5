// Package transport carries frames, snapshots and questions between stores.
//
// Sending never blocks. Frames to one peer arrive in order or not at all: they
// are dropped while it is unreachable, and when it falls too far behind.
package transport

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// maxQueuedBytes is what one peer that has stopped reading may cost.
	maxQueuedBytes = 96 << 20
	// maxMessageBytes is where a backlog of frames spills into a further message.
	maxMessageBytes = 4 << 20
	redialPause     = 50 * time.Millisecond
)

var errNoAddress = errors.New("the store has no known address")

// Config says how to reach other stores.
type Config struct {
	// Address returns "" for a store that should not be dialled.
	Address func(store uint64) string
	Dial    func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error)
}

// A Transport is safe for concurrent use.
type Transport struct {
	cfg  Config
	ctx  context.Context
	stop context.CancelFunc
	wg   sync.WaitGroup

	mu     sync.Mutex
	queues map[uint64]*queue
	conns  map[route]conn
}

// A route is a store, and which of two connections to use. Snapshots have their
// own, so that frames never wait behind them.
type route struct {
	store uint64
	bulk  bool
}

type conn struct {
	*grpc.ClientConn
	address string
}

// New returns a transport, which the caller must Close.
func New(cfg Config) *Transport {
	t := &Transport{cfg: cfg, queues: map[uint64]*queue{}, conns: map[route]conn{}}
	t.ctx, t.stop = context.WithCancel(context.Background())
	return t
}

// Close drops what is queued. Nothing may be sent afterwards.
func (t *Transport) Close() {
	t.stop()
	t.wg.Wait()
	for r := range t.conns {
		t.Redial(r.store)
	}
}

// Peer returns a client for short calls to a store.
func (t *Transport) Peer(store uint64) (pb.PeerClient, error) { return t.client(route{store: store}) }

func (t *Transport) client(r route) (pb.PeerClient, error) {
	address := t.cfg.Address(r.store)
	t.mu.Lock()
	defer t.mu.Unlock()
	if c := t.conns[r]; c.address != address {
		t.closeLocked(r)
		if address != "" {
			cc, err := t.cfg.Dial(address)
			if err != nil {
				return nil, err
			}
			t.conns[r] = conn{cc, address}
		}
	}
	if address == "" {
		return nil, errNoAddress
	}
	return pb.NewPeerClient(t.conns[r]), nil
}

// Redial drops the connections to a store. After a partition a new connection
// works at once, while an old one waits out TCP's backoff.
func (t *Transport) Redial(store uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closeLocked(route{store, false})
	t.closeLocked(route{store, true})
}

func (t *Transport) closeLocked(r route) {
	if c, ok := t.conns[r]; ok {
		_ = c.Close() // It fails only if already closed.
		delete(t.conns, r)
	}
}

type queue struct {
	wake chan struct{}

	mu     sync.Mutex
	frames [][]byte
	bytes  int
}

// Send queues a frame.
func (t *Transport) Send(store uint64, frame []byte) {
	t.mu.Lock()
	q := t.queues[store]
	if q == nil {
		q = &queue{wake: make(chan struct{}, 1)}
		t.queues[store] = q
		t.wg.Go(func() { t.run(store, q) })
	}
	t.mu.Unlock()

	q.mu.Lock()
	if q.bytes > maxQueuedBytes {
		q.frames, q.bytes = nil, 0
	}
	q.frames, q.bytes = append(q.frames, frame), q.bytes+len(frame)
	q.mu.Unlock()
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// take removes about limit bytes of frames, and at least one if there is any.
func (q *queue) take(limit int) [][]byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := 0
	for size := 0; n < len(q.frames) && size < limit; n++ {
		size, q.bytes = size+len(q.frames[n]), q.bytes-len(q.frames[n])
	}
	taken := q.frames[:n:n]
	if q.frames = q.frames[n:]; len(q.frames) == 0 {
		q.frames = nil
	}
	return taken
}

func (t *Transport) run(store uint64, q *queue) {
	for {
		select {
		case <-q.wake:
		case <-t.ctx.Done():
			return
		}
		// Whatever went wrong, the host sees it as silence, and says so.
		_ = t.stream(store, q)
		q.take(2 * maxQueuedBytes)
		select {
		case <-time.After(redialPause):
		case <-t.ctx.Done():
			return
		}
	}
}

func (t *Transport) stream(store uint64, q *queue) error {
	peer, err := t.Peer(store)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	stream, err := peer.Frames(ctx)
	for err == nil {
		if frames := q.take(maxMessageBytes); len(frames) > 0 {
			err = stream.Send(&pb.PeerFrames{Frames: frames})
			continue
		}
		select {
		case <-q.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}
