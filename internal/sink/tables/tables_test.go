package tables

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
)

const example = `
tables:
  invoices:
    prefix: invoice/
    table: billing.invoices
    columns:
      region: text from key[1]
      id: bigint not null from key[2]
      carrier: text not null
      amount: decimal(6, 2) from value.total.amount
      miles: double
      paid: boolean
      issued: timestamp from value."issued at"
      due: date
      first_stop: json from value.stops[1]
  notes:
    prefix: note/
    value: text
`

func parse(t testing.TB, text string) *Set {
	t.Helper()
	set, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func show(t *Table, row []Value) string {
	var cells []string
	for i, v := range row {
		cells = append(cells, string(t.Columns[i].Type.AppendJSON(nil, v)))
	}
	return strings.Join(cells, " ")
}

func TestRowsAreTyped(t *testing.T) {
	invoices := parse(t, example).Tables[0]
	for value, want := range map[string]string{
		` {"carrier":"a\"é","total":{"amount":12.5},"miles":1e2,"paid":true,"issued at":"2027-01-01T05:00:00.5+01:00",` +
			`"due":"1969-12-31","stops":[{"at":` + "\n" + `1},2]} `: `"west" 17 "a\"é" "12.50" 100 true "2027-01-01T04:00:00.5Z" "1969-12-31" {"at":1}`,
		`{"carrier":7,"total":{"amount":"-0.01"},"stops":[]}`:                   `"west" 17 "7" "-0.01" null null null null null`,
		`{"carrier":"old","c\u0061rrier":"","total":{"amount":1},"total":null}`: `"west" 17 "" null null null null null null`,
	} {
		row, err := invoices.Row(nil, []byte("invoice/west/17"), []byte(value), false)
		if got := show(invoices, row); err != nil || got != want {
			t.Errorf("%s\n got %s, %v\nwant %s", value, got, err, want)
		}
	}
	row, err := invoices.Row(nil, []byte("invoice/west/17"), nil, true)
	if got := show(invoices, row); err != nil || got != `"west" 17 null null null null null null null` {
		t.Errorf("a delete is %s, %v", got, err)
	}
}

func TestMisfitNamesItsKeyAndField(t *testing.T) {
	set := parse(t, example)
	for _, c := range []struct{ key, value, want string }{
		{"invoice/w/1", `{"carrier":"a","total":{"amount":1.005}}`, `value.total.amount of key "invoice/w/1" does not fit column invoices.amount: 1.005 has more than 2 digits after the point`},
		{"invoice/w/1", `{"carrier":"a","total":{"amount":1e4}}`, "more than 4 digits before"},
		{"invoice/w/1", `{"carrier":"a","total":12}`, "invoices.amount: the path runs into 12"},
		{"invoice/w/1", `{"carrier":"a","stops":{}}`, "invoices.first_stop: the path runs into {}"},
		{"invoice/w/1", `{"carrier":"a","miles":"NaN"}`, "value.miles"},
		{"invoice/w/1", `{"carrier":"a","paid":1}`, "value.paid"},
		{"invoice/w/1", `{"carrier":"a","due":"2027-02-30"}`, "value.due"},
		{"invoice/w/1", `{"carrier":["a"]}`, "value.carrier"},
		{"invoice/w/1", `{"carrier":null}`, "missing or null"},
		{"invoice/w/1", `{"carrier":"a"} 1`, "not JSON"},
		{"invoice/w/9223372036854775808", `{"carrier":"a"}`, "key[2]"},
		{"invoice/\xff/1", `{"carrier":"a"}`, "key[1]"},
		{"invoice/w", `{"carrier":"a"}`, "key[2]"},
		{"note/1", "\xff", "not UTF-8"},
	} {
		_, err := set.Lookup([]byte(c.key)).Row(nil, []byte(c.key), []byte(c.value), false)
		misfit, ok := errors.AsType[*MisfitError](err)
		if !ok || string(misfit.Key) != c.key || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s = %s: got %v, want %s", c.key, c.value, err, c.want)
		}
	}
	row, _ := set.Tables[0].Row(nil, []byte("invoice/w/1"), []byte(`{"carrier":"a","total":1,"paid":false}`), false)
	if got := show(set.Tables[0], row); got != `"w" 1 "a" null null false null null null` {
		t.Errorf("the rest of a row with a misfit is %s", got)
	}
}

func TestEachKeyHasAtMostOneTable(t *testing.T) {
	set := parse(t, example)
	for key, want := range map[string]*Table{"a": nil, "invoice": nil, "invoice/": set.Tables[0], "j": nil, "note/\xff": set.Tables[1], "z": nil} {
		if got := set.Lookup([]byte(key)); got != want {
			t.Errorf("%q is in %v", key, got)
		}
	}
	all := Default("all")
	if _, err := all.Lookup([]byte("\xff")).Row(nil, []byte("\xff"), []byte("\xff"), false); err != nil || all.Prefixes() != nil {
		t.Errorf("without a file: %v, %q", err, all.Prefixes())
	}
}

