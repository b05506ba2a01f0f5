package certs

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/redial"
)

// outsideDialTimeout covers the connection and its handshake.
const outsideDialTimeout = 10 * time.Second

// Outside has the PEM files for reaching a server that is not a node, such as a sink's destination.
// A process outlives certificates and authorities, so the files are read again for each connection.
type Outside struct {
	CA        string // The authorities to trust. Empty means the system's.
	Cert, Key string // A client certificate, if any.
}

// Check reports files that cannot be used.
func (o Outside) Check() error {
	cfg, err := o.config()
	if err == nil && o.Cert != "" {
		_, err = cfg.GetClientCertificate(nil)
	}
	return err
}

func (o Outside) authorities() ([]byte, error) {
	if o.CA == "" {
		return nil, nil
	}
	return os.ReadFile(o.CA)
}

func (o Outside) config() (*tls.Config, error) {
	authorities, err := o.authorities()
	if err != nil {
		return nil, err
	}
	return o.trusting(authorities)
}

func (o Outside) trusting(authorities []byte) (*tls.Config, error) {
	cfg := &tls.Config{MinVersion: tls.VersionTLS12}
	if o.CA != "" {
		if cfg.RootCAs = x509.NewCertPool(); !cfg.RootCAs.AppendCertsFromPEM(authorities) {
			return nil, fmt.Errorf("%s holds no PEM certificate", o.CA)
		}
	}
	if o.Cert != "" {
		cfg.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			pair, err := tls.LoadX509KeyPair(o.Cert, o.Key)
			return &pair, err
		}
	}
	return cfg, nil
}

// Dial opens one TLS connection.
func (o Outside) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	cfg, err := o.config()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, outsideDialTimeout)
	defer cancel()
	return redial.TLS(ctx, network, address, cfg)
}

// Transport returns base with these TLS settings. Dial would not serve, since HTTP does not use it behind a proxy.
func (o Outside) Transport(base *http.Transport) http.RoundTripper {
	return &outsideTransport{files: o, base: base}
}

// An outsideTransport makes a new transport whenever the authorities have changed.
type outsideTransport struct {
	files Outside
	base  *http.Transport

	mu          sync.Mutex
	current     *http.Transport
	authorities []byte // Those of current.
}

func (t *outsideTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	current, err := t.renewed()
	if err != nil {
		if req.Body != nil {
			_ = req.Body.Close()
		}
		return nil, err
	}
	return current.RoundTrip(req)
}

func (t *outsideTransport) renewed() (*http.Transport, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	authorities, err := t.files.authorities()
	if err != nil || t.current != nil && bytes.Equal(authorities, t.authorities) {
		return t.current, err
	}
	cfg, err := t.files.trusting(authorities)
	if err != nil {
		return nil, err
	}
	if t.current != nil {
		t.current.CloseIdleConnections()
	}
	t.current, t.authorities = t.base.Clone(), authorities
	t.current.TLSClientConfig = cfg
	return t.current, nil
}
