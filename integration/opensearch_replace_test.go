//go:build integration

package integration

import (
	"fmt"
	"strings"
	"testing"
)

// These are stories about what a new index must have before it replaces an old one.

func incompleteReplacements(t *testing.T, o openSearchSystem, l *lab) {
	const rules = `, omit: [value.phone], where: 'value.status != "draft"'`
	run := func(name, tables string, flags ...string) *process {
		return l.searchUntil(t, o, tables, l.now(t), append(flags, "--name", name, "--mask-key", strings.Repeat("0123456789abcdef", 2))...)
	}
	next := func(prefix, rules string, flags ...string) *process {
		tables := fmt.Sprintf(`cargo: {prefix: %s, index: v2_cargo%s}, bills: {prefix: whole/bill/, index: v2_bills}`, prefix, rules)
		return run("v2_whole", tables, append(flags, "--replace", "cargo=cargo")...)
	}
	must(t, l.commit(t.Context(), map[string]string{
		"whole/cargo/1": `{"status":"booked","phone":"5550101"}`, "whole/cargo/2": `{"status":"draft"}`, "whole/bill/1": `{}`,
	}))
	run("whole", `cargo: {prefix: whole/cargo/`+rules+`}, bills: {prefix: whole/bill/}`).expectExit(t, 0, "") // The progress is with the bills.

	const both = "--replace=bills=bills"
	next("whole/cargo/", rules, both, "--snapshot=false").expectExit(t, 2, "--replace needs the snapshot")
	next("whole/cargoes/", rules, both).expectExit(t, 1, `has the keys [prefix="whole/cargo/"`)
	next("whole/cargo/", "", both).expectExit(t, 1, "the rule [omit value.phone]")
	next("whole/cargo/", ", omit: [value.phone]", both).expectExit(t, 1, "the rule [where")
	next("whole/cargo/", rules).expectExit(t, 1, "--replace bills=bills")
	if o.call("GET", "/v2_cargo-storage", nil, nil) == nil || o.call("GET", "/v2_bills-storage", nil, nil) == nil {
		t.Error("a refused sink has made an index")
	}

	// A sink that has begun without --replace meets the same checks later.
	unreplacing := `cargo: {prefix: whole/cargo/, index: v2_cargo` + rules + `}, bills: {prefix: whole/bill/, index: v2_bills}`
	run("v2_whole", unreplacing, "--snapshot=false").expectExit(t, 0, "")
	next("whole/cargo/", rules, both).expectExit(t, 1, "--resend")
	o.expectAliasOf(t, "cargo", "cargo")
	o.expectAliasOf(t, "bills", "bills")
	run("v2_whole", unreplacing, "--resend=cargo", "--resend=bills").expectExit(t, 0, "")
	next("whole/cargo/", rules, both).expectExit(t, 0, "searches now use the new index")
	o.expectAliasOf(t, "v2_cargo", "cargo")
	o.expectAliasOf(t, "v2_bills", "bills")
	o.expectCounts(t, "cargo", map[string]int{"*:*": 1, "5550101": 0})
	o.expectCounts(t, "bills", map[string]int{"*:*": 1})
}

func replacementWithoutTheOldName(t *testing.T, o openSearchSystem, l *lab) {
	run := func(index string, flags ...string) {
		l.startSink(t, o, index, append(flags, "--prefix", "unnamed/", "--until", l.now(t).String())...).expectExit(t, 0, "")
	}
	must(t, l.commit(t.Context(), numbered("unnamed/", 0, 5, 10)))
	run("unnamed")
	must(t, o.call("PUT", "/unnamed-storage/_alias/ours", nil, nil))
	run("v2_unnamed", "--replace", "unnamed")
	o.drop(t, "unnamed")
	must(t, o.call("DELETE", "/v2_unnamed-storage/_alias/unnamed", nil, nil))
	run("v2_unnamed", "--replace", "unnamed")
	o.expectCounts(t, "ours", map[string]int{"*:*": 5})
}

func replacingAClosedIndex(t *testing.T, o openSearchSystem, l *lab) {
	run := func(index string, flags ...string) *process {
		return l.startSink(t, o, index, append(flags, "--prefix", "shut/", "--until", l.now(t).String())...)
	}
	must(t, l.commit(t.Context(), numbered("shut/", 0, 5, 10)))
	run("shut").expectExit(t, 0, "")
	must(t, o.call("POST", "/shut-storage/_close", nil, nil))
	run("shut_v2", "--replace", "shut").expectExit(t, 1, "open that index")
	must(t, o.call("POST", "/shut-storage/_open", nil, nil))
	run("shut_v2", "--replace", "shut").expectExit(t, 0, "")
	o.expectAliasOf(t, "shut_v2", "shut")
}

func indexOnTrial(t *testing.T, o openSearchSystem, l *lab) {
	run := func(index, prefix string, flags ...string) {
		o.putTemplate(t, index, `"aliases":{"freight":{}}`)
		l.startSink(t, o, index, append(flags, "--prefix", prefix, "--until", l.now(t).String())...).expectExit(t, 0, "")
	}
	must(t, l.commit(t.Context(), numbered("tried/", 0, 5, 10)), l.commit(t.Context(), numbered("beside/", 0, 3, 10)))
	run("tried", "tried/")
	run("beside", "beside/")
	run("v2_tried", "tried/")
	o.expectCounts(t, "v2_tried", map[string]int{"*:*": 5})
	o.expectCounts(t, "freight", map[string]int{"*:*": 8})
	run("v2_tried", "tried/", "--replace", "tried")
	o.drop(t, "tried")
	o.expectCounts(t, "freight", map[string]int{"*:*": 8})
}
