package kafka

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestAvroCutsNoDigitOfATime(t *testing.T) {
	t.Parallel()
	set, err := tables.Parse([]byte(`tables: {loads: {prefix: load/, columns: {at: timestamp(ns)}}}`))
	if err != nil {
		t.Fatal(err)
	}
	loads := &topic{table: set.Tables[0]}
	const refused = 0
	for at, want := range map[string]int64{
		`"1970-01-01T00:00:01.5Z"`: 1500, `"1970-01-01 01:00:01.500000+01"`: 1500, `"1969-12-31T23:59:59.999Z"`: -1, `1500000000`: 1500, `-1e6`: -1,
		`"1970-01-01T00:00:01.5001Z"`: refused, `"1970-01-01T00:00:01.500000001Z"`: refused, `"1969-12-31T23:59:59.9999Z"`: refused, `1500000001`: refused, `-1000001`: refused,
	} {
		row, err := loads.table.Row(nil, []byte("load/1"), []byte(`{"at":`+at+`}`), false)
		if err != nil {
			t.Fatal(err)
		}
		sent, _ := loads.toMillis(&loads.table.Columns[0], row[0])
		err = loads.checkMillis([]byte("load/1"), row)
		if sent.Int != want || sent.Null != (want == refused) || sent.Null != (err != nil) || err != nil && !strings.HasSuffix(err.Error(), "--drop loads.at") {
			t.Errorf("%s is sent as %+v, with the error %v", at, sent, err)
		}
	}
}
