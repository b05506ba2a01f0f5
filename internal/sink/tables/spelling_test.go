package tables

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestASpellingSeeksEachFieldThatGuardsARow(t *testing.T) {
	const value = ` {"status":"open","none":null,"stops":[{"city":"Reno"},[{"phone":1}]],"tax id":1}`
	for rules, want := range map[string]string{
		`omit: [value.stops.phone, value.none], mask: {value."tax id": stars}`:        "",
		`omit: [value.phone, value.Status], mask: {value.status.code: stars}`:         "value.Status value.phone value.status.code",
		`omit: [value.phone, value.card], optional: [value.phone]`:                    "value.card",
		`where: 'none(value.stops, .sity == .city) && all(value.stops, {#.zip > 0})'`: "value.sity value.zip",
		`where: 'none(value.stops, .zip)', optional: [value.stops.zip]`:               "",
		`where: 'get(value, "a") != 1 && "b" not in value && "c" in value.stops'`:     "value.a value.b",
		`where: 'let s = value.stops[0]; s.a != value.stops[len(value.stops) - 1].b'`: "value.a value.b",
		`keep: [value.phone]`: "",
		`where: 'value.stauts != "draft" && value["tax id"] > 0.5'`:          "value.stauts",
		`where: 'value.stops[0].city != get(value.stops, 1).town'`:           "value.stops.town",
		`where: '(value.test.flag ?? false) || value?.stops?.[-1].zip == 1'`: "value.stops.zip",
		`where: 'key != "" && len(value) > 0'`:                               "",
	} {
		s := withRules(t, rules).Tables[0].Spelling()
		s.Add([]byte("load/1"), []byte(value))
		if got := strings.Join(slices.Sorted(maps.Keys(s.unseen)), " "); got != want {
			t.Errorf("%s lacks %q, want %q", rules, got, want)
		}
	}
}

func TestANewWhereHasNoIndexThatCouldMeanTwoElements(t *testing.T) {
	for condition, refused := range map[string]bool{
		`value.a[1] == 6`: true, `any(value.b, #[1] == 8)`: true, `value?.a?.[1] == 6`: true,
		`value.a[0] == 5`: false, `value.a[-1] == 6`: false, `get(value.a, 1) == 6`: false, `get(value.c, 1) == nil`: false, `split(key, "/")[1] == "1"`: false,
	} {
		table := withRules(t, "where: '"+condition+"'").Tables[0]
		if err := table.CheckNew(); (err != nil) != refused {
			t.Errorf("%s: %v", condition, err)
		}
		const value = `{"a":[5,6],"b":[[7,8]]}`
		if view := table.View([]byte("load/1"), []byte(value)); string(view) != value {
			t.Errorf("%s gives %q", condition, view)
		}
	}
}

func TestANewWhereHasNoCommentThatCouldHideItsNextLine(t *testing.T) {
	for where, refused := range map[string]bool{
		">\n      value.a // first\n      && value.b": true, "value.a // first\n      && value.b": true, "'value.a // first\n      && value.b'": true,
		"|\n      value.a // first\n      && value.b": false, ">\n      value.a /* first */\n      && value.b": false, `value.b == "é://x"`: false,
	} {
		set, err := Parse([]byte("tables:\n  loads:\n    prefix: load/\n    where: " + where))
		if err != nil {
			t.Fatal(err)
		}
		sent := set.Tables[0].View([]byte("load/1"), []byte(`{"a":true,"b":false}`)) != nil
		if err := set.Tables[0].CheckNew(); (err != nil) != refused || sent != refused {
			t.Errorf("%q sends the row: %t; %v", where, sent, err)
		}
	}
}
