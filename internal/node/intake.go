package node

import (
	"context"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/rangefeed/rangefeed/internal/rpc"
)

// gRPC reads a socket as fast as it can, and keeps a window of requests for each call until the
// handler takes them. A store's windows must be wide, and it has thousands of calls.
//
// So a store counts what its clients' handlers have yet to ask for. A connection that has as much of
// that as is left of Limits.UnreadBytes is not read until its own handlers have caught up. They
// always do: a store's handlers read or return, and what one is waiting for does not count.
//
// Other nodes' handlers may keep a request waiting, and take it only when it is whole. There the client is charged instead.

// waitingFrameBytes is about what a frame takes beside its buffer, in gRPC's queue and in its inbox.
const waitingFrameBytes = 128

// bufferSizes are those of the server's pool, in ascending order. With gRPC's own, frames of just over 1 KiB would take four times the window.
var bufferSizes = []int{256, 3 << 9, 2 << 10, 3 << 10, 4 << 10, 6 << 10, 8 << 10, 12 << 10, 16 << 10, 32 << 10, rpc.WriteBufferBytes, 1 << 20}

// bufferFor returns about the size of the buffer in which gRPC keeps a frame of that length, padding and all.
func bufferFor(length int) int {
	if i, _ := slices.BinarySearch(bufferSizes, length); i < len(bufferSizes) && !mem.IsBelowBufferPoolingThreshold(length) {
		return bufferSizes[i]
	}
	return length + length/8 // The runtime rounds it up.
}

// An intake hands gRPC a connection's frames one at a time, and so knows which stream each new call has.
// It throttles a client's frames and charges for them before gRPC sees them.
type intake struct {
	net.Conn
	client  *conn
	limiter *connLimiter

	// Only the goroutine that reads touches these.
	reader frameReader
	frames frameCount

	mu      sync.Mutex
	fell    sync.Cond // Signalled when unread falls.
	unread  int64
	inboxes map[uint32]*inbox
}

// An inbox is one call's part of an intake.
type inbox struct {
	intake *intake
	stream uint32
	// gRPC keeps what has arrived beyond what the handler has asked for, while
	// the call has users, which are its context and its handler.
	arrived, asked int64
	frames         []waitingFrame
	overhead       int64 // That of all the frames.
	counted        int64
	users          int
}

// A waitingFrame is one that gRPC keeps: where its data ends, and what it takes beside that.
type waitingFrame struct{ end, overhead int64 }

func newIntake(c *conn) *intake {
	in := &intake{Conn: c, client: c, limiter: c.limiter, reader: newFrameReader(c), inboxes: map[uint32]*inbox{}}
	in.fell.L = &in.mu
	return in
}

func (in *intake) Read(p []byte) (int, error) {
	if in.reader.left == 0 {
		if err := in.beginFrame(); err != nil {
			return 0, err
		}
	}
	n, data, err := in.reader.read(p)
	if c := in.client; c.uploads != nil && c.isClient() {
		if err := c.chargeUpload(&in.reader, data); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (in *intake) beginFrame() error {
	c := in.client
	if c.dropped.Load() {
		return net.ErrClosed // The frames that are left in the buffer would not be throttled.
	}
	if err := in.reader.next(); err != nil {
		return err
	}
	f := in.reader.frame
	if c.isClient() {
		c.chargeFrames(queuedBytesFor(f))
		if c.countsFrames() && in.frames.add(f.FrameHeader) && !in.limiter.turns.take(c.serving, turnBytes) {
			return net.ErrClosed
		}
	}
	if f.data > 0 {
		in.admitData(f)
	}
	return nil
}

// admitData counts a DATA frame as unread. On a store it first waits until there is room.
func (in *intake) admitData(f frame) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for !in.limiter.chargesMessages && in.unread > 0 && in.unread >= in.limiter.UnreadBytes-in.limiter.unreadBytes.Load() {
		in.fell.Wait()
	}
	if b := in.inboxes[f.StreamID]; b != nil {
		overhead := int64(bufferFor(int(f.Length)) - f.data + waitingFrameBytes)
		b.arrived, b.overhead = b.arrived+int64(f.data), b.overhead+overhead
		b.frames = append(b.frames, waitingFrame{b.arrived, overhead})
		b.recountLocked()
	}
}

// open is for the call whose headers gRPC has just read. The call's context is the first user.
func (in *intake) open() *inbox {
	in.mu.Lock()
	defer in.mu.Unlock()
	b := &inbox{intake: in, stream: in.reader.frame.StreamID, users: 1}
	in.inboxes[b.stream] = b
	return b
}

func (b *inbox) recountLocked() {
	for ; len(b.frames) > 0 && b.frames[0].end <= b.asked; b.frames = b.frames[1:] {
		b.overhead -= b.frames[0].overhead
	}
	if len(b.frames) == 0 {
		b.frames = nil
	}
	change := max(b.arrived-b.asked, 0) + b.overhead - b.counted
	b.counted += change
	b.intake.unread += change
	b.intake.limiter.unreadBytes.Add(change)
	if b.intake.limiter.chargesMessages {
		b.intake.client.charge(change)
	}
	if change < 0 {
		b.intake.fell.Signal()
	}
}

// use adds a user, or with -1 removes one. It reports whether there was any.
func (b *inbox) use(users int) bool {
	b.intake.mu.Lock()
	defer b.intake.mu.Unlock()
	if b.users == 0 {
		return false
	}
	if b.users += users; b.users == 0 {
		b.asked = b.arrived
		b.recountLocked()
		delete(b.intake.inboxes, b.stream)
	}
	return true
}

func (b *inbox) ask(bytes int) {
	b.intake.mu.Lock()
	defer b.intake.mu.Unlock()
	b.asked += int64(bytes)
	b.recountLocked()
}

// Requests returns a function that reads the call in ctx as io.ReadFull would, with gRPC's prefix before
// each message. All of a store's handlers that serve clients must read with it, and without delay.
//
// RecvMsg would buffer and unpack a whole message before any of it could be refused. It would also keep each frame
// apart, which takes fifty times the size of the smallest. gRPC does not promise the method
// that is used here, but every call to a store depends on it.
func Requests(ctx context.Context) (readFull func([]byte) error) {
	wire := grpc.ServerTransportStreamFromContext(ctx).(interface{ ReadMessageHeader([]byte) error })
	c := callOf(ctx)
	return func(p []byte) error {
		if c != nil {
			c.inbox.ask(len(p))
		}
		return wire.ReadMessageHeader(p)
	}
}
