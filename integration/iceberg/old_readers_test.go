//go:build integration

package iceberg

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/iceberg"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// Spark with Iceberg 1.9 loses deletes that are matched by bytes.
func TestOldReaders(t *testing.T) {
	t.Parallel()
	s := startSite(t, oldSpark)
	t.Run("SeeNoDeletedRowOfAnyKindOfKey", func(t *testing.T) { everyKindOfKey(t, s) })
	for _, build := range []string{"c8955f36", "d2c6d7c4"} {
		t.Run("ReadTheTablesOf"+build, func(t *testing.T) { earlierTables(t, s, build) })
	}
}

// keyTables are those of testdata/tables.yaml.
var keyTables = []string{"invoices", "mixed", "opaque"}

func (s site) expectTotals(t *testing.T, namespace, version string, rows, amount int) {
	t.Helper()
	for _, table := range keyTables {
		same(t, s.spark(t, fmt.Sprintf("SELECT count(*), sum(amount) FROM %s.%s %s", namespace, table, version)), fmt.Sprint(rows, "|", amount))
		if version == "" {
			same(t, s.spark(t, fmt.Sprintf("SELECT count(*) FROM %s.%s", namespace, table)), fmt.Sprint(rows))
			same(t, s.ClickHouse(t, namespace, table, "SELECT (SELECT count() FROM t), (SELECT sum(amount) FROM t)"), fmt.Sprint(rows, "\t", amount))
		}
	}
}

func everyKindOfKey(t *testing.T, s site) {
	file, err := os.ReadFile("testdata/tables.yaml")
	must(t, err)
	described := strings.Join(strings.Split(strings.TrimSpace(string(file)), "\n")[1:], ",")
	ends := []string{"", "\xff", "\x00", "\U0001F69A", "\uFFFD", "\xed\xa0\x80", " ", strings.Repeat("long", 500)}
	write := func(first, last int, value string) {
		rows := map[string]string{}
		for i := first; i <= last; i++ {
			end := fmt.Sprint(i/len(ends), ends[i%len(ends)]) // Keys differ in nothing else.
			rows[fmt.Sprint("invoice/", i)], rows["mixed/"+end], rows["opaque/"+end] = value, value, value
		}
		s.commit(t, rows)
	}
	write(1, 100, `{"amount":1}`)
	s.sink(t, "keys", described, "")
	write(1, 42, `{"amount":2}`)
	write(91, 100, "")
	s.sink(t, "keys", described, "")
	s.expectTotals(t, "keys", "", 90, 132)
}

// unpack puts the tables of an archive, which testdata/make.sh has made, in the namespace of its name.
func (s site) unpack(t *testing.T, name string) {
	archive, err := zip.OpenReader("testdata/" + name + ".zip")
	must(t, err)
	defer archive.Close()
	bucket, err := objects.OpenBucket(outside.TableBucket, s.S3, "", objects.AmbientKeys())
	must(t, err, s.Call("", fmt.Sprintf(`{"namespace":[%q]}`, name), new(any)))
	for _, f := range archive.File {
		if strings.HasPrefix(f.Name, name) && !f.Mode().IsDir() {
			data, err := fs.ReadFile(archive, f.Name)
			must(t, err, bucket.Write(t.Context(), f.Name, data))
		}
	}
	current, err := fs.ReadFile(archive, "current.txt")
	must(t, err)
	for _, location := range strings.Fields(string(current)) {
		must(t, s.Call("/"+name+"/register", fmt.Sprintf(`{"name":%q,"metadata-location":%q}`, strings.Split(location, "/")[4], location), new(any)))
	}
}

var errKilled = errors.New("the sink has been killed")

