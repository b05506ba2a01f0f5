//go:build integration

package integration

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// These are stories of TestOpenSearch. Most are about an index of an earlier release, in which the sink chooses types.

// createAsBefore makes an index as d2c6d7c4 did, and returns its name.
func (o openSearchSystem) createAsBefore(t *testing.T, name string) string {
	must(t, o.call("PUT", "/"+name+"-storage", []byte(`{"aliases":{"`+name+`":{"filter":{"term":{"deleted":false}}}},"mappings":{"properties":{
		"key":{"type":"keyword"},"key_base64":{"type":"keyword"},"value_text":{"type":"text","fields":{"keyword":{"type":"keyword","ignore_above":256}}},
		"value_base64":{"type":"binary"},"ts":{"type":"long"},"deleted":{"type":"boolean"},"rangefeed":{"type":"object","enabled":false}}}}`), nil))
	return name
}

// expectCounts checks how many documents each query finds.
func (o openSearchSystem) expectCounts(t *testing.T, alias string, want map[string]int) {
	t.Helper()
	must(t, o.call("POST", "/"+alias+"/_refresh", nil, nil))
	for query, count := range want {
		var found struct{ Count int }
		if must(t, o.call("GET", "/"+alias+"/_count?q="+url.QueryEscape(query), nil, &found)); found.Count != count {
			t.Errorf("%s finds %d documents in %s, want %d", query, found.Count, alias, count)
		}
	}
}

func searchesOfValues(t *testing.T, o openSearchSystem) {
	h := takeOver(t, o.destination(t, o.createAsBefore(t, "searched")), "only")
	for i, value := range []string{
		`{"price":12,"total":0.5,"id":9007199254740993,"due":"2027-01-31","note":"2027-01-04","stops":[1,2.5],"origin":"Fresno"}`,
		`{"price":12.75,"total":16777217.01,"id":9007199254740992,"due":"2027-02-01","note":"reefer, Fresno to Reno"}`,
		`{"price":"0.5","total":16777217.02,"id":7,"due":"2027-03-30"}`,
	} {
		must(t, h.apply(10, put(10, fmt.Sprint(i), value)))
	}
	h.setAside = true
	must(t, h.apply(20, put(20, "large", `{"price":9007199254740993}`), put(20, "fraction", `{"id":7.5}`), put(20, "mixed", `{"list":[1,"a"]}`)))
	o.expectCounts(t, "searched", map[string]int{
		"*:*": 3, "value.origin:Fresno": 1, "value.price:>12": 1, "value.price:>0": 3, "value.price:12": 1, "value.total:>16777217.01": 1, "value.stops:>2": 1,
		"value.id:9007199254740993": 1, "value.id:7": 1, "value.due:>=2027-02-01": 2, "value.due:2027-02-01": 1, "value.note:reefer": 1,
	})

	h = takeOver(t, o.table(t, o.URL, o.createAsBefore(t, "scalars")+`: {prefix: ""}`), "only")
	must(t, h.apply(10, put(10, "a", "12")), h.apply(20, put(20, "b", "12.75")))
	o.expectCounts(t, "scalars", map[string]int{"value:>12": 1})
}

// Each field is a number in some bulks and a string in others. Either type takes both.
func racingBulks(t *testing.T, o openSearchSystem) {
	h := takeOver(t, o.destination(t, o.createAsBefore(t, "raced")), "only")
	const rounds, documents = 10, 40
	for round := range rounds {
		for i := range documents {
			value := fmt.Sprintf(`{"n%d":%s,"pad":%q}`, round, []string{"2", `"2"`, "2.5"}[i%3], strings.Repeat("x ", 5000))
			must(t, h.Write(t.Context(), []client.Change{put(10, fmt.Sprint(round, "/", i), value)}))
		}
		must(t, h.Flush(t.Context()))
	}
	o.expectCounts(t, "raced", map[string]int{"*:*": rounds * documents})
}

