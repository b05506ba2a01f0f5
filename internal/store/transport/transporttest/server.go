// Package transporttest lets a test stand in for a store's peer.
package transporttest

import (
	"net"
	"net/http"
	"net/http/httptest"

	"github.com/rangefeed/rangefeed/internal/rpc"
)

// NewServer is [httptest.NewServer] with an [rpc.Socket] beneath each connection, as a node has.
func NewServer(handler http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Listener = listener{server.Listener}
	server.Start()
	return server
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return rpc.NewSocket(conn.(*net.TCPConn)), nil
}
