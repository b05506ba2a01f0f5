package serve_test

import (
	"context"
	"io"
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

// narrowLinkTo returns an address that leads to another, and is narrow on the way back.
func narrowLinkTo(t *testing.T, address string) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go func() {
				defer near.Close()
				far, err := net.Dial("tcp", address)
				if err != nil {
					return
				}
				defer far.Close()
				go io.Copy(near, narrowConn{far}) //nolint:errcheck // The test sees any failure.
				_, _ = io.Copy(far, near)
			}()
		}
	}()
	return l.Addr().String()
}

func TestReadersThatShareANarrowLinkEachGetAChangeThatIsLongForIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	address, from := narrowLinkTo(t, w.start(unsharded).addr), w.tick()
	until := w.commit(put("doc", strings.Repeat("x", 70_000)))
	c := w.dial(client.Config{Addresses: []string{address}, Route: client.RouteListed, Silence: 20 * time.Millisecond})
	o := client.Options{From: &from, Until: &until}
	for _, r := range []*client.Reader{w.read(c, o), w.read(c, o)} {
		for _, err := range r.Changes(testContext(t)) {
			if err != nil {
				t.Fatal(err)
			}
		}
	}
}
