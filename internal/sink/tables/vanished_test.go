package tables

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func invoicesWith(t *testing.T, settings string) *Table {
	t.Helper()
	set, err := Parse([]byte(`tables: {invoices: {prefix: invoice/, ` + settings + `}}`))
	if err == nil {
		err = set.UseMaskKey("a secret of sixteen bytes")
	}
	if err != nil {
		t.Fatal(err)
	}
	return set.Tables[0]
}

var anInvoice = []byte("invoice/1")

func expectVanished(t *testing.T, what string, err error, want string) {
	t.Helper()
	if want == "" && err != nil || want != "" && (!errors.Is(err, ErrVanished) || !strings.Contains(err.Error(), want)) {
		t.Errorf("%s: %v, want %q", what, err, want)
	}
}

func TestANullNeedsTheFilesWord(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ settings, value, want string }{
		{`columns: {amount: bigint}`, `{"amount":1,"total":2}`, ""},
		{`columns: {amount: bigint, due: date}`, `{}`, `write "null" after the type of amount, due`},
		{`columns: {amount: bigint}`, `{"amount":null,"miles":2}`, `of amount, and give the table the line "unused: [value.miles]"`},
		{`columns: {amount: bigint null}`, `{"note":"x","paid":true,"gone":null,"none":{}}`, ""},
		{`columns: {amount: bigint null}`, `{"due":{"total":"2.50"}}`, "the value has value.due.total, which no column reads"},
		{`columns: {amount: bigint null}, unused: [value.meta, value.stops.note]`, `{"meta":{"n":1},"stops":[{"note":2}]}`, ""},
		{`columns: {amount: bigint null}, unused: [value.meta]`, `{"stops":[{"km":1},{"km":2}],"unit price":4}`, `"unused: [value.meta, value.stops.km, value."unit price"]"`},
		{`columns: {first: "text null from value.stops[1].city"}`, `{"stops":[{},{"city":"Gent"}]}`, "value.stops.city"},
		{`columns: {amount: bigint null}, unused: [value]`, `{"total":2}`, ""},
	} {
		table := invoicesWith(t, c.settings)
		_, err := table.Admit(nil, anInvoice, []byte(c.value), false)
		expectVanished(t, c.settings+" "+c.value, err, c.want)
		expectVanished(t, c.settings+" "+c.value, table.CheckColumns(anInvoice, []byte(c.value)), c.want)
		if _, err := table.Row(nil, anInvoice, []byte(c.value), false); err != nil {
			t.Errorf("a stored row: %v", err)
		}
	}
	for _, list := range []string{`value.a`, `[a]`, `["value.a[1]"]`} {
		if _, err := Parse([]byte(`tables: {loads: {prefix: load/, unused: ` + list + `}}`)); err == nil {
			t.Errorf("unused: %s is taken", list)
		}
	}
}

func TestAFieldThatAFilterReadsCannotVanish(t *testing.T) {
	t.Parallel()
	const one, both = `, columns: {amount: bigint}`, `, columns: {amount: bigint from value.total or value.amount}`
	for _, c := range []struct {
		settings, value, want string
		matches               bool
	}{
		{`where: value.amount > 0` + one, `{"total":5}`, "give the column both names", false},
		{`where: value.amount > 0` + both, `{"total":5}`, "", true},
		{`where: value.amount > 0` + both, `{"total":5,"amount":0}`, "", false},
		{`where: value.amount > 0` + both, `{"amount":null}`, "optional: [value.amount]", false},
		{`where: value.amount > 0, optional: [value.amount]` + both, `{"total":5}`, "", true},
		{`where: value.amount > 0, optional: [value.amount]` + one, `{"note":"x"}`, "", false},
		{`where: value.amount > 0, optional: [value.amount]` + one, `{"total":5}`, "the value has value.total", false},
		{`where: '(value.amount ?? 0) > 0'` + one, `{"total":5}`, "the value has value.total", false},
		{`where: '(value.amount ?? 0) > 0', omit: [value.phone]` + one, `{"phone":5}`, "", false},
		{`where: value.amount != nil` + both, `{"total":5}`, "", true},
		{`where: value.amount > 9 || value.total < 0` + both, `{"total":10}`, "", false},
		{`where: value.due.net > 0, columns: {net: bigint from value.due.net or value.owed}`, `{"owed":5}`, "", true},
		{`where: 'value.status != "draft"'`, `{"state":"draft"}`, "give the table a column with both names", true},
		{`where: value.void == nil`, `{}`, "", true},
		{`where: '"void" not in value'`, `{}`, "", true},
		{`where: 'any(value.stops, .hazmat)'`, `{"stops":[]}`, "", false},
		{`where: 'any(value.stops, .hazmat)'`, `{"stops":[{"danger":true}]}`, "value.hazmat", false},
		{`where: 'value.stops[0].km > 1'`, `{"stops":[]}`, "", false},
		{`where: 'value.stops[0].km > 1'`, `{"stops":[{"miles":2}]}`, "value.stops.km", false},
	} {
		table := invoicesWith(t, c.settings)
		earlier, err := table.WithRulesOf(table.Settings(), table.withheld.secret, false)
		if err != nil {
			t.Fatal(err)
		}
		for _, table := range []*Table{table, earlier} {
			expectVanished(t, c.settings+" "+c.value, table.CheckFilter(anInvoice, []byte(c.value)), c.want)
			if matches := table.View(anInvoice, []byte(c.value)) != nil; matches != c.matches {
				t.Errorf("%s %s matches: %t", c.settings, c.value, matches)
			}
		}
	}
}

func TestAFurtherSourceMustNotChangeWhatHasBeenGiven(t *testing.T) {
	t.Parallel()
	earlier := Definitions{"invoices.amount": "bigint from value.amount"}
	for _, c := range []struct {
		sources, value    string
		values, otherwise bool
	}{
		{"value.total or value.amount", `{"amount":1,"total":2}`, true, true},
		{"value.total or value.amount", `{"amount":1,"total":"1"}`, true, false},
		{"value.total or value.amount", `{"total":2}`, true, false},
		{"value.amount or value.total", `{"amount":1,"total":2}`, true, false},
		{"value.amount or value.total", `{"amount":1,"total":0}`, false, false},
		{"value.amount or value.total", `{"total":2}`, false, true},
	} {
		check := invoicesWith(t, fmt.Sprintf(`where: value.amount > 0, columns: {amount: bigint from %s}`, c.sources)).Restates(earlier, c.values)
		if otherwise := check != nil && check(anInvoice, []byte(c.value)) != nil; otherwise != c.otherwise {
			t.Errorf("%+v", c)
		}
	}
}

func TestOnlyWhatNewRulesAddIsTakenOutOfAnEarlierView(t *testing.T) {
	t.Parallel()
	value := []byte(`{"card":"12345678","mail":"a@b","phone":"555","n":1}`)
	was, is := invoicesWith(t, `mask: {value.mail: hash}`), invoicesWith(t, `mask: {value.mail: hash, value.card: last4}, keep: [value.n]`)
	if got, want := is.Beyond(was).View(anInvoice, was.View(anInvoice, value)), is.View(anInvoice, value); string(got) != string(want) {
		t.Errorf("got %s, want %s", got, want)
	}
}
