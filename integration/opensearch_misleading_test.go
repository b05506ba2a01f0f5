//go:build integration

package integration

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// These are stories of TestOpenSearch, about searches that the README's known issues say can be wrong.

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

const (
	pastTheAliases = "An OpenSearch search that bypasses the sink's aliases can find deleted keys, or only some rows"
	earlierMapping = "An OpenSearch index that an earlier release created keeps that release's mapping"
)

func searchesPastTheAliases(t *testing.T, o openSearchSystem) {
	h := takeOver(t, o.destination(t, "bypassed"), "only")
	must(t, h.apply(10, put(10, "a", `{}`), del(10, "b")))
	h.Close()
	must(t, o.call("PUT", "/bypassed-storage/_alias/unfiltered", nil, nil))
	const keys = `{"terms":{"key":["a","b"]}}`
	o.expectCounts(t, "bypassed", map[string]int{"*:*": 1})
	for _, target := range []string{"bypassed*", "bypassed-storage", "unfiltered"} {
		o.excuseCount(t, pastTheAliases, target, keys, 1, 2)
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
	f.expectRefusals("missed*") // The pattern covers the gate too.
	o.excuseCount(t, pastTheAliases, "missed-storage", `{"term":{"miles":1}}`, 2, 1)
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
	if hits, err := search("miles:1"); err == nil && hits == 0 {
		knownbug.Excuse(t, issue, "a point in time from before the fill finds no row by the new column")
	} else if err == nil && hits != 2 {
		t.Errorf("a point in time from before the fill finds %d rows by the new column", hits)
	}
}

func finerTimes(t *testing.T, o openSearchSystem) {
	const issue = "OpenSearch rounds times that the sink does not check"
	o.putTemplate(t, "finer", `"mappings":{"properties":{"nanos":{"type":"date_nanos"},"value":{"properties":{"seen":{"type":"date"}}}}}`)
	h := takeOver(t, o.table(t, o.URL, `finer: {prefix: "", columns: {at: timestamp, nanos: timestamp}}`), "only")
	must(t, h.apply(10, put(10, "a", `{"at":"2027-01-01T04:00:00Z","seen":"2027-01-01T04:00:00.0009Z","nanos":"2027-01-01T23:59:59.9995Z"}`)))
	o.excuseCount(t, issue, "finer", `{"range":{"at":{"lt":"2027-01-01T04:00:00.0001Z"}}}`, 1, 0)
	o.excuseCount(t, issue, "finer", `{"range":{"value.seen":{"gt":"2027-01-01T04:00:00.000Z"}}}`, 1, 0)
	o.excuseCount(t, issue, "finer", `{"range":{"nanos":{"lte":"2027-01-01||/d"}}}`, 1, 0)
	o.expectMatches(t, "finer", `{"range":{"nanos":{"lt":"2027-01-01||+1d/d"}}}`, 1)
}
