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

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/opensearch"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// These are stories of TestOpenSearch, about queries that reach a field without naming it.

// expectFailures checks that each query fails in the index's shards.
func (o openSearchSystem) expectFailures(t *testing.T, alias string, queries ...string) {
	t.Helper()
	must(t, o.call("POST", "/"+alias+"/_refresh", nil, nil))
	for _, query := range queries {
		err := o.call("POST", "/"+alias+"/_search", []byte(`{"query":`+query+`}`), nil)
		if err == nil {
			t.Errorf("%s succeeds in %s", query, alias)
		} else if !strings.Contains(err.Error(), "query_shard_exception") {
			t.Error(err)
		}
	}
}

func existenceOf(fields ...string) (queries []string) {
	for _, field := range fields {
		for _, query := range []string{`{"exists":{"field":"%s"}}`, `{"query_string":{"query":"NOT _exists_:%s"}}`, `{"query_string":{"query":"%s:*"}}`} {
			queries = append(queries, fmt.Sprintf(query, field))
		}
	}
	return queries
}

func searchesOf(patterns ...string) (queries []string) {
	for _, pattern := range patterns {
		for _, kind := range []string{"best_fields", "cross_fields", "phrase", "phrase_prefix", "bool_prefix"} {
			queries = append(queries, fmt.Sprintf(`{"multi_match":{"query":"Fresno","type":%q,"fields":[%q]}}`, kind, pattern))
		}
		for _, text := range []string{"Fresno", "Fres*", "[1 TO 2]"} {
			queries = append(queries, fmt.Sprintf(`{"simple_query_string":{"query":%q,"fields":[%q]}}`, text, pattern),
				fmt.Sprintf(`{"query_string":{"query":%q}}`, strings.ReplaceAll(pattern, "*", `\*`)+":"+text))
		}
	}
	return queries
}

func (o openSearchSystem) putTemplate(t *testing.T, name, template string) {
	must(t, o.call("PUT", "/_index_template/"+name, []byte(`{"index_patterns":["`+name+`-storage"],"template":{`+template+`}}`), nil))
}

func guardedFields(t *testing.T, o openSearchSystem) {
	for name, mappings := range map[string]string{
		"guarded_plain":    ``,
		"guarded_off":      `"properties":{"value":{"type":"object","enabled":false}}`,
		"guarded_declared": `"properties":{"value":{"properties":{"kg":{"type":"text"},"to":{"properties":{"zip":{"type":"text"}}}}}}`,
		"guarded_dynamic":  `"properties":{"value":{"type":"object","dynamic":true}},"dynamic_templates":[{"a":{"path_match":"value.kg","mapping":{"type":"text"}}}]`,
		"guarded_open":     `"properties":{"value":{"type":"object","dynamic":true}},"dynamic_templates":[{"a":{"match_mapping_type":"long","mapping":{"type":"text"}}}]`,
	} {
		o.putTemplate(t, name, `"mappings":{`+mappings+`}`)
		must(t, takeOver(t, o.destination(t, name), "first").apply(10, put(10, "a", `{"kg":1,"first_name":"Fresno","to":{"city":"Fresno"}}`)))
		h := takeOver(t, o.destination(t, name), "second")
		must(t, h.apply(20, put(20, "b", `{"kg":2,"stops":[{"town":"Fresno"}],"via.road":"Fresno","by":"road"}`)), h.apply(30, put(30, "c", `{"by":{"by":{"by":"Fresno"}},"_id":"x"}`)))
		o.expectFailures(t, name, existenceOf("value", "value.first_name", "value.to", "value.to.city", "value.stops", "value.via", "value.by.by", "value.by.by.by", "value._id", "*.city", "*.to.city", "value.*_name")...)
		o.expectFailures(t, name, searchesOf("value.*", "value.to.*", "value.fir*", "*_name", "value.*.city", "*.town", "value.via.r*", "value.by.by.*", "*.to.city", "*e.by", "value.by*.by.by")...)
		o.expectCounts(t, name, map[string]int{"*:*": 3})
		var found struct {
			Hits struct {
				Hits []struct{ Fields map[string]any }
			}
		}
		must(t, o.call("POST", "/"+name+"/_search", []byte(`{"query":{"multi_match":{"query":"a","fields":["*"]}},"fields":["*"],"stored_fields":["*"],"highlight":{"fields":{"*":{}}}}`), &found))
		if hits := found.Hits.Hits; len(hits) != 1 || strings.Contains(fmt.Sprint(hits), "@un") {
			t.Errorf("a search for all fields of %s gives %v", name, hits)
		}
	}
}

