package importer

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
)

func open(t *testing.T, content string, o Options) (*File, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "rows")
	must(t, os.WriteFile(path, []byte(content), 0o600))
	o.Key, o.Prefix, o.Log = "id", "p/", slog.New(slog.DiscardHandler)
	f, err := Open(t.Context(), path, o)
	if err == nil {
		t.Cleanup(func() { f.Close() })
	}
	return f, err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func parquetSample(t *testing.T) string {
	type stop struct {
		Docks []int32 `parquet:"docks,list"`
	}
	type load struct {
		ID    uint64           `parquet:"id"`
		Price int64            `parquet:"price,decimal(2:18)"`
		Fee   [2]byte          `parquet:"fee,decimal(3:4)"`
		Day   int32            `parquet:"day,date"`
		At    int64            `parquet:"at,timestamp(microsecond)"`
		Note  *string          `parquet:"note"`
		Stops []stop           `parquet:"stops,list"`
		Tags  map[int32]string `parquet:"tags"`
	}
	var out bytes.Buffer
	must(t, parquet.Write(&out, []load{
		{1<<64 - 1, 999999999999999990, [2]byte{0xff, 0xfb}, -1, 1, new("é"), []stop{{[]int32{1, 2}}, {}, {[]int32{3}}}, map[int32]string{7: "x"}}, {},
	}))
	return out.String()
}

// parquetCell returns a file with one row, whose only column is id.
func parquetCell(t *testing.T, column parquet.Node, value any) string {
	var out bytes.Buffer
	w := parquet.NewGenericWriter[any](&out, parquet.NewSchema("row", parquet.Group{"id": column}))
	_, err := w.WriteRows([]parquet.Row{{parquet.ValueOf(value).Level(0, 0, 0)}})
	must(t, err)
	must(t, w.Close())
	return out.String()
}

func TestRowsKeepTheirTextAndDigits(t *testing.T) {
	for _, c := range []struct{ format, content, want string }{
		{JSONLines, "\ufeff{\"n\": 1.10, \"id\": 12345678901234567890123}\r\n \r\n" + `{"x":{"id":1},"id":"\u00e9<"}`,
			`p/12345678901234567890123 {"n":1.10,"id":12345678901234567890123};p/é< {"x":{"id":1},"id":"\u00e9<"};`},
		{CSV, "\ufeff\r\n\"id\",n,\r\n007, 1e3,\r\n,,\r\n \r\nnull,\"a,\"\"\nb\",", `p/007 {"id":"007","n":" 1e3"};p/null {"id":"null","n":"a,\"\nb"};`},
		{JSONLines, "\ufeff{\"id\":1}\n\ufeff{\"id\":2}", `p/1 {"id":1};p/2 {"id":2};`},
		{CSV, "\ufeff\ufeffn,id\nid,id", `p/id {"n":"id","id":"id"};`},
		{Parquet, parquetCell(t, parquet.Time(parquet.Nanosecond), int64(24*time.Hour-1)), `p/23:59:59.999999999 {"id":"23:59:59.999999999"};`},
		{Parquet, parquetSample(t), `p/18446744073709551615 {"id":18446744073709551615,"price":9999999999999999.90,"fee":-0.005,"day":"1969-12-31",` +
			`"at":"1970-01-01T00:00:00.000001Z","note":"é","stops":[{"docks":[1,2]},{"docks":[]},{"docks":[3]}],"tags":{"7":"x"}};` +
			`p/0 {"id":0,"price":0.00,"fee":0.000,"day":"1970-01-01","at":"1970-01-01T00:00:00Z","note":null,"stops":[],"tags":{}};`},
	} {
		f, err := open(t, c.content, Options{Format: c.format, Quotes: QuotesEnclose})
		must(t, err)
		if got := rowsOf(t, f); got != c.want {
			t.Errorf("%s gave\n%s\nwant\n%s", c.format, got, c.want)
		}
	}
}

func rowsOf(t *testing.T, f *File) (rows string) {
	must(t, f.each(t.Context(), func(uint64) {}, func(r row) error {
		rows += string(r.key) + " " + string(r.value) + ";"
		return nil
	}))
	return rows
}

