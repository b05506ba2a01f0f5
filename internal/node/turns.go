package node

import (
	"context"
	"net"
	"runtime"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"github.com/rangefeed/rangefeed/internal/throttle"
)

// In a flood, a node reads only so many bytes from clients in each round of the scheduler (see
// package throttle). The rest wait in their sockets, and the connections take turns.
//
// A store's writers send it many bytes on few calls, and its handlers pace those. So over
// gRPC it counts frames, and of a call's requests only what follows another call's.

const (
	// roundBytes is for each core, and is about 80 calls.
	roundBytes = 4 << 10
	turnBytes  = roundBytes / 2
	// A read of up to briefBytes has a call or two, and has left none in the socket. Such reads have a line of their own.
	// Otherwise a request for timestamps would wait for a whole turn of each connection that floods the node.
	briefBytes, briefShare = 192, 4
	// Until clients together send more than this, nobody waits for a turn, if the node keeps up.
	allowedBytesPerSecond, allowedBurstBytes = 128 << 10, 32 << 10

	// On a store, a frame counts as anyFrameBytes. One that is for another call than the last
	// starts or wakes a goroutine, and most likely gives the loop work, so it counts as wakeBytes more.
	anyFrameBytes, wakeBytes = 16, turnBytes / 2

	// roundConns are accepted in a round. They may be peers', so they do not wait behind clients that are already in.
	// In an overload more are, or each would wait in the kernel until its caller had given up and dialled again.
	roundConns, roundConnsInOverload = 4, 32
	// roundRefusals for each core are made on the porch. They cost about as much as two requests that are served.
	roundRefusals = 16
)

// turns throttles the bytes that a node reads from its clients.
type turns struct {
	allowance *throttle.Allowance
	throttle  *throttle.Throttle
	brief     *throttle.Throttle
	porch     *throttle.Throttle
	waiting   atomic.Int64 // For throttle.
}

func newTurns() *turns {
	cores := runtime.GOMAXPROCS(0)
	perRound := roundBytes * cores
	return &turns{
		allowance: &throttle.Allowance{Rate: rate.NewLimiter(allowedBytesPerSecond, allowedBurstBytes), PerRound: perRound},
		throttle:  throttle.New(perRound, nil), brief: throttle.New(perRound/briefShare, nil),
		porch: throttle.New(roundRefusals*cores, nil),
	}
}

// take follows the reading of up to turnBytes. It reports false if the node is stopping.
// The caller must then drop what it has read, or a flood would keep the node from stopping.
func (t *turns) take(serving context.Context, bytes int) bool {
	if t.allowance.Allow(bytes) {
		return true
	} else if bytes <= briefBytes {
		return t.brief.Wait(serving, bytes)
	}
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	return t.throttle.Wait(serving, bytes)
}

// line returns how many wait for a turn that is not brief.
func (t *turns) line() int { return int(t.waiting.Load()) }

// readInTurn is for a client's connection.
func (c *conn) readInTurn(p []byte) (int, error) {
	if c.countsFrames() {
		// Frames that may have to wait for a turn stay in the socket.
		return c.read(p[:min(len(p), c.intake.reader.left+turnBytes)])
	}
	n, err := c.read(p[:min(len(p), turnBytes)])
	if !c.takeTurn(n) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *conn) takeTurn(bytes int) bool { return c.limiter.turns.take(c.serving, bytes) }

func (c *conn) countsFrames() bool { return c.intake != nil && !c.limiter.chargesMessages }

// A frameCount is what a connection has sent to a store since its last turn. It is a pure core.
type frameCount struct {
	bytes int
	call  uint32 // Of the last frame that had one.
}

// add reports whether the connection must take a turn before this frame.
func (f *frameCount) add(frame http2.FrameHeader) (due bool) {
	f.bytes += anyFrameBytes
	if frame.StreamID != 0 && frame.StreamID != f.call {
		f.call = frame.StreamID
		f.bytes += wakeBytes + int(frame.Length)
	} else if frame.Type != http2.FrameData {
		f.bytes += int(frame.Length)
	}
	if due = f.bytes >= turnBytes; due {
		f.bytes = 0
	}
	return due
}
