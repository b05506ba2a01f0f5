//go:build integration

package integration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// These are about answers that would leave out some rows. Those that take a system are stories of TestOpenSearch.

func answersOnlyWhenLoaded(t *testing.T, o openSearchSystem) {
	commit := func(partition uint32, loads ...sink.Load) {
		d := o.table(t, o.URL, `gradual: {prefix: ""}`)
		w, p, err := d.Open(t.Context(), sink.Session{
			Name: "byhand", Partition: client.Partition{Index: partition, Of: 2}, Schema: d.Needs().Schema,
			Admit: func(sink.Progress) error { return nil }, CheckSibling: func(uint32, sink.Progress) error { return nil },
		})
		must(t, err)
		defer w.Close()
		if err := o.call("GET", "/gradual/_count", nil, nil); !strings.Contains(fmt.Sprint(err), "index_not_found") {
			t.Errorf("before a commit of partition %d, a search gives %v", partition, err)
		}
		p.Version, p.Schema, p.Since = sink.ProgressVersion, d.Needs().Schema, map[string]client.Timestamp{"gradual": 0}
		p.Loading, p.Loads = len(loads) > 0, loads
		must(t, w.Commit(t.Context(), p))
	}
	for partition := range uint32(2) {
		commit(partition, sink.Load{Tables: []string{"gradual"}})
		commit(partition)
	}
	o.expectCounts(t, "gradual", map[string]int{"*:*": 0})

	must(t, o.call("PUT", "/name_in_use", nil, nil))
	refusesToOpen(t, o.destination(t, "name_in_use"), "choose a name that is free")
}

func longKeyword(t *testing.T, o openSearchSystem) {
	h := takeOver(t, o.table(t, o.URL, `long_texts: {prefix: "", columns: {url: text}}`), "only")
	must(t, h.apply(10, put(10, "a", `{"url":"`+strings.Repeat("€", 10_922)+`"}`)))
	o.expectCounts(t, "long_texts", map[string]int{"url.keyword:€*": 1})
}

func TestOpenSearchCountsEveryRowOfAColumn(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A search of an OpenSearch column can miss rows", "finds [01] documents in missed") {
		return
	}
	o := startOpenSearch(t)
	const file = `%s: {prefix: "", columns: {url: text, at: timestamp, to: json%s}}`
	for _, name := range []string{"missed", o.createAsBefore(t, "missed_old")} {
		h := takeOver(t, o.table(t, o.URL, fmt.Sprintf(file, name, "")), "first")
		must(t, h.apply(10, put(10, "a", `{"n":1,"to":{"city":"Fresno"},"at":"2027-01-01T04:00:00.0009Z","url":"`+strings.Repeat("x", 11_000)+`"}`)))
	}
	o.expectCounts(t, "missed", map[string]int{"url.keyword:x*": 1, `at:{"2027-01-01T04:00:00.0001Z" TO *}`: 1})
	takeOver(t, o.table(t, o.URL, fmt.Sprintf(file, "missed_old", ", n: bigint")), "second")
	o.expectCounts(t, "missed_old", map[string]int{"n:1": 1, "to.city:Fresno": 1, `to.c\*:Fresno`: 1})

	f := filling{t, o, "missed_late"}
	f.load(0)
	f.load(1)
	search := f.pointInTime()
	first := f.open(0, addedColumns)
	must(t, o.call("PUT", "/missed_late-storage/_alias/missed_own", nil, nil))
	o.expectCounts(t, "missed_own", map[string]int{"miles:1": 2})
	o.expectCounts(t, "missed_late-storage", map[string]int{"miles:1": 2})
	var fetched struct {
		Hits struct {
			Hits []struct{ Fields map[string]any }
		}
	}
	if o.call("GET", "/missed_late/_search?docvalue_fields=miles", nil, &fetched) == nil {
		for _, hit := range fetched.Hits.Hits {
			if hit.Fields["miles"] == nil {
				t.Error("asking for the new column finds 1 documents in missed_late without it")
			}
		}
	}
	must(t, first.apply(10), f.open(1, addedColumns).apply(10))
	if hits, err := search("miles:1"); err == nil && hits != 2 {
		t.Errorf("a point in time from before the fill finds %d documents in missed_late", hits)
	}
}