func TestStrayQuotesDoNotJoinRows(t *testing.T) {
	const doubtful = "id\tn\r\n1\t\"big\r\n2\t5\"\r\n"
	joined := []string{
		"id\tn\tm\n1\t\"big\n2\ta\tb\n3\ta\tb\n4\t5\"\tb\n", // Whole rows after a short one.
		"id\tn\tm\n1\t\"big\n2\t5\"\tb\n",                   // A short row and the next.
		"id\n\"big\n5\"\n",                                  // Rows that need no delimiter.
		"id\tn\tm\n1\ta\t\"big\n2\t5\"\n",                   // Different columns.
	}
	for _, between := range []string{"", "3\tplain\n", "\n", " \r\n", "\t\t\t\n", "3\tplain\n\n4\tplain\n", "short\n", "3\ttoo\twide\n"} {
		joined = append(joined, strings.Replace(doubtful, "2\t", between+"2\t", 1))
	}
	for _, content := range joined {
		for _, delimiter := range "\t|;," {
			content := strings.ReplaceAll(content, "\t", string(delimiter))
			if got := outcome(t, content, Options{Format: CSV, Delimiter: delimiter}); !strings.HasPrefix(got, "line 2: ") || !strings.Contains(got, "--quotes text") {
				t.Errorf("%q, which reads both ways, gave %s", content, got)
			}
		}
	}
	for _, c := range []struct{ quotes, content, want string }{
		{QuotesAreText, doubtful, `p/1 {"id":"1","n":"\"big"};p/2 {"id":"2","n":"5\""};`},
		{QuotesEnclose, doubtful, `p/1 {"id":"1","n":"big\r\n2\t5"};`},
		{QuotesEnclose, "id\tn\n1\t\"a\nb\"\n", `p/1 {"id":"1","n":"a\nb"};`},
		{QuotesEnclose, "\"id\"\tn\n1\t\"a\nb\"\n", `p/1 {"id":"1","n":"a\nb"};`},
	} {
		f, err := open(t, c.content, Options{Format: CSV, Delimiter: '\t', Quotes: c.quotes})
		must(t, err)
		if got := rowsOf(t, f); got != c.want {
			t.Errorf("with quotes %q, %q gave %s", c.quotes, c.content, got)
		}
	}
}

func TestAnEmptyFileOfArrowsIsNotCalledDamaged(t *testing.T) {
	content, err := os.ReadFile("testdata/empty.parquet")
	must(t, err)
	if _, err := open(t, string(content), Options{Format: Parquet}); err == nil || !strings.Contains(err.Error(), "no rows") {
		t.Errorf("it gave %v", err)
	}
}

func TestABadFileIsRefusedWithItsLineAndCause(t *testing.T) {
	for _, c := range []struct{ format, content, want string }{
		{JSONLines, "{\"id\":1}\n\n{\"id\":", "line 3: it is not one whole JSON object"},
		{JSONLines, `{"id":1}{"id":2}`, "line 1: it is not one whole JSON object"},
		{JSONLines, `{"id":1,"id":2}`, "duplicate"},
		{JSONLines, `[{"id":1}]`, "one object on each line"},
		{JSONLines, `{"ID":1}`, `no field "id", only ["ID"]`},
		{JSONLines, `{"id":null}`, "must be a string or a number"},
		{JSONLines, "{\"id\":1}\n{\"id\":2}\n{\"id\":\"1\"}", `line 3: line 1 has the key "p/1" too`},
		{CSV, "id\n" + strings.Repeat("k", 4095), "line 2: the key has 4097 bytes"},
		{CSV, "id,n\n1," + strings.Repeat("v", 4<<20), "line 2: the value has"},
		{CSV, "id,n\n1,\"a\nb\"\n2\n", "line 2: a quoted cell runs over several lines"},
		{CSV, "id,n\n1,\"a\n2,b\n", "line 2: extraneous or missing"},
		{CSV, "id,n\n,1\n", `line 2: the key field "id" is empty`},
		{CSV, "id,n\n1,\"" + strings.Repeat("v\n", maxLineBytes), "line 2: a cell is too long"},
		{CSV, "id,\n1,2\n", "column 2 has a value, but no name"},
		{CSV, "id,n,n\n", `two columns "n"`},
		{CSV, "id;n\n1;2\n", "--delimiter ';'"},
		{CSV, "id,n\r1,2\r", "carriage return"},
		{CSV, "id,n\r1,2\r\n", "carriage return"},
		{CSV, "\"id\"\r\"a\nb\"\r", "carriage return"},
		{CSV, "id\ncaf\xe9\n", "line 2: the text is not UTF-8"},
		{CSV, "\xff\xfei\x00d\x00", "UTF-16"},
		{CSV, "id\n", "no rows"},
		{CSV, "id,n\n1,a\nid,n\n2,b\n", "line 3: it names the columns again"},
		{CSV, "\ufeffid,n\n1,a\n\ufeffn,id\nb,2\n", "line 3: it names the columns again"},
		{Parquet, parquetCell(t, parquet.Time(parquet.Microsecond), (49 * time.Hour).Microseconds()), `row 1: field "id": it is not a time of day`},
		{Parquet, parquetCell(t, parquet.Time(parquet.Microsecond), int64(-1)), "it is not a time of day"},
		{Parquet, parquetCell(t, parquet.IntervalNode(), [12]byte{4: 3}), "the type INTERVAL is not supported"},
		{Parquet, parquetSample(t)[:200], "not a whole Parquet file"},
	} {
		if _, err := open(t, c.content, Options{Format: c.format}); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.40q gave %v, want %q", c.content, err, c.want)
		}
	}
}