func needlessGuards(t *testing.T, o openSearchSystem) {
	o.declare(t, "all_typed", `"origin":{"type":"text"},"to":{"properties":{"city":{"type":"text"}}}`)
	h := takeOver(t, o.destination(t, "all_typed"), "only")
	must(t, h.apply(10, put(10, "a", `{"origin":"Fresno"}`), put(10, "b", `{"to":{"city":"Fresno"},"note":null}`)))
	o.expectCounts(t, "all_typed", map[string]int{`value.\*:Fres*`: 2, "_exists_:value": 2})
	must(t, h.apply(20, put(20, "c", `{"note":"Fresno"}`)))
	o.expectFailures(t, "all_typed", searchesOf("value.*")...)
	o.expectCounts(t, "all_typed", map[string]int{`value.to.\*:Fres*`: 1, "_exists_:value.to": 1, "Fresno": 3})
}

func nestedGuards(t *testing.T, o openSearchSystem) {
	const rule = `{"a":{"match_mapping_type":"long","mapping":{"type":"long"}}}`
	o.putTemplate(t, "nested_true", `"mappings":{"properties":{"value":{"type":"object","dynamic":true}},"dynamic_templates":[{"a":{"match":"stops","mapping":{"type":"nested"}}}]}`)
	refusesToOpen(t, o.destination(t, "nested_true"), "delete the empty index nested_true-storage")
	must(t, o.call("DELETE", "/nested_true-storage", nil, nil))
	for _, dynamic := range []string{"true", "false"} {
		name := "nested_" + dynamic
		o.putTemplate(t, name, `"mappings":{"dynamic_templates":[`+rule+`],"properties":{"value":{"dynamic":`+dynamic+`,"properties":{"stops":{"type":"nested","include_in_parent":`+dynamic+`},"legs":{"type":"nested","include_in_root":true},"bids":{"type":"nested"}}}}}`)
		must(t, takeOver(t, o.destination(t, name), "only").apply(10, put(10, "a", `{"stops":[{"city":"Fresno"}],"to":"Reno"}`)))
		for _, query := range append(existenceOf("value.stops.city"), searchesOf("value.stops.*")...) {
			o.expectFailures(t, name, `{"nested":{"path":"value.stops","query":`+query+`}}`)
		}
		o.expectCounts(t, name, map[string]int{"Fresno AND Reno": 1})
	}
}

// manyNames returns an object with the fields f0, f1 and so on.
func manyNames(count int) string {
	var fields []string
	for i := range count {
		fields = append(fields, fmt.Sprintf(`"f%d":"Fresno"`, i))
	}
	return "{" + strings.Join(fields, ",") + "}"
}

// anyNames is the field of a template by which an index takes names that its mapping has no room for.
const anyNames = `"@words":{"type":"text","meta":{"rangefeed":"inexact"}}`

func crowdedGuards(t *testing.T, o openSearchSystem) {
	for name, limit := range map[string]string{"crowded": `"index.mapping.total_fields.limit":60`, "shallow": `"index.mapping.depth.limit":3`} {
		o.putTemplate(t, name, `"settings":{`+limit+`},"mappings":{"properties":{`+anyNames+`,"value":{"properties":{"to":{"properties":{"zip":{"type":"text"}}}}}}}`)
		h := takeOver(t, o.destination(t, name), "only")
		must(t, h.apply(10, put(10, "a", manyNames(100))), h.apply(20, put(20, "b", `{"to":{"city":"Fresno"}}`)))
		o.expectFailures(t, name, append(existenceOf("value.f99", "value.to"), searchesOf("value.*", "value.to.*")...)...)
		o.expectCounts(t, name, map[string]int{"Fresno": 2})
		must(t, o.call("PUT", "/"+name+"/_mapping", []byte(`{"properties":`+strings.ReplaceAll(manyNames(20), `"Fresno"`, `{"type":"long"}`)+`}`), nil))
	}
}

