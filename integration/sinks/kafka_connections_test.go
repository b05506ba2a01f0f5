//go:build integration

package sinks

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/kafka"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// oneSchemaRegistry answers every request with the last schema that it was sent, under the id 7.
func oneSchemaRegistry() http.HandlerFunc {
	var schema atomic.Value
	return func(w http.ResponseWriter, r *http.Request) {
		var posted struct{ Schema string }
		if json.NewDecoder(r.Body).Decode(&posted) == nil {
			schema.Store(posted.Schema)
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"id": 7, "schema": schema.Load()})
	}
}

// A forgetter stands for a firewall. After forget, it drops all that is sent on the connections from before, and closes none.
type forgetter struct{ age, dropped atomic.Int32 }

type forgettable struct {
	net.Conn
	*forgetter
	born int32
}

func (f *forgetter) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	return forgettable{conn, f, f.age.Load()}, err
}

func (c forgettable) Write(b []byte) (int, error) {
	if c.born < c.age.Load() {
		c.dropped.Add(1)
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func TestAKafkaSinkReplacesConnectionsThatHaveDiedInSilence(t *testing.T) {
	t.Parallel()
	k, l := outside.StartKafka(t), startLab(t)
	for _, name := range []string{"brokers", "registry"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(oneSchemaRegistry())
			defer server.Close()
			ways := map[string]*forgetter{"brokers": {}, "registry": {}}
			registry, err := sr.NewClient(sr.URLs(server.URL), sr.HTTPClient(kafka.RegistryClient(&http.Transport{DialContext: ways["registry"].dial})))
			must(t, err)
			d, err := kafka.New(kafka.Config{
				Brokers: []string{k.Addr}, Name: name, Tables: tables.Default(name), Partitions: 1, Debezium: true, Registry: registry,
				TransactionTimeout: 5 * patience, Options: []kgo.Opt{kgo.Dialer(ways["brokers"].dial)},
			})
			must(t, err)
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			running.Go(func() {
				err := sink.Run(ctx, l.feed, d, sink.Config{Name: name, Kind: "kafka", Keys: client.Keys{Prefix: []byte(name)}, Snapshot: true, Log: slog.New(slog.DiscardHandler)})
				if ctx.Err() == nil {
					t.Error("the sink has ended:", err)
				}
			})
			for i := range 2 {
				l.commit(t, fmt.Sprint(name, "/", i), "1")
				eventually(t, func() error {
					if _, err := l.feed.Consumer(t.Context(), name); err != nil { // The sink makes its topic before it takes its name.
						return err
					} else if records := consume(t, k, name); len(records) != i+1 {
						return fmt.Errorf("after commit %d, the topic has %v", i, records)
					}
					return nil
				})
				ways[name].age.Store(1)
			}
			if ways[name].dropped.Load() == 0 {
				t.Error("the sink has used no dead connection")
			}
		})
	}
}

func TestARegistryIsShownACertificateAndAToken(t *testing.T) {
	t.Parallel()
	k, l, serve := outside.StartKafka(t), startLab(t), oneSchemaRegistry()
	registry, cert, key := startGuarded(t, serve)
	run := func(flags ...string) process {
		return l.catchUp(t, append([]string{"kafka", "--brokers", k.Addr, "--topic=loads", "--format=avro", "--schema-registry", registry.URL, "--schema-registry-ca", cert}, flags...)...)
	}
	l.commit(t, "load/1", "1")
	logs := run("--schema-registry-cert", cert, "--schema-registry-key", key).exits(1, "--schema-registry-token").output()
	l.env = []string{"RANGEFEED_SCHEMA_REGISTRY_TOKEN=SECRET"}
	logs += run().exits(1, "--schema-registry-cert").output()
	logs += run("--schema-registry-cert", cert).exits(2, "schema-registry-key").output()
	logs += run("--schema-registry-cert", cert, "--schema-registry-key", key).exits(0, "").output()
	if records := consume(t, k, "loads"); len(records) != 1 || strings.Contains(logs, "SECRET") {
		t.Errorf("the topic has %v, and the sinks said:\n%s", records, logs)
	}
}

// startGuarded serves only those who show a certificate, and the token SECRET.
func startGuarded(t *testing.T, serve http.HandlerFunc) (_ *httptest.Server, cert, key string) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(r.TLS.PeerCertificates) == 0 || r.Header.Get("Authorization") != "Bearer SECRET" {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		serve(w, r)
	}))
	server.TLS = &tls.Config{ClientAuth: tls.RequestClientCert}
	server.StartTLS()
	t.Cleanup(server.Close)

	// The sink shows the server's own certificate, which is also its authority.
	cert, key = filepath.Join(t.TempDir(), "crt"), filepath.Join(t.TempDir(), "key")
	private, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	must(t, err, os.WriteFile(key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600),
		os.WriteFile(cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return server, cert, key
}

func TestAWebhookIsShownACertificateAndAToken(t *testing.T) {
	t.Parallel()
	l, outbox := startLab(t), t.TempDir()
	endpoint, cert, key := startGuarded(t, func(http.ResponseWriter, *http.Request) {})
	run := func(flags ...string) process {
		return l.catchUp(t, append([]string{"webhook", "--name=hook", "--to", endpoint.URL, "--outbox", outbox, "--tls-ca", cert}, flags...)...)
	}
	l.commit(t, "load/1", "1")
	logs := run("--tls-cert", cert, "--tls-key", key).exits(1, "--bearer-token").output()
	l.env = []string{"RANGEFEED_BEARER_TOKEN=SECRET"}
	logs += run().exits(1, "--tls-cert").output()
	logs += run("--tls-cert", cert).exits(2, "--tls-key").output()
	logs += run("--tls-cert", cert, "--tls-key", key).exits(0, "").output()
	if strings.Contains(logs+dumpFiles(t, outbox), "SECRET") {
		t.Errorf("the token is in the outbox, or in this:\n%s", logs)
	}
}
