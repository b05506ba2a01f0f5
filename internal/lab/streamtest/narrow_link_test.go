package streamtest

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A narrowConn is never silent for long, but receives only a few kilobytes a second.
type narrowConn struct{ net.Conn }

func (c narrowConn) Read(p []byte) (int, error) {
	time.Sleep(2 * time.Millisecond)
	return c.Conn.Read(p[:min(len(p), 8)])
}

// narrowLinkTo returns an address that leads to another, for one connection.
func narrowLinkTo(t *testing.T, address string) string {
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
		go io.Copy(near, narrowConn{far}) //nolint:errcheck // The test sees any failure.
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
	c := backfill.New(backfill.Config{Directory: n, CallTimeout: 20 * time.Millisecond, Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return dial(narrowLinkTo(t, address), opts...)
	}})
	defer c.Close()
	if err := c.Rows(n.ctx, backfill.Keys{}, at, func(change.Block) error { return nil }); err != nil {
		t.Errorf("the one row needs about a second, and has not come: %v", err)
	}
}