func usersTemplate(t *testing.T, o openSearchSystem) {
	must(t, o.call("PUT", "/_index_template/chosen", []byte(`{"index_patterns":["chosen-storage"],"template":{"mappings":{
		"dynamic_templates":[{"codes":{"match_mapping_type":"string","mapping":{"type":"keyword"}}}],
		"properties":{"value":{"properties":{"lat":{"type":"float"},"raw":{"type":"object","enabled":false},"lines":{"type":"nested"}}}}}}}`), nil))
	h := takeOver(t, o.destination(t, o.createAsBefore(t, "chosen")), "only")
	must(t, h.apply(10, put(10, "a", `{"lat":36.7378123,"city":"Los Banos","n":1,"raw":{"id":9007199254740993},"lines":[{"id":9007199254740993}]}`)))
	must(t, h.apply(20, put(20, "b", `{"n":1.5}`)))
	o.expectCounts(t, "chosen", map[string]int{"value.lat:>36": 1, "value.city:Los": 0, `value.city:"Los Banos"`: 1, "value.n:>1": 1})
}

// A double takes 2^53 + 1 for 2^53, and 2^64 - 1 for 2^64 - 2. A field's first document must not slip into one.
func firstLargeIntegers(t *testing.T, o openSearchSystem) {
	for name, mappings := range map[string]string{
		"ids_by_path":   `"dynamic_templates":[{"places":{"path_match":"value.*place","mapping":{"type":"geo_point"}}}]`,
		"ids_by_name":   `"dynamic_templates":[{"counts":{"match":"*","unmatch":"*id","match_mapping_type":"long","mapping":{"type":"integer"}}}]`,
		"ids_by_regex":  `"dynamic_templates":[{"ids":{"match_pattern":"regex","match":"(.*_)?id","mapping":{"type":"keyword"}}}]`,
		"ids_in_strict": `"dynamic":"strict","properties":{"value":{"type":"object","dynamic":"true"}}`,
	} {
		must(t, o.call("PUT", "/_index_template/"+name, []byte(`{"index_patterns":["`+name+`-storage"],"template":{"mappings":{`+mappings+`}}}`), nil))
		h := takeOver(t, o.destination(t, o.createAsBefore(t, name)), "only")
		must(t, h.apply(10, put(10, "a", `{"id":9007199254740993}`), put(10, "b", `{"id":9007199254740992}`)))
		o.expectCounts(t, name, map[string]int{"value.id:9007199254740993": 1, "value.id:>9007199254740992": 1})
	}
	must(t, takeOver(t, o.destination(t, "ids_by_regex"), "next").apply(20, put(20, "c", `{"id":"A1"}`))) // The user's keyword has won.

	h := takeOver(t, o.destination(t, o.createAsBefore(t, "ids")), "only")
	h.setAside = true
	must(t, h.apply(10, put(10, "a", `{"ref":7}`), put(10, "b", `{"ref":"9007199254740993"}`), put(10, "c", `{"hash":18446744073709551615}`), put(10, "d", `{"wei":100000000000000000000}`)))
	o.expectCounts(t, "ids", map[string]int{
		"value.ref:7": 1, "value.ref:9007199254740993": 1, "value.ref:9007199254740992": 0, "value.hash:18446744073709551614": 0, "value.wei:>1": 1, "*:*": 3,
	})
}

func numbersInQuotes(t *testing.T, o openSearchSystem) {
	h := takeOver(t, o.destination(t, o.createAsBefore(t, "quoted")), "only")
	must(t, h.apply(10,
		put(10, "a", `{"n":"9","amount":"9.50","zip":"93701","id":"A1","title":"Up","userId":1}`),
		put(10, "b", `{"n":10,"amount":"100.25","zip":"K1A 0B1","id":7,"title":1776,"userId":9007199254740993}`)))
	o.expectCounts(t, "quoted", map[string]int{
		"value.n:>9": 1, "value.n:9": 1, "value.n.keyword:9": 1, "value.amount:>20": 1, "value.amount:<10": 1, "value.zip:K1A": 1, "value.zip:937*": 1,
		"value.id:A1": 1, "value.id:7": 1, "value.title:1776": 1, "value.userId:>9007199254740992": 1,
	})
}

