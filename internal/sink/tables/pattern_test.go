package tables

import (
	"strings"
	"testing"
)

const family = `
tables:
  lines:
    columns: {invoice: bigint, n: bigint}
    pattern: invoice/{invoice}/line/no-{n:03}
  invoices:
    pattern: invoice/{id}
    columns: {id: bigint, amount: "decimal(9,2)"}
  orders:
    pattern: "order:{id:digits}"
    separator: ":"
    columns: {id: text}
  counter:
    pattern: "order:next"
    separator: ":"
  old:
    prefix: old/
    columns: {id: "bigint from key[1]"}
`

func TestAKeyGoesToTheTableWhosePatternItMatchesOrIsRefused(t *testing.T) {
	set := parse(t, family)
	for key, want := range map[string]string{
		"invoice/17":             "invoices 17 null",
		"invoice/17/line/no-001": "lines 17 1",
		"order:007":              `orders "007"`,
		"order:next":             "counter ",
		"old/-17":                "old -17",
		"invoice/017":            "another spelling of 17",
		"invoice/1.7e1":          "another spelling of 17",
		"old/017":                "another spelling of 17",
		"invoice/":               "fits no table",
		"invoice/17/":            "fits no table",
		"invoice/17/line/no-1":   "fits no table",
		"invoice/17/note/no-001": "fits no table",
		"order:last":             "fits no table",
		"old/17/line/1":          "fits no table",
	} {
		table := set.Lookup([]byte(key))
		row, err := table.Row(nil, []byte(key), []byte(`{}`), false)
		got := table.Name + " " + show(table, row)
		if err != nil && !strings.Contains(err.Error(), want) || err == nil && got != want {
			t.Errorf("%s gave %s, %v; want %s", key, got, err, want)
		}
		if _, err := table.Row(nil, []byte(key), nil, true); err != nil {
			t.Errorf("the delete of %s gave %v", key, err)
		}
	}
}

func TestMistakesInAPatternAreRefused(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"{invoice}/line/no-{n:03}", "summary", "overlap"},
		{"{invoice}/line/no-{n:03}", "{invoice}", "overlap"},
		{"{id:digits}", "{id}", "overlap"},
		{"prefix: old/", "prefix: invoice/old/", "overlap"},
		{"{n:03}", "{n}.json", "each part"},
		{"{n:03}", "{invoice}", "twice"},
		{"n: bigint", "n: bigint from value.n", `takes no "from"`},
		{"n: bigint", `m: "bigint from key[1]"`, "placeholders"},
	} {
		_, err := Parse([]byte(strings.Replace(family, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %s", c.new, err, c.want)
		}
	}
	if parse(t, family).Tables[0].Settings() == parse(t, strings.Replace(family, "/line/", "/item/", 1)).Tables[0].Settings() {
		t.Error("the patterns are no part of the settings")
	}
}

func TestTimesMayBeEpochNumbersInAGivenUnit(t *testing.T) {
	for _, c := range []struct{ sqlType, field, want string }{
		{"timestamp(s)", `1798761600`, `"2027-01-01T00:00:00Z"`},
		{"timestamp(s)", `1798761600.1234567`, `"2027-01-01T00:00:00.123456Z"`},
		{"timestamp(s)", `-1.5`, `"1969-12-31T23:59:58.5Z"`},
		{"timestamp(ms)", `"1.7987616e12"`, `"2027-01-01T00:00:00Z"`},
		{"timestamp(us)", `1798761600000001`, `"2027-01-01T00:00:00.000001Z"`},
		{"timestamp(ns)", `1798761600000001999`, `"2027-01-01T00:00:00.000001Z"`},
		{"timestamp(ns)", `7`, `"1970-01-01T00:00:00Z"`},
		{"timestamp(ms)", `"9999-12-31T23:59:59-05:00"`, `"+10000-01-01T04:59:59Z"`},
		{"timestamp(s)", `1798761600000`, "outside the years"},
		{"timestamp", `1798761600`, "give the column its unit"},
	} {
		table := parse(t, `tables: {t: {prefix: "", columns: {at: "`+c.sqlType+`"}}}`).Tables[0]
		row, err := table.Row(nil, []byte("k"), []byte(`{"at":`+c.field+`}`), false)
		if got := show(table, row); err != nil && !strings.Contains(err.Error(), c.want) || err == nil && got != c.want {
			t.Errorf("%s as %s gave %s, %v; want %s", c.field, c.sqlType, got, err, c.want)
		}
	}
}
