package certs_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/certs"
)

func TestAChainExpiresWithItsEarliestCertificate(t *testing.T) {
	t.Parallel()
	failOn := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	soon := time.Now().Add(time.Hour).Truncate(time.Second)
	for earliest, name := range []string{"root", "intermediate", "leaf"} {
		var chain [3][]byte
		var signer *x509.Certificate
		var signersKey ed25519.PrivateKey
		for i := range chain {
			public, key, err := ed25519.GenerateKey(nil)
			failOn(err)
			cert := &x509.Certificate{
				SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: fmt.Sprint(i)},
				NotAfter: soon.Add(time.Hour), IsCA: i < 2, BasicConstraintsValid: true,
			}
			if i == earliest {
				cert.NotAfter = soon
			}
			if i == 0 {
				signer, signersKey = cert, key
			}
			der, err := x509.CreateCertificate(rand.Reader, cert, signer, public, signersKey)
			failOn(err)
			chain[i], signer, signersKey = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), cert, key
		}
		key, err := x509.MarshalPKCS8PrivateKey(signersKey)
		failOn(err)
		for order, rest := range map[string][]byte{"in order": chain[1], "with the root first": slices.Concat(chain[0], chain[1])} {
			path := t.TempDir()
			for file, data := range map[string][]byte{
				"ca.crt": chain[0], "tls.crt": slices.Concat(chain[2], rest), "tls.key": pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
			} {
				failOn(os.WriteFile(filepath.Join(path, file), data, 0o600))
			}
			dir, err := certs.Open(path)
			failOn(err)
			if got := dir.Expiry(); !got.Equal(soon) {
				t.Errorf("the %s ends at %s, and a chain %s is said to last until %s", name, soon, order, got)
			}
		}
	}
}
