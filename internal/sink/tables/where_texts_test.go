package tables

import "testing"

func TestWhereReadsATextAsItSeemsOrRefusesTheRow(t *testing.T) {
	const value = `{"tags":"private","ref":"Ö-2","list":["a","b"],"paid":"t","late":"f"}`
	yes, no, unlike, noArray := value, "", withheldPrefix+errUnlikeTexts.Error(), withheldPrefix+errTextForArray.Error()
	versions := withheldPrefix + errUnlikeVersions.Error()
	for condition, want := range map[string]string{
		`"1,200.00" >= "500.00"`: unlike, `"500" < "1,200"`: unlike, `"$1200" > "$500"`: unlike, `"n/a" > "500.00"`: unlike, `"1200 " > "500"`: unlike, `"12 kg" > "5"`: unlike,
		`"2027-01-01 09:00:00Z" >= "2027-01-01T00:00:00Z"`: yes, `"2026-12-31T23:00:00-0500" >= "2027-01-01T00:00:00Z"`: yes, `"2027-01-01 00:30:00+01" >= "2027-01-01T00:00:00Z"`: no,
		`"2027-01-01 09:00:00" >= "2027-01-01T00:00:00Z"`: unlike, `"2026-12-31T23:00:00 EST" >= "2027-01-01T00:00:00Z"`: unlike, `value.paid == true && value.late == false`: yes,
		`"2027-01-01T00:00:30Z" >= "2027-01-01T00:00Z"`: unlike, `"01/02/2027" >= "2027-01-01"`: unlike, `"2027-1-2" < "2027-02-01"`: unlike,
		`"2027-01-01 09:00:00" >= "2027-01-01 08:00"`: yes, `"2027-01-01T09:00:00Z" >= "2027-01-01"`: yes, `"2027-01-09" < "2027-02"`: yes, `"2027-01-09" < "9999-12-31"`: yes,
		`"" >= "500.00"`: no, `"2027-01-09" > ""`: yes, `"ab12" > "8000"`: yes, `"2027.01.09" > "2026.12.31"`: yes,
		`"1.2.3" >= "1.2"`: yes, `"2.0" > "1.9.9-rc1"`: yes, `"1.1.9" >= "1.2"`: no, `"10.0.0.1" >= "10.0"`: yes,
		`"1.10.0" >= "1.2"`: versions, `"1.10.0" >= "1.2.0"`: versions, `int(split("10.1.0", ".")[0]) > 9`: yes, `"1.200.000" > "500.00"`: unlike, `"v" + "1.10.0" >= "v1.2"`: no,
		`"09.03.2027" >= "2027-01-01"`: unlike, `"2027.01.09" < "2027-02-01"`: unlike, `"1.200.000.000" > "500.00"`: unlike, `"192.168.100.100" > "10.0.0.1"`: yes,
		`"12/31/2026" >= "01/01/2027"`: unlike, `"31.12.2026" >= "01.01.2027"`: unlike, `"12/31/26 9:00" >= "1/1/27"`: unlike, `"31-Dec-2026" >= "01-Jan-2027"`: unlike,
		`"Dec 31, 2026" >= "April 1, 2027"`: unlike, `"Thu, 31 Dec 2026 09:00:00 GMT" >= "Fri, 01 Jan 2027 00:00:00 GMT"`: unlike, `"10.0.2026" > "10.0.1999"`: yes, `"" < "1/1/2027"`: yes,
		`none(value.tags, # == "private")`: noArray, `all(value.tags, # != "private")`: noArray, `!any(value.tags, true)`: noArray, `count(value.tags, # == "p") == 0`: noArray,
		`value.ref[0] != "Ö"`: no, `value.ref[0:1] != "Ö"`: no, `value.ref[-1] == "2"`: yes, `get(value.ref, 3) == nil`: yes, `value.ref[1:] + key[:4] == "-2load"`: yes,
		`value.list[1:] == ["b"]`: yes, `any(value.list[:1], # == "a")`: yes, `value.ref[5:9] == ""`: yes, `upper(key[:1]) == "L"`: yes,
	} {
		if got := withRules(t, "where: '"+condition+"'").Tables[0].View([]byte("load/1"), []byte(value)); string(got) != want {
			t.Errorf("%s gives %.70q, want %.70q", condition, got, want)
		}
	}
}

func TestANameThatIsSoughtInAnObjectHasItsSpellingChecked(t *testing.T) {
	const value = `{"flags":{"private":true},"tags": [],"none":null}`
	for rules, proved := range map[string]bool{
		`where: '"private" not in value.flags'`: true, `where: '"privat" not in value.flags'`: false,
		`where: '"rare" in value.tags'`: true, `where: '"rare" in value.tagz'`: false, `where: '"rare" in value.none'`: false,
		`where: '"rare" in value.flags', optional: [value.flags.rare]`: true, `where: '"rare" in value.later', optional: [value.later]`: true,
	} {
		s := withRules(t, rules).Tables[0].Spelling()
		if s.Add([]byte("load/1"), []byte(value)); s.Proved() != proved {
			t.Errorf("%s is proved: %t", rules, s.Proved())
		}
	}
}
