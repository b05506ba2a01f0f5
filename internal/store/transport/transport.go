// Package transport carries frames, snapshots and questions between stores.
//
// Sending never blocks. Frames to one peer arrive in order or not at all: they
// are dropped while it is unreachable, and when it falls too far behind.
package transport

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var errNoAddress = errors.New("the store has no known address")

// Config says how to reach other stores.
type Config struct {
	// Address returns "" for a store that should not be dialled.
	Address func(store uint64) string
	Dial    func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error)
	// Refused is told that nothing listens at a store's address.
	Refused func(store uint64)
	// Certs is nil for plaintext.
	Certs *certs.Dir
}

// A Transport is safe for concurrent use.
type Transport struct {
	cfg  Config
	web  *http.Client
	ctx  context.Context
	stop context.CancelFunc
	wg   sync.WaitGroup

	mu     sync.Mutex
	queues map[uint64]*queue
	conns  map[uint64]conn
}

type conn struct {
	*grpc.ClientConn
	address string
}

// New returns a transport, which the caller must Close.
func New(cfg Config) *Transport {
	t := &Transport{cfg: cfg, web: rpc.HTTPClient(cfg.Certs), queues: map[uint64]*queue{}, conns: map[uint64]conn{}}
	t.ctx, t.stop = context.WithCancel(context.Background())
	return t
}

// Close drops what is queued. Nothing may be sent afterwards.
func (t *Transport) Close() {
	t.stop()
	t.wg.Wait()
	for store := range t.conns {
		t.Redial(store)
	}
}

// Peer returns a client for all but frames, which have a connection of their own.
func (t *Transport) Peer(store uint64) (pb.PeerClient, error) {
	address := t.cfg.Address(store)
	t.mu.Lock()
	defer t.mu.Unlock()
	if c := t.conns[store]; c.address != address {
		t.closeLocked(store)
		if address != "" {
			cc, err := t.cfg.Dial(address)
			if err != nil {
				return nil, err
			}
			t.conns[store] = conn{cc, address}
		}
	}
	if address == "" {
		return nil, errNoAddress
	}
	return pb.NewPeerClient(t.conns[store]), nil
}

// Redial drops the connections to a store. After a partition a new connection
// works at once, while an old one waits out TCP's backoff.
func (t *Transport) Redial(store uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closeLocked(store)
	if q := t.queues[store]; q != nil {
		q.hangUp()
	}
}

func (t *Transport) closeLocked(store uint64) {
	if c, ok := t.conns[store]; ok {
		_ = c.Close() // It fails only if already closed.
		delete(t.conns, store)
	}
}
