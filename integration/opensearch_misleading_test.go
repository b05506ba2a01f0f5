//go:build integration

package integration

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// These are stories of TestOpenSearch, about searches that can mislead, as the README's known issues or the guide's limits say.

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
	const issue = "An OpenSearch search of all indexes, of a pattern or of an alias without the filter can find deleted keys"
	h := takeOver(t, o.destination(t, "bypassed"), "only")
	must(t, h.apply(10, put(10, "a", `{}`), del(10, "b")))
	h.Close()
	must(t, o.call("PUT", "/bypassed-storage/_alias/unfiltered", nil, nil))
	const keys = `{"terms":{"key":["a","b"]}}`
	o.expectCounts(t, "bypassed", map[string]int{"*:*": 1})
	o.expectMatches(t, "bypassed-storage", keys, 2) // The guide says that this index has the tombstones.
	for _, target := range []string{"bypassed*", "unfiltered"} {
		o.excuseCount(t, issue, target, keys, 1, 2)
	}
	must(t, takeOver(t, o.destination(t, "bypassed"), "next").apply(20))
	o.expectMatches(t, "unfiltered", keys, 1)
}

func everyRowOfAColumn(t *testing.T, o openSearchSystem) {
	const issue = "While an OpenSearch column is being filled in or dropped, only some hits have it"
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
				knownbug.Excuse(t, issue, "a hit lacks the new column that the search asks for")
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
