//go:build integration

package integration

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// These are stories of TestOpenSearch, about the fields of a new index.

// expectUntyped checks that each way to compare a field fails, and names it.
func (o openSearchSystem) expectUntyped(t *testing.T, alias string, fields ...string) {
	t.Helper()
	must(t, o.call("POST", "/"+alias+"/_refresh", nil, nil))
	for _, field := range fields {
		check := func(parameters, body string) {
			t.Helper()
			if err := o.call("POST", "/"+alias+"/_search"+parameters, []byte(body), nil); err == nil || !strings.Contains(err.Error(), "["+field) {
				t.Errorf("the search %s%s of %s gives %v, want an error that names the field", parameters, body, alias, err)
			}
		}
		for _, query := range []string{":10", ":>9", ":[1 TO 2]", ":[2027-02-01 TO 2027-04-01]", `:"Los Banos"`, ":Fres*", ".keyword:>9"} {
			check("?q="+url.QueryEscape(field+query), "")
		}
		for _, body := range []string{
			`{"query":{"range":{%q:{"gt":9}}}}`, `{"query":{"term":{%q:10}}}`, `{"query":{"terms":{%q:[10]}}}`, `{"query":{"match":{%q:"10"}}}`,
			`{"sort":[%q]}`, `{"aggs":{"a":{"sum":{"field":%q}}}}`, `{"aggs":{"a":{"terms":{"field":%q}}}}`,
			`{"query":{"multi_match":{"query":"10","fields":[%q]}}}`, `{"query":{"simple_query_string":{"query":"10","fields":[%q]}}}`,
			`{"query":{"query_string":{"query":">9","fields":[%q]}}}`,
		} {
			check("", fmt.Sprintf(body, field))
		}
	}
}

func undeclaredFields(t *testing.T, o openSearchSystem) {
	l := startLab(t)
	must(t, l.commit(t.Context(), map[string]string{
		"untyped/1": `{"pallets":"8","answer":"yes","due":null,"origin":"Fresno","stops":[{"city":"Los Banos"},"Reno"],"kg":12}`,
		"untyped/2": `{"pallets":"10","answer":10,"due":"2027-03-01","origin":"Los Angeles","id":9007199254740993,"kg":12.75,"paid":true}`,
	}))
	run := func(columns string) {
		l.searchUntil(t, o, `untyped: {prefix: untyped/, columns: {`+columns+`}}`, l.now(t), "--columns-in-place").expectExit(t, 0, "")
	}
	words := map[string]int{
		"*:*": 2, "fresno": 1, "Los": 2, `"Los Banos"`: 1, `"Banos Reno"`: 0, "Fres*": 1, "origin": 0, "12.75": 1, "9007199254740993": 1, "9007199254740992": 0, `"2027-03-01"`: 1, "true": 1,
	}
	// As in a template for all of a cluster's indexes.
	must(t, o.call("PUT", "/_template/untyped", []byte(`{"index_patterns":["untyped*"],"mappings":{"dynamic_templates":[{"all":{"match_mapping_type":"string","mapping":{"type":"keyword"}}}]}}`), nil))
	run("")
	if err := o.call("GET", "/untyped/_count?q=_exists_:value.due", nil, nil); err == nil {
		t.Error("OpenSearch says whether a field without a type exists")
	}
	o.expectUntyped(t, "untyped", "value.pallets", "value.answer", "value.due", "value.stops.city", "pallets")
	o.expectCounts(t, "untyped", words)

	run("pallets: bigint, due: date, origin: text, kg: double")
	o.expectCounts(t, "untyped", words)
	o.expectCounts(t, "untyped", map[string]int{"pallets:>9": 1, "pallets:[1 TO 2]": 0, "due:[2027-02-01 TO 2027-04-01]": 1, `origin:"Los Angeles"`: 1, "origin:Los": 0, "kg:>12": 1})
}