func aThousandNames(t *testing.T, o openSearchSystem) {
	o.putTemplate(t, "thousand_open", `"mappings":{"properties":{"value":{"type":"object","dynamic":true}},"dynamic_templates":[{"a":{"match_mapping_type":"long","mapping":{"type":"long"}}}]}`)
	for _, name := range []string{"thousand", "thousand_open"} {
		must(t, takeOver(t, o.destination(t, name), "only").apply(10, put(10, "a", manyNames(1000))))
		o.expectFailures(t, name, searchesOf("value.f299*", "value.f999*")...)
		o.expectCounts(t, name, map[string]int{"Fresno": 1})
		must(t, o.call("POST", "/"+name+"/_search", []byte(`{"query":{"multi_match":{"query":"Fresno","fields":["*"]}},"fields":["*"]}`), nil))
	}
	o.putTemplate(t, "by_id", `"mappings":{"properties":{`+anyNames+`}}`)
	h := takeOver(t, o.destination(t, "by_id"), "only")
	must(t, h.apply(10, put(10, "a", `{"seen":`+manyNames(3000)+`}`)), h.apply(20, put(20, "b", `{"to":{"city":"Fresno"}}`)))
	o.expectFailures(t, "by_id", searchesOf("value.to.c*")...)
}

// refusalOf returns why a new connection refuses a row.
func refusalOf(t *testing.T, d sink.Destination, value, saying string) string {
	t.Helper()
	h := takeOver(t, d, "refused")
	defer h.Close()
	err := h.apply(10, put(10, "a", value))
	if _, refused := errors.AsType[*sink.RefusedError](err); !refused || !strings.Contains(err.Error(), saying) {
		t.Fatalf("%.60s gives %v, want a refusal that says %q", value, err, saying)
	}
	return err.Error()
}

func narrowPatterns(t *testing.T, o openSearchSystem) {
	const saying = "raise the index's index.mapping.total_fields.limit"
	said := refusalOf(t, o.destination(t, "many"), manyNames(3000), saying)
	o.expectCounts(t, "many", map[string]int{"*:*": 0})

	// Once the user has accepted it, only a narrow pattern in "fields" passes over a name.
	o.sendAdvisedPut(t, said)
	must(t, takeOver(t, o.destination(t, "many"), "only").apply(10, put(10, "a", manyNames(3000))))
	o.expectFailures(t, "many", append(searchesOf("value.*", "value.f299*", "value.f999*"), existenceOf("value.f2999")...)...)
	o.expectUntyped(t, "many", "value.f2999")
	o.expectFailures(t, "many", `{"query_string":{"query":"value.f2999\\*:Fresno"}}`)
	o.expectCounts(t, "many", map[string]int{"Fresno": 1})

	// With more room, every pattern fails.
	for name, c := range map[string]struct{ value, columns, pattern string }{
		"roomier":        {``, ``, "value.in.f29*"},
		"roomier_open":   {`"value":{"type":"object","dynamic":true}`, ``, "*.in.f29"},
		"roomier_column": {`"value":{"type":"object","enabled":false}`, `in: json`, "in.f29*"},
	} {
		o.putTemplate(t, name, `"settings":{"index.mapping.total_fields.limit":100},"mappings":{"properties":{`+c.value+`}}`)
		table, value := name+`: {prefix: "", columns: {`+c.columns+`}}`, `{"in":`+manyNames(30)+`}`
		refusalOf(t, o.table(t, o.URL, table), value, saying)
		must(t, o.call("PUT", "/"+name+"-storage/_settings", []byte(`{"index.mapping.total_fields.limit":2000}`), nil))
		must(t, takeOver(t, o.table(t, o.URL, table), "only").apply(10, put(10, "a", value)))
		o.expectFailures(t, name, searchesOf(c.pattern)...)
	}
}

