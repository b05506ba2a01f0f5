//go:build integration

package integration

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

var (
	benchWorkers = flag.Int("workers", 8, "the processes of the ledgers' benchmarks")
	benchParts   = flag.Int("partitions", 16, "the partitions that they share")
	benchRate    = flag.Int("offered", 100_000, "the changes a second that BenchmarkLedgerClose offers")
	benchKeys    = flag.Int("ledger-keys", 2_000_000, "the keys that the ledgers' benchmarks draw from")
	benchRows    = flag.Int("table-rows", 100_000_000, "the size of BenchmarkStart's table")
)

// A benchLedger is a cluster and a database, with a typed table of invoices.
type benchLedger struct {
	*lab
	postgresSystem
	b    *testing.B
	file string
}

func newBenchLedger(b *testing.B) benchLedger {
	database := postgresSystem{outside.StartPostgres(b, "shared_buffers=16GB", "wal_buffers=256MB", "max_wal_size=32GB", "max_connections=200")}
	l := benchLedger{startLabOf(b, cluster.Config{Captures: 1}), database, b, filepath.Join(b.TempDir(), "tables.yaml")}
	must(b, os.WriteFile(l.file, []byte(`tables: {invoices: {pattern: "invoice/{tenant}/{id}", columns:
  {tenant: text, id: bigint, carrier: text, status: text, amount: "decimal(12,2)", miles: bigint, updated: timestamp}}}`), 0o600))
	for tenant := 100; tenant < 1000; tenant += 100 {
		l.rangefeed(b, "range", "split", "--scatter", "--control", l.ControlAddrs()[0], fmt.Sprintf("invoice/t%03d", tenant)).expectExit(b, 0, "")
	}
	return l
}

func (l benchLedger) startWorkers(flags ...string) (sinks []*process) {
	workers := *benchWorkers
	if slices.Contains(flags, "--until") { // That shares nothing.
		workers = 1
	}
	for range workers {
		sinks = append(sinks, l.rangefeed(l.b, append([]string{"sink", "postgres", "--name", "billing", "--url", l.URL, "--tables", l.file,
			"--capture", l.CaptureAddrs()[0], "--partitions", fmt.Sprint(*benchParts)}, flags...)...))
	}
	return sinks
}

