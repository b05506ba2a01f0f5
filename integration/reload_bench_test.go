//go:build integration

package integration

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
)

// BenchmarkReload is the worst lag of a ledger's invoices, at 2,000 changes a second, while its -changes trips are mended, and then masked.
func BenchmarkReload(b *testing.B) {
	l := newBenchLedger(b)
	*benchTxnKeys, *benchWorkers = 10, 1
	invoices, err := os.ReadFile(l.file)
	must(b, err)
	declare := func(rules string) {
		must(b, os.WriteFile(l.file, fmt.Appendf(invoices[:len(invoices)-1:len(invoices)-1], `, trips: {pattern: "trip/{id}", %s columns: {id: bigint, miles: bigint}}}`, rules), 0o600))
	}
	var fill errgroup.Group
	fill.SetLimit(8)
	for first := 0; first < *benchChanges; first += 1000 {
		fill.Go(func() error {
			trips := map[string]string{}
			for id := first; id < first+1000; id++ {
				trips[fmt.Sprint("trip/", id)] = fmt.Sprintf(`{"miles":%d,"phone":"555-%d","note":"%0*d"}`, id%3000, id, 50+id%300, id)
			}
			return l.commit(b.Context(), trips)
		})
	}
	must(b, fill.Wait())
	declare("")
	start := func() []*process {
		return l.startWorkers("--history", "--period", "10s", "--mask-key", "0123456789abcdef")
	}
	sinks := start()
	l.await(sinks, `SELECT FROM billing_progress WHERE checkpoint IS NOT NULL`)
	var done atomic.Bool
	var load errgroup.Group
	load.Go(func() error {
		for !done.Load() {
			l.writeInvoices(4000, 2000)
		}
		return nil
	})
	conn := l.connect(b)
	measure := func(name string, flags ...string) {
		l.await(sinks, fmt.Sprintf(`SELECT FROM billing_closed_periods WHERE until_ts >= %d`, l.now(b)))
		ordered := l.now(b)
		l.rangefeed(b, append([]string{"sink", "reload", "billing", "trips", "--capture", l.CaptureAddrs()[0]}, flags...)...).expectExit(b, 0, "")
		if len(flags) > 0 {
			sinks = start()
		}
		began := time.Now()
		var worst, steady time.Duration
		for finished := false; !finished; time.Sleep(10 * time.Millisecond) {
			var checkpoint client.Timestamp
			must(b, conn.QueryRow(b.Context(), `SELECT checkpoint, coalesce((s->>'order')::bigint > $1 AND s ? 'done', false)
				FROM billing_progress, LATERAL (SELECT progress->'sweeps'->'trips') t (s)`, int64(ordered)).Scan(&checkpoint, &finished))
			if time.Since(began) > 4*time.Second { // By then it has connected again.
				steady = max(steady, time.Since(checkpoint.Time()))
			}
			if worst = max(worst, time.Since(checkpoint.Time())); !sinks[0].running() {
				b.Fatal(sinks[0].lastWords())
			}
		}
		b.ReportMetric(worst.Seconds(), name+"-worst-lag-s")
		b.ReportMetric(steady.Seconds(), name+"-steady-lag-s")
		b.ReportMetric(time.Since(began).Seconds(), name+"-s")
	}
	measure("mend")
	declare("mask: {value.phone: last4},")
	measure("mask", "--tables", l.file)
	began := time.Now()
	l.await(sinks, fmt.Sprintf(`SELECT FROM billing_closed_periods WHERE until_ts >= %d`, l.now(b).Add(-10*time.Second)))
	b.ReportMetric(time.Since(began).Seconds(), "s-to-close-after")
	done.Store(true)
	must(b, load.Wait())
}
