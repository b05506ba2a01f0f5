//go:build integration

package integration

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/parquet"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestMain(m *testing.M) {
	outside.UseS3Keys()
	m.Run()
}

// directorySystem is a file system that can be unmounted: the sink reaches it
// through a link, which a crash points at something that is no directory.
type directorySystem struct {
	t    testing.TB
	root string
}

func startDirectory(t testing.TB) directorySystem {
	d := directorySystem{t, t.TempDir()}
	must(t, os.Mkdir(filepath.Join(d.root, "disk"), 0o700))
	d.Start()
	return d
}

func (d directorySystem) Start() { d.mount("disk") }
func (d directorySystem) Crash() { d.mount(os.DevNull) }

func (d directorySystem) mount(target string) {
	next := filepath.Join(d.root, "next")
	must(d.t, os.Symlink(target, next), os.Rename(next, d.path("")))
}

func (d directorySystem) path(name string) string { return filepath.Join(d.root, "mount", name) }

func (d directorySystem) flags(name string) []string {
	return []string{"parquet", "--to", d.path(name)}
}

func (d directorySystem) destination(t testing.TB, name string) sink.Destination {
	destination, err := parquet.New(parquet.Config{Location: d.path(name), Tables: tables.Default("kv")})
	must(t, err)
	return destination
}

func (directorySystem) unfit() []byte { return nil }

func (d directorySystem) read(t testing.TB, name string) contents {
	return readWarehouse(t, d.path(name))
}

type s3System struct{ *outside.S3 }

func startS3(t testing.TB) s3System { return s3System{outside.StartS3(t)} }

func (s s3System) flags(name string) []string {
	return []string{"parquet", "--to", "s3://" + s.Bucket + "/" + name, "--s3-endpoint", "http://" + s.Addr}
}

func (s s3System) destination(t testing.TB, name string) sink.Destination {
	d, err := parquet.New(parquet.Config{Location: "s3://" + s.Bucket + "/" + name, S3Endpoint: "http://" + s.Addr, Tables: tables.Default("kv")})
	must(t, err)
	return d
}

func (s3System) unfit() []byte { return nil }

func (s s3System) read(t testing.TB, name string) contents {
	return readWarehouse(t, s.local(t, name))
}

// local downloads the objects, because DuckDB as PyPI ships it cannot read S3.
func (s s3System) local(t testing.TB, name string) string {
	c, err := minio.New(s.Addr, &minio.Options{Region: "us-east-1"})
	must(t, err)
	dir := t.TempDir()
	// Manifests first, so that every file that they list is there.
	for _, part := range []string{"/sink.json", "/manifests/", "/_staged/", "/tables/"} {
		for object := range c.ListObjects(t.Context(), s.Bucket, minio.ListObjectsOptions{Prefix: name + part, Recursive: true}) {
			must(t, object.Err, c.FGetObject(t.Context(), s.Bucket, object.Key, filepath.Join(dir, object.Key), minio.GetObjectOptions{}))
		}
	}
	return filepath.Join(dir, name)
}

// guideSQL returns the blocks of SQL in the guide: the examples for DuckDB, and then for other engines.
func guideSQL(t testing.TB) (blocks []string) {
	guide, err := os.ReadFile(outside.Root("docs", "sinks", "parquet.md"))
	must(t, err)
	for _, found := range regexp.MustCompile("(?s)```sql\n(.*?)```").FindAllSubmatch(guide, -1) {
		blocks = append(blocks, string(found[1]))
	}
	return blocks
}

func duckDBCommand(t testing.TB, dir, query string) *exec.Cmd {
	macros, err := os.ReadFile(outside.Root("examples", "warehouse", "macros.sql"))
	must(t, err)
	cmd := exec.Command(outside.Fetched("python", "bin", "python"), outside.Root("integration", "python", "query.py"), "SET TimeZone = 'UTC';"+string(macros)+query)
	cmd.Dir = dir
	return cmd
}

