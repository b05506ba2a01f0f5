//go:build integration

package integration

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// These are stories of TestOpenSearch, about searches while a column is being filled in.

// A filling is a table that two partitions write, each with one row.
type filling struct {
	*testing.T
	o    openSearchSystem
	name string
}

const addedColumns = ", miles: bigint, town: text"

// open connects a partition, whose file has some more columns.
func (f filling) open(index uint32, more string) *hand {
	h, err := f.openAt(f.o.URL, index, more)
	must(f, err)
	return h
}

func (filling) session(d sink.Destination, index uint32) sink.Session {
	return sink.Session{
		Name: "byhand", Partition: client.Partition{Index: index, Of: 2}, Schema: d.Needs().Schema,
		Admit: func(sink.Progress) error { return nil }, CheckSibling: func(uint32, sink.Progress) error { return nil },
	}
}

// openAt returns the error of the filling.
func (f filling) openAt(address string, index uint32, more string) (*hand, error) {
	d := f.o.table(f.T, address, fmt.Sprintf(`%s: {prefix: "", columns: {at: timestamp%s}}`, f.name, more))
	w, p, err := d.Open(f.Context(), f.session(d, index))
	must(f, err)
	f.Cleanup(w.Close)
	if p.Version == 0 {
		p.Version, p.Schema, p.Since = sink.ProgressVersion, d.Needs().Schema, map[string]client.Timestamp{f.name: 0}
		p.Loading, p.Loads = true, []sink.Load{{Tables: []string{f.name}}}
	}
	h := &hand{t: f, Writer: w, progress: p}
	err = w.(sink.Backfiller).Backfill(f.Context(), p.Columns, func() error { return h.apply(10) })
	h.progress.Schema = d.Needs().Schema // The next commit ends the filling.
	return h, err
}

func (f filling) load(index uint32) {
	h, key := f.open(index, ""), "a"
	for !(client.Partition{Index: index, Of: 2}).Contains([]byte(key)) {
		key += "a"
	}
	h.progress.Loading, h.progress.Loads = false, nil
	must(f, h.apply(10, put(10, key, `{"at":"2027-01-01T04:00:00Z","miles":1,"town":"Fresno","note":"Reefer"}`)))
}

func (f filling) expectRefusals(alias string) {
	f.Helper()
	f.o.expectFailures(f.T, alias, slices.Concat(existenceOf("miles", "town"), searchesOf("tow*"), []string{
		`{"multi_match":{"query":"Fresno","fields":["*.keyword"]}}`,
		`{"term":{"miles":1}}`, `{"range":{"miles":{"gt":0}}}`, `{"term":{"town.keyword":"Fresno"}}`, `{"query_string":{"query":"NOT miles:1"}}`,
		`{"bool":{"filter":[{"range":{"at":{"gt":"2026"}}},{"match":{"town":"Fresno"}}]}}`,
		`{"match_all":{}},"aggs":{"all":{"sum":{"field":"miles"}}}`, `{"match_all":{}},"sort":"miles"`,
	})...)
}

func (f filling) expectOneIndex() {
	f.Helper()
	var indexes map[string]any
	if must(f, f.o.call("GET", "/"+f.name+"*/_alias?expand_wildcards=all", nil, &indexes)); len(indexes) != 1 {
		f.Errorf("the table has the indexes %v", indexes)
	}
}

type searchPage struct {
	Scroll string               `json:"_scroll_id"`
	Shards struct{ Failed int } `json:"_shards"`
	Hits   struct{ Hits []struct{} }
}

// pointInTime opens one, and returns a function that searches it.
func (f filling) pointInTime() func(query string) (hits int, _ error) {
	var point struct {
		ID string `json:"pit_id"`
	}
	must(f, f.o.call("POST", "/"+f.name+"/_refresh", nil, nil), f.o.call("POST", "/"+f.name+"/_search/point_in_time?keep_alive=1h", nil, &point))
	return func(query string) (int, error) {
		var page searchPage
		err := f.o.call("POST", "/_search", fmt.Appendf(nil, `{"query":{"query_string":{"query":%q}},"pit":{"id":%q}}`, query, point.ID), &page)
		return len(page.Hits.Hits), err
	}
}

