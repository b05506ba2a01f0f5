package serve_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rangefeed/rangefeed/client"
)

// A narrowConn receives at most 100 kB a second.
type narrowConn struct{ net.Conn }

func (c narrowConn) Read(p []byte) (int, error) {
	time.Sleep(5 * time.Millisecond)
	return c.Conn.Read(p[:min(len(p), 500)])
}

// The client cannot see the bytes of such a connection, and the change needs over twice sixteen silences.
func TestAReaderWithADialerOfItsOwnGetsAChangeThatIsLongForItsLink(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	f := w.start(unsharded)
	from := w.tick()
	until := w.commit(put("doc", strings.Repeat("x", 70_000)))
	narrow := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return narrowConn{conn}, err
	})
	c := w.dial(client.Config{Silence: 20 * time.Millisecond, Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, append(opts, grpc.WithTransportCredentials(insecure.NewCredentials()), narrow)...)
	}}, f)
	for _, err := range w.read(c, client.Options{From: &from, Until: &until}).Changes(testContext(t)) {
		if err != nil {
			t.Fatal(err)
		}
	}
}