// duckDB runs a query in dir, after the guide's macros, and calls row with each result.
func duckDB(t testing.TB, dir, query string, row func(columns []string)) {
	t.Helper()
	cmd := duckDBCommand(t, dir, query)
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.StdoutPipe()
	must(t, err, cmd.Start())
	lines := bufio.NewScanner(out)
	for lines.Buffer(nil, 16<<20); lines.Scan(); {
		row(strings.Split(lines.Text(), "\t"))
	}
	if err := cmd.Wait(); err != nil {
		t.Fatalf("DuckDB: %v\n%s", err, &stderr)
	}
}

// readWarehouse also holds each file, and the manifests' totals, to what the manifests say.
func readWarehouse(t testing.TB, dir string) contents {
	r, files := newReplay(), map[string]client.Sum{}
	// Only a table with values of any kind has value_text.
	// It reads every file that is there, as an engine does that knows nothing of manifests.
	duckDB(t, dir, `FROM (FROM read_parquet('**/*.parquet', filename = true, union_by_name = true) UNION ALL BY NAME SELECT '' AS value_text WHERE false)
		SELECT ts, op, coalesce(hex(key), hex(key_bytes)), coalesce(hex(value::TEXT), hex(value_text), hex(value_bytes)), filename, strftime(time, 'changes/%Y-%m-%d/%H/') ORDER BY ts`, func(columns []string) {
		ts, err := strconv.ParseUint(columns[0], 10, 64)
		c := client.Change{TS: client.Timestamp(ts), Delete: columns[1] == "delete", Row: columns[1] == "row"}
		c.Key, _ = hex.DecodeString(columns[2])
		c.Value, _ = hex.DecodeString(columns[3])
		if err != nil || c.Delete != (columns[3] == "None") || !c.Row && !strings.Contains(columns[4], columns[5]) {
			t.Fatalf("bad row %.200q", columns)
		}
		r.add(t, c)
		files[columns[4]] = files[columns[4]].Plus(c.Sum())
	})
	var total client.Sum
	duckDB(t, dir, `FROM read_json('manifests/*/*.json', columns = {count: 'UBIGINT', digest: 'TEXT',
			files: 'STRUCT(path TEXT, count UBIGINT, digest TEXT)[]', rewritten: 'STRUCT(path TEXT, count UBIGINT, digest TEXT)[]'})
		SELECT count, digest, array_to_string([concat_ws(' ', f.path, f.count, f.digest) FOR f IN list_concat(files, rewritten)], chr(9))`, func(columns []string) {
		var path string
		var sum client.Sum
		_, err := fmt.Sscanf(columns[0]+" "+columns[1], "%d %x", &sum.Count, &sum.Digest)
		must(t, err)
		total = total.Plus(sum)
		for _, file := range columns[2:] {
			if n, _ := fmt.Sscanf(file, "%s %d %x", &path, &sum.Count, &sum.Digest); n > 0 && files[path] != sum {
				t.Fatalf("a manifest says %s, but the file has %+v", file, files[path])
			}
		}
	})
	if total != *r.log {
		t.Fatalf("the manifests add up to %+v, and their files to %+v", total, *r.log)
	}
	return r.contents
}

func TestDuckDBSeesHoursCutAtTheirExactBoundary(t *testing.T) {
	t.Parallel()
	d := startDirectory(t)
	last := client.LastBefore(time.Date(2027, 1, 1, 5, 0, 0, 0, time.UTC))
	h := takeOver(t, d.destination(t, "hours"), "only")
	must(t, h.apply(last+2, put(last, "a", "\xff"), client.Change{TS: last + 1, Key: []byte("empty")}, del(last+2, "b")))
	sameRows(t, d.read(t, "hours").rows, map[string]string{"a": "\xff", "empty": ""})
	var got []string
	duckDB(t, d.path("hours"), `SELECT hour(time AT TIME ZONE 'UTC'), count(*) FROM changes('kv') GROUP BY 1 ORDER BY 1`, func(c []string) { got = append(got, c...) })
	if fmt.Sprint(got) != "[4 1 5 2]" {
		t.Errorf("hours and their counts are %v", got)
	}
}