func addresses(t *testing.T, o openSearchSystem) {
	h := takeOver(t, o.destination(t, o.createAsBefore(t, "addresses")), "only")
	for i, value := range []string{
		`{"postcode":"93701","postal":"93701","houseNumber":"9","house_no":"9","apt":"4","phone":"5550100"}`,
		`{"postcode":93702,"postal":93702,"houseNumber":10,"house_no":10,"apt":5,"phone":5550101}`,
		`{"postcode":"K1A 0B1","postal":"K1A 0B1","houseNumber":"12a","house_no":"12a","apt":"4F","phone":"ask Ann"}`,
	} {
		must(t, h.apply(10, put(10, fmt.Sprint(i), value)))
	}
	o.expectCounts(t, "addresses", map[string]int{
		"value.postcode:937*": 2, "value.postal:K1A": 1, "value.houseNumber:10": 1, "value.house_no:12a": 1, "value.apt:4": 1, "value.apt:4F": 1, "value.phone:555*": 2,
	})
}

// No type compares both words and numbers rightly, so the user must choose.
func mixedKinds(t *testing.T, o openSearchSystem) {
	l := startLab(t)
	for name, c := range map[string]struct{ first, second, refusal, search string }{
		"weights": {`{"kg":"n/a"}`, `{"kg":10}`, "value.kg is a text, which cannot hold the 10", "value.kg:10"},
		"hauls":   {`{"miles":"310"}`, `{"miles":"far"}`, "search them as value.miles.text", "value.miles.text:far"},
		"dues":    {`{"due":"2027/01/04"}`, `{"due":"on delivery"}`, "search them as value.due.text", "value.due.text:delivery"},
		"blanks":  {`{"a":"","b":"8","c":"","eta":""}`, `{"a":10,"b":10,"c":"2027-03-01","eta":10}`, "value.eta is a keyword", `value.a:10 AND value.b:10 AND value.c:"2027-03-01" AND value.eta:10`},
	} {
		o.createAsBefore(t, name)
		must(t, l.commit(t.Context(), map[string]string{name + "/1": c.first}))
		l.startSink(t, o, name, "--until", l.now(t).String()).expectExit(t, 0, "")
		must(t, l.commit(t.Context(), map[string]string{name + "/2": c.second}))
		refused := l.startSink(t, o, name, "--until", l.now(t).String())
		refused.expectExit(t, 1, c.refusal)
		advice := regexp.MustCompile(`PUT (\S+) (\{".*\})`).FindStringSubmatch(refused.output())
		must(t, o.call("PUT", advice[1], []byte(advice[2]), nil))
		l.startSink(t, o, name, "--until", l.now(t).String()).expectExit(t, 0, "")
		o.expectCounts(t, name, map[string]int{"*:*": 2, c.search: 1})
	}
}

func TestOpenSearchTakesAFieldThatChangesItsKind(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "An OpenSearch index of an earlier release refuses a value that the guessed type of its field cannot compare", "value.n is a double") {
		return
	}
	o := startOpenSearch(t)
	h := takeOver(t, o.destination(t, o.createAsBefore(t, "mixed")), "only")
	must(t, h.apply(10, put(10, "a", `{"n":0,"due":"2027-01-04"}`)), h.apply(20, put(20, "b", `{"n":9007199254740993,"due":"soon"}`)))
	o.expectCounts(t, "mixed", map[string]int{"value.n:>9007199254740992": 1, "value.due:soon": 1, "value.due:>2027-01-03": 1})
}

