package node

import (
	"context"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/stats"

	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// gRPC does not bound what clients make a server hold. Any number of calls may each be
// part of the way through a large request, and a reply stays queued for as long as its
// client does not read it, even after its handler has returned.
//
// So a node charges each client's connection for its calls, its requests
// and its unsent replies. When all clients together pass Limits.ClientBytes, the one that
// holds the most loses a connection. Making calls wait instead would let one client that never
// reads stop all the others. A store bounds its writers' messages in its own request
// path, and leaves only the rest to the connection limiter.

const (
	// callBytes is about what a call takes besides its messages and its handler's stack, and stackBytes is that.
	// A store limits the number of its writers' calls, and does not charge for stacks.
	callBytes, stackBytes = 8 << 10, 8 << 10
	// queuedMessageBytes is about what gRPC takes to queue a message, besides its bytes.
	queuedMessageBytes = 256
	// decodedFactor is how much larger a request may be once decoded. Two bytes on the
	// wire can stand for one more empty element of a list.
	decodedFactor = 48
	// feedFactor takes its place for a feed's request if its one list is short, since that stays for as long as the feed does.
	feedFactor = 8
	// freeBytes of unsent data are not charged to a feed or to an HTTP reply. Those have
	// limits on their number, and a reader that stalls is not at fault.
	freeBytes = 256 << 10
	// windowBytes is how far a caller may send ahead of a handler's reading. The intake counts what it does send.
	// With less at a store, an overload queues in the clients, where
	// commits wait behind prewrites that the store would refuse at once, and it never ends.
	windowBytes, storeWindowBytes = 64 << 10, 2 << 20
	// refusedCallBytes is what a call that guardCall refuses takes until its connection closes.
	refusedCallBytes = 512
	// parsedFactor is how much larger HTTP headers may be once parsed, if they are many and short,
	// and acceptedFactor is the same for those that guardHTTP accepts.
	parsedFactor, acceptedFactor = 16, 2
)

func (l *connLimiter) window() int64 {
	if l.chargesMessages {
		return windowBytes
	}
	return storeWindowBytes
}

// isClient is false for the connection of a node or an admin, and for one that was closed.
func (c *conn) isClient() bool { return c.memory.IsOpen() }

// charge adds bytes, which may be negative, to c's memory account.
func (c *conn) charge(bytes int64) {
	if c != nil && int64(c.memory.Charge(int(bytes))) > c.limiter.ClientBytes && bytes > 0 {
		c.limiter.evict()
	}
}

func (c *conn) charged() int64 { return int64(c.memory.Used()) }

// clientBytes returns what all clients together are charged.
func (l *connLimiter) clientBytes() int64 { return int64(l.memory.Used()) }

// evict closes connections until the rest are within the limit. It takes the largest of the certificate
// that holds the most, or a client that spread its calls thinly could have the others dropped in its place.
func (l *connLimiter) evict() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.clientBytes() > l.ClientBytes {
		type share struct {
			total, most int64
			largest     *conn
		}
		shares := map[holder]share{}
		var worst share
		for c := range l.conns {
			who, bytes := holder{c.caller.Role, c.caller.Name}, c.charged()
			s := shares[who]
			if s.total += bytes; bytes > s.most {
				s.largest, s.most = c, bytes
			}
			if shares[who] = s; s.total > worst.total {
				worst = s
			}
		}
		if worst.largest == nil {
			return
		}
		l.drop(worst.largest, "clients hold too much of this node's memory in calls and unread replies, and it held the most")
	}
}

func (l *connLimiter) drop(c *conn, why string) {
	c.dropped.Store(true)
	c.memory.Close() // gRPC drops the messages of a closed connection without releasing them.
	c.raw.Close()
	l.dropped(c, why)
}

// An httpRequest is the one that a client is sending, or that is being answered.
type httpRequest struct {
	parsed atomic.Bool
	bytes  atomic.Int64 // Charged for its headers.
}

