package streamtest

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A narrowConn is never silent for long, but receives only a few kilobytes a second.
type narrowConn struct{ net.Conn }

func (c narrowConn) Read(p []byte) (int, error) {
	time.Sleep(2 * time.Millisecond)
	return c.Conn.Read(p[:min(len(p), 8)])
}

// The timeout is a hundredth of the default, so no call is given over 320 ms.
func TestRowsCrossALinkOnWhichOneAnswerOutlastsTheLongestTimeout(t *testing.T) {
	if knownbug.Expected(t, "A snapshot never passes a value that needs over 32 s to cross from its store to the capture node") {
		return
	}
	n := newNetwork(t, 1, publisher.Limits{})
	var at timestamp.TS
	n.do(func() {
		at = n.put(strings.Repeat("k", 4000))
		n.watermarks()
	})
	narrow := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return narrowConn{conn}, err
	})
	c := backfill.New(backfill.Config{Directory: n, CallTimeout: 20 * time.Millisecond, Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return dial(address, append(opts, narrow)...)
	}})
	defer c.Close()
	ctx, cancel := context.WithTimeout(n.ctx, 5*time.Second)
	defer cancel()
	if err := c.Rows(ctx, backfill.Keys{}, at, func(change.Block) error { return nil }); err != nil {
		t.Errorf("the one row needs about a second, and has not come: %v", err)
	}
}
