package webhook

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A forgettable connection passes nothing more to its peer once a firewall has forgotten it.
type forgettable struct {
	net.Conn
	forgotten *atomic.Bool
}

func (c forgettable) Write(b []byte) (int, error) {
	if c.forgotten.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// pipes is a listener whose connections are in memory, so that the clock can be simulated.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, io.EOF
}
func (p pipes) Close() error { close(p); return nil }
func (pipes) Addr() net.Addr { return &net.TCPAddr{} }

func TestAnHTTP2ConnectionThatHasDiedIsReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var http2 http.Protocols
		http2.SetUnencryptedHTTP2(true)
		listener := make(pipes)
		server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), Protocols: &http2, ReadHeaderTimeout: time.Hour}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()

		e, err := newEndpoint("http://endpoint/")
		if err = errors.Join(err, e.setSecret("whsec_AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA")); err != nil {
			t.Fatal(err)
		}
		var latest atomic.Pointer[atomic.Bool]
		transport := e.client.Transport.(*http.Transport)
		transport.Proxy, transport.Protocols = nil, &http2
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			listener <- far
			latest.Store(new(atomic.Bool))
			return forgettable{near, latest.Load()}, nil
		}
		if err := e.post(t.Context(), "first", []byte("{}")); err != nil {
			t.Fatal(err)
		}
		latest.Load().Store(true)
		if err := e.post(t.Context(), "second", []byte("{}")); errors.Is(err, errTooSlow) {
			t.Errorf("the dead connection was taken for a slow endpoint: %v", err)
		}
		if err := e.post(t.Context(), "second", []byte("{}")); err != nil {
			t.Errorf("the next try: %v", err)
		}
	})
}
