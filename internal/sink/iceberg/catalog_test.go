package iceberg

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// A fakeCatalog has one namespace, under the prefix "p". Real catalogs and readers are in integration/.
type fakeCatalog struct {
	url, root string
	mu        sync.Mutex
	tables    map[string]*loaded
	token     string      // What a request must bear, if anything.
	fails     func() bool // Asked before a request takes effect, and again before it is answered.
}

func startCatalog(t *testing.T) *fakeCatalog {
	c := &fakeCatalog{root: "file://" + t.TempDir(), tables: map[string]*loaded{}, fails: func() bool { return false }}
	server := httptest.NewServer(c)
	t.Cleanup(server.Close)
	c.url = server.URL
	return c
}

func (c *fakeCatalog) change(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

func (c *fakeCatalog) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var answer any = http.StatusServiceUnavailable
	if !c.fails() {
		if result := c.answer(r); !c.fails() {
			answer = result
		}
	}
	w.Header().Set("Content-Type", "application/json")
	if status, failed := answer.(int); failed {
		w.WriteHeader(status)
	}
	_ = json.NewEncoder(w).Encode(answer)
}

// answer returns a body, or else a status.
func (c *fakeCatalog) answer(r *http.Request) any {
	var request struct {
		Name       string
		Schema     schema
		Properties map[string]string
		Updates    []struct {
			Action   string
			Schema   schema
			Snapshot snapshot
			SchemaID int     `json:"schema-id"`
			ID       int64   `json:"snapshot-id"`
			IDs      []int64 `json:"snapshot-ids"`
		}
		Requirements []snapshot
	}
	_ = json.NewDecoder(r.Body).Decode(&request)
	t := c.tables[path.Base(r.URL.Path)]
	switch _, secret, _ := r.BasicAuth(); {
	case r.URL.Path == "/v1/oauth/tokens" && secret == "right":
		return object{"access_token": c.token}
	case c.token != "" && r.Header.Get("Authorization") != "Bearer "+c.token:
		return http.StatusUnauthorized
	case r.URL.Path == "/v1/config", r.URL.Path == "/v1/p/namespaces/a\x1fb":
		return object{"overrides": object{"prefix": "p"}}
	case r.URL.Path == "/v1/p/namespaces/a\x1fb/tables" && c.tables[request.Name] == nil:
		t = &loaded{Config: map[string]string{"s3.access-key-id": request.Name, "s3.secret-access-key": "vended", "s3.region": "here"}}
		m := &t.Metadata
		m.Format, m.Location, m.Properties, m.Schemas, m.LastColumn = 2, c.root+"/"+request.Name, request.Properties, []schema{request.Schema}, len(request.Schema.Fields)
		c.tables[request.Name] = t
	case t == nil:
		return http.StatusNotFound
	case len(request.Updates) > 0 && request.Requirements[1].ID != t.Metadata.CurrentSnapshot:
		return http.StatusConflict
	}
	for _, u := range request.Updates {
		version, _ := versionOf(t.MetadataLocation)
		t.MetadataLocation = fmt.Sprintf("v%d.metadata.json", version+1)
		switch m := &t.Metadata; u.Action {
		case "add-schema":
			m.Schemas = append(m.Schemas, u.Schema)
		case "set-current-schema":
			m.CurrentSchema = u.SchemaID
		case "add-snapshot":
			m.Snapshots, m.LastSequence = append(m.Snapshots, u.Snapshot), u.Snapshot.Sequence
		case "set-snapshot-ref":
			m.CurrentSnapshot = u.ID
		case "remove-snapshots":
			m.Snapshots = slices.DeleteFunc(slices.Clone(m.Snapshots), func(s snapshot) bool { return slices.Contains(u.IDs, s.ID) })
		}
	}
	return t
}

func TestLogsInAndUsesEachTablesOwnKeys(t *testing.T) {
	t.Parallel()
	backend := s3mem.New()
	must(t, backend.CreateBucket("lake"))
	fake := gofakes3.New(backend).Server()
	s3 := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		table, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/lake/")+r.URL.Query().Get("prefix"), "/")
		if got := r.Header.Get("Authorization"); !strings.Contains(got, "Credential="+table+"/") || !strings.Contains(got, "/here/s3/") {
			t.Errorf("%s is signed with %s", r.URL, got)
		}
		fake.ServeHTTP(w, r)
	}))
	t.Cleanup(s3.Close)
	c := startCatalog(t)
	c.change(func() { c.root, c.token = "s3://lake", "token" })
	h := c.hand(t, 0, 1)
	h.d.cfg.S3Endpoint = s3.URL
	for _, h.d.cfg.Credential = range []string{"", "me:wrong"} {
		if err := h.open(); !hasStatus(err, http.StatusUnauthorized) || !isFatal(err) {
			t.Errorf("with the credential %q: %v", h.d.cfg.Credential, err)
		}
	}
	h.d.cfg.Credential = "me:right"
	must(t, h.open(), h.apply(1, put(1, "a", "1")))
	h.d.cfg.Credential, h.d.cfg.Token = "", "token"
	if must(t, h.open()); h.progress.Checkpoint != 1 {
		t.Errorf("the checkpoint is %d", h.progress.Checkpoint)
	}
}
