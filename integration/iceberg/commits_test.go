//go:build integration

package iceberg

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/note"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/iceberg"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A driver gives the destination changes itself, since a sink with a feed makes at most a few commits a second.
// They are to rows of 210 bytes with five typed columns, four to a transaction. Low keys change most often, and a twentieth of the changes are deletes.
type driver struct {
	sink.Writer
	progress sink.Progress
	random   *rand.Rand
	cents    []int // By id. Zero if the key is absent.
}

func drive(t testing.TB, c *outside.Iceberg, namespace string, keys int) *driver {
	set, err := tables.Parse([]byte(`tables: {loads: {pattern: "load/{id}", columns: {id: bigint, carrier: text, amount: "decimal(12,2)", status: text, booked_at: timestamp}}}`))
	must(t, err)
	d, err := iceberg.New(iceberg.Config{
		Catalog: c.Catalog, Prefix: outside.TableBucket, SigV4: "s3", S3Endpoint: c.S3, Namespace: namespace, Tables: set,
		Retain: iceberg.DefaultRetain, MaxSnapshots: iceberg.DefaultMaxSnapshots,
	})
	must(t, err)
	w, _, err := d.Open(t.Context(), sink.Session{Name: "driven", Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil }})
	must(t, err)
	t.Cleanup(w.Close)
	p := sink.Progress{Version: sink.ProgressVersion, Schema: d.Needs().Schema, Since: map[string]client.Timestamp{"loads": 0}, Checkpoint: 471534560870400000}
	must(t, w.Commit(t.Context(), p))
	return &driver{w, p, rand.New(rand.NewPCG(1, 2)), make([]int, keys)}
}

func (d *driver) changes(count int) []client.Change {
	all, n := make([]client.Change, count), d.random.IntN
	for i := range all {
		if i%4 == 0 {
			d.progress.Checkpoint += client.Timestamp(1 + n(4000))
		}
		id := n(1 + n(len(d.cents)))
		all[i] = client.Change{TS: d.progress.Checkpoint, Key: fmt.Append(nil, "load/", id), Delete: n(20) == 0}
		if d.cents[id] = 0; !all[i].Delete {
			d.cents[id] = 1 + n(900_000)
			all[i].Value = fmt.Appendf(nil, `{"carrier":"carrier-%d","amount":%d.%02d,"status":"booked","origin":"Fresno","destination":"Reno","miles":%d,"booked_at":"2027-01-04T05:%02d:07Z",`+
				`"driver":{"name":"Driver %d","phone":"+1-555-%07d"}}`, n(900), d.cents[id]/100, d.cents[id]%100, n(3000), n(60), n(1e6), n(1e7))
		}
	}
	return all
}

const totalsQuery = "SELECT concat(count(*), ' ', sum(CAST(amount * 100 AS BIGINT) * (id % 1000 + 1))) FROM "

// totals returns the right answer to totalsQuery.
func (d *driver) totals() string {
	var count, sum int
	for id, cents := range d.cents {
		count, sum = count+min(cents, 1), sum+cents*(id%1000+1)
	}
	return fmt.Sprint(count, sum)
}

var manyCommits = flag.Int("commits", 110, "how many commits Spark reads a table after; each costs SeaweedFS a tenth of a second")

func afterManyCommits(t *testing.T, s site) {
	d := drive(t, s.Iceberg, "many", 200_000)
	check := func() {
		for range 2 {
			began := time.Now()
			same(t, s.spark(t, totalsQuery+"many.loads"), d.totals())
			note.Printf(t, "the query took %v", time.Since(began))
		}
	}
	must(t, d.Write(t.Context(), d.changes(100_000)), d.Commit(t.Context(), d.progress))
	check()
	for range *manyCommits {
		must(t, d.Write(t.Context(), d.changes(40)), d.Commit(t.Context(), d.progress))
	}
	check()
	same(t, s.ClickHouse(t, "many", "loads", totalsQuery+"t"), d.totals())
	var files, rows, deletes, snapshots int
	counts := s.spark(t, "SELECT count(*), sum(IF(content = 0, record_count, 0)), sum(IF(content = 2, record_count, 0)), (SELECT count(*) FROM many.loads.snapshots) FROM many.loads.files")
	_, err := fmt.Sscanf(counts[0], "%d|%d|%d|%d", &files, &rows, &deletes, &snapshots)
	note.Printf(t, "%d files with %d rows and %d deletes, and %d snapshots", files, rows, deletes, snapshots)
	if err != nil || files > 50 || deletes > rows/2 || snapshots > iceberg.DefaultMaxSnapshots {
		t.Error("that is too many", err)
	}
}

// BenchmarkChanges counts the CPU of all that the destination does, with its compactions, but not that of reading the feed.
func BenchmarkChanges(b *testing.B) {
	const commits, perCommit, keys = 40, 100_000, 3_000_000
	cpu := func() float64 {
		var usage syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	c := outside.StartIceberg(b)
	d := drive(b, c, "bench", keys)
	all := d.changes(commits * perCommit)
	began := cpu()
	for i := range commits {
		must(b, d.Write(b.Context(), all[i*perCommit:][:perCommit]), d.Commit(b.Context(), d.progress))
	}
	b.ReportMetric(commits*perCommit/(cpu()-began), "changes/core-s")
	same(b, c.ClickHouse(b, "bench", "loads", totalsQuery+"t"), d.totals())
}
