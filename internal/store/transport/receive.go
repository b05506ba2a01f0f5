package transport

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/version"
)

const (
	// maxPolledBytes is the most that one poll takes from a connection, and the largest frame that it
	// goes on with. So many bytes wake a muted connection's goroutine, for which they are worth the waking.
	maxPolledBytes = 32 << 10
	// A muted connection that has had nothing for maxEmptyPolls is no longer worth polling. With
	// [Receiver.Sparse] that takes maxSparsePolls, which outlast the time between two beats.
	maxEmptyPolls, maxSparsePolls = 8, 64
)

var (
	errFrameTooLarge  = errors.New("the frame is too large")
	errReceiptsUnread = errors.New("the peer reads no receipts")
)

// A Receiver brings peers' frames to a store's loop, each connection's in order.
//
// Each connection has a goroutine that reads its frames, decodes them and queues them for the loop. But to wake
// a thread for a small frame costs more than all that is done with it, and gains nothing if the loop is about to
// take a turn anyway. So a busy loop mutes the connections, and polls them itself. See journal/store-cpu.md.
type Receiver struct {
	// Decode may be called on any goroutine, and must not keep the frame. What it returns is run on the loop.
	Decode func(frame []byte) (deliver func(), err error)
	// Do queues a function for the loop, and may block.
	Do func(func())
	// Sparse says that the frames are spread over many connections, so that most polls of each find none. It is the loop's.
	Sparse bool

	mu     sync.Mutex
	inlets []*inlet
	muted  []*inlet // The loop's.
}

// An inlet is the receiving end of a connection.
type inlet struct {
	conn   net.Conn
	socket *rpc.Socket  // Beneath conn.
	guest  Guest        // Nil for a peer's.
	queued atomic.Int32 // Frames that its goroutine has queued. No poll may overtake them.
	lively atomic.Bool  // Its goroutine has read a small frame since the last Mute.

	// These are the loop's.
	muted      bool
	emptyPolls int

	reading   sync.Mutex
	unread    []byte // The start of a frame.
	reads     int
	receiptAt time.Time
	err       error
}

// Serve upgrades a peer's request if it is meant for self, and reads its frames until the connection or Decode fails.
func (rc *Receiver) Serve(w http.ResponseWriter, r *http.Request, self Addressee, own version.Handshake) error {
	if err := own.Accept(r.Header.Get(version.Header)); err != nil {
		return httpapi.BadRequest("%v", err)
	}
	if theirs := r.Header.Get("Upgrade"); theirs != protocol {
		return httpapi.BadRequest("this store speaks %s and the caller %.100q", protocol, theirs)
	}
	if meant := r.Header.Get(addresseeHeader); meant != self.String() {
		return httpapi.BadRequest("this is %s, not %.100q", self, meant)
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(r.Context(), func() { _ = conn.Close() })()
	socket, err := rpc.SocketOf(conn)
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocol); err == nil {
		rc.readForever(&inlet{conn: conn, socket: socket, receiptAt: time.Now()})
	}
	return nil // There is no longer a reply to put an error in.
}

func (rc *Receiver) readForever(in *inlet) {
	rc.mu.Lock()
	rc.inlets = append(rc.inlets, in)
	rc.mu.Unlock()
	defer func() {
		rc.mu.Lock()
		defer rc.mu.Unlock()
		rc.inlets = slices.DeleteFunc(rc.inlets, func(other *inlet) bool { return other == in })
	}()
	queue := func(deliver func()) {
		in.queued.Add(1)
		rc.Do(func() {
			in.queued.Add(-1)
			deliver()
		})
	}
	for open := true; open; open = open && in.socket.AwaitBytes() == nil {
		in.reading.Lock()
		frames, caughtUp := in.read(maxFrameBytes, rc.Decode, queue)
		in.lively.Store(frames > 0 && caughtUp)
		open = in.err == nil
		in.reading.Unlock()
	}
}

// Mute keeps small frames on the lively connections from waking anybody. Only the loop may call it.
// From then on the loop must call Poll at each turn, and Unmute before it waits for input.
func (rc *Receiver) Mute() {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	for _, in := range rc.inlets {
		if in.lively.Swap(false) && !in.muted && (in.guest == nil || len(rc.muted) < maxMutedWithGuests) {
			in.setMuted(true)
			rc.muted = append(rc.muted, in)
		}
	}
}

// Muted reports whether any connection is.
func (rc *Receiver) Muted() bool { return len(rc.muted) > 0 }

// Unmute undoes Mute. What has arrived meanwhile then wakes its goroutine.
func (rc *Receiver) Unmute() {
	for _, in := range rc.muted {
		in.setMuted(false)
	}
	rc.muted = slices.Delete(rc.muted, 0, len(rc.muted))
}

