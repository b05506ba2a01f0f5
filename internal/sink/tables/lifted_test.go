package tables

import (
	"strings"
	"testing"
)

func TestARuleIsLiftedOnlyIfMoreCouldShow(t *testing.T) {
	settings := func(rules string) string {
		set, err := Parse([]byte("tables: {a: {prefix: a/, " + rules + "}}"))
		if err == nil {
			err = set.UseMaskKey(strings.Repeat("0123456789abcdef", 2))
		}
		if err != nil {
			t.Fatal(err)
		}
		return set.Tables[0].Settings()
	}
	const all = `omit: [value.a], mask: {value.b: hash}, where: 'value.c != "x; omit y"'`
	for _, c := range []struct{ was, is, lifted string }{
		{"", all, ""},
		{all, all, ""},
		{"omit: [value.a]", all, ""},
		{"mask: {value.a: last4}", all, ""},
		{"keep: [value.a, value.b]", "keep: [value.a]", ""},
		{all, "", "value.b"},
		{all, "omit: [value.a, value.b]", "where"},
		{"omit: [value.b]", all, "omit value.b"},
		{"mask: {value.b: stars}", "mask: {value.b: last4}", "stars value.b"},
		{"keep: [value.a]", "keep: [value.a, value.b]", "keep value.b"},
		{"keep: [value.a]", "keep: [value.a], mask: {value.b: last4}", "last4 value.b"},
		{"keep: [value.a, value.b]", "keep: [value.a], mask: {value.b: last4}", ""},
		{"keep: [value.a]", "omit: [value.b]", "omit the rest"},
	} {
		if got := LiftedRule(settings(c.was), settings(c.is)); !strings.Contains(got, c.lifted) || (got == "") != (c.lifted == "") {
			t.Errorf("from {%s} to {%s}, %q is lifted, want %q", c.was, c.is, got, c.lifted)
		}
	}
}