// Each set of values is sent in every order, each time to a field of its own.
func everyOrderOfArrival(t *testing.T, o openSearchSystem) {
	h := takeOver(t, o.destination(t, o.createAsBefore(t, "orders")), "only")
	for i, c := range []struct {
		name   string
		values []string
		finds  map[string]int // It is nil if no type compares all the values, so that one must be refused.
	}{
		{"kg", []string{`""`, `"10"`, `8`}, map[string]int{">9": 1, "<9": 1, "10": 1}},
		{"unitPrice", []string{`"09.50"`, `"1e2"`}, map[string]int{">20": 1, "9.5": 1}},
		{"note", []string{`"12"`, `"call Ann"`}, map[string]int{"12": 1, "Ann": 1}},
		{"answer", []string{`"10"`, `""`, `"yes"`}, map[string]int{"10": 1, "yes": 1, "[1 TO 2]": 1}},
		{"period", []string{`"2027-01"`, `"2027-03"`}, map[string]int{">=2027-02": 1, "2027-03": 1}},
		{"seen", []string{`"2027-01-01T10:00:00UTC"`, `"2027-03-01T10:00:00Europe/Paris"`}, map[string]int{">=2027-02-01": 1}},
		{"part", []string{`"4410-05"`, `"4410-56"`}, map[string]int{`"4410-05"`: 1}},
		{"stamp", []string{`"2027-01-31 23:30:00"`, `"2027-03-01 10:00:00"`, `"2027/03/02"`}, map[string]int{">=2027-02-01": 2, "<2027-02-01": 1, "2027-03-01": 1, `["2027-03-01 09:59" TO "2027-03-01 10:00:00"]`: 1}},
		{"deliveredAt", []string{`""`, `"2027-01-31T23:30:00Z"`, `"2027-03-01T10:00:00Z"`}, map[string]int{">=2027-02-01": 1, "[2027-01-01 TO 2027-02-01}": 1, `"2027-03-01T10:00:00Z"`: 1}},
		{"rate", []string{`"8"`, `10`}, map[string]int{">9": 1, "<9": 1}},
		{"kg", []string{`"n/a"`, `"10"`}, nil},
		{"kg", []string{`"n/a"`, `10`}, nil},
	} {
		for j, values := range permutations(c.values) {
			parent, want := fmt.Sprintf("case%d_%d", i, j), map[string]int{}
			var changes []client.Change
			for k, value := range values {
				changes = append(changes, put(10, fmt.Sprint(parent, "/", k), fmt.Sprintf(`{%q:{%q:%s}}`, parent, c.name, value)))
			}
			err := h.apply(10, changes...)
			if c.finds == nil {
				if !strings.Contains(fmt.Sprint(err), "PUT /orders-storage/_mapping") {
					t.Errorf("%s as %s gives %v, want a refusal with a way forward", values, c.name, err)
				}
				h = takeOver(t, o.destination(t, "orders"), parent)
				continue
			}
			must(t, err)
			for query, count := range c.finds {
				want["value."+parent+"."+c.name+":"+query] = count
			}
			o.expectCounts(t, "orders", want)
		}
	}
}

// A string without words does not show that its field is meant to compare as text.
func textWithoutWords(t *testing.T, o openSearchSystem) {
	must(t, o.call("PUT", "/_ingest/pipeline/idle", []byte(`{"processors":[]}`), nil))
	must(t, o.call("PUT", "/_index_template/wordless", []byte(`{"index_patterns":["wordless_piped-storage"],"template":{"settings":{"default_pipeline":"idle"}}}`), nil))
	for _, index := range []string{"wordless", "wordless_piped"} {
		h := takeOver(t, o.destination(t, o.createAsBefore(t, index)), "only")
		must(t, h.apply(10,
			put(10, "first", `{"blank":"","pallets":"8","eta":"","odd":"2027-02-30","title":""}`),
			put(10, "strings", `{"blank":"yes","pallets":"XL","eta":"TBD","title":1776}`), put(10, "booleans", `{"blank":true,"eta":false}`)))
		h.setAside = true
		for _, value := range []string{`{"blank":10}`, `{"blank":"2027-03-01"}`, `{"blank":"2027-03-01 10:00:00"}`, `{"pallets":10}`, `{"eta":10}`, `{"odd":"2027-03-01"}`} {
			must(t, h.apply(20, put(20, value, value)))
		}
		o.expectCounts(t, index, map[string]int{"*:*": 3})
	}
}

