//go:build integration

package iceberg

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/iceberg"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// commitOnce connects and makes one commit, which has the table kv whole and empty.
func commitOnce(t *testing.T, c *outside.Iceberg, namespace string, through http.RoundTripper, edits ...func(*iceberg.Config)) error {
	cfg := iceberg.Config{
		Catalog: c.Catalog, Prefix: outside.TableBucket, SigV4: "s3", S3Endpoint: c.S3, Namespace: namespace, Tables: tables.Default("kv"),
		Retain: iceberg.DefaultRetain, MaxSnapshots: 2, Transport: through, NoTags: c.IsOld(),
	}
	for _, edit := range edits {
		edit(&cfg)
	}
	d, err := iceberg.New(cfg)
	must(t, err)
	w, p, err := d.Open(t.Context(), sink.Session{Name: "once", Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil }})
	if err != nil {
		return err
	}
	defer w.Close()
	return w.Commit(t.Context(), sink.Progress{Version: sink.ProgressVersion, Schema: d.Needs().Schema, Since: map[string]client.Timestamp{"kv": 0}, Checkpoint: p.Checkpoint + 1})
}

// commitOrStop tries again as a sink does, and returns the error that would end one.
func commitOrStop(t *testing.T, c *outside.Iceberg, namespace string, edits ...func(*iceberg.Config)) error {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if err := commitOnce(t, c, namespace, nil, edits...); err == nil || reflect.TypeOf(err) == reflect.TypeOf(sink.Fatal(err)) {
			return err
		} else if time.Now().After(deadline) {
			t.Fatal("the sink tries for ever: ", err)
		}
	}
}

func TestSeaweedFS(t *testing.T) {
	t.Parallel()
	seaweedStories(t, outside.StartIceberg(t))
}

func TestOldSeaweedFS(t *testing.T) {
	t.Parallel()
	c := outside.StartOldIceberg(t)
	seaweedStories(t, c)
	t.Run("HasLeftANamespaceHalfMade", func(t *testing.T) { halfMadeNamespace(t, c) }) // The current release finishes it.
	t.Run("IsRefusedUntilItIsUpgraded", func(t *testing.T) { refusedRelease(t, c) })
}

// refusedRelease follows both pieces of the error's advice, for a new sink and for one that has tables.
func refusedRelease(t *testing.T, c *outside.Iceberg) {
	asDefault := func(cfg *iceberg.Config) { cfg.NoTags = false }
	for range 2 {
		if err := fmt.Sprint(commitOrStop(t, c, "careful", asDefault)); !strings.Contains(err, "4.18") || !strings.Contains(err, "upgrade it, or give the sink --no-tags") {
			t.Fatal("the sink gives ", err)
		}
		must(t, commitOrStop(t, c, "careful"))
	}
	c.Upgrade()
	must(t, commitOrStop(t, c, "careful", asDefault))
	same(t, c.ClickHouse(t, "careful", "once_progress", "SELECT checkpoint >= 3 FROM t"), "1")
}

func seaweedStories(t *testing.T, c *outside.Iceberg) {
	run := func(name string, story func(*testing.T, *outside.Iceberg)) {
		t.Run(name, func(t *testing.T) { story(t, c) })
	}
	run("FinishesWhatAKilledSinkHasAskedFor", hangUps)
	run("RefusesSomeNamesForGood", refusedNames)
	run("NeverShowsANewTableAsEmpty", newTables)
	run("GetsNoEmptyTableWithoutStagedCreation", withoutStagedCreation)
	run("NeverShowsATagForAnExpiredTime", tagBeforeAnExpiry)
}

func hangUps(t *testing.T, c *outside.Iceberg) {
	const tries = 60
	for i := range tries {
		target := []string{"/namespaces", "/tables", "/namespaces", "/tables/kv"}[i%4]
		_ = commitOnce(t, c, fmt.Sprint("killed", i), transportFunc(func(r *http.Request) (*http.Response, error) {
			if r.Method != http.MethodPost || !strings.HasSuffix(r.URL.Path, target) {
				return http.DefaultTransport.RoundTrip(r)
			}
			conn, err := net.Dial("tcp", r.URL.Host)
			if err != nil {
				return nil, err
			}
			defer conn.Close()
			err = r.Write(conn)
			for sent := time.Now(); time.Since(sent) < time.Duration(i)*50*time.Microsecond; { // A sleep is too coarse.
			}
			return nil, errors.Join(errors.New("killed"), err)
		}))
	}
	for i := range tries {
		must(t, commitOrStop(t, c, fmt.Sprint("killed", i)))
	}
}

func refusedNames(t *testing.T, c *outside.Iceberg) {
	refused := []string{"Lake", "myLake", "lake_", "aws_lake", "fine.notSo", strings.Repeat("n", 256)}
	if c.IsOld() {
		refused = append(refused, "my-lake", "fine.not-so")
	}
	for _, namespace := range refused {
		if err := commitOrStop(t, c, namespace); err == nil || !strings.Contains(err.Error(), "--namespace") {
			t.Errorf("the namespace %s gives %v", namespace, err)
		}
	}
}

