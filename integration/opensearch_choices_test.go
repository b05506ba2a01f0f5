//go:build integration

package integration

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// TestOpenSearchAsUsersSetItUp is about their templates, aliases and earlier indexes.
func TestOpenSearchAsUsersSetItUp(t *testing.T) {
	t.Parallel()
	o, l := startOpenSearch(t), startLab(t)
	for title, story := range map[string]func(*testing.T, openSearchSystem, *lab){
		"EveryKindOfTemplateMapsAColumn":             templatesOfColumns,
		"TemplateThatCannotBeObeyedIsRefused":        unsuitableTemplates,
		"FormatThatWouldSkipEveryTimeIsRefused":      formatsOfTimes,
		"AliasesStayWithRowsThatAreDeadLetters":      replacingWithLetters,
		"CellThatItsFieldCannotHoldIsRefused":        inexactCells,
		"RefusedCellHasTwoWaysForward":               inexactCellsAdvice,
		"OneRequestAcceptsEveryRefusedColumn":        severalInexactColumns,
		"AliasOfTheUsersShowsOnlyRows":               usersAliases,
		"AliasOfATemplateShowsNoPartOfALoad":         aliasOfATemplate,
		"AliasesMoveOnlyOnceTheNewIndexHasCaughtUp":  replacingAnIndex,
		"ReplacementIsCompleteAndAsPrivate":          incompleteReplacements,
		"IndexOnTrialDoublesNoRow":                   indexOnTrial,
		"ReplacementOutlastsTheOldName":              replacementWithoutTheOldName,
		"ClosedIndexIsReplacedOnceItIsOpen":          replacingAClosedIndex,
		"MistakenReplacementIsRefused":               mistakenReplacements,
		"IndexWithGuessedTypesIsLoadedIntoANewOne":   guessedIndexes,
		"IndexOfTheLastReleaseIsCheckedOnceAndWorks": indexOfTheLastRelease,
		"IndexThatOverrodeItsTemplateIsRefused":      overriddenTemplates,
		"RowsOfTheLastReleaseMeetEveryCheck":         rowsOfTheLastRelease,
		"TimeThatAFieldOfValueWouldRoundIsRefused":   finerTimesInValues,
	} {
		t.Run(title, func(t *testing.T) { story(t, o, l) }) // One at a time, since OpenSearch has one queue for all changes of mappings.
	}
}

func templatesOfColumns(t *testing.T, o openSearchSystem, _ *lab) {
	const settings = `"settings":{"analysis":{"analyzer":{"exact":{"tokenizer":"standard"}}}}`
	const fields = settings + `,"mappings":{"properties":{"origin":{"type":"keyword"},"note":{"type":"text","analyzer":"exact"},
		"later":{"type":"keyword"},"@words":{"type":"text","analyzer":"exact"}}}`
	o.putTemplate(t, "by_fields", fields)
	o.putTemplate(t, "by_rules", settings+`,"mappings":{"properties":{"@words":{"type":"text","analyzer":"exact"}},"dynamic_templates":[
		{"a":{"match":"no*","mapping":{"type":"{dynamic_type}","analyzer":"exact"}}},{"b":{"match_mapping_type":"string","mapping":{"type":"keyword"}}}]}`)
	must(t, o.call("PUT", "/_template/by_legacy", []byte(`{"index_patterns":["by_legacy-storage"],`+fields+`}`), nil),
		o.call("PUT", "/_component_template/by_parts", []byte(`{"template":{`+fields+`}}`), nil),
		o.call("PUT", "/_index_template/by_parts", []byte(`{"index_patterns":["by_parts-storage"],"composed_of":["by_parts"]}`), nil))
	for _, name := range []string{"by_fields", "by_rules", "by_legacy", "by_parts"} {
		const file = `%s: {prefix: "", columns: {origin: text, note: text, kg: bigint%s}}`
		must(t, takeOver(t, o.table(t, o.URL, fmt.Sprintf(file, name, "")), "first").apply(10, put(10, "a", `{"origin":"Los Banos","note":"Reefer","kg":10}`)))
		d := o.table(t, o.URL, fmt.Sprintf(file, name, ", later: text from value.origin"))
		h := takeOver(t, d, "second")
		must(t, h.Writer.(sink.Backfiller).Backfill(t.Context(), h.progress.Columns, func() error { return h.apply(10) }))
		h.progress.Schema = d.Needs().Schema
		must(t, h.apply(10))
		o.expectCounts(t, name, map[string]int{
			`origin:"Los Banos"`: 1, "origin:Los": 0, `later:"Los Banos"`: 1, "later:Los": 0, "note:Reefer": 1, "note:reefer": 0, "Reefer": 1, "reefer": 0, "kg:>9": 1,
		})
	}
}