func TestOpenSearchFindsNumbersAndDatesInAFieldOfText(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "In an OpenSearch index of an earlier release, a range can be wrong about numbers and dates in a field of text", "finds 0 documents in spelled") {
		return
	}
	o := startOpenSearch(t)
	must(t, takeOver(t, o.destination(t, o.createAsBefore(t, "spelled")), "only").apply(10,
		put(10, "a", `{"pallets":"8","answer":"yes","extra":"none","due":""}`),
		put(10, "b", `{"pallets":"10","answer":10,"extra":"2027-03-01","due":"2027/03/01"}`)))
	o.expectCounts(t, "spelled", map[string]int{
		"value.pallets:>9": 1, "value.answer:[9 TO 11]": 1, "value.extra:[2027-02-01 TO 2027-04-01]": 1, "value.due:[2027-02-01 TO 2027-04-01]": 1,
	})
}

func textTakesEverything(t *testing.T, o openSearchSystem) {
	h := takeOver(t, o.destination(t, o.createAsBefore(t, "lenient")), "only")
	for i, value := range []string{
		`{"answer":"yes","size":"M","extra":"(none)","due":"On delivery","eta":"","date":"Jun 12 1998"}`,
		`{"answer":10,"size":10,"extra":"2027-03-01","due":"2027-01-31","eta":"TBD","date":"1999-01-04"}`,
		`{"answer":"2027-03-01","size":"XL","extra":"12 kg","due":"2027-03-01","eta":"2027-03-01 10:00:00"}`,
	} {
		must(t, h.apply(10, put(10, fmt.Sprint(i), value)))
	}
	o.expectCounts(t, "lenient", map[string]int{
		"value.answer:yes": 1, "value.answer:10": 1, "value.size:10": 1, "value.size:xl": 1, "value.size:[1 TO 2]": 1,
		"value.extra:kg": 1, "value.extra.keyword:>=2027-02-01": 1, "value.date:1998": 1,
		"value.due:delivery": 1, "value.due:2027-03-01": 1, "value.due:[2027-02-01 TO 2027-12-31]": 1,
		"value.eta:tbd": 1, "value.eta:[2027-02-01 TO 2027-12-31]": 1, `value.eta.keyword:""`: 1,
	})
}

// OpenSearch passes over what it cannot read in these fields, so the sink must let through only what it can.
func spellingsOfDates(t *testing.T, o openSearchSystem) {
	h := takeOver(t, o.destination(t, o.createAsBefore(t, "spellings")), "only")
	sameDay := []string{`"2027-01-04 10:00:00"`, `"2027-01-04"`, `"20270104"`, `20270104`, `1799056800000`, `"1799056800000"`, `1799056800000.5`, `"2027/01/04"`, `"2027/01/04 10:00:00"`, `"2027-01-04T10"`}
	for _, clock := range []string{"10:00", "10:00:00", "10:00:00.5", "10:00:00,123", "10:00:00.12345", "10:00:00.123456789"} {
		for _, zone := range []string{"", "Z", "+01", "-0130", "+01:00", " +0100", "UTC", " UTC", " GMT", " +0000 UTC", "Europe/Paris"} {
			sameDay = append(sameDay, `"2027-01-04T`+clock+zone+`"`, `"2027-01-04 `+clock+zone+`"`)
		}
	}
	want := map[string]int{"*:*": len(sameDay) + 2, "value.x:>0001-01-01": len(sameDay), `value.x.keyword:"2027-01-04 10:00"`: 1}
	var changes []client.Change
	for i, date := range sameDay {
		changes = append(changes, put(10, fmt.Sprint(i), `{"x":`+date+`}`))
		want[fmt.Sprintf("key:%d AND value.x:2027-01-04 AND value.x.keyword:%s", i, date)] = 1
	}
	must(t, h.apply(10, append(changes, put(10, "empty", `{"x":""}`), put(10, "zeros", `{"x":"0000-00-00 00:00:00"}`))...))
	h.setAside = true
	for _, other := range []string{`1799056800`, `"1799056800"`, `1799056800.5`, `1799056800000000`, `"20271304"`, `"2027-02-30"`, `"soon"`, `false`} {
		must(t, h.apply(20, put(20, other, `{"x":`+other+`}`)))
	}
	o.expectCounts(t, "spellings", want)
}

