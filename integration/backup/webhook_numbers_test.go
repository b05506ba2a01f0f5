package backup

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestAWebhookUsesNoNumberAgainAfterARestore(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	last, applied := map[string]uint64{}, map[string]int{}
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var request struct {
			Stream string
			First  uint64
			Events []struct{ Key string }
		}
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			t.Error(err)
		}
		mu.Lock()
		defer mu.Unlock()
		for i, event := range request.Events {
			if number := request.First + uint64(i); number > last[request.Stream] {
				last[request.Stream] = number
				applied[event.Key]++
			}
		}
	}))
	defer endpoint.Close()
	post := func(from *site, outbox string, more ...string) {
		from.begin(append([]string{"sink", "webhook", "--name", "hook", "--to", endpoint.URL, "--outbox", outbox, "--until", from.now().String()}, more...)...).succeeds()
	}
	s, dir, outbox, older := start(t, cluster.Config{}), t.TempDir(), t.TempDir(), t.TempDir()
	s.begin("backup", "--to", dir).succeeds()
	post(s, outbox)
	must(t, os.CopyFS(older, os.DirFS(outbox)))
	s.logUpToNow("log", dir).succeeds()
	s.begin("kv", "put", "lost/1", "1", "lost/2", "1").succeeds()
	post(s, outbox)
	s.Stop()

	r := start(t, cluster.Config{})
	loss := r.begin("restore", "--from", dir, "--json").succeeds().Losses[0]
	for _, key := range []string{"new/1", "new/2"} {
		r.begin("kv", "put", key, "1").succeeds()
		post(r, older, "--accept-loss", loss.ID)
	}
	mu.Lock()
	defer mu.Unlock()
	if applied["new/1"] != 1 || applied["new/2"] != 1 || len(last) != 2 {
		t.Errorf("the endpoint has applied %v from the streams %v, want each new key once, and two streams", applied, last)
	}
}
