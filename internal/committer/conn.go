package committer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/redial"
	"github.com/rangefeed/rangefeed/internal/rpc"
)

const (
	dialTimeout = 10 * time.Second
	bufferBytes = 16 << 10
	// maxReplyBytes is above the largest read that a store answers.
	maxReplyBytes = 256 << 20
)

var (
	errNoCall   = errors.New("the store lacks the commit call")
	errBadReply = errors.New("a reply is not well-formed")
)

// A conn is an upgraded connection to a store.
type conn struct {
	net.Conn
	socket *rpc.Socket // Beneath TLS.
	in     *bufio.Reader
	heard  atomic.Bool // Bytes have come since the last sweep.

	mu         sync.Mutex
	out, spare []byte
	writing    bool // Somebody is taking out to the socket.
	wanted     bool // A link has calls that out had no room for.
}

func (c *conn) close() { _ = c.socket.Close() } // Its reader finds out.

// Read implements io.Reader.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.heard.Store(true)
	}
	return n, err
}

func (c *Client) dial(address string) (_ *conn, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	raw, err := redial.TCP(ctx, address)
	if err != nil {
		return nil, err
	}
	tcp, ok := raw.(*net.TCPConn)
	if !ok {
		return nil, errors.Join(fmt.Errorf("%s is no TCP address", address), raw.Close())
	}
	made := &conn{socket: rpc.NewSocket(tcp)}
	made.Conn, made.in = made.socket, bufio.NewReaderSize(made, bufferBytes)
	stop := context.AfterFunc(ctx, made.close)
	if err = c.upgrade(made, address); !stop() {
		return nil, fmt.Errorf("no answer to a new connection: %w", ctx.Err())
	} else if err != nil {
		made.close()
		return nil, err
	}
	return made, nil
}

func (c *Client) upgrade(made *conn, address string) error {
	if c.cfg.TLS != nil {
		config, err := c.cfg.TLS()
		if err != nil {
			return err
		}
		config.ServerName, _, _ = net.SplitHostPort(address) // It has been dialled.
		config.NextProtos = []string{"http/1.1"}
		made.Conn = tls.Client(made.socket, config)
	}
	_, err := fmt.Fprintf(made.Conn, "POST %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\nContent-Length: 0\r\n\r\n", commitcall.Path, address, commitcall.Protocol)
	if err != nil {
		return err
	}
	const http1 = "HTTP/"
	if first, err := made.in.Peek(len(http1)); err != nil {
		return err
	} else if string(first) != http1 { // A proxy for gRPC alone.
		return errNoCall
	}
	response, err := http.ReadResponse(made.in, nil) //nolint:bodyclose // The connection is either taken over or closed.
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusSwitchingProtocols:
		return nil
	case response.StatusCode == http.StatusServiceUnavailable:
		return httpapi.ReadError(response)
	}
	return errNoCall // If the writer is not allowed in, the older call says so too.
}

// hasRoom reports whether more may be written. If not, a step follows once it may.
func (c *conn) hasRoom() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wanted = len(c.out) >= maxMessageBytes
	return !c.wanted
}

// write is called in a step. The message goes once that has let go of the client's mutex, since on some networks a write takes long.
func (c *Client) write(to *conn, message []byte) {
	c.stats.Messages++
	to.mu.Lock()
	defer to.mu.Unlock()
	if to.out = append(to.out, message...); !to.writing {
		to.writing, c.written = true, append(c.written, to)
	}
}

// drain never waits, unless it may. It leaves the rest to a goroutine once the socket is full.
func (c *Client) drain(to *conn, mayWait bool) {
	for {
		to.mu.Lock()
		message, wanted := to.out, to.wanted
		to.out, to.spare, to.wanted, to.writing = to.spare[:0], message, false, len(message) > 0
		if cap(message) > bufferBytes {
			to.spare = nil
		}
		to.mu.Unlock()
		if len(message) == 0 {
			return
		}
		sent, err := to.socket.TryWrite(to.Conn, message)
		rest := func() {
			if err != nil || to.socket.Flush() != nil {
				to.close()
			} else if wanted {
				c.do(func() {})
			}
		}
		if mayWait {
			rest()
		} else if !sent || wanted || err != nil {
			go func() { // It ends with the connection, at the latest.
				rest()
				c.drain(to, true)
			}()
			return
		}
	}
}

// readReplies has one step take all the replies that have come together.
func (c *Client) readReplies(l *link, from *conn) error {
	type arrival struct {
		id uint64
		Reply
	}
	for {
		var arrived []arrival
		var err error
		for more := true; more; more = err == nil && hasWholeFrame(from.in) {
			var a arrival
			if a.id, a.Reply, err = readReply(from.in); err == nil {
				arrived = append(arrived, a)
			}
		}
		c.do(func() {
			if c.stats.Messages++; len(arrived) > 0 {
				l.silent = false
			}
			for _, a := range arrived {
				c.received(l, a.id, a.Reply)
			}
		})
		if err != nil {
			return err
		}
	}
}

func hasWholeFrame(in *bufio.Reader) bool {
	if in.Buffered() < commitcall.LengthBytes {
		return false
	}
	length, _ := in.Peek(commitcall.LengthBytes)
	return uint32(in.Buffered()-commitcall.LengthBytes) >= binary.BigEndian.Uint32(length)
}

func readReply(in *bufio.Reader) (id uint64, reply Reply, err error) {
	length, err := in.Peek(commitcall.LengthBytes)
	if err != nil {
		return 0, reply, err
	}
	size := binary.BigEndian.Uint32(length)
	if size > maxReplyBytes {
		return 0, reply, errBadReply
	}
	frame := make([]byte, commitcall.LengthBytes+size)
	if _, err := io.ReadFull(in, frame); err != nil {
		return 0, reply, err
	}
	var ok bool
	if id, reply.Outcome, reply.Body, ok = commitcall.SplitFrame[commitcall.Outcome](frame[commitcall.LengthBytes:]); !ok {
		return 0, reply, errBadReply
	}
	return id, reply, nil
}
