package rpc

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// ErrNothingMore ends the reads within [Socket.ReadArrived]. TLS takes it for temporary, so the connection stays usable.
var ErrNothingMore error = syscall.EAGAIN

// A Socket is the lowest layer of a TCP connection, beneath TLS. It is an ordinary connection,
// but for the length of a call it can keep the layers above it from waiting for the network.
//
// Whoever uses ReadArrived must allow only one reader at a time, and likewise for TryWrite and writers.
type Socket struct {
	net.Conn
	raw syscall.RawConn

	polling  bool // ReadArrived is under way.
	readable int  // The bytes that it may still take.
	emptied  bool // It has taken all that had arrived.

	// TLS also writes when it closes, from any goroutine.
	trying  atomic.Bool // TryWrite is under way.
	writing sync.Mutex
	unsent  []byte // What TryWrite could not send.
}

// SocketOf returns the Socket that lies beneath conn, as one does if a node has accepted it or an [HTTPClient]
// has dialled it.
func SocketOf(conn net.Conn) (*Socket, error) {
	switch c := conn.(type) {
	case *Socket:
		return c, nil
	case interface{ NetConn() net.Conn }:
		return SocketOf(c.NetConn())
	}
	return nil, fmt.Errorf("a %T has no Socket beneath it", conn)
}

// NewSocket wraps a TCP connection.
func NewSocket(conn *net.TCPConn) *Socket {
	raw, _ := conn.SyscallConn() // It fails only for a nil connection.
	return &Socket{Conn: conn, raw: raw}
}

// SetOption sets an option of the socket that is a number.
func (s *Socket) SetOption(level, option, value int) (err error) {
	closed := s.raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, option, value) })
	return cmp.Or(closed, err)
}

// AwaitBytes returns once the socket has bytes to read, or has ended. It takes none, and may run beside a reader.
func (s *Socket) AwaitBytes() error {
	woken := false
	return s.raw.Read(func(fd uintptr) bool {
		if woken {
			return true
		}
		woken = true
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return ready > 0 || err != nil
	})
}

// ReadArrived calls read, during which the socket yields up to limit bytes that have
// already arrived, and then ErrNothingMore. It reports whether it has left none behind.
func (s *Socket) ReadArrived(limit int, read func()) (emptied bool) {
	s.polling, s.readable, s.emptied = true, limit, false
	read()
	s.polling = false
	return s.emptied
}

func (s *Socket) Read(p []byte) (int, error) {
	if !s.polling || len(p) == 0 {
		return s.Conn.Read(p)
	}
	if s.emptied || s.readable == 0 {
		return 0, ErrNothingMore
	}
	p = p[:min(len(p), s.readable)]
	n, err := s.tryOnce(syscall.Read, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	s.readable, s.emptied = s.readable-n, n < len(p)
	return n, err
}

// TryWrite writes p to above, which is the socket or a layer over it, without waiting. If it
// reports false, the socket has kept some of the bytes, and sends them at the next Write or Flush.
func (s *Socket) TryWrite(above io.Writer, p []byte) (sent bool, err error) {
	s.trying.Store(true)
	_, err = above.Write(p)
	s.trying.Store(false)
	s.writing.Lock()
	defer s.writing.Unlock()
	return len(s.unsent) == 0, err
}

// Flush sends what TryWrite has left.
func (s *Socket) Flush() (err error) {
	s.writing.Lock()
	unsent := s.unsent
	s.unsent = nil
	s.writing.Unlock()
	if len(unsent) > 0 {
		_, err = s.Conn.Write(unsent)
	}
	return err
}

func (s *Socket) Write(p []byte) (int, error) {
	if !s.trying.Load() {
		if err := s.Flush(); err != nil {
			return 0, err
		}
		return s.Conn.Write(p)
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	n := 0
	if len(s.unsent) == 0 {
		n, _ = s.tryOnce(syscall.Write, p) // Flush will meet the failure again.
	}
	s.unsent = append(s.unsent, p[n:]...)
	return len(p), nil
}

// tryOnce relies on Go's sockets being in non-blocking mode.
func (s *Socket) tryOnce(call func(fd int, p []byte) (int, error), p []byte) (n int, err error) {
	closed := s.raw.Control(func(fd uintptr) { n, err = call(int(fd), p) })
	return max(n, 0), cmp.Or(closed, err)
}