func unguardableNames(t *testing.T, o openSearchSystem) {
	deep := func(levels int) string { return `{"` + strings.Repeat("a.", levels-1) + `b":1}` }
	var said string
	for _, value := range []string{deep(16), `{"` + strings.Repeat("n", 250) + `":1}`, `{"a\tb":1}`} {
		said = refusalOf(t, o.destination(t, "nameless"), value, "no room to name")
	}
	must(t, takeOver(t, o.destination(t, "nameless"), "first").apply(10, put(10, "b", deep(15)), put(10, "c", `{"`+strings.Repeat("n", 249)+`":1,"":1}`)))
	o.sendAdvisedPut(t, said)
	must(t, takeOver(t, o.destination(t, "nameless"), "second").apply(10, put(10, "a", deep(16))))
	o.expectCounts(t, "nameless", map[string]int{"*:*": 3})
}

// As the guide says, such a query asks to skip the fields that cannot answer it.
func lenientQueries(t *testing.T, o openSearchSystem) {
	o.declare(t, "lenient", `"to":{"type":"text"}`)
	must(t, takeOver(t, o.destination(t, "lenient"), "only").apply(10, put(10, "a", `{"origin":"Fresno","to":"Reno"}`)))
	o.expectFailures(t, "lenient", `{"multi_match":{"query":"Fresno","fields":["value.*"]}}`)
	for word, want := range map[string]int{"Fresno": 0, "Reno": 1} {
		o.expectMatches(t, "lenient", fmt.Sprintf(`{"multi_match":{"query":%q,"fields":["value.*"],"lenient":true}}`, word), want)
	}
}

func (o openSearchSystem) expectMatches(t *testing.T, alias, query string, want int) {
	t.Helper()
	var found struct{ Count int }
	if must(t, o.call("POST", "/"+alias+"/_count", []byte(`{"query":`+query+`}`), &found)); found.Count != want {
		t.Errorf("%s finds %d rows in %s, want %d", query, found.Count, alias, want)
	}
}

func guardedColumns(t *testing.T, o openSearchSystem) {
	first := takeOver(t, o.table(t, o.URL, `present_new: {prefix: "", columns: {stops: json, kg: bigint}}`), "only")
	must(t, first.apply(10, put(10, "a", `{"stops":{"city":"Fresno"},"kg":1}`), put(10, "b", `{"kg":2}`)))
	o.expectCounts(t, "present_new", map[string]int{"_exists_:kg": 2, "Fresno": 1, "Fres*": 1, `"Fresno Reno"`: 0, "*": 2})
	o.expectFailures(t, "present_new", append(existenceOf("stops"), searchesOf("stops.*")[0])...)
	o.expectUntyped(t, "present_new", "stops.city")
	o.expectFailures(t, "present_new", append(existenceOf("st*.city"), searchesOf("stops.c*")...)...)
	h := takeOver(t, o.table(t, o.URL, `present_new: {prefix: "", columns: {stops: json, kg: bigint, added: json from value.stops}}`), "next")
	must(t, h.Writer.(sink.Backfiller).Backfill(t.Context(), h.progress.Columns, func() error { return h.apply(20) }))
	o.expectFailures(t, "present_new", searchesOf("added.c*")...)
}

func unindexedFields(t *testing.T, o openSearchSystem) {
	const card, vault = `{"type":"keyword","index":false,"doc_values":false}`, `{"type":"object","enabled":false}`
	for name, mappings := range map[string]string{
		"hidden_fields": `"properties":{"value":{"properties":{"pay":{"properties":{"card":` + card + `}},"vault":` + vault + `}}}`,
		"hidden_rules": `"properties":{"value":{"type":"object","dynamic":true}},
			"dynamic_templates":[{"a":{"path_match":"value.pay.card","mapping":` + card + `}},{"b":{"path_match":"value.vault","mapping":` + vault + `}}]`,
	} {
		o.putTemplate(t, name, `"mappings":{`+mappings+`}`)
		for _, owner := range []string{"first", "second"} { // The second finds the fields in the mapping.
			must(t, takeOver(t, o.destination(t, name), owner).apply(10,
				put(10, owner+"1", `{"to":"Fresno","pay":[{"card":"4111","bank":"Wells"}],"vault":{"pin":"secret"}}`), put(10, owner+"2", `{"to":"Fresno","pay.card":4111,"vault":"secret"}`)))
		}
		o.expectCounts(t, name, map[string]int{"Fresno": 4, "Wells": 2, "4111": 0, "secret": 0})
	}
}

