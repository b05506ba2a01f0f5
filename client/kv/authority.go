package kv

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"

	"github.com/cespare/xxhash/v2"
	"github.com/tikv/client-go/v2/config"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/rangefeed/rangefeed/internal/agent"
	"github.com/rangefeed/rangefeed/internal/certs"
)

// ownerSource returns what names the client as an owner from now on, or nothing if it has no certificate.
func ownerSource(first *tls.Config) (string, error) {
	if first == nil || first.GetClientCertificate == nil {
		return "", nil
	}
	own, err := first.GetClientCertificate(nil)
	if err != nil {
		return "", err
	}
	leaf, err := x509.ParseCertificate(own.Certificate[0])
	if err != nil {
		return "", err
	}
	id, err := certs.Identify(leaf)
	return agent.OwnerSource(id.Name), err
}

// currentFiles has each handshake read the authorities afresh. Without TLS, first is nil.
func currentFiles(files config.Security, first *tls.Config) grpc.DialOption {
	if first == nil {
		return grpc.EmptyDialOption{}
	}
	return grpc.WithTransportCredentials(rereading{credentials.NewTLS(first), files})
}

type rereading struct {
	credentials.TransportCredentials
	files config.Security
}

// ClientHandshake implements credentials.TransportCredentials.
func (r rereading) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	current, err := r.files.ToTLSConfig()
	if err != nil {
		return nil, nil, fmt.Errorf("load certificates: %w", err)
	}
	return credentials.NewTLS(current).ClientHandshake(ctx, authority, conn)
}

// Clone implements credentials.TransportCredentials.
func (r rereading) Clone() credentials.TransportCredentials {
	return rereading{r.TransportCredentials.Clone(), r.files}
}

// redialIfAuthorityChanged follows a failure. The stock client reads the authorities
// only when it first dials a store, and keeps them through every reconnection.
func (s *stores) redialIfAuthorityChanged(addr string, store *signs) {
	if now := hashOf(s.authority); now != 0 && store.trusted.Swap(now) != now {
		_ = s.CloseAddr(addr) // At worst the next request fails as this one did.
	}
}

// hashOf returns zero for a file that cannot be read.
func hashOf(path string) uint64 {
	if path == "" {
		return 0
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return 0
	}
	return xxhash.Sum64(text)
}
