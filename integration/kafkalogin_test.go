//go:build integration

package integration

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/certs"
)

// An identityProvider signs tokens that the broker checks against its public key.
type identityProvider struct {
	*httptest.Server
	key    *rsa.PrivateKey
	issued atomic.Int64
	down   atomic.Bool
}

// tokenLife is short, so that a test sees a sink outlive several tokens.
const tokenLife = 5 * time.Second

var base64URL = base64.RawURLEncoding.EncodeToString

func startIdentityProvider(t *testing.T) *identityProvider {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	must(t, err)
	p := &identityProvider{key: key}
	p.Server = httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		switch id, secret, _ := r.BasicAuth(); {
		case p.down.Load():
			http.Error(w, "away", http.StatusServiceUnavailable)
		case id != "rangefeed" || secret != "secret" || r.FormValue("grant_type") != "client_credentials" || r.FormValue("scope") != "write read":
			http.Error(w, `{"error":"invalid_client"}`, http.StatusUnauthorized)
		default:
			p.issued.Add(1)
			fmt.Fprintf(w, `{"access_token":%q,"token_type":"Bearer","expires_in":%.0f}`, p.token("kafka", tokenLife), tokenLife.Seconds())
		}
	}))
	t.Cleanup(p.Close)
	return p
}

func (p *identityProvider) token(audience string, life time.Duration) string {
	claims := fmt.Appendf(nil, `{"iss":"tests","sub":"rangefeed","aud":%q,"iat":%d,"exp":%d}`, audience, time.Now().Unix(), time.Now().Add(life).Unix())
	signed := base64URL([]byte(`{"alg":"RS256","kid":"1"}`)) + "." + base64URL(claims)
	digest := sha256.Sum256([]byte(signed))
	signature, _ := rsa.SignPKCS1v15(nil, p.key, crypto.SHA256, digest[:])
	return signed + "." + base64URL(signature)
}

func (p *identityProvider) publicKeys() string {
	return fmt.Sprintf(`{"keys":[{"kty":"RSA","kid":"1","n":%q,"e":%q}]}`, base64URL(p.key.N.Bytes()), base64URL(big.NewInt(int64(p.key.E)).Bytes()))
}

func TestKafkaOverTLSWithEachWayOfLoggingIn(t *testing.T) {
	t.Parallel()
	dir, provider := t.TempDir(), startIdentityProvider(t)
	path := func(name string) string { return filepath.Join(dir, name) }
	write := func(name, text string) string {
		must(t, os.WriteFile(path(name), []byte(text), 0o600))
		return path(name)
	}
	ours, err := certs.NewAuthority(path("ours"), time.Hour)
	must(t, err)
	theirs, err := certs.NewAuthority(path("theirs"), time.Hour)
	must(t, err, ours.Issue(path("broker"), certs.Identity{Role: certs.Node, Name: "broker"}, time.Hour, "127.0.0.1"))
	k := outside.StartSecuredKafka(t, path("broker"), provider.publicKeys())
	l := startLab(t)

	// Each case copies one key, and reads it back through the broker's open listener.
	run := func(name string, story func(t *testing.T, sink func(broker string, flags ...string) *process, copies func(*process))) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sink := func(broker string, flags ...string) *process {
				return l.rangefeed(t, append([]string{"sink", "kafka", "--name", name, "--topic", name, "--prefix", name + "/", fmt.Sprint("--topic-partitions=", topicPartitions),
					"--capture", l.CaptureAddrs()[0], "--brokers", broker, "--tls-ca", path("broker/ca.crt")}, flags...)...)
			}
			story(t, sink, func(s *process) {
				want := map[string]string{name + "/key": rand.Text()}
				must(t, l.commit(t.Context(), want))
				l.waitForAck(t, name, l.now(t), s)
				s.signal(syscall.SIGTERM)
				s.expectExit(t, 0, "")
				sink := l.startSink(t, kafkaSystem{Kafka: k.Kafka}, name, "--until", l.now(t).String()) // Ends what that left open.
				sink.expectExit(t, 0, "")
				sameRows(t, kafkaSystem{Kafka: k.Kafka}.read(t, name).rows, want)
			})
		})
	}
	complains := func(t *testing.T, s *process, words string) {
		t.Helper()
		eventually(t, "the sink says why it cannot go on", func() error {
			if !strings.Contains(s.output(), words) {
				return fmt.Errorf("it says %q", s.output())
			}
			return nil
		})
	}

	run("certificate", func(t *testing.T, sink func(string, ...string) *process, copies func(*process)) {
		without := sink(k.MutualTLSAddr)
		complains(t, without, "remote error: tls:")
		without.kill()
		identity := certs.Identity{Role: certs.Writer, Name: "sink"}
		must(t, theirs.Issue(path("client"), identity, time.Hour))
		s := sink(k.MutualTLSAddr, "--tls-cert", path("client/tls.crt"), "--tls-key", path("client/tls.key"))
		complains(t, s, "remote error: tls:")
		must(t, ours.Issue(path("client"), identity, time.Hour)) // With no restart.
		copies(s)
	})
	run("oauth", func(t *testing.T, sink func(string, ...string) *process, copies func(*process)) {
		ca := write("provider.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw})))
		flags := []string{"--sasl", "oauthbearer", "--oauth-token-url", provider.URL, "--oauth-ca", ca, "--oauth-scope", "write read",
			"--oauth-extensions", "logicalCluster=one", "--oauth-client-id", "rangefeed", "--oauth-client-secret"}
		sink(k.SASLAddr, append(flags, "wrong")...).expectExit(t, 1, "get an OAuth token")
		provider.down.Store(true)
		s := sink(k.SASLAddr, append(flags, "secret")...)
		complains(t, s, "503")
		provider.down.Store(false)
		// The broker closes a connection that is used after its token has expired.
		l.waitForAck(t, "oauth", l.now(t), s)
		before, failures := provider.issued.Load(), strings.Count(s.output(), "the destination failed")
		l.waitForAck(t, "oauth", l.now(t).Add(2*tokenLife), s)
		if provider.issued.Load() == before || strings.Count(s.output(), "the destination failed") > failures {
			t.Error("the sink did not renew its token in its stride")
		}
		copies(s)
	})
	run("tokenfile", func(t *testing.T, sink func(string, ...string) *process, copies func(*process)) {
		sink(k.SASLAddr, "--sasl", "oauthbearer", "--oauth-token-file", write("token", provider.token("another", time.Hour))).expectExit(t, 1, "SASL_AUTHENTICATION_FAILED")
		copies(sink(k.SASLAddr, "--sasl", "oauthbearer", "--oauth-token-file", write("token", provider.token("kafka", time.Hour)+"\n")))
	})
	for _, mechanism := range []string{"plain", "scram-sha-256", "scram-sha-512"} {
		run(mechanism, func(t *testing.T, sink func(string, ...string) *process, copies func(*process)) {
			sink(k.SASLAddr, "--sasl", mechanism, "--sasl-user", "rangefeed", "--sasl-password", "wrong").expectExit(t, 1, "SASL_AUTHENTICATION_FAILED")
			copies(sink(k.SASLAddr, "--sasl", mechanism, "--sasl-user", "rangefeed", "--sasl-password", "secret"))
		})
	}
}
