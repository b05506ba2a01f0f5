package tables

import (
	"strings"
	"testing"
)

func TestColumnsTakeWhatCommonSystemsExport(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ kind, text, want string }{
		{"timestamp", "2027-01-05 09:30:00+00", `"2027-01-05T09:30:00Z"`},
		{"timestamp", "2027-01-05 09:30:00.25-08", `"2027-01-05T17:30:00.25Z"`},
		{"timestamp", "2027-01-05 09:30:00+05:30", `"2027-01-05T04:00:00Z"`},
		{"timestamp", "2027-01-05T09:30:00.000+0100", `"2027-01-05T08:30:00Z"`},
		{"timestamp", "1880-01-05 09:30:00-00:25:21", `"1880-01-05T09:55:21Z"`},
		{"timestamp", "2027-01-05 09:30:00 UTC", `"2027-01-05T09:30:00Z"`},
		{"timestamp", "2027-01-05 09:30:00 -0800", `"2027-01-05T17:30:00Z"`},
		{"timestamp", "2027-01-05 09:30:00", "give the column the type timestamp(utc)"},
		{"timestamp(s)", "2027-01-05T09:30:00", "has no zone"},
		{"timestamp(utc)", "2027-01-05 09:30:00.5", `"2027-01-05T09:30:00.5Z"`},
		{"timestamp(utc)", "2027-01-05 09:30:00+01", `"2027-01-05T08:30:00Z"`},
		{"timestamp(utc)", "2027-01-05 09:30:00 PST", "is not an RFC 3339 time"},
		{"timestamp(utc)", "0044-03-15 09:30:00+00 BC", "is not an RFC 3339 time"},
		{"timestamp(utc)", "0000-00-00 00:00:00", "is not an RFC 3339 time"},
		{"boolean", "t", "true"}, {"boolean", "False", "false"}, {"boolean", "TRUE", "true"}, {"boolean", "0", "false"},
		{"boolean", "no", "is not true or false"},
		{"text", "t", `"t"`}, {"bigint", "1", "1"},
	} {
		table := parse(t, `tables: {t: {prefix: "", columns: {x: "`+c.kind+`"}}}`).Tables[0]
		row, err := table.Row(nil, []byte("k"), []byte(`{"x":"`+c.text+`"}`), false)
		if got := show(table, row); err != nil && !strings.Contains(err.Error(), " "+c.want) || err == nil && got != c.want {
			t.Errorf("a %s makes %s, %v of %q; want %s", c.kind, got, err, c.text, c.want)
		}
	}
}

func TestAColumnMayGainAZoneButNotLoseIt(t *testing.T) {
	t.Parallel()
	const plain, zoned = "timestamp from value.at", "timestamp(utc) from value.at"
	if !Widens(plain, zoned) || Widens(zoned, plain) || Widens(zoned, "timestamp(s) from value.at") {
		t.Error("only the first is a widening")
	}
}