func readingsAcrossAFilling(t *testing.T, o openSearchSystem) {
	const issue = "An OpenSearch point in time or scroll that is opened amid the fill of a new column fails at its end"
	f := filling{t, o, "read_across"}
	f.load(0)
	f.load(1)
	must(t, f.open(0, addedColumns).apply(10))
	search := f.pointInTime()
	var first, second searchPage
	must(t, o.call("POST", "/read_across/_search?scroll=1h&size=1", nil, &first))
	if hits, err := search("at:>2026"); hits != 2 || err != nil {
		t.Errorf("amid the fill, the point in time has %d rows: %v", hits, err)
	}
	must(t, f.open(1, addedColumns).apply(10))

	if hits, err := search("miles:1"); err == nil && hits != 2 {
		t.Errorf("the point in time has %d rows of the new column", hits)
	}
	if hits, err := search("at:>2026"); strings.Contains(fmt.Sprint(err), "no such index [read_across-storage-new-") {
		knownbug.Excuse(t, issue, err.Error())
	} else if hits != 2 || err != nil {
		t.Errorf("after the fill, the point in time has %d rows: %v", hits, err)
	}
	must(t, o.call("POST", "/_search/scroll", fmt.Appendf(nil, `{"scroll_id":%q}`, first.Scroll), &second))
	if hits := len(first.Hits.Hits) + len(second.Hits.Hits); hits != 2 || second.Shards.Failed > 1 {
		t.Errorf("the scroll has %d rows, and %d failed shards", hits, second.Shards.Failed)
	} else if second.Shards.Failed == 1 {
		knownbug.Excuse(t, issue, "the scroll reports a failed shard")
	}
}

func answersOnlyWhenFilled(t *testing.T, o openSearchSystem) {
	f := filling{t, o, "filling"}
	o.putTemplate(t, f.name, `"settings":{"max_result_window":20000,"analysis":{"analyzer":{"exact":{"tokenizer":"standard"}}}},
		"mappings":{"properties":{"value":{"properties":{"note":{"type":"text","analyzer":"exact"}}}}}`)
	f.load(0)
	f.load(1)
	must(t, o.call("PUT", "/filling-storage/_alias/users_own", []byte(`{"filter":{"term":{"deleted":false}}}`), nil))
	must(t, f.open(0, addedColumns).apply(10))
	f.expectRefusals(f.name)
	f.expectRefusals("users_own")
	o.expectCounts(t, f.name, map[string]int{"Fresno": 2, "at:>2026": 2, "value.note:Reefer": 2})
	must(t, o.call("GET", "/filling/_search?size=20000&sort=at", nil, nil))

	last := f.open(1, addedColumns)
	f.expectRefusals(f.name)
	must(t, last.apply(10))
	o.expectCounts(t, f.name, map[string]int{"miles:1": 2, "town.keyword:Fresno": 2})
	f.expectOneIndex()
}

func interruptedFilling(t *testing.T, o openSearchSystem) {
	f := filling{t, o, "unfilled"}
	f.load(0)
	f.load(1)
	f.open(0, addedColumns)
	must(t, f.open(1, "").apply(10))
	f.expectRefusals(f.name)
	must(t, f.open(0, "").apply(10))
	f.expectOneIndex()

	f.open(1, addedColumns)
	f.expectRefusals(f.name)
	must(t, o.call("DELETE", "/unfilled-storage", nil, nil))
	f.load(0)
	f.expectOneIndex()
}

func answersOnlyWhenDropped(t *testing.T, o openSearchSystem) {
	f := filling{t, o, "dropping"}
	f.load(0)
	f.load(1)
	must(t, f.open(0, addedColumns).apply(10), f.open(1, addedColumns).apply(10))

	// The other partition leaves the gate to an interrupted drop, which the old file undoes.
	f.open(0, "")
	must(t, f.open(1, addedColumns).apply(10))
	f.expectRefusals(f.name)
	must(t, f.open(0, addedColumns).apply(10))
	o.expectCounts(t, f.name, map[string]int{"miles:1": 2})
	f.expectOneIndex()

	must(t, f.open(0, "").apply(10))
	f.expectRefusals(f.name)
	o.expectCounts(t, f.name, map[string]int{"at:>2026": 2})
	must(t, f.open(1, "").apply(10))
	o.expectCounts(t, f.name, map[string]int{"miles:1": 0, "at:>2026": 2})
	f.expectOneIndex()
}