func twoIndexes(t *testing.T, o openSearchSystem) {
	choose := func(choice string) {
		must(t, o.call("PUT", "/_cluster/settings", []byte(`{"persistent":{"search.default_allow_partial_results":`+choice+`}}`), nil))
	}
	const both, query = "two_loads,two_invoices", "Fresno AND NOT value.status:void"
	choose("true")
	o.declare(t, "two_invoices", `"status":{"type":"text"}`)
	must(t, takeOver(t, o.destination(t, "two_invoices"), "only").apply(10, put(10, "a", `{"origin":"Fresno","status":"open"}`)))
	must(t, takeOver(t, o.destination(t, "two_loads"), "first").apply(10, put(10, "b", `{"origin":"Fresno"}`)))
	o.expectCounts(t, both, map[string]int{query: 1}) // The operator has asked for that.

	choose("null")
	target, err := url.Parse(o.URL)
	must(t, err)
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(target))
	routes.HandleFunc("/_cluster/settings", func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no permissions", http.StatusForbidden) })
	limited := httptest.NewServer(routes)
	defer limited.Close()
	cfg := opensearch.Config{URL: limited.URL, Tables: tables.Default("two_loads")}
	d, err := opensearch.New(cfg)
	must(t, err)
	refusesToOpen(t, d, "--keep-cluster-settings")
	cfg.KeepClusterSettings = true
	d, err = opensearch.New(cfg)
	must(t, err)
	takeOver(t, d, "second")

	takeOver(t, o.destination(t, "two_loads"), "third")
	o.expectFailures(t, both, `{"query_string":{"query":"`+query+`"}}`)
	if o.call("GET", "/"+both+"/_count?q="+url.QueryEscape(query), nil, nil) == nil {
		t.Error("a count leaves an index out")
	}
	o.expectCounts(t, both, map[string]int{"Fresno": 2})
}

func patternsOfTwoNames(t *testing.T, o openSearchSystem) {
	must(t, takeOver(t, o.destination(t, "echoed"), "only").apply(10, put(10, "a", `{"pickup":{"address":{"city":"Fresno"}},"a.b.c.d.e.f.g.h":"Fresno"}`)))
	o.expectFailures(t, "echoed", searchesOf("value.*.address.city", "*.pickup.address.city", "*.g.h")...)

	o.putTemplate(t, "echoed_short", `"settings":{"index.mapping.depth.limit":8},"mappings":{"properties":{`+anyNames+`}}`)
	must(t, takeOver(t, o.destination(t, "echoed_short"), "only").apply(10, put(10, "a", `{"a.b.c.d.e":1,"f.g.h.i.j.k":1,"l.m.n.o.p.q.r.s":1,"to":{"city":"Fresno"}}`)))
	o.expectFailures(t, "echoed_short", searchesOf("*.to.city", "*.e", "value.f.g.h.i.j.k*", "value.l.m.n.o.p.q.*")...)
}

func newlyUnindexedFields(t *testing.T, o openSearchSystem) {
	for name, condition := range map[string]string{
		"newly_string": `"match":"card","match_mapping_type":"string"`, "newly_date": `"match_mapping_type":"date"`, "newly_regex": `"match_pattern":"regex","match":"^(?!x)card$"`,
	} {
		o.putTemplate(t, name, `"mappings":{"properties":{"value":{"type":"object","dynamic":true}},"dynamic_templates":[{"a":{`+condition+`,"mapping":{"type":"text","index":false}}}]}`)
		first := `"4111"`
		if name == "newly_date" {
			first = `"1980-02-03"`
		}
		must(t, takeOver(t, o.destination(t, name), "only").apply(10, put(10, "a", `{"to":"Fresno","card":`+first+`}`), put(10, "b", `{"card":4222}`)))
		o.expectCounts(t, name, map[string]int{"Fresno": 1, first: 0, "4222": 0})
	}
}
