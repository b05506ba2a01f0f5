package transport

import (
	"io"
	"net"
	"syscall"
)

// readsPerAck is well within a new connection's congestion window, so no sender waits for an ACK.
const readsPerAck = 4

// withFewerAcks returns a reader of conn that has the kernel acknowledge every few reads.
//
// Frames flow one way, so no ACK can ride on a reply, and Linux then answers each read with a
// packet of its own. Those would be half of all the packets between stores.
func withFewerAcks(conn net.Conn) io.Reader {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	return &ackPacer{conn: conn, raw: raw}
}

type ackPacer struct {
	conn  net.Conn
	raw   syscall.RawConn
	reads int
}

func (a *ackPacer) Read(p []byte) (int, error) {
	a.reads++
	// The kernel forgets the setting whenever its timer sends an ACK. A failure costs only packets.
	_ = a.raw.Control(func(fd uintptr) {
		if a.reads%readsPerAck == 0 {
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 1)
		}
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0)
	})
	return a.conn.Read(p)
}
