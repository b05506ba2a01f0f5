package importer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
)

func TestADamagedDictionaryIsRefused(t *testing.T) {
	type row struct {
		Port string `parquet:"port,dict"`
	}
	var written bytes.Buffer
	must(t, parquet.Write(&written, []row{{"Rotterdam"}, {"Antwerp"}}))
	damaged := bytes.Replace(written.Bytes(), []byte("Rotterdam"), []byte("Rotterdim"), 1)
	if _, err := open(t, string(damaged), Options{Format: Parquet}); !errors.Is(err, parquet.ErrCorrupted) {
		t.Errorf("got %v, want a wrong checksum", err)
	}
}

// DuckDB wrote the file with parquet_version v2.
func TestDifferencesOf33BitsGiveTheRightIntegers(t *testing.T) {
	written, err := os.ReadFile("testdata/deltas.parquet")
	must(t, err)
	f, err := open(t, string(written), Options{Format: Parquet})
	must(t, err)
	var id uint32
	must(t, f.each(t.Context(), func(uint64) {}, func(r row) error {
		n := id * id * 2654435761
		if want := fmt.Sprintf(`{"id":%d,"unsigned":%d,"signed":%d,"list":[%[3]d,null]}`, id, n, int64(n)-1<<31); string(r.value) != want {
			return fmt.Errorf("got %s, not %s", r.value, want)
		}
		id++
		return nil
	}))
	if id != 100 {
		t.Errorf("it has read %d rows", id)
	}
}

// DuckDB, fastparquet and Spark wrote the files. Each of Spark's has 2027 in its first row, and 0001-01-01 in its second.
func TestFarDatesAreRightOrRefused(t *testing.T) {
	for name, want := range map[string]struct {
		rows string
		err  error
	}{
		"infinite":         {`{"id":1,"day":"infinity","at":["-infinity"],"fine":"infinity"}`, nil},
		"no-time":          {`{"id":1,"at":null}`, nil},
		"legacy-date":      {err: errLegacyCalendar},
		"legacy-int96":     {err: errLegacyCalendar},
		"legacy-timestamp": {err: errLegacyCalendar},
		"corrected-date":   {`{"id":1,"at":["2027-01-01"]}{"id":2,"at":["0001-01-01"]}`, nil},
	} {
		written, err := os.ReadFile("testdata/" + name + ".parquet")
		must(t, err)
		f, err := open(t, string(written), Options{Format: Parquet})
		if err != nil || want.err != nil {
			if !errors.Is(err, want.err) || !strings.Contains(err.Error(), "row 2") {
				t.Errorf("%s gives %v, not %v", name, err, want.err)
			}
			continue
		}
		var got string
		must(t, f.each(t.Context(), func(uint64) {}, func(r row) error {
			got += string(r.value)
			return nil
		}))
		if got != want.rows {
			t.Errorf("%s gives %s", name, got)
		}
	}
}

// pyarrow wrote the first file, and fastparquet the second.
func TestUnusualPagesAreRead(t *testing.T) {
	var lists string
	for id, length := range []int{0, 3, 0, 12, 12, 12, 12, 1, 0, 12, 0} {
		lists += fmt.Sprintf(`p/%d {"id":%[1]d,"c":[%s]};`, id, strings.TrimSuffix(strings.Repeat("1,", length), ","))
	}
	for name, want := range map[string]string{"small-pages": lists, "padded-int96": `p/1 {"id":1,"at":"2020-01-01T00:00:00"};`} {
		written, err := os.ReadFile("testdata/" + name + ".parquet")
		must(t, err)
		if got := outcome(t, string(written), Options{Format: Parquet}); got != want {
			t.Errorf("%s gives %s", name, got)
		}
	}
}