func everyShape(t *testing.T, o openSearchSystem) {
	times := strings.Repeat
	var manyFields []string
	for i := range 3000 {
		manyFields = append(manyFields, fmt.Sprintf(`"f%d":1`, i))
	}
	parsable := []string{
		`"Fresno"`, `{"city":"Reno"}`, `17`, `""`, `"2027-01-04"`, `"2027-02-30"`, `"12 kg"`, `false`, `[1,"a",{"b":[]},[2]]`, `{"":1," ":2,".":3,"a..b":4,"a":5,"a.b":6}`, `{"_id":1,"_source":2}`,
		`18446744073709551616`, `1e400`, `1e-400000000`, `"1e-400000000"`, `"0.` + times("1", 20_000) + `"`, `"` + times("x", 100_000) + `"`, `"\u0000\n\ud83d\ude9a"`,
		"{" + strings.Join(manyFields, ",") + "}", times(`{"a":`, 50) + "1" + times("}", 50), times("9", 1000), `{"` + times("n", 50_000) + `":1}`,
	}
	others := []string{`{"` + times("a.", 5000) + `b":1}`, `{"a":1,"a":2}`, `{"a":1,"\u0061":2}`, times("[", 2000) + times("]", 2000), times("9", 1001), `{"` + times("n", 50_001) + `":1}`}
	for _, index := range []string{"shapes_any", "shapes_json", "shapes_whole"} {
		o.putTemplate(t, index, `"mappings":{"properties":{`+anyNames+`}}`)
	}
	for index, description := range map[string]string{"shapes_any": `value: any`, "shapes_json": `columns: {x: json}`} {
		h, want := takeOver(t, o.table(t, o.URL, index+`: {prefix: "", `+description+`}`), "only"), map[string]string{}
		var changes []client.Change
		for i, shape := range append(parsable, others...) {
			value := `{"x":` + shape + `,"y":"needle"}`
			changes, want[fmt.Sprint(i)] = append(changes, put(10, fmt.Sprint(i), value)), value
		}
		must(t, h.apply(5, changes...), h.apply(10, changes...)) // A replay has OpenSearch parse what it has stored.
		o.expectCounts(t, index, map[string]int{"needle": len(want), "value_text:needle": len(others)})
		got := map[string]string{}
		for key := range want {
			var doc struct {
				Value json.RawMessage
				Text  string `json:"value_text"`
			}
			must(t, o.call("GET", "/"+index+"/_source/"+key, nil, &doc))
			got[key] = string(doc.Value) + doc.Text
		}
		sameRows(t, got, want)
	}
	h := takeOver(t, o.table(t, o.URL, `shapes_whole: {prefix: ""}`), "only")
	for i, shape := range append(parsable, others...) {
		must(t, h.Write(t.Context(), []client.Change{put(10, fmt.Sprint(i), shape)}))
	}
	must(t, h.apply(10, put(10, "null", "null")))
	o.expectCounts(t, "shapes_whole", map[string]int{"*:*": len(parsable) + len(others) + 1, "Fresno": 1})
}

func declaredInATemplate(t *testing.T, o openSearchSystem) {
	const fields = `"properties":{"origin":{"type":"text"},"in":{"properties":{"kg":{"type":"double"}}}}`
	const rules = `"properties":{"value":{"type":"object","dynamic":true}},"dynamic_templates":[{"a":{"match":"origin","mapping":{"type":"text"}}},{"b":{"match":"kg","mapping":{"type":"double"}}}]`
	for name, mappings := range map[string]string{
		"declared_fields":  `"properties":{"value":{` + fields + `}}`,
		"declared_dynamic": `"properties":{"value":{"dynamic":true,` + fields + `}}`,
		"declared_rules":   rules,
		"declared_detects": `"numeric_detection":true,"dynamic_date_formats":["yyyy-MM-dd"],` + rules,
	} {
		must(t, o.call("PUT", "/_index_template/"+name, []byte(`{"index_patterns":["`+name+`-storage"],"template":{"mappings":{`+mappings+`}}}`), nil))
		must(t, takeOver(t, o.destination(t, name), "first").apply(10,
			put(10, "a", `{"origin":"Fresno","in":{"kg":12,"n":1},"ref":7,"due":"2027-01-04","rate":0.5,"stop":"Reno","paid":true}`)))
		must(t, takeOver(t, o.destination(t, name), "second").apply(20,
			put(20, "b", `{"origin":"Reno","in":{"kg":12.75,"n":"one"},"ref":"9007199254740993","due":"soon","rate":[],"stop":{"city":"Elko"},"paid":"no"}`)))
		o.expectCounts(t, name, map[string]int{"value.origin:Fresno": 1, "value.in.kg:>12": 1, "Reno": 2, "Elko": 1})
		o.expectUntyped(t, name, "value.in.n", "value.ref", "value.due", "value.rate", "value.stop", "value.stop.city", "value.paid")
	}

	must(t, o.call("PUT", "/_template/declared_off", []byte(`{"index_patterns":["declared_off*"],"mappings":{"properties":{"value":{"type":"object","enabled":false}}}}`), nil))
	must(t, takeOver(t, o.destination(t, "declared_off"), "only").apply(10, put(10, "a", `{"origin":"Fresno"}`), put(10, "b", `{"a":1,"a":2}`)))
	o.expectCounts(t, "declared_off", map[string]int{"*:*": 2, "Fresno": 0})
}

