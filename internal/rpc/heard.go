package rpc

import (
	"context"
	"net"

	"google.golang.org/grpc"
)

// WhenHeard has a connection call heard once it is made, and whenever bytes arrive on it. That tells a
// slow link from a silent peer, which a wait for a whole message cannot. Heard must not block.
func WhenHeard(heard func()) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		heard()
		return heardConn{conn, heard}, nil
	})
}

type heardConn struct {
	net.Conn
	heard func()
}

func (c heardConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.heard()
	}
	return n, err
}
