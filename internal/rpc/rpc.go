// Package rpc holds what both ends of a connection must agree on: limits,
// keepalives, the codec and TLS. Nodes and client libraries dial through it.
package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/redial"
)

// MaxMessageBytes is the largest gRPC message that either end accepts.
const MaxMessageBytes = 256 << 20

// WriteBufferBytes go to the kernel at a time, which is what limits a replay. A server
// writes fewer only when it has nothing more that it may send, and then gives up the buffer.
const WriteBufferBytes = 128 << 10

const (
	// A receiver that stops reading buffers one window for each stream. A
	// larger message still passes, because gRPC widens the window for it.
	streamWindowBytes = 2 << 20
	connWindowBytes   = 16 << 20

	// A silent peer is pinged, and dropped if that goes unanswered. Ten seconds
	// is the least that gRPC allows a client, and what TiKV's clients use.
	pingAfter   = 10 * time.Second
	pingTimeout = 5 * time.Second

	connectTimeout    = 3 * time.Second
	maxReconnectDelay = 500 * time.Millisecond
)

// ServerOptions returns the server's half of the agreement.
func ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.WriteBufferSize(WriteBufferBytes),
		grpc.InitialWindowSize(streamWindowBytes),
		grpc.InitialConnWindowSize(connWindowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingAfter, Timeout: 2 * pingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
}

// Dial returns a connection to addr that is made on first use and remade soon
// after every failure. With a nil dir it is plaintext.
func Dial(addr string, dir *certs.Dir, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
	creds := insecure.NewCredentials()
	if dir != nil {
		creds = reloadingTLS{credentials.NewTLS(nil), dir}
	}
	return grpc.NewClient("passthrough:///"+addr, append([]grpc.DialOption{
		grpc.WithTransportCredentials(creds),
		grpc.WithNoProxy(),
		grpc.WithContextDialer(redial.TCP),
		grpc.WithUserAgent("rangefeed"),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
		grpc.WithInitialWindowSize(streamWindowBytes),
		grpc.WithInitialConnWindowSize(connWindowBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingAfter, Timeout: pingTimeout, PermitWithoutStream: true}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxReconnectDelay},
			MinConnectTimeout: connectTimeout,
		}),
	}, opts...)...)
}

// reloadingTLS shakes hands with the certificates that are on disk now.
type reloadingTLS struct {
	credentials.TransportCredentials
	dir *certs.Dir
}

func (r reloadingTLS) ClientHandshake(ctx context.Context, authority string, c net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(r.dir.ClientConfig()).ClientHandshake(ctx, authority, c)
}

func (r reloadingTLS) Clone() credentials.TransportCredentials { return r }

// HTTPClient returns a client for the URLs that BaseURL begins. It bounds
// connecting only; a request's context bounds the rest.
func HTTPClient(dir *certs.Dir) *http.Client {
	t := &http.Transport{DialContext: dialSocket, MaxIdleConnsPerHost: 8, IdleConnTimeout: time.Minute}
	if dir != nil {
		t.DialTLSContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			socket, err := dialSocket(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			config := dir.ClientConfig()
			config.ServerName, _, _ = net.SplitHostPort(addr) // It has just been dialled.
			secure := tls.Client(socket, config)
			if err := secure.HandshakeContext(ctx); err != nil {
				_ = socket.Close()
				return nil, err
			}
			return secure, nil
		}
	}
	return &http.Client{Transport: t}
}

func dialSocket(ctx context.Context, network, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := redial.Dial(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return NewSocket(conn.(*net.TCPConn)), nil
}

// BaseURL returns the URL of the node at addr, without a final slash.
func BaseURL(addr string, dir *certs.Dir) string {
	if dir != nil {
		return "https://" + addr
	}
	return "http://" + addr
}
