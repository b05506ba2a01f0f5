package quorum

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

type fakeConn struct {
	net.Conn
	from   net.IP
	closed bool
}

func (c *fakeConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.from} }

func (c *fakeConn) Close() error {
	c.closed = true
	return nil
}

func TestAFloodAtThePeerPortDisplacesOnlyItself(t *testing.T) {
	var p porter
	arrive := func(host byte, states ...http.ConnState) *fakeConn {
		c := &fakeConn{from: net.IPv4(10, 0, 0, host)}
		for _, state := range append([]http.ConnState{http.StateNew}, states...) {
			p.connState(c, state)
		}
		return c
	}
	greeting, streaming, besideTheFlood := arrive(1), arrive(1, http.StateActive), arrive(9, http.StateActive, http.StateIdle)
	var flood []*fakeConn
	for range 10 * maxStrangers {
		flood = append(flood, arrive(9))
	}
	if besideTheFlood.closed {
		t.Error("silent strangers displaced a caller on their own host")
	}
	for range 10 * maxCallers {
		flood = append(flood, arrive(9, http.StateActive))
	}
	open := 0
	for _, c := range flood {
		if !c.closed {
			open++
		}
	}
	if open > maxStrangers+maxCallers || greeting.closed || streaming.closed {
		t.Errorf("the flood holds %d connections, and a peer's are %+v and %+v", open, greeting, streaming)
	}
}

// The strangers hold their connections, and open another for each that is closed.
func TestANodeRestartsWhileStrangersCrowdAPeersPort(t *testing.T) {
	t.Parallel()
	nodes := startThree(t)
	restarted, crowded := nodes[0], nodes[1]
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	connect := func() (net.Conn, error) { return dialer.DialContext(t.Context(), "tcp", crowded.self) }
	if c, err := connect(); errors.Is(err, syscall.EADDRNOTAVAIL) {
		dialer.LocalAddr = nil // This system has one loopback address.
	} else {
		check(t, err)
		c.Close()
	}
	var strangers sync.WaitGroup
	t.Cleanup(strangers.Wait)
	var dropped atomic.Int64
	for range 2 * maxStrangers {
		strangers.Go(func() {
			for sleep.For(t.Context(), 100*time.Millisecond) {
				if c, err := connect(); err == nil {
					stop := context.AfterFunc(t.Context(), func() { c.Close() })
					_, _ = io.Copy(io.Discard, c) // It ends when either side closes.
					dropped.Add(1)
					stop()
					c.Close()
				}
			}
		})
	}
	for ctx := bounded(t); dropped.Load() < maxStrangers; {
		if !sleep.For(ctx, retryPause) {
			t.Fatal("no stranger is ever dropped")
		}
	}
	stopAll(restarted, nodes[2])
	startAll(restarted, nodes[2])
	crowded.writeHold()
}