func unsuitableTemplates(t *testing.T, o openSearchSystem, _ *lab) {
	for i, c := range []struct{ mappings, saying string }{
		{`"properties":{"kg":{"type":"text"}}`, "maps kg as text"},
		{`"properties":{"price":{"type":"long"}}`, "maps price as long"},
		{`"properties":{"origin":{"type":"long"}}`, "maps origin as long"},
		{`"properties":{"stops":{"type":"nested"}}`, "under value instead"},
		{`"properties":{"ts":{"type":"date"}}`, "maps ts as date"},
		{`"dynamic_templates":[{"a":{"match":"kg","mapping":{"type":"text"}}}]`, "maps kg as text"},
		{`"dynamic_templates":[{"a":{"match_pattern":"regex","match":"(?!x)origin","mapping":{"type":"keyword"}}}]`, "list it under the properties"},
		{`"enabled":false`, "is not enabled"},
	} {
		name := fmt.Sprint("unsuitable", i)
		d := o.table(t, o.URL, name+`: {prefix: "", columns: {origin: text, kg: bigint, price: "decimal(9,2)", stops: json}}`)
		o.putTemplate(t, name, `"mappings":{`+c.mappings+`}`)
		refusesToOpen(t, d, c.saying)
		o.putTemplate(t, name, "")
		o.drop(t, name)
		must(t, takeOver(t, d, "only").apply(10, put(10, "a", `{"kg":10}`)))
		o.expectCounts(t, name, map[string]int{"kg:>9": 1})
	}
}

func formatsOfTimes(t *testing.T, o openSearchSystem, _ *lab) {
	const ofField = `"mappings":{"properties":{"at":{"type":"date","format":%q,"ignore_malformed":true}}}`
	const ofIndex = `"settings":{"index.mapping.ignore_malformed":true},"mappings":{"properties":{"at":{"type":"date","format":%q}}}`
	for name, template := range map[string]string{"skipping_field": ofField, "skipping_index": ofIndex} {
		d := o.table(t, o.URL, name+`: {prefix: "", columns: {at: timestamp}}`)
		o.putTemplate(t, name, fmt.Sprintf(template, "yyyy-MM-dd HH:mm:ss"))
		refusesToOpen(t, d, "add ||strict_date_optional_time to the format")
		o.putTemplate(t, name, fmt.Sprintf(template, "yyyy-MM-dd HH:mm:ss||strict_date_optional_time"))
		o.drop(t, name)
		must(t, takeOver(t, d, "only").apply(10, put(10, "a", `{"at":"2027-01-01T04:00:00.001Z"}`)))
		o.expectCounts(t, name, map[string]int{`at:["2027-01-01 04:00:00" TO *]`: 1})
	}

	// A field that refuses what it cannot read may have any format.
	o.putTemplate(t, "own_format", `"settings":{"index.mapping.ignore_malformed":true},"mappings":{"properties":{"day":{"type":"date","format":"yyyy-MM-dd","ignore_malformed":false}}}`)
	must(t, takeOver(t, o.table(t, o.URL, `own_format: {prefix: "", columns: {day: date}}`), "only").apply(10, put(10, "a", `{"day":"2027-01-01"}`)))
	o.expectCounts(t, "own_format", map[string]int{"day:2027-01-01": 1})
}