// A proxy does what the pipeline's processors would, since this OpenSearch has none.
func convertingPipeline(t *testing.T, o openSearchSystem) {
	must(t, o.call("PUT", "/_ingest/pipeline/converts", []byte(`{"processors":[]}`), nil))
	must(t, o.call("PUT", "/_index_template/converted", []byte(`{"index_patterns":["converted-storage"],"template":{"settings":{"default_pipeline":"converts"}}}`), nil))
	target, err := url.Parse(o.URL)
	must(t, err)
	direct := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isBulkOfChanges(r) {
			body, _ := io.ReadAll(r.Body)
			converted := strings.ReplaceAll(string(body), `"$10.50"`, `10.5`)
			r.Body, r.ContentLength = io.NopCloser(strings.NewReader(converted)), int64(len(converted))
		}
		direct.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	d := o.table(t, proxy.URL, o.createAsBefore(t, "converted")+`: {prefix: ""}`)
	must(t, takeOver(t, d, "first").apply(10, put(10, "a", `{"price":"$10.50","kg":"n/a","netKg":"n/a","costPerStop":"n/a","stage":"n/a"}`), put(10, "b", `{"stage":"10"}`)))
	o.expectCounts(t, "converted", map[string]int{"value.price:>9": 1, "value.stage:10": 1})
	for _, name := range []string{"kg", "netKg", "costPerStop"} {
		if err := takeOver(t, d, name).apply(20, put(20, "c", `{"`+name+`":"10"}`)); !strings.Contains(fmt.Sprint(err), name+" is a text") {
			t.Errorf("a number in quotes after words gives %v as %s, want a refusal", err, name)
		}
	}
}

func permutations(values []string) (all [][]string) {
	if len(values) == 0 {
		return [][]string{nil}
	}
	for i, last := range values {
		for _, others := range permutations(slices.Concat(values[:i], values[i+1:])) {
			all = append(all, append(others, last))
		}
	}
	return all
}

func largeIDAfterASmallOne(t *testing.T, o openSearchSystem) {
	h := takeOver(t, o.destination(t, o.createAsBefore(t, "replies")), "only")
	must(t, h.apply(10, put(10, "a", `{"parent":0}`)), h.apply(20, put(20, "b", `{"parent":1798761600123456789}`)))
	o.expectCounts(t, "replies", map[string]int{"value.parent:1798761600123456789": 1, "value.parent:1798761600123456788": 0})
}