func requiresWords(t *testing.T, o openSearchSystem) {
	const name, want = "requires_new", "words in documents"
	for _, owner := range []string{"first", "second"} {
		must(t, takeOver(t, o.destination(t, name), owner).apply(10, put(10, "a", `{}`)))
	}
	var stored struct{ Rangefeed sink.Progress }
	must(t, o.call("GET", "/"+name+"/_source/~progress:byhand.0", nil, &stored))
	if got := strings.Join(stored.Rangefeed.Requires, ","); got != want {
		t.Errorf("the progress in %s requires %q, want %q", name, got, want)
	}
}

func (o openSearchSystem) expectValueRefused(t *testing.T, name, value string) {
	t.Helper()
	err := takeOver(t, o.destination(t, name), "refused").apply(90, put(90, "refused", value))
	if _, refused := errors.AsType[*sink.RefusedError](err); !refused {
		t.Errorf("%.60s gives %v, want a refusal", value, err)
	}
}

func unparsableBesideDeclared(t *testing.T, o openSearchSystem) {
	o.declare(t, "unparsable", `"amount":{"type":"long"}`)
	for _, rest := range []string{`"a":1,"a":2`, `"a":` + strings.Repeat("9", 1001), `"` + strings.Repeat("n", 50_001) + `":1`} {
		o.expectValueRefused(t, "unparsable", `{"amount":5000,`+rest+`}`)
	}
}

func shapesInADynamicValue(t *testing.T, o openSearchSystem) {
	must(t, o.call("PUT", "/_index_template/ruled", []byte(`{"index_patterns":["ruled-storage"],"template":{"mappings":{"properties":{"value":{"type":"object","dynamic":true}},
		"dynamic_templates":[{"rates":{"path_match":"value.in.rates.*.usd","mapping":{"type":"double"}}}]}}}`), nil))
	h := takeOver(t, o.destination(t, "ruled"), "first")
	for i, value := range []string{
		`{"stops":["Reno",{"city":"Fresno"}]}`, `{"to":{"city":"Fresno"}}`, `{"to":"Fresno"}`, `{"by":"Fresno"}`, `{"by":{"city":"Fresno"}}`,
		`{"via.city":"Fresno"}`, `{"via":"Fresno"}`, `{"in":{"rates":{"a":{"b":{"usd":12.5}}}}}`,
	} {
		must(t, h.apply(10, put(10, fmt.Sprint(i), value)))
	}
	o.expectCounts(t, "ruled", map[string]int{"Fresno": 7, "value.in.rates.a.b.usd:>12": 1})
	o.expectUntyped(t, "ruled", "value.stops", "value.to.city", "value.via.city")
	o.expectValueRefused(t, "ruled", `{"in":{"rates":{"c":["none",{"usd":1}]}}}`)
}

func usersDefaultFields(t *testing.T, o openSearchSystem) {
	must(t, o.call("PUT", "/_index_template/by_origin", []byte(`{"index_patterns":["by_origin-storage"],"template":{"settings":{"index.query.default_field":["value.origin"]},
		"mappings":{"properties":{"value":{"properties":{"origin":{"type":"text"}}}}}}}`), nil))
	must(t, takeOver(t, o.destination(t, "by_origin"), "only").apply(10, put(10, "a", `{"origin":"Fresno","to":"Reno"}`)))
	o.expectCounts(t, "by_origin", map[string]int{"Fresno": 1, "Reno": 0})
}
