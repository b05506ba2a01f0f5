package tables

import (
	"bytes"
	"errors"
	"testing"
)

func TestRulesAreReadBackFromTheirSettings(t *testing.T) {
	t.Parallel()
	const secret = "0123456789abcdef"
	load := func(rules string) *Table {
		set, err := Parse([]byte(`tables: {loads: {prefix: "load/", ` + rules + `}}`))
		if err = errors.Join(err, set.UseMaskKey(secret)); err != nil {
			t.Fatal(err)
		}
		return set.Tables[0]
	}
	plain, key := load(""), []byte("load/1")
	for _, rules := range []string{
		``, `omit: [value.a, 'value."b; where \"x"']`, `keep: [value.a], mask: {value.c.d: last4}`, `keep: []`,
		`mask: {value.a: hash, value.c: hash_as_written}, where: 'value.a != "; omit value.c) into=x"'`, "where: \"value.a == 1 // One.\\n || key == 'x'\"",
	} {
		table := load(rules)
		settings := table.Settings() + " into=loads"
		back, err := plain.WithRulesOf(settings, secret, false)
		if err != nil || WithoutRules(settings) != plain.Settings()+" into=loads" || HasHashes(settings) != table.Hashes() {
			t.Fatalf("%s: %v", settings, err)
		}
		for _, value := range []string{`{"a":1,"b; where \"x":2,"c":{"d":"123456789"}}`, `{"a":"; omit value.c) into=x"}`} {
			if got, want := back.View(key, []byte(value)), table.View(key, []byte(value)); !bytes.Equal(got, want) {
				t.Errorf("%s gives %s for %s, want %s", settings, got, value, want)
			}
		}
		if _, err := plain.WithRulesOf(settings, "another secret of 16", false); table.Hashes() != errors.Is(err, ErrOtherSecret) {
			t.Errorf("with another secret, %s gives %v", settings, err)
		}
	}
}