func inexactCells(t *testing.T, o openSearchSystem, _ *lab) {
	long := func(text string, count int) string { return `"` + strings.Repeat(text, count) + `"` }
	for i, c := range []struct{ column, field, held, refused string }{
		{"timestamp", "", `"9999-12-31T23:59:59.999Z"`, `"2027-01-01T04:00:00.0009Z"`},
		{"timestamp", "", `"0001-01-01T00:00:00Z"`, `"1969-12-31T23:59:59.9999Z"`},
		{"timestamp", `{"type":"date_nanos","ignore_malformed":true}`, `"2027-01-01T04:00:00.000901Z"`, `"0001-01-01T00:00:00Z"`},
		{"date", `{"type":"date_nanos","ignore_malformed":true}`, `"2262-01-01"`, `"2263-01-01"`},
		{"text", "", long("€", 10_922), long("x", 10_923)},
		{"text", "", long("🚚", 5461), long("🚚", 5462)},
		{"text", `{"type":"keyword","ignore_above":3}`, `"abc"`, `"abcd"`},
		{"decimal(38,2)", "", "9999999999999.99", "12345678901234567.01"},
		{"decimal(38,2)", "", "1e30", "9007199254740993"},
		{"decimal(12,2)", `{"type":"float"}`, "19.99", "16777217.01"},
		{"double", `{"type":"half_float"}`, "12.5", "12.51"},
		{"bigint", `{"type":"double"}`, "9007199254740992", "9007199254740993"},
		{"bigint", `{"type":"byte","ignore_malformed":true}`, "-128", "128"},
	} {
		name := fmt.Sprint("inexact", i)
		if c.field != "" {
			o.putTemplate(t, name, `"mappings":{"properties":{"x":`+c.field+`}}`)
		}
		h := takeOver(t, o.table(t, o.URL, fmt.Sprintf(`%s: {prefix: "", columns: {x: %q}}`, name, c.column)), "only")
		must(t, h.apply(10, put(10, "held", `{"x":`+c.held+`}`)))
		if err := h.apply(20, put(20, "refused", `{"x":`+c.refused+`}`)); !errors.As(err, new(*sink.RefusedError)) || !strings.Contains(err.Error(), "load a new index") {
			t.Errorf("%.40s as %s gives %v, want a refusal with a way forward", c.refused, c.column, err)
		}
		o.expectCounts(t, name, map[string]int{"_exists_:x": 1, "*:*": 1})
	}

	// A delete is never refused, since it is one cure.
	h := takeOver(t, o.table(t, o.URL, `inexact_key: {pattern: "ping/{at}", columns: {at: timestamp}}`), "only")
	must(t, h.apply(10, del(10, "ping/2027-01-01T04:00:00.0009Z")))

	// Whole values have no keyword that could lack the long ones.
	for format, field := range map[string]string{"text": "value", "any": "value_text"} {
		must(t, takeOver(t, o.table(t, o.URL, fmt.Sprintf(`whole_%s: {prefix: "", value: %[1]s}`, format)), "only").apply(10, put(10, "a", strings.Repeat("word ", 9000))))
		o.expectCounts(t, "whole_"+format, map[string]int{field + ":word": 1})
		o.expectFailures(t, "whole_"+format, `{"prefix":{"`+field+`.keyword":"word"}}`)
	}
}

