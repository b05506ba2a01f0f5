//go:build integration

package integration

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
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

func aliasAmidAFill(t *testing.T, o openSearchSystem) {
	f := filling{t, o, "late_alias"}
	f.load(0)
	f.load(1)
	first := f.open(0, addedColumns)
	must(t, o.call("PUT", "/late_alias-storage/_alias/made_late", nil, nil))
	eventually(t, "the alias covers the gate, although no partition commits", func() error {
		var indexes map[string]any
		return errors.Join(o.call("GET", "/_alias/made_late", nil, &indexes), atLeast(len(indexes), 2))
	})
	f.expectRefusals("made_late")
	must(t, first.apply(10), f.open(1, addedColumns).apply(10))
	o.expectCounts(t, "made_late", map[string]int{"miles:1": 2, "*:*": 2})
}
