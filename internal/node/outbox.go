package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"golang.org/x/net/http2"

	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// Beside replies, gRPC queues refusals, the ends of calls and notes of its own for each
// connection's writer, and tells nobody when they have gone. The queue grows for as long as
// a client sends and does not read, and many of its entries never reach an interceptor.
//
// So each frame that arrives, and each call that ends, is charged until the queue is known
// to have been empty: the writer has begun to write a buffer that is not full, or is idle.
// Until its end is written, gRPC also keeps a window of whatever is still sent to a call.

const (
	// refusalBytes is about the most that gRPC queues when it refuses a call's headers, which it may quote.
	refusalBytes = 2 * maxCallHeaderBytes
	// trailerBytes is about what the end of a call takes, with an error.
	trailerBytes = 2 << 10
	// stallChecks is how many times the connections are looked at in Limits.Stall.
	stallChecks = 30
)

// queuedBytesFor returns the most that gRPC can queue for its writer because of a frame, apart from the replies of handlers.
func queuedBytesFor(f frame) int64 {
	switch f.Type {
	case http2.FrameData:
		return 0
	case http2.FrameHeaders:
		return refusalBytes
	case http2.FrameSettings:
		return queuedMessageBytes + 2*int64(f.Length)
	default:
		return queuedMessageBytes
	}
}

// An outbox tracks what gRPC has queued for a client, and whether the client is reading it.
type outbox struct {
	// Both of these have been charged. gRPC may have yet to act on the frames of the latest Read,
	// so they are kept apart, and only the goroutine that reads touches their sum.
	latest int64
	queued atomic.Int64
	// Since the queue was last empty, calls have ended that have this much room in their windows, and
	// so many bytes have arrived while the writer waited. Neither includes what has been charged.
	room, arrived atomic.Int64

	stall atomic.Int32 // Zero between writes, and otherwise one more than the checks that this one has lasted.
	wrote atomic.Bool  // A write has ended since the last check.
	feeds atomic.Int32 // While one is open, the client may stall for as long as it likes.

	// A client can also read its socket, and keep a call's window shut. These are the calls that
	// have replies waiting, each with the limiter's count of checks at its latest progress.
	mu      sync.Mutex
	waiting map[*backlog]int64
	// maybeDropped has the replies that gRPC may have dropped without telling us.
	maybeDropped map[weak.Pointer[replyHandle]]*replyCharge
}

// noteMaybeDropped keeps a reply charged until gRPC writes it or it is collected. It takes nil for a reply that is not charged.
func (o *outbox) noteMaybeDropped(r *replyHandle) {
	if r == nil || r.bytes.Load() == 0 {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.maybeDropped == nil {
		o.maybeDropped = map[weak.Pointer[replyHandle]]*replyCharge{}
	}
	o.maybeDropped[weak.Make(r)] = r.replyCharge
}

// releaseCollected releases the replies that have been collected as garbage. Only that proves that gRPC does not have them.
func (o *outbox) releaseCollected() {
	var gone []*replyCharge
	o.mu.Lock()
	for r, d := range o.maybeDropped {
		if d.bytes.Load() == 0 || r.Value() == nil {
			gone = append(gone, d)
			delete(o.maybeDropped, r)
		}
	}
	o.mu.Unlock()
	for _, d := range gone {
		d.release()
	}
}

// noteProgress restarts the stall timer of b's replies, or stops it if none waits.
func (c *conn) noteProgress(b *backlog, waits bool) {
	o := &c.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if !waits {
		delete(o.waiting, b)
		return
	}
	if o.waiting == nil {
		o.waiting = map[*backlog]int64{}
	}
	o.waiting[b] = c.limiter.checks.Load()
}

// longestWait returns for how many checks some call's replies have made no progress.
func (o *outbox) longestWait(checks int64) (longest int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for b, since := range o.waiting {
		if o.feeds.Load() > 0 { // A feed that has stalled may have used up the connection's window.
			o.waiting[b], since = checks, checks
		}
		longest = max(longest, checks-since)
	}
	return longest
}

// chargeFrames adds bytes, which may be negative, to the charge for the latest Read.
func (c *conn) chargeFrames(bytes int64) {
	c.outbox.latest += bytes
	c.charge(bytes)
}

func (c *conn) framesHandled() {
	if c.outbox.latest != 0 {
		c.outbox.queued.Add(c.outbox.latest)
		c.outbox.latest = 0
	}
}

// chargeTrailer is told whether the call was read to its end, after which gRPC keeps nothing that is sent to it.
func (c *conn) chargeTrailer(drained bool) {
	c.charge(trailerBytes)
	c.outbox.queued.Add(trailerBytes)
	if !drained {
		c.outbox.room.Add(c.limiter.window())
	}
}

// stranded takes the size of a Read, and returns how many more bytes may lie in calls that have ended.
func (o *outbox) stranded(read int) int64 {
	if o.stall.Load() == 0 {
		return 0
	}
	bytes := max(min(o.arrived.Add(int64(read)), o.room.Load()), 0)
	o.arrived.Add(-bytes)
	o.room.Add(-bytes)
	return bytes
}

func (c *conn) queueEmptied() {
	c.outbox.room.Store(0)
	c.outbox.arrived.Store(0)
	c.charge(-c.outbox.queued.Swap(0))
}

// mayStall marks an open feed.
func (c *conn) mayStall() (end func()) {
	c.outbox.feeds.Add(1)
	return func() { c.outbox.feeds.Add(-1) }
}

func (c *conn) writeWatched(p []byte) (written int, err error) {
	if len(p) < rpc.WriteBufferBytes {
		c.queueEmptied()
	}
	defer c.outbox.stall.Store(0)
	defer c.outbox.wrote.Store(true)
	for piece := range slices.Chunk(p, rpc.ProgressBytes) {
		c.outbox.stall.Store(1)
		n, err := c.Conn.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// watchOutboxes counts its own checks and not the time, so that a pause of this process blames nobody.
func (l *connLimiter) watchOutboxes(ctx context.Context) {
	for sleep.Aligned(ctx, l.Stall/stallChecks) {
		checks := l.checks.Add(1)
		for _, c := range l.clients() {
			c.outbox.releaseCollected()
			switch o, stall := &c.outbox, c.outbox.stall.Load(); {
			case o.longestWait(checks) > stallChecks, stall > stallChecks && o.feeds.Load() == 0:
				l.drop(c, fmt.Sprintf("it has left its replies unread for %s", l.Stall))
			case stall == 0:
				if !o.wrote.Swap(false) {
					c.queueEmptied()
				}
			case o.feeds.Load() == 0:
				o.stall.CompareAndSwap(stall, stall+1)
			}
		}
	}
}

func (l *connLimiter) clients() (clients []*conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.conns {
		if c.isClient() {
			clients = append(clients, c)
		}
	}
	return clients
}
