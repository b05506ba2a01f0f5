//go:build integration

package integration

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/opensearch"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// These are stories of TestOpenSearch.

func refusesToOpen(t *testing.T, d sink.Destination, saying string) {
	t.Helper()
	w, _, err := d.Open(t.Context(), sink.Session{Name: "byhand", Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil }})
	if err == nil {
		w.Close()
	}
	if err == nil || !strings.Contains(err.Error(), saying) {
		t.Errorf("the sink says %v, want %q", err, saying)
	}
}

func (o openSearchSystem) table(t *testing.T, url, description string) sink.Destination {
	set, err := tables.Parse([]byte(outside.Sparse("tables: {" + description + "}")))
	must(t, err)
	d, err := opensearch.New(opensearch.Config{URL: url, Tables: set, ColumnsInPlace: true})
	must(t, err)
	return d
}

// OpenSearch remembers the version of a deleted document, here for an hour, and turns the same one away.
func deletedOrReplacedDocuments(t *testing.T, o openSearchSystem) {
	h := takeOver(t, o.destination(t, "mended"), "only")
	must(t, o.call("PUT", "/mended-storage/_settings", []byte(`{"index.gc_deletes":"1h"}`), nil))
	var changes []client.Change
	for n := 1; n <= 20; n++ { // More versions of a key than a bulk has tries.
		changes = append(changes, put(client.Timestamp(n), "deleted", fmt.Sprintf(`{"n":%d}`, n)), put(client.Timestamp(n), "replaced", fmt.Sprintf(`{"n":%d}`, n)))
	}
	want := map[string]string{"deleted": `{"n":20}`, "replaced": `{"n":20}`}
	must(t, h.apply(5, changes...))
	must(t, o.call("DELETE", "/mended/_doc/deleted", nil, nil), o.call("PUT", "/mended/_doc/replaced", []byte(`{"value":{"n":0}}`), nil))
	must(t, h.apply(5, changes...))
	sameRows(t, o.read(t, "mended").rows, want)
	must(t, h.apply(5, put(15, "deleted", `{"n":15}`), put(15, "replaced", `{"n":15}`)))
	sameRows(t, o.read(t, "mended").rows, want)
}

func sharedAlias(t *testing.T, o openSearchSystem) {
	must(t, o.call("PUT", "/shared-v1", []byte(`{"aliases":{"shared":{}}}`), nil))
	refusesToOpen(t, o.destination(t, "shared"), "alias of the index shared-v1")
	if o.call("GET", "/shared-storage", nil, nil) == nil {
		t.Error("the sink has joined the alias all the same")
	}
	must(t, o.call("DELETE", "/shared-v1/_alias/shared", nil, nil))
	h := takeOver(t, o.destination(t, "shared"), "only")

	// A snapshot that is restored under another name has all of the index's aliases.
	var indexes map[string]struct {
		Aliases map[string]struct {
			Hidden bool `json:"is_hidden"`
		}
	}
	must(t, o.call("GET", "/shared-storage/_alias", nil, &indexes))
	for alias, definition := range indexes["shared-storage"].Aliases {
		must(t, o.call("POST", "/_aliases", fmt.Appendf(nil, `{"actions":[{"add":{"index":"shared-v1","alias":%q,"is_hidden":%t}}]}`, alias, definition.Hidden), nil))
	}
	if err := h.apply(10, del(10, "a")); err == nil || errors.As(err, new(*sink.RefusedError)) {
		t.Errorf("got %v, want an error that is no refusal", err)
	}
	refusesToOpen(t, o.destination(t, "shared"), "alias of the index shared-v1")
}

func asynchronousTranslog(t *testing.T, o openSearchSystem) {
	durability := func(value string) {
		must(t, o.call("PUT", "/hasty-storage/_settings", fmt.Appendf(nil, `{"index.translog.durability":%q}`, value), nil))
	}
	must(t, o.call("PUT", "/_index_template/hasty", []byte(`{"index_patterns":["hasty-storage"],"template":{"settings":{"translog.durability":"async"}}}`), nil))
	refusesToOpen(t, o.destination(t, "hasty"), "set that to request")
	durability("request")
	h := takeOver(t, o.destination(t, "hasty"), "only")
	durability("ASYNC")
	if err := h.apply(10, put(10, "a", `{}`)); err == nil || !strings.Contains(err.Error(), "set that to request") {
		t.Errorf("the commit gave %v", err)
	}
	refusesToOpen(t, o.destination(t, "hasty"), "set that to request")
}

// The proxy stands for a replica that has yet to copy any segment, and answers each search that it may.
func laggingReplica(t *testing.T, o openSearchSystem) {
	target, err := url.Parse(o.URL)
	must(t, err)
	direct := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/_search") && r.URL.Query().Get("preference") != "_primary" {
			fmt.Fprint(w, `{"hits":{"hits":[]}}`)
			return
		}
		direct.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	must(t, takeOver(t, o.table(t, proxy.URL, `lagging: {prefix: ""}`), "first").apply(10, put(10, "a", `{"n":1}`)))
	h := takeOver(t, o.table(t, proxy.URL, `lagging: {prefix: "", columns: {n: bigint}}`), "second")
	must(t, h.Writer.(sink.Backfiller).Backfill(t.Context(), nil, func() error { return h.apply(10) }))
	h.progress.Columns = tables.Definitions{"lagging.n": "bigint from value.n"}
	must(t, h.apply(10))
	sameRows(t, o.cells(t, "lagging", "n"), map[string]string{"a": "1"})
}

func progressFromBeforeATable(t *testing.T, o openSearchSystem) {
	const first, both = `early: {prefix: a/}`, `early: {prefix: a/}, added: {prefix: b/}`
	takeOver(t, o.table(t, o.URL, first), "first")
	// A hand stores no new table, which leaves the progress as a restore would.
	must(t, takeOver(t, o.table(t, o.URL, both), "second").apply(10, put(10, "b/1", `{}`)))
	refusesToOpen(t, o.table(t, o.URL, both), "delete it and start the sink again")
	o.drop(t, "added")
	takeOver(t, o.table(t, o.URL, both), "third")
}

func textLikeADate(t *testing.T, o openSearchSystem) {
	for _, format := range []string{"any", "text"} {
		h := takeOver(t, o.table(t, o.URL, fmt.Sprintf(`dated_%s: {prefix: "", value: %[1]s}`, format)), "only")
		must(t, h.apply(10, put(10, "a", "2027-01-04")), h.apply(20, put(20, "b", "Fresno to Reno")))
		o.expectCounts(t, "dated_"+format, map[string]int{"Reno": 1})
	}
}
