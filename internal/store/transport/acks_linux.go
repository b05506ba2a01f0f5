package transport

import (
	"golang.org/x/sys/unix"

	"github.com/rangefeed/rangefeed/internal/rpc"
)

// readsPerAck is well within a new connection's congestion window, so no sender waits for an ACK.
const readsPerAck = 4

// paceAcks follows a socket's nth read, and has the kernel acknowledge only every few.
//
// Frames flow one way, so no ACK can ride on a reply, and Linux then answers each read with a
// packet of its own. Those would be half of all the packets between stores.
func paceAcks(socket *rpc.Socket, n int) {
	// The kernel forgets the setting whenever its timer sends an ACK. A failure costs only packets.
	if n%readsPerAck == 0 {
		_ = socket.SetOption(unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
	}
	_ = socket.SetOption(unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
}
