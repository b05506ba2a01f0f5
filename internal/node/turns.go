package node

import (
	"context"
	"net"
	"runtime"

	"golang.org/x/net/http2"
	"golang.org/x/sync/semaphore"
)

// Go has no priorities. Each call of a client is a goroutine that takes its turn beside the oracle's
// rounds, a store's loop or capture's streams, so enough calls stop those, and with them the checkpoint.
// Refusing does not help, since a refusal costs about as much as an answer.
//
// So in a flood, a node lets in only so many bytes from clients for each round of the
// scheduler. The rest wait in their sockets, and the connections take turns. With cores to
// spare a round takes no time, and this holds nothing up.
//
// A store's writers send it many bytes on few calls, and its handlers pace those. So over
// gRPC it counts frames, and of a call's requests only what follows another call's.

const (
	// roundBytes is for each core, and is about 80 calls.
	roundBytes = 4 << 10
	turnBytes  = roundBytes / 2
	// Until clients together send more than this, nobody waits for a turn, if the node keeps up.
	calmBytesPerSecond, calmBurstBytes = 128 << 10, 32 << 10

	// On a store, a frame counts as anyFrameBytes. One that is for another call than the last
	// starts or wakes a goroutine, and most likely gives the loop work, so it counts as wakeBytes more.
	anyFrameBytes, wakeBytes = 16, turnBytes / 2

	// roundConns are accepted in a round. They may be peers', so they do not wait behind clients that are already in.
	roundConns = 4
)

type turns struct {
	calm  *calm
	round *semaphore.Weighted
}

func newTurns() *turns {
	return &turns{newCalm(), semaphore.NewWeighted(int64(roundBytes * runtime.GOMAXPROCS(0)))}
}

// take follows the reading of up to turnBytes. It holds their share of a round only while it
// waits for a core, and never while it waits for the client. A node that is stopping gives no more
// turns. The caller must then drop what it has read, or the flood would keep the node from stopping.
func (t *turns) take(serving context.Context, bytes int) bool {
	if t.calm.admits(bytes) {
		return true
	}
	if t.round.Acquire(serving, int64(bytes)) != nil {
		return false
	}
	runtime.Gosched()
	t.round.Release(int64(bytes))
	return true
}

// readInTurn is for a client's connection.
func (c *conn) readInTurn(p []byte) (int, error) {
	if c.countsFrames() {
		// Frames are charged once they are read, so those that may have to wait stay in the socket.
		return c.read(p[:min(len(p), c.intake.left+turnBytes)])
	}
	n, err := c.read(p[:min(len(p), turnBytes)])
	if !c.door.turns.take(c.serving, n) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *conn) countsFrames() bool { return c.intake != nil && !c.door.chargesMessages }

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
