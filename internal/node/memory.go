package node

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"

	"github.com/rangefeed/rangefeed/internal/rpc"
)

// gRPC does not bound what clients make a server hold. Any number of calls may each be
// part of the way through a large request, and a reply stays queued for as long as its
// client does not read it, even after its handler has returned.
//
// So control and capture nodes charge each client's connection for its calls, its requests
// and its unsent replies. When all clients together pass Limits.ClientBytes, the connection
// that holds the most is closed. Making calls wait instead would let one client that never
// reads stop all the others. A store bounds its writers in its own request path.

const (
	// callBytes is about what a call takes besides its messages: a goroutine and a stream.
	callBytes = 8 << 10
	// queuedMessageBytes is about what gRPC takes to queue a message, besides its bytes.
	queuedMessageBytes = 256
	// decodedFactor is how much larger a request may be once decoded. Two bytes on the
	// wire can stand for one more empty element of a list.
	decodedFactor = 32
	// freeBytes of unsent data are not charged to a feed or to an HTTP reply. Those have
	// limits on their number, and a reader that stalls is not at fault.
	freeBytes = 256 << 10
	// clientWindowBytes is how far a caller may send ahead of a handler's reading.
	clientWindowBytes = 64 << 10
)

// A tab is what one client's connection is charged with.
type tab struct {
	// open is false for a connection that is not a client's, and once it is closed.
	open  atomic.Bool
	mu    sync.Mutex
	bytes int64
}

// charge adds bytes, which may be negative, to c's tab.
func (c *conn) charge(bytes int64) {
	if c == nil || bytes == 0 || !c.tab.open.Load() {
		return
	}
	var total int64
	c.tab.mu.Lock()
	if c.tab.open.Load() {
		c.tab.bytes += bytes
		total = c.door.clientBytes.Add(bytes)
	}
	c.tab.mu.Unlock()
	if bytes > 0 && total > c.door.ClientBytes {
		c.door.evict()
	}
}

// closeTab forgets c's charges, and all that follow. gRPC does not release the messages
// that a closed connection leaves behind, but only drops them.
func (c *conn) closeTab() {
	c.tab.mu.Lock()
	defer c.tab.mu.Unlock()
	c.tab.open.Store(false)
	c.door.clientBytes.Add(-c.tab.bytes)
	c.tab.bytes = 0
}

func (c *conn) charged() int64 {
	c.tab.mu.Lock()
	defer c.tab.mu.Unlock()
	return c.tab.bytes
}

// evict closes the connections that hold the most, until the rest are within the limit.
func (d *door) evict() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.clientBytes.Load() > d.ClientBytes {
		var largest *conn
		var most int64
		for c := range d.conns {
			if bytes := c.charged(); bytes > most {
				largest, most = c, bytes
			}
		}
		if largest == nil {
			return
		}
		largest.closeTab()
		largest.raw.Close()
		d.dropped(largest, "clients hold too much of this node's memory in calls and unread replies, and it held the most")
	}
}

// Holder returns a function that charges the caller in ctx for data that is kept while
// the caller reads it.
func Holder(ctx context.Context) func(bytes int) (release func()) { return connOf(ctx).hold }

func (c *conn) hold(bytes int) (release func()) {
	if bytes <= freeBytes {
		return func() {}
	}
	c.charge(int64(bytes - freeBytes))
	return func() { c.charge(-int64(bytes - freeBytes)) }
}

// A backlog is the replies of one call that gRPC has yet to write.
type backlog struct {
	conn *conn

	mu          sync.Mutex
	bytes, free int64
}

// adjust changes the backlog, and what it may have free of charge.
func (b *backlog) adjust(bytes, free int64) {
	b.mu.Lock()
	before := b.costLocked()
	b.bytes, b.free = b.bytes+bytes, b.free+free
	change := b.costLocked() - before
	b.mu.Unlock()
	b.conn.charge(change)
}

func (b *backlog) costLocked() int64 {
	if b.bytes <= b.free {
		return 0
	}
	return b.bytes - b.free + callBytes // The stream lives on until its replies are written.
}

func (b *backlog) track(reply any) any {
	return rpc.Tracked{Message: reply, Queued: func(bytes int) (written func()) {
		b.adjust(int64(bytes+queuedMessageBytes), 0)
		return func() { b.adjust(-int64(bytes+queuedMessageBytes), 0) }
	}}
}

func decodedBytes(request any) int64 {
	switch m := request.(type) {
	case interface{ Size() int }: // TiKV's messages.
		return decodedFactor * int64(m.Size())
	case protoadapt.MessageV1:
		return decodedFactor * int64(proto.Size(protoadapt.MessageV2Of(m)))
	}
	return 0
}

// chargeCall charges for a call from the arrival of its headers until its end.
func chargeCall(ctx context.Context, headers map[string][]string) {
	c := connOf(ctx)
	if !c.tab.open.Load() {
		return
	}
	const headerOverheadBytes = 64
	bytes := int64(callBytes)
	for name, values := range headers {
		for _, value := range values {
			bytes += int64(len(name) + len(value) + headerOverheadBytes)
		}
	}
	c.charge(bytes)
	context.AfterFunc(ctx, func() { c.charge(-bytes) })
}

func chargeUnary(ctx context.Context, req any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	c := connOf(ctx)
	if !c.tab.open.Load() {
		return next(ctx, req)
	}
	bytes := decodedBytes(req)
	c.charge(bytes)
	defer c.charge(-bytes)
	reply, err := next(ctx, req)
	if err != nil {
		return nil, err
	}
	return (&backlog{conn: c}).track(reply), nil
}

func chargeStream(srv any, s grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	c := connOf(s.Context())
	if !c.tab.open.Load() {
		return next(srv, s)
	}
	charged := &chargedStream{ServerStream: s, backlog: backlog{conn: c}}
	defer func() { c.charge(-charged.requestBytes) }()
	if !info.IsClientStream { // A feed.
		charged.adjust(0, freeBytes)
		defer charged.adjust(0, -freeBytes)
	}
	return next(srv, charged)
}

// A chargedStream is charged for its latest request, and for its backlog.
type chargedStream struct {
	grpc.ServerStream
	backlog
	requestBytes int64
}

func (s *chargedStream) RecvMsg(m any) error {
	if err := s.ServerStream.RecvMsg(m); err != nil {
		return err
	}
	before := s.requestBytes
	s.requestBytes = decodedBytes(m)
	s.conn.charge(s.requestBytes - before)
	return nil
}

func (s *chargedStream) SendMsg(m any) error { return s.ServerStream.SendMsg(s.track(m)) }
