package streamtest

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A narrowConn is never silent for long, but receives only a few kilobytes a second.
type narrowConn struct {
	net.Conn
	*linkClock
}

// A linkClock counts the time that a link has needed, without what a crowded machine adds.
type linkClock struct{ ticks, stalls atomic.Int64 }

const linkTick = 2 * time.Millisecond

func (c narrowConn) Read(p []byte) (int, error) {
	began := time.Now()
	if time.Sleep(linkTick); time.Since(began) > 5*linkTick {
		c.stalls.Add(1)
	}
	c.ticks.Add(1)
	return c.Conn.Read(p[:min(len(p), 8)])
}

// narrowLinkTo returns an address that leads to another, for one connection.
func narrowLinkTo(t *testing.T, address string, clock *linkClock) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Error(err)
		return address
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		near, err := l.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		far, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(near, narrowConn{far, clock}) //nolint:errcheck // The test sees any failure.
		_, _ = io.Copy(far, near)
	}()
	return l.Addr().String()
}

// The timeout is a hundredth of the default, so no silence is borne for over 320 ms.
func TestRowsCrossALinkOnWhichOneAnswerOutlastsTheLongestTimeout(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, publisher.Limits{})
	var at timestamp.TS
	n.do(func() {
		at = n.put(strings.Repeat("k", 4000))
		n.watermarks()
	})
	var clock linkClock
	c := backfill.New(backfill.Config{Directory: n, CallTimeout: 20 * time.Millisecond, Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return dial(narrowLinkTo(t, address, &clock), opts...)
	}})
	defer c.Close()
	if err := c.Rows(n.ctx, backfill.Keys{}, at, func(change.Block) error { return nil }); err != nil {
		t.Errorf("the one row needs about a second, and has not come: %v", err)
	}
	// A stall of the machine is a true silence, after which the answer may be sent once more.
	if took := time.Duration(clock.ticks.Load()) * linkTick; took > time.Duration(3+clock.stalls.Load())*time.Second {
		t.Errorf("the one row needs about a second, and has kept the link busy for %s", took)
	}
}