func guessedNumbers(t *testing.T, o openSearchSystem) {
	l := startLab(t)
	run := func(name string, flags ...string) *process {
		return l.startSink(t, o, name, append(flags, "--until", l.now(t).String())...)
	}
	// loadAsBefore leaves what a release without the templates did.
	loadAsBefore := func(name string, values ...string) {
		run(o.createAsBefore(t, name)).expectExit(t, 0, "")
		index, id := "/"+name+"-storage", "~progress:"+name+".0"
		var progress map[string]map[string]json.RawMessage
		must(t, o.call("PUT", index+"/_mapping", []byte(`{"dynamic_templates":[]}`), nil), o.call("GET", index+"/_source/"+id, nil, &progress))
		for i, value := range values {
			key := fmt.Sprint(name, "/", i)
			must(t, l.commit(t.Context(), map[string]string{key: value}))
			must(t, o.call("PUT", index+"/_doc/"+url.PathEscape(key), fmt.Appendf(nil, `{"key":%q,"ts":"%s","deleted":false,"value":%s}`, key, l.now(t), value), nil))
		}
		delete(progress["rangefeed"], "numbers_checked")
		delete(progress["rangefeed"], "history")
		progress["rangefeed"]["checkpoint"], _ = json.Marshal(l.now(t))
		body, err := json.Marshal(progress)
		must(t, err, o.call("PUT", index+"/_doc/"+id, body, nil))
	}

	loadAsBefore("sound", `{"price":12,"total":0.5,"due":"","size":"8"}`, `{"price":13.0,"total":19.99,"due":"2027-01-04","size":10}`)
	run("sound").expectExit(t, 0, "")
	must(t, l.commit(t.Context(), map[string]string{"sound/2": `{"price":14,"miles":1}`}), l.commit(t.Context(), map[string]string{"sound/3": `{"miles":1.5}`}))
	run("sound").expectExit(t, 0, "")
	must(t, l.commit(t.Context(), map[string]string{"sound/4": `{"price":12.75}`}))
	run("sound").expectExit(t, 1, `value.price is a long, which cannot hold the 12.75 of key "sound/4"`)
	o.expectCounts(t, "sound", map[string]int{"value.price:12": 1, "value.miles:>1": 1})

	loadAsBefore("rounded", `{"price":12,"in":{"total":0.5}}`, `{"price":"12.75"}`, `{"in":[{"total":16777217.01}]}`)
	run("rounded", "--dead-letter").expectExit(t, 1, "value.in.total is a float")
	refused := run("rounded")
	refused.expectExit(t, 1, "value.price is a long")

	o.declare(t, "reloaded", `"price":{"type":"double"},"in.total":{"type":"double"}`)
	run("reloaded", "--prefix", "rounded/").expectExit(t, 0, "")
	o.expectCounts(t, "reloaded", map[string]int{"value.price:>12": 1, "value.in.total:>16777217": 1})

	advice := regexp.MustCompile(`(?m)PUT (\S+) (\{".*\})$`).FindStringSubmatch(refused.output())
	must(t, o.call("PUT", advice[1], []byte(advice[2]), nil))
	run("rounded").expectExit(t, 0, "")
}

func widestTable(t *testing.T, o openSearchSystem) {
	var columns, fields []string
	for i := range 500 {
		columns, fields = append(columns, fmt.Sprintf("c%d: text", i)), append(fields, fmt.Sprintf(`"c%d":"Fresno"`, i))
	}
	h := takeOver(t, o.table(t, o.URL, `wide: {prefix: "", columns: {`+strings.Join(columns, ", ")+`}}`), "only")
	must(t, h.apply(10, put(10, "a", "{"+strings.Join(fields, ",")+"}")))
	o.expectCounts(t, "wide", map[string]int{"c499:Fresno": 1, "Fresno": 1})
	refusesToOpen(t, o.table(t, o.URL, `long: {prefix: "", index: `+strings.Repeat("x", 240)+`}`), "at most 225 bytes")
}

func limitOnRequests(t *testing.T, o openSearchSystem) {
	target, err := url.Parse(o.URL)
	must(t, err)
	for code, setting := range map[int]string{http.StatusRequestEntityTooLarge: "http.max_content_length", http.StatusGatewayTimeout: "timeout of a proxy"} {
		direct, name := httputil.NewSingleHostReverseProxy(target), fmt.Sprint("limited", code)
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.ContentLength > 20_000 {
				w.WriteHeader(code)
				return
			}
			direct.ServeHTTP(w, r)
		}))
		t.Cleanup(proxy.Close)
		h, want := takeOver(t, o.table(t, proxy.URL, name+`: {prefix: ""}`), "only"), numbered("load/", 0, 200, 1000)
		var changes []client.Change
		for key, value := range want {
			changes = append(changes, put(10, key, value))
		}
		must(t, h.apply(10, changes...))
		sameRows(t, o.read(t, name).rows, want)
		if err := h.apply(20, put(20, "huge", document(1, 30_000))); err == nil || !strings.Contains(err.Error(), `key "huge"`) || !strings.Contains(err.Error(), setting) {
			t.Errorf("after a %d for one document, the sink says %v", code, err)
		}
	}
}