func finerTimesInValues(t *testing.T, o openSearchSystem, _ *lab) {
	const finer, whole = `"2027-01-01T04:00:00.0009Z"`, `"2027-01-01T04:00:00.001000Z"`
	declared := func(field string) string {
		return `"properties":{"value":{"properties":{"in":{"type":"nested","properties":{"at":` + field + `}}}}}`
	}
	ruled := func(rule string) string {
		return `"properties":{"value":{"type":"object","dynamic":true}},"dynamic_templates":[{"a":` + rule + `}]`
	}
	for i, c := range []struct{ mappings, held, refused string }{
		{declared(`{"type":"date"}`), whole, finer},
		{declared(`{"type":"date"}`), `1798848000001`, `1798848000000.5`},
		{declared(`{"type":"date","format":"epoch_second"}`), `1798848000.001`, `1798848000.0009`},
		{declared(`{"type":"keyword","fields":{"time":{"type":"date"}}}`), whole, finer},
		{ruled(`{"match":"at","mapping":{"type":"date"}}`), whole, finer},
		{ruled(`{"match_mapping_type":"date","mapping":{"type":"{dynamic_type}"}}`), whole, finer},
	} {
		name := fmt.Sprint("finer_value", i)
		o.putTemplate(t, name, `"mappings":{`+c.mappings+`}`)
		said := refusalOf(t, o.destination(t, name), `{"in":[{"at":`+c.refused+`}]}`, `maps value.in.at as {"type":"date_nanos"}`)
		must(t, takeOver(t, o.destination(t, name), "first").apply(10, put(10, "b", `{"in":{"at":`+c.held+`},"note":"at 04:00:00.0009"}`)))
		o.expectCounts(t, name, map[string]int{"*:*": 1})
		o.sendAdvisedPut(t, said)
		must(t, takeOver(t, o.destination(t, name), "second").apply(10, put(10, "a", `{"in":[{"at":`+c.refused+`}]}`)))
		o.expectCounts(t, name, map[string]int{"*:*": 2})
	}
	o.declare(t, "finer_value", `"at":{"type":"date_nanos"}`)
	must(t, takeOver(t, o.destination(t, "finer_value"), "only").apply(10, put(10, "a", `{"at":`+finer+`}`)))
	o.expectCounts(t, "finer_value", map[string]int{`value.at:{"2027-01-01T04:00:00.000100000Z" TO *}`: 1})
}

// sendAdvisedPut sends the request that an error gives.
func (o openSearchSystem) sendAdvisedPut(t *testing.T, said string) {
	t.Helper()
	advice := regexp.MustCompile(`PUT (\S+) (\{\S*\})`).FindStringSubmatch(said)
	if advice == nil {
		t.Fatalf("there is no PUT in: %s", said)
	}
	must(t, o.call("PUT", advice[1], []byte(advice[2]), nil))
}

// mapInexactly has a new index take what some of its columns' fields cannot hold.
func (o openSearchSystem) mapInexactly(t *testing.T, name string, types map[string]string) {
	var fields []string
	for column, kind := range types {
		fields = append(fields, fmt.Sprintf(`%q:{"type":%q,"meta":{"rangefeed":"inexact"}}`, column, kind))
	}
	o.putTemplate(t, name, `"mappings":{"properties":{`+strings.Join(fields, ",")+`}}`)
}