func (d directorySystem) local(_ testing.TB, name string) string { return d.path(name) }

// A warehouse is a Parquet destination whose files DuckDB can be shown.
type warehouse struct {
	system
	local func(t testing.TB, name string) string
}

func (w warehouse) tableFlags(name string) []string { return w.flags(name) }

func (w warehouse) readTables(t testing.TB, name string, _ int) contents { return w.read(t, name) }

func (w warehouse) column(t testing.TB, name, table, column string) map[string]string {
	values := map[string]string{}
	latest := strings.ReplaceAll(strings.TrimSuffix(guideSQL(t)[1], ";\n"), "FROM invoices", "FROM 'tables/"+table+"/**/*.parquet'")
	duckDB(t, w.local(t, name), fmt.Sprintf(`SELECT key, %s::TEXT FROM (%s) WHERE %[1]s IS NOT NULL`, column, latest), func(c []string) { values[c[0]] = c[1] })
	return values
}

func answer(t testing.TB, dir, query string) string {
	t.Helper()
	var rows []string
	duckDB(t, dir, "FROM ("+strings.TrimSuffix(query, ";")+") SELECT COLUMNS(*)::TEXT", func(c []string) { rows = append(rows, strings.Join(c, "|")) })
	return strings.Join(rows, "\n")
}

func handWarehouse(t *testing.T, file string) (*hand, string) {
	cfg := parquet.Config{Location: t.TempDir(), Tables: tables.Default("kv")}
	var err error
	if file != "" {
		cfg.Tables, err = tables.Parse([]byte(file))
		must(t, err)
	}
	d, err := parquet.New(cfg)
	must(t, err)
	h := takeOver(t, d, "only")
	h.progress.Loading, h.progress.Loads = true, []sink.Load{{Tables: slices.Collect(maps.Keys(h.progress.Tables))}} // An empty snapshot.
	must(t, h.apply(0))
	h.progress.Loading, h.progress.Loads = false, nil
	must(t, h.apply(0))
	return h, cfg.Location
}

func TestTheGuidesQueriesOnTheGuidesTables(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile(outside.Root("docs", "sinks", "tables.md"))
	must(t, err)
	h, dir := handWarehouse(t, string(regexp.MustCompile("(?s)```yaml\n(.*?)```").FindSubmatch(guide)[1]))
	queries := strings.Split(strings.TrimSpace(guideSQL(t)[0]), "\n")
	for _, query := range queries {
		if got := answer(t, dir, query); got != "" {
			t.Errorf("before any change, %s gave %s", query, got)
		}
	}
	ts := client.LastBefore(time.Date(2027, 1, 1, 5, 0, 0, 0, time.UTC))
	invoice := func(carrier, amount string) string {
		return `{"carrier":"` + carrier + `","total":{"amount":` + amount + `}}`
	}
	must(t, h.apply(ts+2,
		put(ts, "invoice/17", invoice("east", "100.10")), put(ts, "invoice/18", invoice("east", "0.2")), put(ts, "invoice/19", invoice("west", "7")),
		put(ts, "load/1", `{"carrier":"east"}`), put(ts, "load/2", `{}`),
		put(ts+1, "invoice/17", invoice("east", "0.1")), del(ts+2, "invoice/19"), del(ts+2, "load/2")))
	for i, want := range []string{"2027-01-01 04:59:59.999+00|put|17|100.10\n2027-01-01 05:00:00+00|put|17|0.10", "east|0.30", "load/1|east"} {
		if got := answer(t, dir, queries[i]); got != want {
			t.Errorf("%s gave\n%s", queries[i], got)
		}
	}
}