// chargeHeaders takes the number of bytes that were just read.
func (c *conn) chargeHeaders(n int) {
	if !c.request.parsed.Load() {
		c.request.bytes.Add(parsedFactor * int64(n))
		c.charge(parsedFactor * int64(n))
	}
}

func (c *conn) headersAccepted() {
	c.request.parsed.Store(true)
	refund := c.request.bytes.Load() / parsedFactor * (parsedFactor - acceptedFactor)
	c.request.bytes.Add(-refund)
	c.charge(-refund)
}

func (c *conn) requestEnded() {
	c.charge(-c.request.bytes.Swap(0))
	c.request.parsed.Store(false)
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
	window      int64 // What the client can still send to the call, which nobody will read.
	untimed     bool
	latest      atomic.Pointer[replyHandle] // Of the reply that is being sent.
}

// A replyCharge is what one reply adds to its backlog.
type replyCharge struct {
	backlog *backlog
	bytes   atomic.Int64
}

func (d *replyCharge) release() { d.backlog.adjust(-d.bytes.Swap(0), 0) }

// A replyHandle goes with a reply. Once that is sent, nothing but gRPC's buffer refers to it.
type replyHandle struct{ *replyCharge }

// adjust changes the backlog, and what it may have free of charge.
func (b *backlog) adjust(bytes, free int64) {
	b.mu.Lock()
	before := b.costLocked()
	if progress := bytes < 0 || b.bytes == 0; progress && !b.untimed {
		b.conn.noteProgress(b, b.bytes+bytes > 0)
	}
	b.bytes, b.free = b.bytes+bytes, b.free+free
	change := b.costLocked() - before
	b.mu.Unlock()
	b.conn.charge(change)
}

func (b *backlog) progress() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.conn.noteProgress(b, b.bytes > 0 && !b.untimed)
}

// untime lets the replies wait for as long as they do.
func (b *backlog) untime() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.untimed = true
	b.conn.noteProgress(b, false)
}

// abandon is for a stream of requests whose handler has returned.
func (b *backlog) abandon() {
	b.mu.Lock()
	before := b.costLocked()
	b.window = b.conn.limiter.window()
	change := b.costLocked() - before
	b.mu.Unlock()
	b.conn.charge(change)
}

func (b *backlog) costLocked() int64 {
	if b.bytes <= b.free {
		return 0
	}
	return b.bytes - b.free + b.window + callBytes // The stream lives on until its replies are written.
}

func (b *backlog) track(reply any) any {
	return rpc.Tracked{Message: reply, Progress: b.progress, Queued: func(bytes int) (written func()) {
		r := &replyHandle{&replyCharge{backlog: b}}
		b.adjust(r.bytes.Add(int64(bytes+queuedMessageBytes)), 0)
		b.latest.Store(r)
		return func() { r.release() }
	}}
}

// chargeCall charges for a call from the arrival of its headers until its end.
func (c *conn) chargeCall(headers map[string][]string) (end func(drained bool)) {
	const headerOverheadBytes = 64
	bytes := int64(callBytes)
	if c.limiter.chargesMessages {
		bytes += stackBytes
	}
	for name, values := range headers {
		for _, value := range values {
			bytes += int64(len(name) + len(value) + headerOverheadBytes)
		}
	}
	c.charge(bytes)
	return func(drained bool) {
		c.charge(-bytes)
		c.chargeTrailer(drained)
	}
}

// timerSweep must be called just before gRPC sets the timer of a call's deadline, and its result when the call has ended.
//
// That timer refers to the call and its whole connection, with every unread request and unsent reply. The runtime
// keeps a timer that was stopped until it is due, unless it has cause to tidy that processor's timers. To
// bring one of them forward is such a cause.
func timerSweep(ctx context.Context) (sweep func()) {
	const delay = 50 * time.Millisecond // All the calls that end meanwhile share one sweep.
	if _, ok := ctx.Deadline(); !ok {
		return func() {}
	}
	neighbour := time.AfterFunc(math.MaxInt64, func() {})
	return func() {
		neighbour.Reset(delay)
		neighbour.Stop()
	}
}

// A statsHandler sees the events of calls and connections that no interceptor does.
type statsHandler struct{}

