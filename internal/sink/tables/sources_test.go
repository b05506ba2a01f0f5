package tables

import (
	"fmt"
	"strings"
	"testing"
)

func parseOne(settings string) (*Set, error) {
	return Parse([]byte("tables:\n  invoices:\n    prefix: invoice/\n    " + settings))
}

func TestTheFirstSourceThatHasAValueCounts(t *testing.T) {
	set, err := parseOne(`columns: {n: bigint from value.n or value.m, amount: 'bigint from value.amount.net or value."a or b" or value.amount', last: bigint}`)
	if err != nil {
		t.Fatal(err)
	}
	invoices := set.Tables[0]
	var row []Value
	for value, want := range map[string]string{
		`{"amount":1,"m":5,"last":9}`:      "5 1 9",
		`{"amount":{"net":2},"n":4,"m":5}`: "4 2 null",
		`{"amount":1,"a or b":3,"n":null}`: "null 3 null",
		`{"amount":1,"a or b":null}`:       "null 1 null",
		`{}`:                               "null null null",
		`{"amount":1,"a or b":"x"}`:        "misfit",
		`{"amount":{"gross":2}}`:           "misfit",
	} {
		row, err = invoices.Row(row, []byte("invoice/1"), []byte(value), false)
		var cells []string
		for _, v := range row {
			cells = append(cells, map[bool]string{true: "null", false: fmt.Sprint(v.Int)}[v.Null])
		}
		if got := strings.Join(cells, " "); err != nil && want != "misfit" || err == nil && got != want {
			t.Errorf("%s gives %s and %v, want %s", value, got, err, want)
		}
	}
	if v := invoices.Columns[0].ValueAs("bigint from value.m", []byte(`{"n":4,"m":5}`)); v.Int != 5 {
		t.Errorf("with its earlier source the column has %v", v)
	}
}

func TestSourcesThatCannotWorkAreRefused(t *testing.T) {
	const card = `columns: {card: text from value.pan or value.card}` + "\n    "
	for settings, want := range map[string]string{
		`columns: {n: 'bigint from key[1] or value.n'}`:                       "only source",
		`columns: {n: bigint from value.n or value.n}`:                        "given twice",
		`columns: {n: bigint from value.n or m}`:                              "must look like",
		`columns: {n: bigint from value.n or}`:                                "must look like",
		`columns: {n: bigint null from value.n not null}`:                     "must read",
		card + `mask: {value.card: last4}`:                                    "not withheld alike",
		card + `mask: {value.pan: last4}`:                                     "not withheld alike",
		card + `mask: {value.pan: last4, value.card: hash}`:                   "not withheld alike",
		card + `omit: [value.card]`:                                           "is omitted",
		card + `keep: [value.pan]`:                                            "is omitted",
		card + `mask: {value.pan: last4, value.card: last4}`:                  "<nil>",
		"columns: {who: json from value.a or value.b}\n    omit: [value.b.x]": "not withheld alike",
	} {
		if _, err := parseOne(settings); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %v, want %q", settings, err, want)
		}
	}
}

func TestAColumnMayGainSourcesAndLoseNone(t *testing.T) {
	for _, c := range []struct {
		before, after string
		widens, gains bool
	}{
		{"value.a", "value.a", true, false},
		{"value.a", "value.b or value.a", true, true},
		{"value.a or value.b", "value.a or value.c or value.b", true, true},
		{"value.a or value.b", "value.b or value.a", false, false},
		{"value.a or value.b", "value.a", false, false},
		{"value.a", `value."b or value.a"`, false, false},
	} {
		before, after := "text from "+c.before, "text from "+c.after
		if Widens(before, after) != c.widens || GainsSource(before, after) != c.gains {
			t.Errorf("from %s to %s, Widens is %t and GainsSource %t", c.before, c.after, Widens(before, after), GainsSource(before, after))
		}
	}
}

func TestCheckFindsAFieldThatHasBeenRenamed(t *testing.T) {
	for _, c := range []struct{ column, old, other, doubt string }{
		{"bigint", `{"amount":1,"note":"x"}`, `{"total":1,"note":"x"}`, "unused: [value.total]"},
		{"bigint", `{"amount":1}`, `{"amount":null,"total":1}`, "unused: [value.total]"},
		{"bigint from value.due.net", `{"due":{"net":1}}`, `{"due":{"sum":1}}`, "unused: [value.due.sum]"},
		{"bigint from value.due.net", `{"due":{"net":1}}`, `{"owed":{"net":1}}`, "unused: [value.owed.net]"},
		{"bigint not null", `{"amount":1}`, `{"total":1}`, "not null from value.NEW_NAME or value.amount"},
		{"bigint", `{"amount":1,"note":"x"}`, `{"note":"x"}`, `write "null"`},
		{"bigint null", `{"amount":1,"note":"x"}`, `{"note":"x"}`, ""},
		{"bigint null", `{"amount":1}`, `{"total":1}`, "the value has value.total"},
		{"bigint from value.total or value.amount", `{"amount":1}`, `{"total":1}`, ""},
	} {
		set, err := parseOne("columns: {amount: " + c.column + "}")
		if err != nil {
			t.Fatal(err)
		}
		check := NewCheck(set)
		check.Add([]byte("invoice/1"), []byte(c.other))
		check.Add([]byte("invoice/2"), []byte(c.old))
		if lines, ok := check.Report(); ok != (c.doubt == "") || !strings.Contains(strings.Join(lines, "\n"), c.doubt) {
			t.Errorf("%s over %s gives %q and %t", c.column, c.other, lines, ok)
		}
	}
}

func TestARepeatedMemberDoesNotMakeAColumnNotNull(t *testing.T) {
	if file := Propose([]*Sample{sample("invoice/", "1", `{"due":{"n":1,"n":2}}`, "2", `{"due":{}}`)}); strings.Contains(string(file), "not null") {
		t.Errorf("got\n%s", file)
	}
}
