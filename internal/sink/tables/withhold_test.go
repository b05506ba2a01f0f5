package tables

import (
	"strings"
	"testing"
)

func withRules(t testing.TB, rules string) *Set {
	set, err := Parse([]byte(`tables: {loads: {prefix: load/, ` + rules + `}}`))
	if err == nil {
		err = set.UseMaskKey("0123456789abcdef")
	}
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func TestViewWithholdsEverySpellingOfAField(t *testing.T) {
	for _, c := range [][3]string{
		{`omit: [value.phone]`, ` {"phone":1, "a":1.10, "ph\u006fne":2} `, `{"a":1.10}`},
		{`omit: [value.phone]`, `{"phone":1}`, `{}`},
		{`omit: [value.stops.phone]`, `{"stops":[{"phone":1,"b":2},[{"phone":3}],4]}`, `{"stops":[{"b":2},[{}],4]}`},
		{`omit: [value.phone]`, `{"phone":555`, "withheld, because it is not JSON"},
		{`keep: [value.a.b], mask: {value.c.d: stars}`, `{"a":{"b":{"x":1},"y":2},"c":{"d":3,"e":4},"z":5}`, `{"a":{"b":{"x":1}},"c":{"d":"****"}}`},
		{`keep: [value.a.b]`, `{"a":"secret"}`, `{"a":null}`},
		{`keep: []`, `{"a":1}`, `{}`},
		{`mask: {value.a: last4}`, `[{"a":"555-01é3"},{"a":41111234},{"a":"1234"},{"a":null},{"a":["12345678"]}]`, `[{"a":"****01é3"},{"a":"****1234"},{"a":"****"},{"a":null},{"a":"****"}]`},
		{`mask: {value.a: hash}`, `[{"a":"7"},{"a":7}]`, `[{"a":"f69cf4852626eee19b92af564b9413e4"},{"a":"f69cf4852626eee19b92af564b9413e4"}]`},
		{`omit: [value.a], where: value.a == 1`, `{"a":1}`, `{}`},
		{`where: int(value.a) > 1`, `{"a":"secret"}`, withheldPrefix + errUndecided.Error()},
	} {
		if got := withRules(t, c[0]).Tables[0].View([]byte("load/1"), []byte(c[1])); string(got) != c[2] {
			t.Errorf("%s makes %s of %s, want %s", c[0], got, c[1], c[2])
		}
	}
}

func TestWhere(t *testing.T) {
	const value = `{"id":9007199254740993,"amount":12.5,"status":"open","on":true,"none":null,"stops":[{"city":"Reno"},{}]}`
	for condition, want := range map[string]bool{
		`value.id == 9007199254740993`: true, `value.id == 9007199254740992`: false, `value.amount > 12 and value.on`: true,
		`value.status in ["draft", "void"]`: false, `key endsWith "/1"`: true, `any(value.stops, .city == "Reno")`: true,
		`value.missing > 1`: false, `value.missing.deeper <= 1`: false, `value.none`: false, `!value.missing`: true,
		`value.missing || value.on`: true, `value.missing != "draft"`: true, `value.missing == nil`: true, `value.missing startsWith "a"`: false,
		`value.missing in [1, 2]`: false, `value.missing not in ["a"]`: true, `value.amount in [12, 13]`: false,
		`any(value.stops, .hazmat)`: false, `none(value.stops, .hazmat)`: true, `all(value.stops, .hazmat)`: false, `count(value.stops, .hazmat) == 0`: true,
		`value.missing ? false : true`: true, `value.on ? false : true`: false, `(value.missing ?: 3) == 3`: true,
		`value.stops[0].city == "Reno"`: true, `value.stops[-2]["city"] == "Reno"`: true, `value.stops[2].city == "Reno"`: false,
		`value.stops[-3] == nil`: true, `value.missing?.[0].city == nil`: true, `split(key, "/")[1] == "1"`: true, `value[lower("ON")]`: true,
	} {
		got := withRules(t, "where: '"+condition+"'").Tables[0].View([]byte("load/1"), []byte(value))
		if want && string(got) != value || !want && got != nil {
			t.Errorf("%s gives %q, want %t", condition, got, want)
		}
	}
}

func TestWhereComparesANumberExactlyOrRefusesTheRow(t *testing.T) {
	const value = `{"u":18446744073709551615,"id":9007199254740993,"max":9223372036854775807,"long":0.10000000000000000001,"tenth":0.1,"price":12.50,` +
		`"round":1e3,"tiny":1e-400,"huge":1e1000,"quoted":"017","word":"n/a","list":[1.0,{"a":2.50}]}`
	yes, no, quoted, undecided := value, "", withheldPrefix+errQuotedNumber.Error(), withheldPrefix+errUndecided.Error()
	for condition, want := range map[string]string{
		`string(value.u) == "18446744073709551615"`: yes, `value.u == 18446744073709551615`: yes, `value.u == 18_446_744_073_709_551_614`: no,
		`value.u in [1, 18446744073709551614]`: no, `value.u not in [18446744073709551615]`: no, `value.u % 10 == 5`: yes, `int(value.u) == 2 ** 64 - 1`: yes,
		`value.id == 9007199254740992.0`: no, `float(value.id) > 9007199254740992`: yes, `value.id / 1 == 9007199254740992`: no,
		`value.max + 1 > value.max`: yes, `9223372036854775807 * 2 > 0`: yes, `abs(-value.max - 1) > 0`: yes, `value.max > -9223372036854775808`: yes,
		`value.long > 0.1`: yes, `value.long <= .1`: no, `value.tenth == 0.10000000000000000001`: no, `value.tenth + 0.2 == 0.3`: yes,
		`"é€" != "1.5" && 12.4 < value.price <= 12.5`: yes, `0 < value.tenth * 1.5 < 0.2`: yes, `string(value.price) == "12.5"`: yes, `int(-value.price) == -12`: yes,
		`value.round in 999..1000`: yes, `value.price in 12..13`: no, `string(value.round) == "1000"`: yes, `value.round >= 0x3e8`: yes,
		`type(value.u) + type(value.price) + type(key) + type(value.missing) == "intfloatstringnil"`: yes,
		`value.tiny > 0`: yes, `value.huge > 0`: withheldPrefix + errHugeNumber.Error(), `value.huge != nil`: yes,
		`value.list == [1, {a: 2.5}]`: yes, `any(value.list, # == 1)`: yes, `value.list[len(value.list) - 1].a > 2`: yes, `"u" in value`: yes, `1 in value.missing`: no,
		`value.price.text == "12.50"`: undecided, `value.price startsWith "12"`: undecided, `len(value.price) > 0`: undecided,
		`value.quoted == 17`: quoted, `value.quoted not in [17]`: quoted, `value.u != "18446744073709551615"`: quoted, `int(value.quoted) == 17`: yes,
		`{a: 1, b: 2} == {a: 3, b: "2"}`: no, `{a: 1, b: 2} == {a: "1", b: 3}`: quoted, `{a: nil} == {b: nil}`: no,
		`value.word == 17`: no, `value.word > "m"`: yes, `value.word > 17`: undecided, `float("NaN") > 1`: undecided, `value.id / 0 > 1`: undecided,
	} {
		if got := withRules(t, "where: '"+condition+"'").Tables[0].View([]byte("load/1"), []byte(value)); string(got) != want {
			t.Errorf("%s gives %.70q, want %.70q", condition, got, want)
		}
	}
}

func TestBadRulesAreRefused(t *testing.T) {
	for rules, want := range map[string]string{
		`omit: value.a`: "needs a list", `omit: [phone]`: "must name a field", `omit: ["value.a[1]"]`: "takes no [N]",
		`omit: [value.a, value.a.b]`: "overlaps", `mask: {value.a: md5}`: "stars, last4 or hash", `mask: {value.a: hash}`: "RANGEFEED_MASK_KEY",
		`omit: [value.a], columns: {a: text}`: "is omitted", `keep: [value.b], columns: {a: text}`: "is omitted",
		`mask: {value.a: stars}, columns: {a: bigint}`: "must be text", `omit: [value.a], value: any`: "must be json",
		`where: ! value.private`: "put it in single quotes", `where: !value.private `: "put it in single quotes",
		`where: status == 1`: "unknown name status", `where: now() > value.due`: "unknown name now", `where: ""`: "must be a condition",
	} {
		set, err := Parse([]byte(`tables: {loads: {prefix: load/, ` + rules + `}}`))
		if err == nil {
			err = set.UseMaskKey("")
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", rules, err, want)
		}
	}
}

func TestCheckFindsAMisspeltRule(t *testing.T) {
	c := NewCheck(withRules(t, `omit: [value.stops.phone, value.fone]`))
	c.Add([]byte("load/1"), []byte(`{"phone":1,"stops":[{"phone":2}]}`))
	if lines, ok := c.Report(); ok || len(lines) != 2 || !strings.Contains(lines[0], "no row has value.fone") {
		t.Errorf("the report is %q", lines)
	}
}

func FuzzView(f *testing.F) {
	f.Add(`{"a":[{"b":1,"c":"x"}],"d":{}}`)
	table := withRules(f, `omit: [value.a.b], mask: {value.a.c: stars}`).Tables[0]
	f.Fuzz(func(t *testing.T, value string) {
		view := table.View(table.Prefix, []byte(value))
		if IsJSON(view) != IsJSON([]byte(value)) || string(table.View(table.Prefix, view)) != string(view) {
			t.Errorf("the view of %q is %q", value, view)
		}
	})
}

func TestAKeyOfNoTableHasNoValueBesideATableThatWithholds(t *testing.T) {
	set, err := Parse([]byte(`tables: {loads: {pattern: "load/{id}"}, drivers: {pattern: "load/{id}/driver", omit: [value.phone]}, yards: {pattern: "yard/{id}"}}`))
	if err != nil {
		t.Fatal(err)
	}
	const value = `{"phone":1}`
	for key, want := range map[string]string{"load/1": value, "load/1/driver": "{}", "load/1/driver/old": StrayValue, "yard/1/old": value} {
		if got := set.Lookup([]byte(key)).View([]byte(key), []byte(value)); string(got) != want {
			t.Errorf("%s has the view %s, want %s", key, got, want)
		}
	}
}

func TestNoTagReversesAFilter(t *testing.T) {
	const file = "tables:\n  loads:\n    prefix: load/ # Mind! \n    where: "
	for _, before := range []string{"", "# public\n      ", "&public ", "&public # only\r\n      "} {
		plain, wide := file+before+"! value.private\n", []byte{0xff, 0xfe}
		for _, b := range []byte(plain) {
			wide = append(wide, b, 0)
		}
		for _, text := range []string{plain, "\ufeff" + plain, string(wide)} {
			if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), "single quotes") {
				t.Errorf("%q gives %v", text, err)
			}
		}
		set, err := Parse([]byte(file + before + "'! value.private'\n"))
		if err != nil || set.Tables[0].View([]byte("load/1"), []byte(`{"private":true}`)) != nil {
			t.Errorf("after %q, the condition in quotes does not withhold: %v", before, err)
		}
	}
}