func TestColumnsAreNoPartOfTheSettings(t *testing.T) {
	before := parse(t, example)
	after := parse(t, strings.NewReplacer("miles: double", "km: double", "(6, 2)", "(9,2)").Replace(example))
	changed, settings := after.Tables[0].ChangedSince(before.Definitions()), after.Tables[0].Settings()
	if before.Tables[0].Settings() != settings || !slices.Equal(changed, []int{3, 4}) {
		t.Errorf("changed %v, and the settings are %s", changed, settings)
	}
	if before.Lookup([]byte("note/")).Settings() == parse(t, strings.Replace(example, "note/", "memo/", 1)).Lookup([]byte("memo/")).Settings() {
		t.Error("the prefixes are no part of the settings")
	}
}

func TestMistakesInTheFileAreRefusedWithTheirLine(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"tables:", "table:", `line 2: "table" is unknown`},
		{"    prefix: note/\n", "", "line 16: table notes needs one of pattern"},
		{"prefix: note/", "prefix:", "line 17: prefix needs one value"},
		{"note/", "invoice/x", "overlap"},
		{"notes:", "invoices:", "given twice"},
		{"notes:", "Notes:", "lower-case"},
		{"value: text", "values: text", `line 18: "values" is unknown`},
		{"value: text", "topic: invoices", "the same table, topic or index"},
		{"table: billing.invoices", "value: bytes", "are bytes"},
		{"miles: double", "miles: float", `line 11: column miles: the type is "float"`},
		{"miles: double", "ts: double", "themselves"},
		{"miles: double", "miles: {type: double}", "must read"},
		{"(6, 2)", "(39,2)", "1 to 38"},
		{"key[1]", "key[0]", "the source is key[0]"},
		{"value.total.amount", "total.amount", "the source is total.amount"},
		{example, "", "0 tables"},
	} {
		_, err := Parse([]byte(strings.Replace(example, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %s", c.new, err, c.want)
		}
	}
}

func FuzzAnyFileAndValueGiveARowOrAnError(f *testing.F) {
	f.Add(example, "w/1", `{"carrier":"a","total":{"amount":1},"stops":[[]]}`)
	f.Fuzz(func(t *testing.T, file, key, value string) {
		set, err := Parse([]byte(file))
		if err != nil {
			return
		}
		for _, table := range set.Tables {
			row, _ := table.Row(nil, append(slices.Clone(table.Prefix), key...), []byte(value), false)
			for i, v := range row {
				if cell := table.Columns[i].Type.AppendJSON(nil, v); !IsJSON(cell) || slices.Contains(cell, '\n') {
					t.Fatalf("column %d is %q", i, cell)
				}
			}
		}
	})
}

func FuzzDecimalsAgreeWithBigRationals(f *testing.F) {
	for _, text := range []string{"0", "-0.10", "1.005", "12e-1", "0e99", "007", "1E+3", strings.Repeat("9", 36) + ".99", "-1" + strings.Repeat("0", 36)} {
		f.Add(text, uint8(37), uint8(2))
	}
	f.Fuzz(func(t *testing.T, text string, p, s uint8) {
		precision := int(p)%MaxPrecision + 1
		scale := int(s) % (precision + 1)
		if _, isNumber := splitNumber([]byte(text)); !isNumber {
			return
		}
		exact, _ := new(big.Rat).SetString(text)
		power, _ := new(big.Rat).SetString(fmt.Sprint("1e", scale))
		unscaled := new(big.Rat).Mul(exact, power)
		fits := unscaled.IsInt() && len(new(big.Int).Abs(unscaled.Num()).String()) <= precision
		d, err := parseDecimal([]byte(text), precision, scale)
		if got := string(d.AppendText(nil, scale)); fits != (err == nil) || fits && got != exact.FloatString(scale) {
			t.Fatalf("%s as decimal(%d,%d) is %s, %v", text, precision, scale, got, err)
		}
	})
}

func BenchmarkRow(b *testing.B) {
	invoices := parse(b, example).Tables[0]
	key := []byte("invoice/west/17")
	value := fmt.Appendf(nil, `{"carrier":"acme","total":{"amount":12.5},"miles":310,"paid":true,"note":%q}`, strings.Repeat("x", 170))
	var row []Value
	for b.Loop() {
		row, _ = invoices.Row(row, key, value, false)
	}
}

func TestAliasIsFollowedAndASecondDocumentRefused(t *testing.T) {
	const file = "tables: {t: {prefix: t/, columns: {a: &bigint bigint from value.cents, b: *bigint}}}\n---\n"
	set, err := Parse([]byte(file))
	if err != nil || set.Definitions()["t.b"] != "bigint from value.cents" {
		t.Errorf("the file gave %+v, and %v", set, err)
	}
	if _, err := Parse([]byte(file + "tables: {u: {prefix: u/}}")); err == nil {
		t.Error("a second document is passed over")
	}
}