// resume starts a partition as a sink does, and commits some changes. If it gets to a call of the catalog beyond some number, it dies there.
func (s site) resume(t *testing.T, namespace string, partition uint32, calls int64, retain time.Duration, changes ...client.Change) error {
	file, err := os.ReadFile("testdata/tables.yaml")
	must(t, err)
	set, err := tables.Parse(file)
	must(t, err)
	ctx, kill := context.WithCancelCause(t.Context())
	defer kill(nil)
	var made atomic.Int64
	d, err := iceberg.New(iceberg.Config{
		Catalog: s.Catalog, Prefix: outside.TableBucket, SigV4: "s3", S3Endpoint: s.S3, Namespace: namespace, Tables: set, Retain: retain, MaxSnapshots: 100,
		Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
			if made.Add(1) > calls {
				kill(errKilled)
				return nil, errKilled
			}
			return http.DefaultTransport.RoundTrip(r.WithContext(t.Context()))
		}),
	})
	must(t, err)
	w, p, err := d.Open(ctx, sink.Session{
		Name: "lake", Partition: client.Partition{Index: partition, Of: 2},
		Admit: func(sink.Progress) error { return nil }, CheckSibling: func(uint32, sink.Progress) error { return nil },
	})
	if err == nil {
		defer w.Close()
		commit := func() error { return w.Commit(ctx, p) }
		if err = commit(); err == nil {
			err = w.(sink.Backfiller).Backfill(ctx, p.Columns, commit)
		}
		if err == nil && len(changes) > 0 {
			err = errors.Join(w.Write(ctx, changes), commit())
		}
	}
	if err != nil && ctx.Err() != nil {
		return errKilled
	}
	return err
}

func earlierTables(t *testing.T, s site, build string) {
	s.unpack(t, build)
	const tag, never = "VERSION AS OF 'january'", 1 << 30
	const century = 100 * 365 * 24 * time.Hour // So that the archive's age expires nothing.
	for _, version := range []string{"", tag} {
		var rows int
		if _, _ = fmt.Sscan(s.spark(t, "SELECT count(*) FROM "+build+".invoices "+version)[0], &rows); rows <= 100 {
			t.Fatalf("this reader counts only %d rows, so it does not have the fault", rows)
		}
	}
	earlier := s.spark(t, "SELECT snapshot_id FROM "+build+".invoices.refs WHERE name = 'main'")[0]
	for partition := range uint32(2) {
		for calls := int64(10); ; calls += 3 {
			err := s.resume(t, build, partition, calls, century)
			if err != nil && !errors.Is(err, errKilled) {
				t.Fatal(err)
			}
			same(t, s.ClickHouse(t, build, keyTables[calls/3%3], "SELECT count(), sum(amount) FROM t"), "80\t150")
			if err == nil {
				break
			}
		}
	}
	s.expectTotals(t, build, "", 80, 150)
	s.expectTotals(t, build, tag, 90, 140)
	s.sparkFails(t, "SELECT count(*) FROM "+build+".invoices VERSION AS OF "+earlier, earlier)
	tagged := s.spark(t, "SELECT snapshot_id FROM "+build+".mixed.refs WHERE name = 'january'")[0]
	same(t, s.ClickHouse(t, build, "mixed", "SELECT count(), sum(amount) FROM t SETTINGS iceberg_snapshot_id = "+tagged), "90\t140")

	// Later deletes hide the rewritten rows, nothing is rewritten again, and sweeps spare the tag. Both partitions may delete a key, though only one has it.
	files := "SELECT file_path FROM " + build + ".opaque.data_files ORDER BY 1"
	before := s.spark(t, files)
	var deletes []client.Change
	for _, key := range []string{"invoice/1", "invoice/2", "mixed/1\xff", "mixed/2", "opaque/1\xff", "opaque/2"} {
		deletes = append(deletes, client.Change{Key: []byte(key), Delete: true})
	}
	must(t, s.resume(t, build, 0, never, time.Nanosecond, deletes...), s.resume(t, build, 1, never, time.Nanosecond, deletes...))
	same(t, s.spark(t, files), before...)
	s.expectTotals(t, build, "", 78, 144)
	s.expectTotals(t, build, tag, 90, 140)
}
