package rpc

import (
	"context"
	"net"

	"google.golang.org/grpc"
)

// WhenHeard has a connection call heard once it is made, and whenever bytes arrive on it. That tells a
// slow link from a silent peer, which a wait for a whole message cannot. Heard must not block.
func WhenHeard(heard func()) grpc.DialOption { return whenHeard(1, heard, heard) }

// WhenDialledOrHeard is WhenHeard, but calls dialled in its place each time that the connection is made.
func WhenDialledOrHeard(dialled, heard func()) grpc.DialOption { return whenHeard(1, dialled, heard) }

// WhenAnswering is WhenHeard for a caller that bears a longer silence than lies between two pings. A process
// answers those even if all its work hangs, so heard is called only for as many bytes as they need minutes to bring.
func WhenAnswering(heard func()) grpc.DialOption {
	const stepBytes = 512
	return whenHeard(stepBytes, heard, heard)
}

func whenHeard(stepBytes int, dialled, heard func()) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		dialled()
		return &heardConn{Conn: conn, heard: heard, stepBytes: stepBytes}, nil
	})
}

type heardConn struct {
	net.Conn
	heard             func()
	stepBytes, untold int
}

func (c *heardConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.untold += n; c.untold >= c.stepBytes {
		c.untold = 0
		c.heard()
	}
	return n, err
}
