//go:build integration

package integration

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// These are stories of TestOpenSearchAsUsersSetItUp, about indexes that earlier releases have really written.

// restoreIndexOf makes the index that testdata/opensearch/make.sh has printed for a release. It returns the table's name, and its line for a tables file.
func (o openSearchSystem) restoreIndexOf(t *testing.T, release string) (name, table string) {
	var dump struct {
		Index     json.RawMessage
		Documents struct {
			Hits struct {
				Hits []struct {
					ID     string          `json:"_id"`
					Source json.RawMessage `json:"_source"`
				}
			}
		}
	}
	name = "of_" + release
	text, err := os.ReadFile("testdata/opensearch/" + release + ".json")
	text = regexp.MustCompile(`"ts":"\d+"`).ReplaceAll(text, []byte(`"ts":"1"`)) // This machine's clock may be behind the one that wrote them.
	must(t, err, json.Unmarshal(text, &dump))
	must(t, o.call("PUT", "/"+name+"-storage", dump.Index, nil))
	for _, doc := range dump.Documents.Hits.Hits {
		must(t, o.call("PUT", "/"+name+"-storage/_doc/"+url.PathEscape(doc.ID), doc.Source, nil))
	}
	return name, fmt.Sprintf("%s: {prefix: %[1]s/, columns: {origin: text, at: timestamp}}", name)
}

func guessedIndexes(t *testing.T, o openSearchSystem, l *lab) {
	for _, release := range []string{"d2c6d7c4", "ee6a5eae"} {
		name, table := o.restoreIndexOf(t, release)
		must(t, l.commit(t.Context(), map[string]string{name + "/1": `{"pallets":"8"}`, name + "/2": `{"pallets":"10"}`}))
		o.expectCounts(t, name, map[string]int{"value.pallets:>9": 0}) // Its guess compares by spelling.

		var before, after any
		must(t, o.call("GET", "/"+name+"-storage", nil, &before))
		l.searchUntil(t, o, table, l.now(t), "--name", "byhand").expectExit(t, 1, "such as "+name+"_v2, a column or a template for each field that your searches name, and --replace "+name+"="+name)
		if must(t, o.call("GET", "/"+name+"-storage", nil, &after)); fmt.Sprint(before) != fmt.Sprint(after) {
			t.Errorf("the refused index was %v, and is %v", before, after)
		}

		o.declare(t, name+"_v2", `"pallets":{"type":"long"}`)
		l.searchUntil(t, o, fmt.Sprintf("%s: {prefix: %[1]s/, index: %[1]s_v2}", name), l.now(t), "--name", name, "--replace", name+"="+name).expectExit(t, 0, "")
		o.drop(t, name)
		o.expectCounts(t, name, map[string]int{"value.pallets:>9": 1, "*:*": 2})
	}
}

func indexOfTheLastRelease(t *testing.T, o openSearchSystem, _ *lab) {
	o.putTemplate(t, "of_c8955f36", `"mappings":{"properties":{"origin":{"type":"keyword"}}}`) // The mapping in that release's request overrides it.
	name, table := o.restoreIndexOf(t, "c8955f36")
	start := func(owner string) (*hand, error) {
		h := takeOver(t, o.table(t, o.URL, table), owner)
		return h, h.Writer.(sink.Backfiller).Backfill(t.Context(), h.progress.Columns, func() error { return h.apply(10) })
	}
	_, err := start("first")
	o.sendAdvisedPut(t, fmt.Sprint(err)) // One of its rows has a time that is finer than its field.
	h, err := start("second")
	must(t, err, h.apply(20, put(20, name+"/3", `{"origin":"Los Banos","at":"2027-01-02T00:00:00.0009Z"}`), del(20, name+"/1")))
	o.expectCounts(t, name, map[string]int{"*:*": 2, "Reno": 1, `origin.keyword:"Los Banos"`: 1, "at:>2027-01-01": 1})
	o.expectUntyped(t, name, "value.pallets")

	o.excuseCount(t, earlierMapping, name, `{"term":{"origin":"Reno"}}`, 1, 0)
	must(t, h.apply(30, put(30, name+"/4", `{"a":1,"a":"`+strings.Repeat("x", 11_000)+`"}`))) // A name that is there twice makes it value_text.
	o.expectCounts(t, name, map[string]int{"_exists_:value_text": 1})
	o.excuseCount(t, earlierMapping, name, `{"prefix":{"value_text.keyword":"{"}}`, 1, 0)

	// The rows are not read again.
	must(t, o.call("PUT", "/"+name+"-storage/_mapping", []byte(`{"properties":{"at":{"type":"date"}}}`), nil))
	_, err = start("third")
	must(t, err)
}