func TestWhereReadsAmountsAndBooleansInQuotes(t *testing.T) {
	const value = `{"paid":"900.00","amount":"1000.00","test":"true"}`
	yes, no, refused := value, "", withheldPrefix+errQuotedAmounts.Error()
	for condition, want := range map[string]string{
		`value.paid < value.amount`: yes, `value.paid >= value.amount`: no, `"12.5" < "12.50"`: no, `"-1" > "-2"`: yes, `"2027-01-09" > "2027"`: yes,
		`value.paid != "900"`: refused, `value.paid in ["900.0"]`: refused, `value.paid + value.paid > value.amount`: refused,
		`float(value.paid) + float(value.paid) > float(value.amount)`: yes, `value.paid == "900.00"`: yes, `value.paid == value.amount`: no, `"007" == "7"`: no,
		`value.paid < "1E+3"`: yes, `"0E-8" < "0.1"`: yes, `value.amount == "1E+3"`: refused, `"900" < "1e3"`: refused, `"12e4" > "0100"`: yes, `"12e45678" < "80000000"`: yes,
		`"2027-01-01T00:00:00.000Z" >= "2027-01-01T00:00:00Z"`: yes, `"2027-01-01T00:30:00+01:00" >= "2027-01-01T00:00:00Z"`: no,
		`"2026-12-31T19:00:00-05:00" in ["2027-01-01T00:00:00Z"]`: yes,
		`value.test != true`: no, `false == value.test`: no, `value.test in [true]`: yes, `value.test == "true"`: yes,
	} {
		if got := withRules(t, "where: '"+condition+"'").Tables[0].View([]byte("load/1"), []byte(value)); string(got) != want {
			t.Errorf("%s gives %.70q, want %.70q", condition, got, want)
		}
	}
}
