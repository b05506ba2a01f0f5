//go:build integration

package integration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/sink/opensearch"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// These are stories of TestOpenSearch, about searches that could mislead.

// excuseCount demands the right count, and excuses only the one wrong count that a known issue explains.
func (o openSearchSystem) excuseCount(t *testing.T, issue, target, query string, want, known int) {
	t.Helper()
	var found struct{ Count int }
	must(t, o.call("POST", "/"+target+"/_refresh", nil, nil), o.call("POST", "/"+target+"/_count", []byte(`{"query":`+query+`}`), &found))
	switch failure := fmt.Sprintf("%s finds %d documents in %s, want %d", query, found.Count, target, want); found.Count {
	case want:
	case known:
		knownbug.Excuse(t, issue, failure)
	default:
		t.Error(failure)
	}
}

func searchesPastTheAliases(t *testing.T, o openSearchSystem) {
	h := takeOver(t, o.destination(t, "bypassed"), "only")
	must(t, h.apply(10, put(10, "a", `{}`), del(10, "b")))
	h.Close()
	const keys = `{"terms":{"key":["a","b"]}}`
	for _, target := range []string{"bypassed", "bypassed*", "*passed*"} {
		o.expectCounts(t, target, map[string]int{"*:*": 1, "key:b": 0})
	}

	o.excuseCount(t, "An OpenSearch search by a pattern that leaves a table out can find its deleted keys", "bypasse*,-bypassed", keys, 0, 2)

	// These name the sink's own index, which has the tombstones, as the guide says.
	must(t, o.call("PUT", "/bypassed-storage/_alias/unfiltered", nil, nil))
	o.expectMatches(t, "bypassed-storage", keys, 2)
	o.excuseCount(t, "An OpenSearch search of an alias without the filter can find deleted keys", "unfiltered", keys, 1, 2)

	must(t, o.call("PUT", "/bypassed-storage/_settings", []byte(`{"index.hidden":null}`), nil)) // As an earlier release has left it.
	must(t, takeOver(t, o.destination(t, "bypassed"), "next").apply(20))
	o.expectMatches(t, "unfiltered", keys, 1)
	o.expectMatches(t, "bypassed*", keys, 1)
}

func patternAmidALoad(t *testing.T, o openSearchSystem) {
	f := filling{t, o, "patterned"}
	o.putTemplate(t, f.name, `"aliases":{"patterned_shown":{},"patterned_unshown":{"is_hidden":true}}`)
	f.load(0)
	o.expectCounts(t, "patterned-storage-loading", map[string]int{"*:*": 1})
	o.expectCounts(t, "patterned*", map[string]int{"*:*": 0})
	f.load(1)
	for target, want := range map[string]int{"patterned*": 2, "patterned_s*": 2, "patterned_unshown": 2, "patterned_u*": 0} {
		o.expectCounts(t, target, map[string]int{"*:*": want})
	}
}

func columnsInPlaceOnlyOnRequest(t *testing.T, o openSearchSystem) {
	f := filling{t, o, "unasked"}
	unasked := func(index uint32, more string) error {
		set, err := tables.Parse([]byte(outside.Sparse(fmt.Sprintf(`tables: {unasked: {prefix: "", columns: {%s}}}`, more))))
		must(t, err)
		d, err := opensearch.New(opensearch.Config{URL: o.URL, Tables: set})
		must(t, err)
		w, _, err := d.Open(t.Context(), f.session(d, index))
		if err == nil {
			w.Close()
		}
		return err
	}
	f.load(0)
	must(t, unasked(0, "at: timestamp, miles: bigint")) // Nobody can search it yet.
	f.load(1)
	for _, columns := range []string{"at: timestamp, town: text", "at: timestamp, whole: json", "at: timestamp from value.at or value.when", ""} {
		if err := fmt.Sprint(unasked(0, columns)); !strings.Contains(err, "--replace unasked=unasked") || !strings.Contains(err, "--columns-in-place") {
			t.Errorf("the columns {%s} give %s", columns, err)
		}
	}
	f.expectOneIndex()
	o.expectFailures(t, f.name, `{"match":{"town":"Fresno"}}`)
	must(t, unasked(0, "at: timestamp not null"))

	first := f.open(0, addedColumns)
	must(t, unasked(0, "at: timestamp"+addedColumns), first.apply(10), unasked(1, "at: timestamp"+addedColumns)) // What has begun may end.
}

func everyRowOfAColumn(t *testing.T, o openSearchSystem) {
	f := filling{t, o, "missed"}
	f.load(0)
	f.load(1)
	search := f.pointInTime()
	first := f.open(0, addedColumns)
	must(t, first.apply(10))
	f.expectRefusals("missed")
	f.expectRefusals("missed*")                                       // The pattern covers the gate too.
	o.expectCounts(t, "missed-storage", map[string]int{"miles:1": 1}) // The guide says that this index shows the fill so far.
	var fetched struct {
		Hits struct {
			Hits []struct{ Fields map[string]any }
		}
	}
	if o.call("GET", "/missed/_search?docvalue_fields=miles", nil, &fetched) == nil {
		for _, hit := range fetched.Hits.Hits {
			if hit.Fields["miles"] == nil {
				knownbug.Excuse(t, "While an OpenSearch column is being filled in or dropped in place, only some hits have it", "a hit lacks the new column that the search asks for")
			}
		}
	}
	must(t, f.open(1, addedColumns).apply(10))
	o.expectCounts(t, "missed", map[string]int{"miles:1": 2})
	if hits, err := search("miles:1"); err != nil || hits != 0 { // It asks for the documents as they were.
		t.Errorf("a point in time from before the fill finds %d rows by the new column: %v", hits, err)
	}
}

// As the guide says, OpenSearch reads the times in a query so for any index.
func finerTimes(t *testing.T, o openSearchSystem) {
	const row = `{"at":"2027-01-01T04:00:00Z","nanos":"2027-01-01T23:59:59.9995Z"}`
	o.putTemplate(t, "finer", `"mappings":{"properties":{"nanos":{"type":"date_nanos"}}}`)
	must(t, takeOver(t, o.table(t, o.URL, `finer: {prefix: "", columns: {at: timestamp, nanos: timestamp}}`), "only").apply(10, put(10, "a", row)))
	must(t, o.call("PUT", "/without_a_sink", []byte(`{"mappings":{"properties":{"at":{"type":"date"},"nanos":{"type":"date_nanos"}}}}`), nil),
		o.call("PUT", "/without_a_sink/_doc/a", []byte(row), nil))
	for _, index := range []string{"finer", "without_a_sink"} {
		o.expectCounts(t, index, map[string]int{"*:*": 1})
		o.expectMatches(t, index, `{"range":{"at":{"lt":"2027-01-01T04:00:00.0001Z"}}}`, 0)
		o.expectMatches(t, index, `{"range":{"at":{"lt":"2027-01-01T04:00:00.001Z"}}}`, 1)
		o.expectMatches(t, index, `{"range":{"nanos":{"lte":"2027-01-01||/d"}}}`, 0)
		o.expectMatches(t, index, `{"range":{"nanos":{"lt":"2027-01-01||+1d/d"}}}`, 1)
	}
}
