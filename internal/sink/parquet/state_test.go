package parquet

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestParsedRowsMakeTheSameFileAgain(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	set, err := tables.Parse([]byte(`tables: {raw: {prefix: raw/, value: any}, t: {pattern: "t/{id}", columns: {id: bigint, name: text, ratio: double,
  small: "decimal(4,1)", money: "decimal(12,2)", wide: "decimal(24,2)", paid: boolean, due: timestamp, day: date, extra: json}}}`))
	check(err)
	values := []string{`{}`, "text", "\xff", `{"name":"","paid":false,"ratio":-0.0}`, `{"name":"a misfit","small":0.25}`,
		`{"name":"é","ratio":0.5,"small":-12.9,"money":1.28,"wide":-1234567890123456789012.34,"paid":true,"due":"2027-01-02T03:04:05.000006Z","day":"1969-12-31","extra":[1]}`}
	for _, table := range set.Tables {
		fields := StateFields(table)
		for i := range fields {
			fields[i].ID = i + 1
		}
		s := NewState(table, fields)
		write := func(fill func(StateFile)) (*os.File, []byte) {
			out, err := os.CreateTemp(t.TempDir(), "")
			check(err)
			t.Cleanup(func() { _ = out.Close() })
			f := s.Rows(out, nil)
			fill(f)
			_, finishErr := f.Finish()
			data, err := os.ReadFile(out.Name())
			check(finishErr, err)
			return out, data
		}
		first, want := write(func(f StateFile) {
			for i := range 40_000 { // Enough for several pages and row groups.
				check(f.Add(client.Change{TS: client.Timestamp(i), Key: fmt.Appendf(nil, "%s/%d", table.Name, i), Value: []byte(values[i%len(values)])}, true, nil))
			}
		})
		_, got := write(func(f StateFile) {
			check(s.Decode(first, int64(len(want)), func(rows []Decoded) bool {
				for _, r := range rows {
					if check(f.Add(r.Change, true, r.Parsed)); r.Misfit != (len(r.Parsed) == 0) {
						t.Fatalf("%s is a misfit: %t, and is parsed as %x", r.Key, r.Misfit, r.Parsed)
					}
				}
				return true
			}))
		})
		if !bytes.Equal(got, want) {
			t.Errorf("the files of %s differ", table.Name)
		}
	}
}
