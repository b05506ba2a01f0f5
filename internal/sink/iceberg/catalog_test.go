package iceberg

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/rangefeed/rangefeed/client"
)

// A fakeCatalog has one namespace, under the prefix "p". Real catalogs and readers are in integration/.
type fakeCatalog struct {
	url, root string
	mu        sync.Mutex
	tables    map[string]*loaded
	token     string      // What a request must bear, if anything.
	fails     func() bool // Asked before a request takes effect, and again before it is answered.
	keepsGaps bool        // Whether it leaves the history uncut when a snapshot is removed, as SeaweedFS does.
	// beforeExpiry is called with the lock held, before an update that removes a snapshot.
	beforeExpiry func(t *loaded, id int64)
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
		Location   string
		Staged     bool `json:"stage-create"`
		Schema     schema
		Properties map[string]string
		Updates    []struct {
			Action   string
			Schema   schema
			Snapshot snapshot
			SchemaID int     `json:"schema-id"`
			ID       int64   `json:"snapshot-id"`
			IDs      []int64 `json:"snapshot-ids"`
			Ref      string  `json:"ref-name"`
			Type     string
			Updates  map[string]string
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
	case request.Staged, request.Name != "" && request.Location == "" && c.root == "": // As in some hosted catalogs.
		return http.StatusBadRequest
	case r.URL.Path == "/v1/p/namespaces/a\x1fb/tables" && c.tables[request.Name] == nil:
		t = &loaded{Config: map[string]string{"s3.access-key-id": request.Name, "s3.secret-access-key": "vended", "s3.region": "here"}}
		m := &t.Metadata
		m.Format, m.Location, m.Properties, m.Schemas, m.LastColumn = 2, cmp.Or(request.Location, c.root+"/"+request.Name), request.Properties, []schema{request.Schema}, len(request.Schema.Fields)
		m.UUID, m.Refs = rand.Text(), map[string]ref{}
		c.tables[request.Name] = t
		store(t)
	case t == nil:
		return http.StatusNotFound
	case len(request.Updates) > 0 && request.Requirements[1].ID != t.Metadata.CurrentSnapshot:
		return http.StatusConflict
	}
	for _, u := range request.Updates {
		if len(u.IDs) > 1 { // As in Iceberg 1.8.
			return http.StatusInternalServerError
		} else if len(u.IDs) == 1 && c.beforeExpiry != nil {
			c.beforeExpiry(t, u.IDs[0])
		}
	}
	for _, u := range request.Updates {
		switch m := &t.Metadata; u.Action {
		case "add-schema":
			m.Schemas = append(m.Schemas, u.Schema)
		case "set-current-schema":
			m.CurrentSchema = u.SchemaID
		case "set-properties":
			maps.Copy(m.Properties, u.Updates)
		case "add-snapshot":
			m.Snapshots, m.LastSequence = append(m.Snapshots, u.Snapshot), u.Snapshot.Sequence
		case "set-snapshot-ref":
			if m.Refs[u.Ref] = (ref{Snapshot: u.ID, Type: u.Type}); u.Ref == mainBranch {
				m.CurrentSnapshot, m.SnapshotLog = u.ID, append(m.SnapshotLog, logEntry{u.ID})
			}
		case "remove-snapshots":
			m.Snapshots = slices.DeleteFunc(m.Snapshots, func(s snapshot) bool { return s.ID == u.IDs[0] })
			maps.DeleteFunc(m.Refs, func(_ string, r ref) bool { return r.Snapshot == u.IDs[0] })
			if at := slices.Index(m.SnapshotLog, logEntry{u.IDs[0]}); at >= 0 && c.keepsGaps {
				m.SnapshotLog = slices.Delete(m.SnapshotLog, at, at+1)
			} else {
				m.SnapshotLog = m.SnapshotLog[at+1:]
			}
		}
	}
	if len(request.Updates) > 0 {
		store(t)
	}
	return t
}

// store gives a table its next metadata file, which it writes only in a directory.
func store(t *loaded) {
	m, version := &t.Metadata, 0
	if t.MetadataLocation != "" {
		_, _ = fmt.Sscanf(path.Base(t.MetadataLocation), "%d-", &version)
		m.MetadataLog = append(m.MetadataLog[max(0, len(m.MetadataLog)-4):], earlierFile{t.MetadataLocation})
	}
	t.MetadataLocation, m.LastUpdatedMs = fmt.Sprintf("%s/metadata/%05d-%s.metadata.json", m.Location, version+1, rand.Text()), time.Now().UnixMilli()
	if file, local := strings.CutPrefix(t.MetadataLocation, "file://"); local {
		data, _ := json.Marshal(m)
		_, _ = os.MkdirAll(path.Dir(file), 0o700), os.WriteFile(file, data, 0o600) // A test that needs the file fails without it.
	}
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

func TestACatalogThatChoosesNoLocationIsGivenOne(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	root := c.root
	c.change(func() { c.root = "" })
	h := c.hand(t, 0, 1)
	if err := h.open(); !isFatal(err) || !strings.Contains(err.Error(), "--location") {
		t.Fatalf("got %v", err)
	}
	h.d.cfg.Location = root + "/"
	must(t, h.open(), h.apply(1, put(1, "a", "1")))
	if got := c.table().Metadata.Location; got != root+"/a.b/kv" {
		t.Errorf("the table is at %s", got)
	}
	expect(t, c.table().current(), map[string]string{"a": "1"})
}

func TestRefusalThatLastsEndsASinkThatHasWorked(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	h := c.hand(t, 0, 1)
	for n := range client.Timestamp(2) { // A commit ends the first spell.
		c.change(func() { c.token = "" })
		must(t, h.open(), h.apply(n+1, put(n+1, "a", "1")))
		c.change(func() { c.token = "renewed" })
		if err := h.open(); err == nil || isFatal(err) {
			t.Fatalf("the first refusal gives %v", err)
		}
		h.d.refusedSince.Store(new(time.Now().Add(-h.d.limits.refusals)))
		if err := h.open(); !isFatal(err) || !strings.Contains(err.Error(), "renew") {
			t.Fatalf("one that has lasted gives %v", err)
		}
	}
}
