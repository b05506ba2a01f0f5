package transport

import (
	"net"

	"github.com/rangefeed/rangefeed/internal/rpc"
)

const (
	// guestBufferBytes is what a guest's connection holds unless a larger frame is arriving.
	guestBufferBytes = 16 << 10
	// Guests may be many. These bound the time that the loop spends on them in one poll, and the rest are left to their goroutines.
	maxMutedWithGuests, maxPolledGuestFrames = 256, 1024
)

// A Guest takes the frames of a connection that is not a peer's. They are read as peers' are, by a goroutine or by the loop,
// but are not queued for the loop and get no receipts. No two calls of its methods overlap.
type Guest interface {
	// Take must not keep the frame, which lacks its length. If it is called on the loop, it must not wait.
	Take(frame []byte, onLoop bool) error
	// EndRead follows the frames that have come together. It gets the error that has ended them, if any, and the size of the
	// frame that has begun to arrive, or zero. Memory is taken for that frame only if EndRead returns nil.
	EndRead(awaitedBytes int, err error) error
}

// Entertain reads a guest's frames until the connection or the guest fails.
func (rc *Receiver) Entertain(conn net.Conn, socket *rpc.Socket, guest Guest) {
	rc.readForever(&inlet{conn: conn, socket: socket, guest: guest})
}

func (in *inlet) bufferBytes() int {
	if in.guest != nil {
		return guestBufferBytes
	}
	return bufferBytes
}

func (in *inlet) takeFrom(onLoop bool) func([]byte) (func(), error) {
	return func(frame []byte) (func(), error) { return nil, in.guest.Take(frame, onLoop) }
}