func inexactCellsAdvice(t *testing.T, o openSearchSystem, l *lab) {
	run := func(name, index, columns string, flags ...string) *process {
		return l.searchUntil(t, o, fmt.Sprintf(`pings: {prefix: ping/, index: %s, columns: {%s}}`, index, columns), l.now(t), append(flags, "--name", name, "--columns-in-place")...)
	}
	const finer = `at:{"2027-01-01T04:00:00.0001Z" TO *}`
	must(t, l.commit(t.Context(), map[string]string{"ping/1": `{"at":"2027-01-01T04:00:00.0009Z","url":"` + strings.Repeat("x", 11_000) + `"}`}))
	refused := run("pings", "pings", "at: timestamp")
	refused.expectExit(t, 1, "only to the millisecond")
	o.sendAdvisedPut(t, refused.output())
	run("pings", "pings", "at: timestamp").expectExit(t, 0, "")
	o.expectCounts(t, "pings", map[string]int{"at:2027-01-01": 1})

	// A column that is added meets the same check, and a dead letter is written once the field takes it.
	refused = run("pings", "pings", "at: timestamp, url: text")
	refused.expectExit(t, 1, "url.keyword passes over")
	run("pings", "pings", "at: timestamp, url: text", "--dead-letter").expectExit(t, 0, "")
	sameLines(t, o.deadLetters(t, "pings", "pings"), "ping/1")
	o.sendAdvisedPut(t, refused.output())
	run("pings", "pings", "at: timestamp, url: text").expectExit(t, 0, "")
	o.expectCounts(t, "pings", map[string]int{"_exists_:url": 1})

	o.putTemplate(t, "pings_v2", `"mappings":{"properties":{"at":{"type":"date_nanos"},"url":{"type":"text"}}}`)
	run("pings_v2", "pings_v2", "at: timestamp, url: text", "--replace", "pings").expectExit(t, 0, "")
	o.expectCounts(t, "pings", map[string]int{finer: 1, "_exists_:url": 1})
	o.expectFailures(t, "pings", `{"prefix":{"url.keyword":"x"}}`)
}

func severalInexactColumns(t *testing.T, o openSearchSystem, l *lab) {
	run := func(name string, flags ...string) *process {
		const table = `%s: {prefix: several/, columns: {at: timestamp, note: text, sum: "decimal(38,2)"}}`
		return l.searchUntil(t, o, fmt.Sprintf(table, name), l.now(t), append(flags, "--name", name)...)
	}
	at, note, sum := `"at":"2027-01-01T04:00:00.0009Z"`, `"note":"`+strings.Repeat("x ", 6000)+`"`, `"sum":12345678901234567.01`
	must(t, l.commit(t.Context(), map[string]string{"several/1": "{" + at + "," + note + "," + sum + "}"}))
	refused := run("several")
	refused.expectExit(t, 1, "covers the fields at, note, sum")
	o.sendAdvisedPut(t, refused.output())
	run("several").expectExit(t, 0, "")
	o.expectCounts(t, "several", map[string]int{"_exists_:at AND _exists_:note AND _exists_:sum": 1})

	// A dead letter is too short for the request, so it leads to the one in the guide.
	run("lettered", "--dead-letter").expectExit(t, 0, "")
	var stored struct{ Rangefeed sink.Progress }
	must(t, o.call("GET", "/lettered-storage/_source/~progress:lettered.0", nil, &stored))
	if letters := fmt.Sprint(stored.Rangefeed); !strings.Contains(letters, `"Values that a field cannot hold" in docs/sinks/opensearch.md`) {
		t.Errorf("no letter leads to the guide: %s", letters)
	}
	guide, err := os.ReadFile("../docs/sinks/opensearch.md")
	must(t, err)
	request := regexp.MustCompile("PUT /invoices-storage/_mapping\n([^`]+)").FindSubmatch(guide)[1]
	request = []byte(strings.NewReplacer("paid_at", "at", "amount", "sum").Replace(string(request)))
	must(t, o.call("PUT", "/lettered-storage/_mapping", request, nil))
	run("lettered").expectExit(t, 0, "")
	sameLines(t, o.deadLetters(t, "lettered", "lettered"))
	o.expectCounts(t, "lettered", map[string]int{"note.keyword:x": 0}) // The request has not taken the keyword away.
	o.expectCounts(t, "lettered", map[string]int{"_exists_:at AND _exists_:note AND _exists_:sum": 1})

	// Rows that were stored without the check stop the sink once, although each has another such column.
	must(t, l.commit(t.Context(), map[string]string{"several/1": "{" + at + "}", "several/2": "{" + note + "}", "several/3": "{" + sum + "}"}))
	run("several").expectExit(t, 0, "")
	var progress map[string]map[string]json.RawMessage
	must(t, o.call("GET", "/several-storage/_source/~progress:several.0", nil, &progress))
	delete(progress["rangefeed"], "cells_checked")
	unchecked, err := json.Marshal(progress)
	must(t, err, o.call("PUT", "/several-storage/_doc/~progress:several.0", unchecked, nil))
	must(t, o.call("PUT", "/several-storage/_mapping", []byte(`{"properties":{"at":{"type":"date"},"note":{"type":"text"},"sum":{"type":"double"}}}`), nil))
	refused = run("several")
	refused.expectExit(t, 1, "an earlier release has written")
	o.sendAdvisedPut(t, refused.output())
	run("several").expectExit(t, 0, "")
}