// writeInvoices makes so many changes, at a rate unless that is zero. The keys are skewed, the sizes are log-normal, and one change in twenty deletes.
func (l benchLedger) writeInvoices(changes, rate int) {
	const writers = 32
	db, err := kv.Connect(l.b.Context(), kv.Config{Control: l.ControlAddrs()})
	must(l.b, err)
	defer db.Close()
	began, notes := time.Now(), strings.Repeat("pallet dock reefer call ahead gate driver lumper seal customs ", 200)
	var group errgroup.Group
	for writer := range writers {
		group.Go(func() error {
			r := rand.New(rand.NewPCG(rand.Uint64(), 0))
			skew := rand.NewZipf(r, 1.02, 2000, uint64(*benchKeys/writers))
			for done := 0; done < changes/writers; done += *benchTxnKeys {
				if rate > 0 {
					time.Sleep(time.Until(began.Add(time.Duration(float64(done*writers+writer**benchTxnKeys) / float64(rate) * float64(time.Second)))))
				}
				var writes []kv.Write
				for ids := map[uint64]bool{}; len(writes) < *benchTxnKeys; {
					id := skew.Uint64()*writers + uint64(writer) // Writers never conflict.
					if ids[id] {
						continue
					}
					w := kv.Write{Key: fmt.Appendf(nil, "invoice/t%03d/%d", id*7919%1000, id), Delete: r.IntN(20) == 0}
					if ids[id] = true; !w.Delete {
						w.Value = fmt.Appendf(nil, `{"carrier":"carrier-%d","status":"booked","amount":%d.%02d,"miles":%d,"updated":"%s","note":"%s"}`, r.IntN(5000), r.IntN(9000), r.IntN(100), r.IntN(3000),
							time.Now().UTC().Format(time.RFC3339), notes[:int(min(8000, float64(max(*benchValueBytes-120, 0))*math.Exp(r.NormFloat64()-0.5)))])
					}
					writes = append(writes, w)
				}
				_, err := db.Write(l.b.Context(), writes...)
				for first := time.Now(); err != nil && time.Since(first) < patience; _, err = db.Write(l.b.Context(), writes...) {
					time.Sleep(100 * time.Millisecond) // The stores share the machine, and may be overloaded for a moment.
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	must(l.b, group.Wait())
}

// periodFor returns a length of at least so many seconds, whose next period begins in a few seconds, and that beginning.
func periodFor(seconds int) (time.Duration, time.Time) {
	for period := time.Duration(seconds) * time.Second; ; period += time.Second {
		if begins := time.Now().Add(4 * time.Second).Truncate(period).Add(period); time.Until(begins) < 12*time.Second {
			return period, begins
		}
	}
}

// await returns once a query has a row, which it scans.
func (l benchLedger) await(sinks []*process, query string, results ...any) {
	ctx, cancel := context.WithTimeout(l.b.Context(), time.Hour)
	defer cancel()
	for conn := l.connect(l.b); conn.QueryRow(ctx, query).Scan(results...) != nil; time.Sleep(20 * time.Millisecond) {
		for _, s := range sinks {
			if must(l.b, ctx.Err()); !s.running() {
				l.b.Fatal(s.lastWords())
			}
		}
	}
}

// BenchmarkLedgerClose is the time from the end of a period to its close, under a load that goes on.
func BenchmarkLedgerClose(b *testing.B) {
	l := newBenchLedger(b)
	period, begins := periodFor(max(*benchChanges / *benchRate, 1))
	sinks, end := l.startWorkers("--history", "--period", period.String()), begins.Add(period)
	time.Sleep(time.Until(begins))
	written := make(chan struct{})
	go func() {
		defer close(written)
		l.writeInvoices(*benchRate*int(period.Seconds()+5), *benchRate)
	}()
	time.Sleep(time.Until(end))
	l.await(sinks, fmt.Sprintf(`SELECT FROM billing_progress HAVING min(checkpoint) >= %d`, client.LastBefore(end)))
	b.ReportMetric(time.Since(end).Seconds(), "s-to-apply")
	var changes, rows float64
	l.await(sinks, fmt.Sprintf(`SELECT count FROM billing_closed_periods WHERE until_ts = %d`, client.LastBefore(end)), &changes)
	b.ReportMetric(time.Since(end).Seconds(), "s-to-close")
	<-written
	l.await(sinks, `SELECT count(*) FROM invoices`, &rows)
	b.ReportMetric(changes, "changes")
	b.ReportMetric(changes/period.Seconds(), "changes/s")
	b.ReportMetric(rows, "rows")
	reportLoad(b)
}

// BenchmarkLedgerBacklog is the rate at which the workers apply a backlog and close its periods.
func BenchmarkLedgerBacklog(b *testing.B) {
	const period = 10 * time.Second
	l := newBenchLedger(b)
	flags := []string{"--history", "--period", period.String()}
	for _, s := range l.startWorkers(append(flags, "--from", client.LastBefore(l.now(b).Time().Truncate(period)).String(), "--until", l.now(b).String())...) {
		s.expectExit(b, 0, "")
	}
	l.writeInvoices(*benchChanges, 0)
	end := l.now(b).Time().Truncate(period).Add(period)
	time.Sleep(time.Until(end))
	began := time.Now()
	sinks := l.startWorkers(flags...)
	l.await(sinks, fmt.Sprintf(`SELECT FROM billing_progress HAVING count(checkpoint) = %d AND min(checkpoint) >= %d`, *benchParts, client.LastBefore(end)))
	applied := time.Since(began)
	var changes float64
	l.await(sinks, fmt.Sprintf(`SELECT sum(count)::float FROM billing_closed_periods HAVING max(until_ts) >= %d`, client.LastBefore(end)), &changes)
	b.ReportMetric(changes/applied.Seconds(), "applied/s")
	b.ReportMetric(changes/time.Since(began).Seconds(), "closed/s")
	b.ReportMetric(changes, "changes")
	reportLoad(b)
}

// BenchmarkStart is the time from the start of a sink with a large table until a new change is there. No store could hold the rows
// here, so they are put in by SQL. The sinks have them for their own until they have read them all, and are not run that long.
func BenchmarkStart(b *testing.B) {
	for name, flags := range map[string][]string{"plain": nil, "ledger": {"--history"}} {
		b.Run(name, func(b *testing.B) {
			l := newBenchLedger(b)
			l.writeInvoices(100_000, 0)
			for range 2 { // The second run takes its census, and so has all its marks.
				for _, s := range l.startWorkers(append(flags, "--until", l.now(b).String())...) {
					s.expectExit(b, 0, "")
				}
			}
			const loaders = 16
			var group errgroup.Group
			for i := range loaders {
				conn := l.connect(b)
				group.Go(func() error {
					_, err := conn.Exec(b.Context(), fmt.Sprintf(`SET rangefeed.writing = on; INSERT INTO invoices (key, value, ts, committed_at, id, amount)
						SELECT 'invoice/u%02d/' || n, '{"amount": 1}', 1, now(), n, 1 FROM generate_series(100000000, %d) n`, i, 100_000_000+*benchRows/loaders-1))
					return err
				})
			}
			must(b, group.Wait())
			l.writeInvoices(10_000, 0)
			now, began := l.now(b), time.Now()
			l.await(l.startWorkers(flags...), fmt.Sprintf(`SELECT FROM billing_progress HAVING min(checkpoint) >= %d`, now))
			b.ReportMetric(time.Since(began).Seconds(), "s-to-start")
			reportLoad(b)
		})
	}
}