type hangUpKey struct{}

// TagConn has the calls of a client end with its connection. gRPC never cancels a call that
// guardCall refuses, whose timer would otherwise stay until a deadline of the client's choosing.
func (statsHandler) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	if !connOf(ctx).isClient() {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	return context.WithValue(ctx, hangUpKey{}, cancel)
}

func (statsHandler) HandleConn(ctx context.Context, event stats.ConnStats) {
	if _, ended := event.(*stats.ConnEnd); ended {
		if cancel, ok := ctx.Value(hangUpKey{}).(context.CancelFunc); ok {
			cancel()
		}
	}
}

func (statsHandler) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }

// HandleRPC charges a call for its latest request as soon as that is decoded. gRPC then
// waits for the client to say that it is the last, before it calls any interceptor.
func (statsHandler) HandleRPC(ctx context.Context, event stats.RPCStats) {
	switch e := event.(type) {
	case *stats.InPayload:
		if c := callOf(ctx); c != nil {
			c.chargeRequest(factorOf(e.Payload) * int64(e.Length))
			c.inbox.ask(e.WireLength)
		}
	case *stats.OutPayload:
		c := callOf(ctx)
		if c == nil {
			return
		}
		sent := c.replies.latest.Swap(nil)
		// The call was reset. gRPC never gives back a reply that was queued just after that.
		if ctx.Err() != nil && context.Cause(ctx) != errRequestLate {
			c.replies.untime()
			c.conn.outbox.noteMaybeDropped(sent)
		}
	case *stats.End:
		callOf(ctx).chargeRequest(handlerReturned)
	}
}

const handlerReturned = -1

// chargeRequest replaces the charge for the previous request. A handler may leave
// a goroutine behind that receives one more, which is then not charged.
func (c *call) chargeRequest(bytes int64) {
	if c == nil || !c.conn.limiter.chargesMessages {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.requestBytes != handlerReturned {
		c.conn.charge(max(bytes, 0) - c.requestBytes)
		c.requestBytes = bytes
	}
}

// factorOf returns how much larger a decoded request may be than it was on the wire.
func factorOf(request any) int64 {
	if feed, ok := request.(*pb.FeedRequest); ok && len(feed.GetKeys().GetPrefixes()) <= span.MaxPrefixes {
		return feedFactor
	}
	return decodedFactor
}

// trackUnary and trackStream charge for replies. A client may ask for them to be compressed,
// but gRPC would then copy them into buffers that cannot be followed.
func trackUnary(ctx context.Context, req any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	if !connOf(ctx).isClient() {
		return next(ctx, req)
	}
	if err := grpc.SetSendCompressor(ctx, encoding.Identity); err != nil {
		return nil, err
	}
	reply, err := next(ctx, req)
	if err != nil {
		return nil, err
	}
	return callOf(ctx).replies.track(reply), nil
}

func trackStream(srv any, s grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	c := connOf(s.Context())
	if !c.isClient() {
		return next(srv, s)
	}
	if err := grpc.SetSendCompressor(s.Context(), encoding.Identity); err != nil {
		return err
	}
	tracked := &trackedStream{ServerStream: s, backlog: &callOf(s.Context()).replies}
	if info.FullMethod == feedMethod {
		defer c.mayStall()()
		tracked.untime() // Its reader may stall before the last of them too, when the handler has returned.
		tracked.adjust(0, freeBytes)
		defer tracked.adjust(0, -freeBytes)
	}
	if info.IsClientStream {
		defer tracked.abandon()
	}
	return next(srv, tracked)
}

// trackHealth is for a store, whose request path accounts for all other replies.
func trackHealth(srv any, s grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	if !strings.HasPrefix(info.FullMethod, "/grpc.health.v1.Health/") {
		return next(srv, s)
	}
	return trackStream(srv, s, info, next)
}

type trackedStream struct {
	grpc.ServerStream
	*backlog
}

func (s *trackedStream) SendMsg(m any) error { return s.ServerStream.SendMsg(s.track(m)) }
