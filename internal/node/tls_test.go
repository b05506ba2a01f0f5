package node

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/certs/certstest"
)

func startTLS(t testing.TB, limits Limits) (*Node, certstest.Authority) {
	ca := certstest.New(t)
	return start(t, Config{Security: Security{Certs: ca.Path(certs.Node, "n")}, Limits: limits}), ca
}

// trust makes dir trust the authority that other does.
func trust(t *testing.T, dir, other *certs.Dir) {
	to, _, _ := dir.Files()
	from, _, _ := other.Files()
	pem, err := os.ReadFile(from)
	if err == nil {
		err = os.WriteFile(to, pem, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestStrangersAreRefused(t *testing.T) {
	n, ca := startTLS(t, Limits{})
	admin := ca.Dir(certs.Admin, "ada")
	if code, body := get(n, admin, "/healthz"); code != http.StatusOK {
		t.Fatalf("an admin got %d %s", code, body)
	}

	if code, body := get(n, nil, "/healthz"); code != http.StatusBadRequest || !strings.Contains(body, "--certs") {
		t.Errorf("plain HTTP got %d %s", code, body)
	}
	if checkHealth(t.Context(), dial(t, n, nil)) == nil {
		t.Error("plain gRPC was served")
	}

	forged := certstest.New(t).Dir(certs.Admin, "ada")
	trust(t, forged, admin)
	if code, _ := get(n, forged, "/healthz"); code != http.StatusForbidden || checkHealth(t.Context(), dial(t, n, forged)) == nil {
		t.Error("another authority's certificate was served")
	}

	// Go's client withholds a certificate whose authority the server has not named. This one insists.
	insistent := forged.ClientConfig()
	insistent.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &insistent.Certificates[0], nil }
	if resp, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: insistent}}).Get("https://" + n.Addr + "/healthz"); err == nil {
		resp.Body.Close()
		t.Error("another authority's certificate passed the handshake")
	}

	for _, protocols := range [][]string{{"h2"}, {"h2", "other"}, nil} {
		c, err := tls.Dial("tcp", n.Addr, &tls.Config{RootCAs: admin.ClientConfig().RootCAs, NextProtos: protocols})
		if err != nil {
			continue
		}
		_, _ = io.WriteString(c, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n") // The node may have hung up.
		const refusal = "HTTP/1.1 403"
		answer, _ := io.ReadAll(io.LimitReader(c, int64(len(refusal))))
		if c.Close(); len(answer) > 0 && string(answer) != refusal {
			t.Errorf("with %q and no certificate, gRPC's greeting got %q", protocols, answer)
		}
	}

	bare := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: admin.ClientConfig().RootCAs}}}
	if resp, err := bare.Get("https://" + n.Addr + "/healthz"); err == nil {
		if resp.Body.Close(); resp.StatusCode != http.StatusForbidden {
			t.Error("a client without a certificate was served")
		}
	}
}

func TestClientCannotPoseAsANode(t *testing.T) {
	ca := certstest.New(t)
	impostor := start(t, Config{Security: Security{Certs: ca.Path(certs.Writer, "w")}})
	if code, body := get(impostor, ca.Dir(certs.Admin, "ada"), "/healthz"); code != 0 {
		t.Fatalf("got %d %s", code, body)
	}
}

func TestAuthorityIsReplacedWithoutARestart(t *testing.T) {
	n, old := startTLS(t, Limits{})
	path := old.Path(certs.Admin, "ada")
	admin, err := certs.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	left, open := old.Dir(certs.Admin, "bob"), dial(t, n, admin)
	if err := checkHealth(t.Context(), open); err != nil {
		t.Fatal(err)
	}

	next := certstest.New(t)
	for dir, id := range map[string]certs.Identity{n.Security.Certs: {Role: certs.Node, Name: "n"}, path: {Role: certs.Admin, Name: "ada"}} {
		if err := next.Issue(dir, id, time.Hour, "127.0.0.1"); err != nil {
			t.Fatal(err)
		}
	}
	if err := checkHealth(t.Context(), open); err != nil {
		t.Errorf("an open connection broke: %v", err)
	}
	if code, body := get(n, admin, "/healthz"); code != http.StatusOK || checkHealth(t.Context(), dial(t, n, admin)) != nil {
		t.Errorf("the renewed client got %d %s", code, body)
	}
	trust(t, left, admin)
	if code, _ := get(n, left, "/healthz"); code != http.StatusForbidden {
		t.Errorf("a certificate of the old authority got %d", code)
	}
}

func TestConnectionEndsWithItsCertificate(t *testing.T) {
	n, ca := startTLS(t, Limits{})
	path := t.TempDir()
	if err := ca.Issue(path, certs.Identity{Role: certs.Admin, Name: "ada"}, 3*time.Second); err != nil {
		t.Fatal(err)
	}
	dir, _ := certs.Open(path)
	c := hold(t, n, dir)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	context.AfterFunc(ctx, func() { c.Close() })
	if _, err := io.Copy(io.Discard, c); ctx.Err() != nil {
		t.Fatalf("the connection outlived its certificate: %v", err)
	}
}

func BenchmarkEcho(b *testing.B) {
	secure, ca := startTLS(b, Limits{})
	for name, client := range map[string]tikvpb.TikvClient{
		"plain": tikvpb.NewTikvClient(dial(b, start(b, Config{}), nil)),
		"tls":   tikvpb.NewTikvClient(dial(b, secure, ca.Dir(certs.Writer, "w"))),
	} {
		for size, bytes := range map[string]int{"256B": 256, "256KiB": 256 << 10} {
			b.Run(name+"/"+size, func(b *testing.B) {
				req := &kvrpcpb.GetRequest{Key: make([]byte, bytes)}
				for b.Loop() {
					if _, err := client.KvGet(b.Context(), req); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

// A withholding connection never sends more than its first bytes.
type withholding struct {
	net.Conn
	left int
}

func (w *withholding) Write(p []byte) (int, error) {
	n, err := w.Conn.Write(p[:min(len(p), w.left)])
	if w.left -= n; n < len(p) {
		err = io.ErrShortWrite
	}
	return n, err
}

func TestAStrangerCannotMakeANodeKeepAHugeCertificate(t *testing.T) {
	const strangers, mostBytesEach = 100, 128 << 10
	n, ca := startTLS(t, Limits{})
	config := ca.Dir(certs.Admin, "ada").ClientConfig()
	config.ServerName, config.GetClientCertificate = "127.0.0.1", func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &tls.Certificate{Certificate: [][]byte{make([]byte, 255<<10)}, PrivateKey: config.Certificates[0].PrivateKey}, nil
	}
	before := liveHeap()
	for range strangers {
		_ = tls.Client(&withholding{connect(t, n), 250 << 10}, config).Handshake()
	}
	if each := (liveHeap() - before) / strangers; each > mostBytesEach {
		t.Errorf("each stranger has made the node hold %d KiB", each>>10)
	}

	if code, body := get(n, ca.Dir(certs.Consumer, "wide", strings.Repeat("p", 23<<10)), "/healthz"); code != http.StatusOK {
		t.Errorf("one of the largest certificates that can be issued got %d %s", code, body)
	}
	writer := tikvpb.NewTikvClient(dial(t, n, ca.Dir(certs.Writer, "w")))
	if _, err := writer.KvGet(t.Context(), &kvrpcpb.GetRequest{Key: make([]byte, 8<<20)}); err != nil {
		t.Errorf("a large request after the handshake got %v", err)
	}
}