func TestDuckDBSeesEveryTypeExactly(t *testing.T) {
	t.Parallel()
	h, dir := handWarehouse(t, everyType)
	must(t, h.apply(3, put(1, "t/1", everyValue), put(2, "t/2", `{"small":1,"money":1,"wide":1}`), put(3, "t/3", `{}`)))
	const columns = "id, name, n, ratio, small, money, wide, paid, due, day, extra"
	for query, want := range map[string]string{
		"SELECT column_type FROM (DESCRIBE SELECT " + columns + ", value FROM changes('t'))": "BIGINT\nVARCHAR\nBIGINT\nDOUBLE\nDECIMAL(4,2)\nDECIMAL(18,2)\nDECIMAL(38,10)\n" +
			"BOOLEAN\nTIMESTAMP WITH TIME ZONE\nDATE\nJSON\nJSON",
		// DuckDB skips row groups by their statistics, which must order negative numbers rightly.
		"SELECT " + columns + " FROM state('t') WHERE small < 0 AND money < 0 AND wide < 0": `1|é"|9007199254740993|0.1|-0.50|-9999999999999999.99|` +
			`-1234567890123456789012345678.0123456789|true|2027-01-01 03:00:00.123456+00|1969-12-31|{"a": [1]}`,
		"SELECT id FROM state('t') WHERE small > 0 AND money > 0 AND wide > 0": "2",
		"SELECT " + columns + " FROM state('t') WHERE id = 3":                  "3" + strings.Repeat("|None", 10),
	} {
		if got := answer(t, dir, query); got != want {
			t.Errorf("%s gave\n%s", query, got)
		}
	}
}

func TestDuckDBSeesTextAndJSONWithoutATablesFile(t *testing.T) {
	t.Parallel()
	h, dir := handWarehouse(t, "")
	want := map[string]string{
		"json": ` {"carrier": "east"}` + "\n", "text": "booked", "empty": "", "\xff": "\xfe",
		"odd/twice": `{"a":1,"a":2}`, "odd/huge": `1e999`, "odd/half": `"\ud800"`, "odd/zero": `"\u0000"`, "odd/deep": strings.Repeat("[", 5000) + strings.Repeat("]", 5000),
	}
	for key, value := range want {
		must(t, h.Write(t.Context(), []client.Change{put(1, key, value)}))
	}
	must(t, h.apply(1))
	sameRows(t, readWarehouse(t, dir).rows, want)
	got := answer(t, dir, `SELECT key, value->>'carrier', value_text, hex(key_bytes), hex(value_bytes) FROM state('kv') WHERE key IS NULL OR key NOT LIKE 'odd/%' ORDER BY key`)
	if got != "empty|None||None|None\njson|east|None|None|None\ntext|None|booked|None|None\nNone|None|None|FF|FE" {
		t.Errorf("the state is\n%s", got)
	}
}

func (d directorySystem) deadLetters(t testing.TB, name, _ string) []string {
	return lettersInManifest(t, d.path(name))
}

func (s s3System) deadLetters(t testing.TB, name, _ string) []string {
	return lettersInManifest(t, s.local(t, name))
}

func lettersInManifest(t testing.TB, dir string) []string {
	paths, err := filepath.Glob(filepath.Join(dir, "manifests", "*.0", "*.json"))
	must(t, err)
	text, err := os.ReadFile(paths[len(paths)-1])
	var last struct{ Progress json.RawMessage }
	must(t, err, json.Unmarshal(text, &last))
	return letterKeys(t, last.Progress)
}

func (w warehouse) total(t testing.TB, name, table, column string) (total *big.Rat) {
	duckDB(t, w.local(t, name), fmt.Sprintf(`SELECT sum(%s) FROM state('%s')`, column, table), func(columns []string) { total = number(columns[0]) })
	return total
}
