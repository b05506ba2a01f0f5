//go:build integration

package integration

import (
	"bytes"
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

// restoreIndexOf makes the index that testdata/opensearch/make.sh has printed for a release, for a table of some name. It returns that table's line for a tables file.
func (o openSearchSystem) restoreIndexOf(t *testing.T, release, name string) (table string) {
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
	text, err := os.ReadFile("testdata/opensearch/" + release + ".json")
	text = regexp.MustCompile(`"ts":"\d+"`).ReplaceAll(text, []byte(`"ts":"1"`)) // This machine's clock may be behind the one that wrote them.
	must(t, err, json.Unmarshal(bytes.ReplaceAll(text, []byte("of_"+release), []byte(name)), &dump))
	must(t, o.call("PUT", "/"+name+"-storage", dump.Index, nil))
	for _, doc := range dump.Documents.Hits.Hits {
		must(t, o.call("PUT", "/"+name+"-storage/_doc/"+url.PathEscape(doc.ID), doc.Source, nil))
	}
	return fmt.Sprintf("%s: {prefix: %[1]s/, columns: {origin: text, at: timestamp}}", name)
}

func guessedIndexes(t *testing.T, o openSearchSystem, l *lab) {
	for _, release := range []string{"d2c6d7c4", "ee6a5eae"} {
		name := "of_" + release
		table := o.restoreIndexOf(t, release, name)
		must(t, l.commit(t.Context(), map[string]string{name + "/1": `{"pallets":"8"}`, name + "/2": `{"pallets":"10"}`}))
		o.expectCounts(t, name, map[string]int{"value.pallets:>9": 0}) // Its guess compares by spelling.

		var before, after any
		must(t, o.call("GET", "/"+name+"-storage", nil, &before))
		l.searchUntil(t, o, table, l.now(t), "--name", "byhand").expectExit(t, 1, "such as v2_"+name+", a column or a template for each field that your searches name, and --replace "+name+"="+name)
		if must(t, o.call("GET", "/"+name+"-storage", nil, &after)); fmt.Sprint(before) != fmt.Sprint(after) {
			t.Errorf("the refused index was %v, and is %v", before, after)
		}

		o.declare(t, name+"_v2", `"pallets":{"type":"long"}`)
		l.searchUntil(t, o, fmt.Sprintf("%s: {prefix: %[1]s/, index: %[1]s_v2}", name), l.now(t), "--name", name, "--replace", name+"="+name).expectExit(t, 0, "")
		o.drop(t, name)
		o.expectCounts(t, name, map[string]int{"value.pallets:>9": 1, "*:*": 2})
	}
}

// upgrade connects to an index as a starting sink does, and returns the error of reading its rows.
func (o openSearchSystem) upgrade(t *testing.T, table, owner string) (*hand, error) {
	h := takeOver(t, o.table(t, o.URL, table), owner)
	return h, h.Writer.(sink.Backfiller).Backfill(t.Context(), h.progress.Columns, func() error { return h.apply(10) })
}

func indexOfTheLastRelease(t *testing.T, o openSearchSystem, _ *lab) {
	const name = "of_c8955f36"
	table := o.restoreIndexOf(t, "c8955f36", name)
	start := func(owner string) (*hand, error) { return o.upgrade(t, table, owner) }
	_, err := start("first")
	o.sendAdvisedPut(t, fmt.Sprint(err)) // One of its rows has a time that is finer than its field.
	h, err := start("second")
	must(t, err, h.apply(20, put(20, name+"/3", `{"origin":"Los Banos","at":"2027-01-02T00:00:00.0009Z"}`), del(20, name+"/1")))
	o.expectCounts(t, name, map[string]int{"*:*": 2, "Reno": 1, `origin.keyword:"Los Banos"`: 1, "at:>2027-01-01": 1})
	o.expectUntyped(t, name, "value.pallets")

	long := put(30, name+"/4", longValueText)
	if err = h.apply(30, long); !strings.Contains(fmt.Sprint(err), "value_text.keyword passes over") {
		t.Fatalf("a value that the keyword would lack gives %v", err)
	}
	o.sendAdvisedPut(t, err.Error())

	// The rows are not read again, and nor is the template, which may be for the next index by now.
	must(t, o.call("PUT", "/"+name+"-storage/_mapping", []byte(`{"properties":{"at":{"type":"date"}}}`), nil))
	o.putTemplate(t, name, `"mappings":{"properties":{"origin":{"type":"keyword"}}}`)
	h, err = start("third")
	must(t, err, h.apply(30, long))
	o.expectCounts(t, name, map[string]int{"_exists_:value_text": 1})
}

// longValueText has a name twice, and so is in value_text.
var longValueText = `{"a":1,"a":"` + strings.Repeat("x", 11_000) + `"}`

func rowsOfTheLastRelease(t *testing.T, o openSearchSystem, _ *lab) {
	const name = "stored_rows"
	table := o.restoreIndexOf(t, "c8955f36", name)
	for i, content := range []string{fmt.Sprintf(`"value_text":%q`, longValueText), `"value":{"` + strings.Repeat("n", 300) + `":1}`} {
		key := fmt.Sprint(name, "/more", i)
		must(t, o.call("PUT", "/"+name+"-storage/_doc/"+url.PathEscape(key), fmt.Appendf(nil, `{"key":%q,"ts":"1","deleted":false,%s}`, key, content), nil))
	}
	_, err := o.upgrade(t, table, "first")
	if !strings.Contains(fmt.Sprint(err), "covers the fields @words, at, value_text") {
		t.Fatalf("the first start gives %v", err)
	}
	o.sendAdvisedPut(t, err.Error())
	_, err = o.upgrade(t, table, "second")
	must(t, err)
	o.expectCounts(t, name, map[string]int{"*:*": 4})
}

func overriddenTemplates(t *testing.T, o openSearchSystem, l *lab) {
	const name = "overridden"
	table := o.restoreIndexOf(t, "c8955f36", name)
	const agreeing = `{"dynamic":true,"properties":{"origin":{"type":"text","index":true},"at":{"type":"date","meta":{"rangefeed":"inexact"}},"later":{"type":"long"}}}`
	for path, body := range map[string]string{
		"/_index_template/" + name: `{"index_patterns":["overridden-storage"],"template":{"mappings":%s}}`,
		"/_template/" + name:       `{"index_patterns":["overridden-s*"],"mappings":%s}`,
	} {
		for mappings, field := range map[string]string{
			`{"properties":{"origin":{"type":"keyword"}}}`:                                                "origin",
			`{"properties":{"origin":{"type":"text","fields":{"raw":{"type":"keyword"}}}}}`:               "origin",
			`{"properties":{"@words":{"type":"text","analyzer":"whitespace"}}}`:                           "@words",
			`{"dynamic_templates":[{"a":{"match_mapping_type":"date","mapping":{"type":"date_nanos"}}}]}`: "at",
		} {
			must(t, o.call("PUT", path, fmt.Appendf(nil, body, mappings), nil))
			refusesToOpen(t, o.table(t, o.URL, table), "an earlier release has mapped "+field+" in")
		}
		must(t, o.call("PUT", path, fmt.Appendf(nil, body, agreeing), nil))
		takeOver(t, o.table(t, o.URL, table), "agreed").Close()
		must(t, o.call("DELETE", path, nil, nil))
	}

	must(t, o.call("PUT", "/_index_template/"+name, []byte(`{"index_patterns":["overridden*-storage"],"template":{"mappings":{"properties":{"origin":{"type":"keyword"}}}}}`), nil))
	must(t, l.commit(t.Context(), map[string]string{name + "/2": `{"origin":"Reno"}`}))
	refusesToOpen(t, o.table(t, o.URL, table), "--replace overridden=overridden")
	l.searchUntil(t, o, strings.Replace(table, "columns:", "index: overridden_v2, columns:", 1), l.now(t), "--name", name, "--replace", "overridden=overridden").expectExit(t, 0, "")
	o.expectMatches(t, name, `{"term":{"origin":"Reno"}}`, 1)
}
