//go:build integration

package integration

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/parquet"
)

func TestMain(m *testing.M) {
	// Without credentials, the S3 client would go and ask a cloud's metadata service.
	os.Setenv("AWS_ACCESS_KEY_ID", "test")
	os.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	os.Setenv("AWS_REGION", "us-east-1")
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
	destination, err := parquet.New(parquet.Config{Location: d.path(name)})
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
	d, err := parquet.New(parquet.Config{Location: "s3://" + s.Bucket + "/" + name, S3Endpoint: "http://" + s.Addr})
	must(t, err)
	return d
}

func (s3System) unfit() []byte { return nil }

// read downloads the objects, because DuckDB as PyPI ships it cannot read S3.
func (s s3System) read(t testing.TB, name string) contents {
	c, err := minio.New(s.Addr, &minio.Options{Region: "us-east-1"})
	must(t, err)
	dir := t.TempDir()
	// Manifests first, so that every file that they list is there.
	for _, part := range []string{"/manifests/", "/snapshot/", "/changes/"} {
		for object := range c.ListObjects(t.Context(), s.Bucket, minio.ListObjectsOptions{Prefix: name + part, Recursive: true}) {
			must(t, object.Err, c.FGetObject(t.Context(), s.Bucket, object.Key, filepath.Join(dir, object.Key), minio.GetObjectOptions{}))
		}
	}
	return readWarehouse(t, filepath.Join(dir, name))
}

// duckDB runs a query in dir, after the lines that the guide gives, and calls row with each result.
func duckDB(t testing.TB, dir, query string, row func(columns []string)) {
	t.Helper()
	guide, err := os.ReadFile(outside.Root("docs", "sinks", "parquet.md"))
	must(t, err)
	setup := regexp.MustCompile("(?s)```sql\n(.*?)```").FindSubmatch(guide)[1]
	cmd := exec.Command(outside.Fetched("python", "bin", "python"), outside.Root("integration", "python", "query.py"), string(setup)+query)
	var stderr strings.Builder
	cmd.Dir, cmd.Stderr = dir, &stderr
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
	duckDB(t, dir, `FROM read_parquet(getvariable('files'), filename = true)
		SELECT ts, op, hex(key), hex(value), filename, strftime(time AT TIME ZONE 'UTC', 'changes/%Y-%m-%d/%H/') ORDER BY ts`, func(columns []string) {
		ts, err := strconv.ParseUint(columns[0], 10, 64)
		c := client.Change{TS: client.Timestamp(ts), Delete: columns[1] == "delete", Row: columns[1] == "row"}
		c.Key, _ = hex.DecodeString(columns[2])
		c.Value, _ = hex.DecodeString(columns[3])
		if err != nil || c.Delete != (columns[3] == "None") || !c.Row && !strings.HasPrefix(columns[4], columns[5]) {
			t.Fatalf("bad row %.200q", columns)
		}
		r.add(t, c)
		files[columns[4]] = files[columns[4]].Plus(c.Sum())
	})
	var total client.Sum
	duckDB(t, dir, `FROM read_json('manifests/*/*.json', columns = {count: 'UBIGINT', digest: 'TEXT', files: 'STRUCT(path TEXT, count UBIGINT, digest TEXT)[]'})
		SELECT count, digest, array_to_string([concat_ws(' ', f.path, f.count, f.digest) FOR f IN files], chr(9))`, func(columns []string) {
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
	duckDB(t, d.path("hours"), `SELECT hour(time AT TIME ZONE 'UTC'), count(*) FROM changes GROUP BY 1 ORDER BY 1`, func(c []string) { got = append(got, c...) })
	if fmt.Sprint(got) != "[4 1 5 2]" {
		t.Errorf("hours and their counts are %v", got)
	}
}