func usersAliases(t *testing.T, o openSearchSystem, _ *lab) {
	h := takeOver(t, o.table(t, o.URL, `aliased: {prefix: "", columns: {n: bigint}}`), "only")
	must(t, h.apply(10, put(10, "a", `{"n":9007199254740993}`), put(10, "b", `{"n":9007199254740992}`), del(10, "c")))
	must(t, o.call("POST", "/_aliases", []byte(`{"actions":[{"add":{"index":"aliased-storage","alias":"aliased"}},{"add":{"index":"aliased-storage","alias":"plain","is_hidden":true}},
		{"add":{"index":"aliased-storage","alias":"negated","filter":{"bool":{"must_not":{"term":{"n":9007199254740993}}}}}},
		{"add":{"index":"aliased-storage","alias":"either","filter":{"bool":{"should":[{"term":{"deleted":false}},{"match_all":{}}]}}}}]}`), nil))
	must(t, o.call("POST", "/aliased/_refresh", nil, nil))
	eventually(t, "the sink corrects the aliases without a commit", func() error {
		var found struct{ Count int }
		if err := o.call("GET", "/aliased/_count", nil, &found); err != nil || found.Count == 2 {
			return err
		}
		return fmt.Errorf("there are %d rows", found.Count)
	})
	var before, after any
	must(t, o.call("GET", "/aliased-storage/_alias", nil, &before), h.apply(20), o.call("GET", "/aliased-storage/_alias", nil, &after))
	if fmt.Sprint(before) != fmt.Sprint(after) || !strings.Contains(fmt.Sprint(after), "is_hidden:true") {
		t.Errorf("the aliases were %v, and are %v", before, after)
	}
	o.expectCounts(t, "plain", map[string]int{"*:*": 2})
	o.expectCounts(t, "either", map[string]int{"*:*": 2})
	o.expectCounts(t, "negated", map[string]int{"*:*": 1, "key:b": 1})
}

func aliasOfATemplate(t *testing.T, o openSearchSystem, _ *lab) {
	f := filling{t, o, "with_alias"}
	o.putTemplate(t, f.name, `"aliases":{"from_template":{},"with_alias":{}}`)
	f.load(0)
	for _, alias := range []string{"from_template", f.name} {
		if err := o.call("GET", "/"+alias+"/_count", nil, nil); !strings.Contains(fmt.Sprint(err), "index_not_found") {
			t.Errorf("while a partition has not loaded, a search of %s gives %v", alias, err)
		}
	}
	f.load(1)
	o.expectCounts(t, "from_template", map[string]int{"*:*": 2})
	o.expectCounts(t, f.name, map[string]int{"*:*": 2})
}

func (o openSearchSystem) expectAliasOf(t *testing.T, index string, aliases ...string) {
	t.Helper()
	for _, alias := range aliases {
		var indexes map[string]any
		if must(t, o.call("GET", "/_alias/"+alias, nil, &indexes)); len(indexes) != 1 || indexes[index+"-storage"] == nil {
			t.Errorf("the alias %s is %v, want it on %s alone", alias, indexes, index)
		}
	}
}

