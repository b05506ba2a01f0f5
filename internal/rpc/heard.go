package rpc

import (
	"context"
	"net"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/redial"
)

// WhenHeard has a connection call heard once it is made, and whenever bytes arrive on it. That tells a
// slow link from a silent peer, which a wait for a whole message cannot. Heard must not block.
func WhenHeard(heard func()) grpc.DialOption { return WhenDialledOrHeard(heard, heard) }

// WhenDialledOrHeard is WhenHeard, but calls dialled in its place each time that the connection is made.
func WhenDialledOrHeard(dialled, heard func()) grpc.DialOption {
	return whenReceiving(func() func([]byte) {
		dialled()
		return func([]byte) { heard() }
	})
}

// WhenAnswering is WhenHeard for a caller that bears a longer silence than lies between two pings. A process
// answers those even if all its work hangs, so heard is called only for bytes that may be those of a call's answer.
func WhenAnswering(heard func()) grpc.DialOption {
	return whenReceiving(func() func([]byte) {
		heard()
		var answers answerDetector
		return func(received []byte) {
			if answers.found(received) {
				heard()
			}
		}
	})
}

// whenReceiving calls dialled for each new connection, and shows its result all bytes that arrive there.
func whenReceiving(dialled func() (receive func([]byte))) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := redial.TCP(ctx, address)
		if err != nil {
			return nil, err
		}
		return &heardConn{conn, dialled()}, nil
	})
}

type heardConn struct {
	net.Conn
	receive func([]byte)
}

func (c *heardConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.receive(p[:n])
	}
	return n, err
}
