package certs

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"time"
)

const (
	caKeyFile = "ca.key"

	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 24 * time.Hour

	// MaxHandshakeBytes is the most that a node reads of a caller's handshake, and maxCertBytes leaves room for the rest of that.
	MaxHandshakeBytes, maxCertBytes = 32 << 10, 24 << 10
)

// An Authority signs a cluster's certificates. Its directory holds ca.crt and
// ca.key, and belongs on no node.
type Authority struct {
	cert *x509.Certificate
	key  crypto.PrivateKey
	// trusted is all of ca.crt: the authority's own certificate, then any
	// others that holders should trust during a change of authority.
	trusted []byte
}

// NewAuthority creates an authority in dir, unless there is one.
func NewAuthority(dir string, validFor time.Duration) (*Authority, error) {
	if _, err := os.Stat(filepath.Join(dir, caKeyFile)); err == nil {
		return nil, fmt.Errorf("%s already holds an authority: replacing it would lock out every holder, so choose another directory", dir)
	}
	cert, key, err := sign(nil, validFor, &x509.Certificate{
		Subject:               pkix.Name{CommonName: "rangefeed-ca-" + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	})
	if err != nil {
		return nil, err
	}
	if err := errors.Join(replace(dir, caFile, cert), replace(dir, caKeyFile, key)); err != nil {
		return nil, err
	}
	return OpenAuthority(dir)
}

// OpenAuthority loads the authority in dir.
func OpenAuthority(dir string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, caFile), filepath.Join(dir, caKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load the authority (`rangefeed cert ca` makes one): %w", err)
	}
	trusted, err := os.ReadFile(filepath.Join(dir, caFile))
	return &Authority{cert: pair.Leaf, key: pair.PrivateKey, trusted: trusted}, err
}

// Expiry returns when the authority expires, and with it every certificate that it has signed.
func (a *Authority) Expiry() time.Time { return a.cert.NotAfter }

// Issue writes a holder's directory, replacing the files that are there. A
// node's hosts are the names and IP addresses by which it is dialled.
func (a *Authority) Issue(dir string, id Identity, validFor time.Duration, hosts ...string) error {
	if err := id.Validate(); err != nil {
		return err
	}
	if time.Now().After(a.Expiry()) {
		return fmt.Errorf("the authority expired at %s, so nobody would accept this certificate: make a new one in another directory, "+
			"renew every certificate from that, and restart the nodes and writers", a.Expiry().Format(time.RFC3339))
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.Name, OrganizationalUnit: []string{"rangefeed " + string(id.Role)}},
		URIs:        []*url.URL{id.uri()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	// Only a node may be a server, or any client could pose as one.
	if id.Role == Node {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	cert, key, err := sign(a, validFor, template)
	if err != nil {
		return err
	}
	return errors.Join(replace(dir, caFile, a.trusted), replace(dir, keyFile, key), replace(dir, certFile, cert))
}

// sign makes a key and its certificate, in PEM. A nil authority means self-signed.
func sign(a *Authority, validFor time.Duration, template *x509.Certificate) (certPEM, keyPEM []byte, err error) {
	// P-256 in PKCS #8 is what the TiKV clients for Go, Python and Java all read.
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if a == nil {
		a = &Authority{cert: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(validFor)
	cert, err := x509.CreateCertificate(rand.Reader, template, a.cert, key.Public(), a.key)
	if err != nil {
		return nil, nil, err
	}
	if len(cert) > maxCertBytes {
		return nil, nil, fmt.Errorf("the certificate would have %d bytes, and may have %d: give it fewer prefixes or hosts", len(cert), maxCertBytes)
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

// replace writes a private file so that a running node never reads half of it.
func replace(dir, name string, data []byte) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, name)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), filepath.Join(dir, name))
}
