// Package certs makes and loads the certificates of a cluster, and says who
// the holder of one is.
//
// Each holder has a directory of three PEM files: the authority to trust, its
// own certificate and its key. The files are read again for every new
// connection, so replacing them needs no restart.
package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	caFile   = "ca.crt"
	certFile = "tls.crt"
	keyFile  = "tls.key"
)

// A Dir is one holder's certificate directory. A nil *Dir means plaintext.
type Dir struct {
	path string

	mu    sync.Mutex
	seen  [][]byte // The files as last read, usable or not.
	cert  tls.Certificate
	roots *x509.CertPool
	until time.Time
}

// Open loads the directory at path. It returns nil for an empty path.
func Open(path string) (*Dir, error) {
	if path == "" {
		return nil, nil
	}
	d := &Dir{path: path}
	if err := d.reloadLocked(); err != nil {
		return nil, fmt.Errorf("load certificates from %s (`rangefeed cert` makes such directories): %w", path, err)
	}
	return d, nil
}

// Files returns the paths of the three files, for libraries that want paths.
func (d *Dir) Files() (ca, cert, key string) {
	return filepath.Join(d.path, caFile), filepath.Join(d.path, certFile), filepath.Join(d.path, keyFile)
}

// Leaf returns the holder's own certificate.
func (d *Dir) Leaf() *x509.Certificate {
	cert, _ := d.current()
	return cert.Leaf
}

// Expiry returns when the holder's certificate stops being accepted, which is sooner if its authority expires first.
func (d *Dir) Expiry() time.Time {
	d.current()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.until
}

// expiry returns when the leaf, which is first in chain, has no way left to a trusted signer. The rest may be in any order.
func expiry(chain [][]byte, trusted []byte) time.Time {
	var all []*x509.Certificate
	for _, der := range chain {
		if cert, err := x509.ParseCertificate(der); err == nil {
			all = append(all, cert)
		}
	}
	// Each round finds the ways that are one certificate longer.
	until := make([]time.Time, len(all))
	for range all {
		for i, cert := range all {
			signer := signerExpiry(cert, trusted)
			for j, other := range all {
				if until[j].After(signer) && cert.CheckSignatureFrom(other) == nil {
					signer = until[j]
				}
			}
			until[i] = slices.MinFunc([]time.Time{cert.NotAfter, signer}, time.Time.Compare)
		}
	}
	if until[0].IsZero() { // Its peers may trust a signer that it does not.
		return slices.MinFunc(all, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	}
	return until[0]
}

// signerExpiry returns the latest end among the trusted authorities that have signed cert, or zero.
func signerExpiry(cert *x509.Certificate, trusted []byte) (signer time.Time) {
	for block, rest := pem.Decode(trusted); block != nil; block, rest = pem.Decode(rest) {
		if ca, err := x509.ParseCertificate(block.Bytes); err == nil && cert.CheckSignatureFrom(ca) == nil && ca.NotAfter.After(signer) {
			signer = ca.NotAfter
		}
	}
	return signer
}

// ClientConfig returns the settings for dialling one connection.
func (d *Dir) ClientConfig() *tls.Config {
	cert, roots := d.current()
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{cert}, RootCAs: roots}
}

// ServerConfig returns the settings for accepting one connection.
func (d *Dir) ServerConfig() *tls.Config {
	cert, roots := d.current()
	return &tls.Config{
		MinVersion:             tls.VersionTLS12,
		Certificates:           []tls.Certificate{cert},
		ClientCAs:              roots,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true, // A ticket would not outlive this config.
	}
}

// PeerConfig returns the settings for a listener that admits only nodes.
func (d *Dir) PeerConfig() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := d.ServerConfig()
		config.VerifyConnection = func(s tls.ConnectionState) error {
			id, err := Identify(s.PeerCertificates[0])
			if err == nil && id.Role != Node {
				return fmt.Errorf("%s is not a node", id)
			}
			return err
		}
		return config, nil
	}}
}

// current returns the newest usable files. Three files cannot be replaced at
// once, so a set that does not fit together is passed over.
func (d *Dir) current() (tls.Certificate, *x509.CertPool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.reloadLocked(); err != nil {
		slog.Warn("keeping the previous certificates", "dir", d.path, "err", err)
	}
	return d.cert, d.roots
}

func (d *Dir) reloadLocked() error {
	var files [][]byte
	for _, name := range []string{caFile, certFile, keyFile} {
		b, err := os.ReadFile(filepath.Join(d.path, name))
		if err != nil {
			return err
		}
		files = append(files, b)
	}
	if slices.EqualFunc(files, d.seen, bytes.Equal) {
		return nil
	}
	d.seen = files
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(files[0]) {
		return fmt.Errorf("%s holds no certificate", caFile)
	}
	cert, err := tls.X509KeyPair(files[1], files[2])
	if err != nil {
		return err
	}
	d.cert, d.roots, d.until = cert, roots, expiry(cert.Certificate, files[0])
	return nil
}
