//go:build integration

package integration

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
	"github.com/rangefeed/rangefeed/internal/sink/webhook"
)

const webhookSecret = "whsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIz"

// A webhookSystem is an endpoint that follows the manual. It fails the test at a bad signature, a gap, or a repeat that differs.
type webhookSystem struct {
	t           testing.TB
	url, outbox string

	mu      sync.Mutex
	down    bool
	streams map[string]map[string][]json.RawMessage // By path, and then by stream.
}

func startWebhook(t testing.TB) *webhookSystem {
	s := &webhookSystem{t: t, outbox: t.TempDir(), streams: map[string]map[string][]json.RawMessage{}}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *webhookSystem) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil || s.down {
		panic(http.ErrAbortHandler)
	}
	var batch struct {
		Stream      string
		First, Last int
		Events      []json.RawMessage
	}
	verifier, _ := webhooks.NewWebhook(webhookSecret)
	if verifier.Verify(body, r.Header) != nil || json.Unmarshal(body, &batch) != nil {
		s.t.Errorf("a request is not signed JSON: %.200s", body)
	}
	if s.streams[r.URL.Path] == nil {
		s.streams[r.URL.Path] = map[string][]json.RawMessage{}
	}
	have := s.streams[r.URL.Path][batch.Stream]
	if batch.First < 1 || batch.First > len(have)+1 || batch.Last != batch.First+len(batch.Events)-1 {
		s.t.Errorf("events %d to %d follow event %d", batch.First, batch.Last, len(have))
		return
	}
	for i, event := range batch.Events {
		if at := batch.First + i - 1; at == len(have) {
			have = append(have, event)
		} else if string(have[at]) != string(event) {
			s.t.Errorf("event %d was %.200s, and is now %.200s", at+1, have[at], event)
		}
	}
	s.streams[r.URL.Path][batch.Stream] = have
}

func (s *webhookSystem) setDown(down bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.down = down
}

func (s *webhookSystem) Crash() { s.setDown(true) }
func (s *webhookSystem) Start() { s.setDown(false) }

func (s *webhookSystem) flags(name string) []string {
	return []string{"webhook", "--to", s.url + "/" + name, "--secret", webhookSecret, "--outbox", filepath.Join(s.outbox, name)}
}

func (s *webhookSystem) destination(t testing.TB, name string) sink.Destination {
	d, err := webhook.New(webhook.Config{URL: s.url + "/" + name, Secret: webhookSecret, Outbox: filepath.Join(s.outbox, name), Tables: tables.Default("kv")})
	must(t, err)
	return d
}

func (*webhookSystem) unfit() []byte { return nil }

func (*webhookSystem) deadLetters(testing.TB, string, string) []string { return nil }

func (s *webhookSystem) read(t testing.TB, name string) contents {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := newReplay()
	for _, events := range s.streams["/"+name] {
		var checkpoint client.Timestamp
		var sum client.Sum
		for _, raw := range events {
			var e struct {
				Type, Op, Key, Value, Digest string
				TS                           client.Timestamp
				Count                        uint64
				BinaryKey                    []byte `json:"key_base64"`
				BinaryValue                  []byte `json:"value_base64"`
			}
			must(t, json.Unmarshal(raw, &e))
			c := client.Change{TS: e.TS, Key: append(e.BinaryKey, e.Key...), Value: append(e.BinaryValue, e.Value...), Row: e.Type == "row", Delete: e.Op == "delete"}
			switch {
			case e.Type == "checkpoint" && (e.Count != sum.Count || e.Digest != sink.Hex(sum.Digest)), e.Type == "change" && e.TS <= checkpoint:
				t.Fatalf("%.200s follows checkpoint %s, and changes that add up to %+v", raw, checkpoint, sum)
			case e.Type == "checkpoint":
				checkpoint, sum = e.TS, client.Sum{}
				continue
			case e.Type == "change":
				sum = sum.Plus(c.Sum())
			}
			all.add(t, c)
		}
	}
	return all.contents
}

func TestAWebhookRefusesAnOutboxThatWasSetBack(t *testing.T) {
	t.Parallel()
	s, l := startWebhook(t), startLab(t)
	run := func() *process {
		must(t, l.commit(t.Context(), map[string]string{"hook/a": "1"}))
		return l.startSink(t, s, "hook", "--until", l.now(t).String())
	}
	outbox, old := filepath.Join(s.outbox, "hook"), filepath.Join(t.TempDir(), "old")
	run().expectExit(t, 0, "")
	must(t, os.CopyFS(old, os.DirFS(outbox)))
	run().expectExit(t, 0, "")
	must(t, os.RemoveAll(outbox), os.Rename(old, outbox))
	run().expectExit(t, 1, "start a sink with a new --name")
}
