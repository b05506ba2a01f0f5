package tables

import (
	"strings"
	"testing"
)

func TestTimeThatIsANumberInAKeyHasOneSpelling(t *testing.T) {
	t.Parallel()
	table := parse(t, `tables: {readings: {pattern: "reading/{at}", columns: {at: timestamp(s)}}}`).Tables[0]
	for key, fits := range map[string]bool{
		"reading/1798761600": true, "reading/01798761600": false, "reading/1.7987616e9": false, "reading/1798761600.0": false,
		"reading/1798761600.5": true, "reading/1798761600.50": false, "reading/0": true, "reading/-0": false, "reading/-0.5": true, "reading/5e-1": false,
	} {
		if _, err := table.Row(nil, []byte(key), []byte(`{}`), false); (err == nil) != fits {
			t.Errorf("%s fits: %t, want %t", key, err == nil, fits)
		}
	}
}

// An earlier release has stored such rows. Closed states are worked out from their deletes, and Debezium's readers take back the previous row.
func TestMisspeltTimeInAKeyKeepsItsValue(t *testing.T) {
	t.Parallel()
	table := parse(t, `tables: {readings: {pattern: "reading/{at}", columns: {at: timestamp(s)}}}`).Tables[0]
	for _, deleted := range []bool{false, true} {
		row, err := table.Row(nil, []byte("reading/1798761600.250"), []byte(`{}`), deleted)
		if got := show(table, row); got != `"2027-01-01T00:00:00.25Z"` || (err == nil) != deleted {
			t.Errorf("deleted %t: got %s, %v", deleted, got, err)
		}
	}
}

func TestTimesMayHaveSmallLettersOrALeapSecond(t *testing.T) {
	table := parse(t, `tables: {t: {prefix: "", columns: {at: timestamp}}}`).Tables[0]
	for text, want := range map[string]string{
		"2027-01-01t04:00:00z":        "2027-01-01T04:00:00Z",
		"2016-12-31T23:59:60Z":        "2017-01-01T00:00:00Z",
		"2016-12-31T15:59:60.5-08:00": "2017-01-01T00:00:00.5Z",
		"2016-12-31T12:00:60Z":        "is not an RFC 3339 time",
	} {
		row, err := table.Row(nil, []byte("k"), []byte(`{"at":"`+text+`"}`), false)
		if got := show(table, row); err != nil && !strings.Contains(err.Error(), " "+want+",") || err == nil && got != `"`+want+`"` {
			t.Errorf("%s gave %s, %v; want %s", text, got, err, want)
		}
	}
}