func replacingAnIndex(t *testing.T, o openSearchSystem, l *lab) {
	run := func(index string, until client.Timestamp, flags ...string) *process {
		return l.startSink(t, o, index, append(flags, "--prefix", "moved/", "--until", until.String())...)
	}
	must(t, l.commit(t.Context(), numbered("moved/", 0, 20, 10)))
	run("moved", l.now(t)).expectExit(t, 0, "")
	must(t, o.call("PUT", "/moved-storage/_alias/moved_own", nil, nil))
	o.putTemplate(t, "moved_v2", `"aliases":{"moved_own":{}}`)
	next := func(partition string, until client.Timestamp) {
		run("moved_v2", until, "--replace", "moved", "--partition", partition).expectExit(t, 0, "")
	}
	next("0/2", l.now(t))
	o.expectAliasOf(t, "moved", "moved", "moved_own")

	// The old index gets a delete that one partition of the new one has yet to pass.
	var gone string
	for gone = range l.scan(t, "moved/", l.now(t)) {
		break
	}
	must(t, l.commit(t.Context(), map[string]string{gone: ""}))
	run("moved", l.now(t)).expectExit(t, 0, "")
	next("1/2", l.now(t))
	o.expectCounts(t, "moved_v2", map[string]int{"NOT key:*": 0}) // It is loaded.
	o.expectAliasOf(t, "moved", "moved", "moved_own")

	next("0/2", l.now(t))
	o.expectAliasOf(t, "moved_v2", "moved", "moved_own", "moved_v2")
	o.expectCounts(t, "moved", map[string]int{"*:*": 19})
	o.expectCounts(t, "moved_own", map[string]int{"*:*": 19})
	run("moved", l.now(t)).expectExit(t, 1, "stop this sink")
	o.drop(t, "moved")
	next("0/2", l.now(t))

	run("moved_v3", l.now(t), "--replace", "moved").expectExit(t, 1, "--replace must name moved_v2")
	run("moved_v3", l.now(t), "--replace", "moved_v2").expectExit(t, 0, "")
	o.expectAliasOf(t, "moved_v3", "moved", "moved_own", "moved_v2")
}

func replacingWithLetters(t *testing.T, o openSearchSystem, l *lab) {
	run := func(index, columns string, flags ...string) *process {
		return l.searchUntil(t, o, fmt.Sprintf(`held: {prefix: held/, index: %s, columns: {%s}}`, index, columns), l.now(t), append(flags, "--name", index, "--dead-letter")...)
	}
	const finer = `{"at":"2027-01-01T04:00:00.0009Z"}`
	must(t, l.commit(t.Context(), map[string]string{"held/1": finer, "held/2": finer, "held/3": `{}`, "held/misfit": `{"n":"many"}`}))
	run("held", "n: bigint").expectExit(t, 0, "")
	next := func() *process { return run("held_v2", "n: bigint, at: timestamp", "--replace", "held") }
	next().expectExit(t, 0, "searches stay with the old index")
	o.expectAliasOf(t, "held", "held")
	o.expectCounts(t, "held", map[string]int{"*:*": 3})

	// One row is given up, and the other cured. The misfit was in neither index.
	must(t, o.call("DELETE", "/held-storage/_doc/held%2F1", nil, nil), l.commit(t.Context(), map[string]string{"held/2": `{}`}))
	next().expectExit(t, 0, "searches now use the new index")
	o.expectAliasOf(t, "held_v2", "held")
	o.expectCounts(t, "held", map[string]int{"*:*": 2})
}

func mistakenReplacements(t *testing.T, o openSearchSystem, l *lab) {
	l.startSink(t, o, "mistaken", "--replace", "misspelt").expectExit(t, 1, "no index misspelt-storage")
	l.startSink(t, o, "mistaken", "--replace", "mistaken").expectExit(t, 2, "another name")
	l.startSink(t, o, "mistaken", "--replace", "*").expectExit(t, 2, "cannot name an index")
	l.startSink(t, o, "mistaken", "--replace", "").expectExit(t, 2, "--replace")
	l.searchUntil(t, o, "a: {prefix: a/}, b: {prefix: b/}", l.now(t), "--replace", "old").expectExit(t, 2, "TABLE=OLD")
}