// Poll delivers the frames that have arrived on muted connections. It never waits.
func (rc *Receiver) Poll() {
	patience := maxEmptyPolls
	if rc.Sparse {
		patience = maxSparsePolls
	}
	guestFrames := 0
	rc.muted = slices.DeleteFunc(rc.muted, func(in *inlet) bool {
		if !in.reading.TryLock() {
			return false
		}
		defer in.reading.Unlock()
		if in.queued.Load() > 0 {
			return false
		}
		frames, caughtUp := 0, false
		if !in.amidLargeFrame() && (in.guest == nil || guestFrames < maxPolledGuestFrames) {
			frames, caughtUp = in.read(maxPolledBytes, rc.Decode, func(deliver func()) { deliver() })
		}
		if in.guest != nil {
			guestFrames += frames
		}
		if in.emptyPolls++; frames > 0 {
			in.emptyPolls = 0
		}
		if !caughtUp || in.emptyPolls >= patience {
			in.setMuted(false)
		}
		return !in.muted
	})
}

// setMuted sets how many bytes must have arrived before the kernel calls the socket readable. A read that does not wait takes fewer.
func (in *inlet) setMuted(muted bool) {
	bytes := 1
	if in.muted, in.emptyPolls = muted, 0; muted {
		bytes = maxPolledBytes
	}
	_ = in.socket.SetOption(unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) // It fails only once the socket is closed.
}

// frameBytes returns the size, with its length, of the frame that b begins. It is zero if b is too short to say.
func frameBytes(b []byte) int {
	if len(b) < lengthBytes {
		return 0
	}
	return lengthBytes + int(binary.BigEndian.Uint32(b))
}

func (in *inlet) amidLargeFrame() bool { return frameBytes(in.unread) > maxPolledBytes }

// read takes up to limit bytes that have arrived, and passes on each frame that they complete. It leaves no
// whole frame in a buffer, where it would wake nobody. It reports whether nothing, or only part of a small frame, is left to read.
func (in *inlet) read(limit int, decode func([]byte) (func(), error), pass func(deliver func())) (frames int, caughtUp bool) {
	if in.err != nil {
		return 0, false
	}
	if in.guest != nil {
		decode, pass = in.takeFrom(limit == maxPolledBytes), func(func()) {}
	}
	bytes := 0
	emptied := in.socket.ReadArrived(limit, func() {
		for in.err == nil {
			in.unread = slices.Grow(in.unread, max(frameBytes(in.unread), in.bufferBytes())-len(in.unread))
			n, err := in.conn.Read(in.unread[len(in.unread):cap(in.unread)])
			in.unread, bytes = in.unread[:len(in.unread)+n], bytes+n
			if frames += in.passFrames(decode, pass); in.guest != nil && n > 0 {
				in.err = in.guest.EndRead(frameBytes(in.unread), in.err)
			}
			in.err = cmp.Or(in.err, err)
		}
	})
	if errors.Is(in.err, rpc.ErrNothingMore) {
		if in.err = nil; bytes > 0 && in.guest == nil {
			in.err = in.acknowledge()
		}
	}
	if in.err != nil {
		_ = in.socket.SetReadDeadline(time.Now()) // This wakes its goroutine, which hangs up.
	}
	return frames, in.err == nil && emptied && !in.amidLargeFrame()
}

// passFrames takes the whole frames out of unread.
func (in *inlet) passFrames(decode func([]byte) (func(), error), pass func(deliver func())) (frames int) {
	rest := in.unread
	for size := frameBytes(rest); size > 0 && size <= len(rest); size = frameBytes(rest) {
		var deliver func()
		if deliver, in.err = decode(rest[lengthBytes:size]); in.err != nil {
			return frames
		}
		pass(deliver)
		rest, frames = rest[size:], frames+1
	}
	switch {
	case frameBytes(rest) > lengthBytes+maxFrameBytes:
		in.err = errFrameTooLarge
	case frames > 0 && cap(in.unread) > in.bufferBytes():
		in.unread = slices.Concat(rest) // A copy, which lets go of the large buffer.
	case frames > 0:
		in.unread = append(in.unread[:0], rest...)
	}
	return frames
}

// acknowledge follows a read that took some bytes.
func (in *inlet) acknowledge() error {
	in.reads++
	paceAcks(in.socket, in.reads)
	if time.Since(in.receiptAt) < receiptInterval {
		return nil
	}
	in.receiptAt = time.Now()
	if sent, err := in.socket.TryWrite(in.conn, []byte{0}); err != nil || sent {
		return err
	}
	return errReceiptsUnread
}
