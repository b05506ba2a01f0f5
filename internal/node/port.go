package node

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// greetingTimeout is how long a new connection may take to say what it wants.
	greetingTimeout = 10 * time.Second
	acceptRetry     = 100 * time.Millisecond

	// http2Greeting begins every HTTP/2 connection and no HTTP/1.1 one.
	http2Greeting = "PRI "
)

// accept passes each connection to the server for its protocol, until the
// listener is closed.
func (n *Node) accept(ctx context.Context, toGRPC, toHTTP *handoff) {
	var greeters sync.WaitGroup
	defer greeters.Wait()
	for {
		raw, err := n.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // Out of file descriptors, most likely.
			n.Log.Warn("cannot accept a connection", "err", err)
			time.Sleep(acceptRetry)
			continue
		}
		greeters.Go(func() {
			defer context.AfterFunc(ctx, func() { raw.Close() })()
			switch c, err := greet(raw); {
			case err != nil:
				raw.Close()
			case string(c.unread) == http2Greeting:
				toGRPC.pass(c)
			default:
				toHTTP.pass(c)
			}
		})
	}
}

func greet(raw net.Conn) (*conn, error) {
	c := &conn{Conn: raw, unread: make([]byte, len(http2Greeting))}
	if err := raw.SetDeadline(time.Now().Add(greetingTimeout)); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(c.Conn, c.unread); err != nil {
		return nil, err
	}
	return c, raw.SetDeadline(time.Time{})
}

// A conn is a connection whose first bytes were read to learn its protocol.
type conn struct {
	net.Conn
	unread []byte
}

func (c *conn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// A handoff is a listener that accepts what it is passed.
type handoff struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newHandoff(addr net.Addr) *handoff {
	return &handoff{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (h *handoff) pass(c net.Conn) {
	select {
	case h.conns <- c:
	case <-h.closed:
		c.Close()
	}
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handoff) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}

func (h *handoff) Addr() net.Addr { return h.addr }