// halfMadeNamespace makes the bare directory that a crash of SeaweedFS can leave, and follows the error's advice.
func halfMadeNamespace(t *testing.T, c *outside.Iceberg) {
	directory := "/buckets/" + outside.TableBucket + "/half"
	c.Shell(t, "fs.mkdir "+directory)
	if err := commitOrStop(t, c, "half"); err == nil || !strings.Contains(err.Error(), "fs.rm "+directory+" ") {
		t.Fatal("the sink gives ", err)
	}
	c.Shell(t, "fs.rm "+directory)
	must(t, commitOrStop(t, c, "half"))
}

type snapshotID struct {
	ID int64 `json:"snapshot-id"`
}

type tableState struct {
	Refs    map[string]snapshotID
	History []snapshotID `json:"snapshot-log"`
}

// watching looks at the table kv after each request that may have changed it, once it exists.
func watching(t *testing.T, c *outside.Iceberg, namespace string, look func(tableState)) http.RoundTripper {
	return transportFunc(func(r *http.Request) (*http.Response, error) {
		response, err := http.DefaultTransport.RoundTrip(r)
		if r.Method == http.MethodPost {
			var table struct{ Metadata tableState }
			if err := c.Call("/"+namespace+"/tables/kv", "", &table); err == nil {
				look(table.Metadata)
			} else if !strings.Contains(err.Error(), "404 Not Found") {
				t.Error(err)
			}
		}
		return response, err
	})
}

func newTables(t *testing.T, c *outside.Iceberg) {
	var answers []error
	must(t, commitOnce(t, c, "fresh", watching(t, c, "fresh", func(tableState) {
		if len(answers) == 0 {
			_, err := c.AskClickHouse(t, "fresh", "kv", "SELECT count(*) FROM t")
			answers = append(answers, err)
		}
	})))
	if !strings.Contains(fmt.Sprint(answers), "still-being-loaded") {
		t.Errorf("a query of the new table ends with %v", answers)
	}
	same(t, c.ClickHouse(t, "fresh", "kv", "SELECT count(*) FROM t"), "0")
}

func withoutStagedCreation(t *testing.T, c *outside.Iceberg) {
	var created bool
	watch := watching(t, c, "plain", func(tableState) { created = true })
	refusing := transportFunc(func(r *http.Request) (*http.Response, error) {
		request, err := httputil.DumpRequest(r, true)
		if err != nil {
			return nil, err
		}
		if strings.Contains(string(request), `"stage-create"`) {
			return &http.Response{StatusCode: http.StatusBadRequest, Status: "400 Bad Request", Body: http.NoBody, Request: r}, nil
		}
		return watch.RoundTrip(r)
	})
	if err := commitOrStop(t, c, "plain", func(cfg *iceberg.Config) { cfg.Transport = refusing }); created || !strings.Contains(fmt.Sprint(err), "--plain-creation") {
		t.Fatalf("the sink gives %v, and has created the table: %t", err, created)
	}
	must(t, commitOrStop(t, c, "plain", func(cfg *iceberg.Config) { cfg.Transport, cfg.PlainCreation = refusing, true }))
	same(t, c.ClickHouse(t, "plain", "kv", "SELECT count(*) FROM t"), "0")
}

func tagBeforeAnExpiry(t *testing.T, c *outside.Iceberg) {
	var last tableState
	var all []snapshotID
	watch := watching(t, c, "tagged", func(now tableState) {
		if last = now; !slices.Contains(all, now.Refs["main"]) {
			all = append(all, now.Refs["main"])
		}
		if !slices.Equal(now.History, all[max(0, len(all)-len(now.History)):]) {
			t.Errorf("the history %v has a gap, since the snapshots were %v", now.History, all)
		}
	})
	must(t, commitOnce(t, c, "tagged", watch))
	tagged := last.Refs["main"]
	must(t, c.Call("/tagged/tables/kv", tagging("january", tagged), new(any)))
	for range 4 {
		must(t, commitOnce(t, c, "tagged", watch))
	}
	if last.Refs["january"] != tagged || len(last.History) != 2 {
		t.Errorf("the table ends as %v, want two snapshots and the tag of %v", last, tagged)
	}
}

func tagging(name string, s snapshotID) string {
	return fmt.Sprintf(`{"updates":[{"action":"set-snapshot-ref","type":"tag","ref-name":%q,"snapshot-id":%d}]}`, name, s.ID)
}

func TestATagThatRacesWithACommitIsKept(t *testing.T) {
	t.Parallel()
	c := outside.StartIceberg(t)
	must(t, commitOnce(t, c, "raced", nil))
	var table struct{ Metadata tableState }
	must(t, c.Call("/raced/tables/kv", "", &table))
	for i := range 100 {
		name, refused := fmt.Sprint("tag", i), make(chan error, 1)
		race := sync.OnceFunc(func() { refused <- c.Call("/raced/tables/kv", tagging(name, table.Metadata.Refs["main"]), new(any)) })
		_ = commitOnce(t, c, "raced", transportFunc(func(r *http.Request) (*http.Response, error) { // A sink would try again.
			if r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/kv") {
				go race()
			}
			return http.DefaultTransport.RoundTrip(r)
		}))
		race()
		must(t, c.Call("/raced/tables/kv", "", &table))
		if <-refused == nil && table.Metadata.Refs[name].ID == 0 {
			t.Fatalf("the catalog has accepted the tag %s, and lost it", name)
		}
	}
}