func droppingWhatTheUserRefersTo(t *testing.T, o openSearchSystem) {
	f := filling{t, o, "referred"}
	f.load(0)
	f.load(1)
	must(t, f.open(0, addedColumns).apply(10), f.open(1, addedColumns).apply(10))
	must(t, o.call("PUT", "/referred-storage/_mapping", []byte(`{"properties":{"far":{"type":"alias","path":"miles"},"when":{"type":"alias","path":"at"},
		"own":{"properties":{"place":{"type":"alias","path":"town.keyword"},"copied":{"type":"text","copy_to":"town"}}}}}`), nil))
	must(t, o.call("POST", "/_aliases", []byte(`{"actions":[{"add":{"index":"referred-storage","alias":"users_hidden","is_hidden":true,"filter":{"term":{"deleted":false}}}}]}`), nil))

	must(t, f.open(0, "").apply(10))
	f.expectRefusals("users_hidden")
	o.expectFailures(t, f.name, `{"term":{"far":1}}`, `{"term":{"own.place":"Fresno"}}`)
	o.expectCounts(t, f.name, map[string]int{"when:>2026": 2})
	must(t, f.open(1, "").apply(10))
	o.expectCounts(t, "users_hidden", map[string]int{"far:1": 0, "when:>2026": 2})
	f.expectOneIndex()
}

func gateThatGetsNoAlias(t *testing.T, o openSearchSystem) {
	f := filling{t, o, "unaliased"}
	f.load(0)
	f.load(1)
	target, err := url.Parse(o.URL)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.URL.Path == "/_aliases" && bytes.Contains(body, []byte(`"add"`)) && bytes.Contains(body, []byte("-storage-new-")) {
			http.Error(w, "no such alias is allowed", http.StatusInternalServerError)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(refusing.Close)
	if _, err := f.openAt(refusing.URL, 0, addedColumns); !strings.Contains(fmt.Sprint(err), "no such alias is allowed") {
		t.Errorf("the filling gives %v", err)
	}
	f.expectOneIndex()
}

func guidesOwnAlias(t *testing.T, o openSearchSystem) {
	page, err := os.ReadFile("../docs/sinks/opensearch.md")
	must(t, err)
	_, request, _ := strings.Cut(string(page), "\nPOST /_aliases\n")
	request, _, _ = strings.Cut(request, "```")
	for _, name := range []string{"own_loads", "own_trips"} {
		h := takeOver(t, o.destination(t, name), "only")
		must(t, h.apply(10, put(10, "a", `{}`), put(10, "b", `{}`)), h.apply(20, client.Change{TS: 20, Key: []byte("b"), Delete: true}))
	}
	must(t, o.call("POST", "/_aliases", []byte(strings.NewReplacer("loads", "own_loads", "trips", "own_trips").Replace(request)), nil))
	for _, name := range []string{"own_loads,own_trips", "freight"} {
		o.expectCounts(t, name, map[string]int{"*:*": 2, "key:b": 0})
	}
}

func fillingAmidALoad(t *testing.T, o openSearchSystem) {
	f := filling{t, o, "filled_early"}
	f.load(0)
	must(t, f.open(0, addedColumns).apply(10))
	f.load(1)
	if err := o.call("GET", "/filled_early/_count?q=miles:1", nil, nil); !strings.Contains(fmt.Sprint(err), "index_not_found") {
		t.Errorf("while a partition lacks the column, a search of it gives %v", err)
	}
	must(t, f.open(1, addedColumns).apply(10))
	o.expectCounts(t, f.name, map[string]int{"miles:1": 2})
	f.expectOneIndex()
}
