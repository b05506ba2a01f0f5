//go:build integration

package integration

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/postgres"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

var (
	benchRounds   = flag.Int("rounds", 3, "how often BenchmarkMirrorsAgainstABaseline times each sink")
	benchInvoices = flag.Int("invoices", 10_000_000, "the rows of BenchmarkBillingQueries")
)

// BenchmarkMirrorsAgainstABaseline is BenchmarkLogsAgainstABaseline for PostgreSQL and OpenSearch.
func BenchmarkMirrorsAgainstABaseline(b *testing.B) {
	if *baselineBinary == "" {
		b.Skip("give -baseline-binary")
	}
	file := func(b *testing.B, name string) string {
		path := filepath.Join(b.TempDir(), "tables.yaml")
		must(b, os.WriteFile(path, fmt.Appendf(nil, `tables: {%s: {prefix: %s, columns: {id: "text from key[1]", n: "decimal(12,2)"}}}`, name, benchPrefix), 0o600))
		return path
	}
	this := clustertest.Binary(b)
	b.Run("postgres", func(b *testing.B) {
		l, p := newBacklog(b, *benchChanges, *benchTxnKeys), startPostgres(b)
		run := func(title, binary string, flags ...string) {
			p.exec(b, `DROP SCHEMA public CASCADE; CREATE SCHEMA public`)
			p.exec(b, `CHECKPOINT`)
			b.Run(title, func(b *testing.B) { l.time(b, binary, append([]string{"postgres", "--url", p.URL}, flags...)) })
		}
		for range *benchRounds {
			for _, history := range []string{"--history=false", "--history"} {
				run(history+"/baseline", *baselineBinary, history, "--table", "plain")
				run(history+"/this", this, history, "--table", "plain")
				run(history+"/typed", this, history, "--tables", file(b, "typed"))
			}
		}
	})
	b.Run("opensearch", func(b *testing.B) {
		l, o := newBacklog(b, *benchChanges/5, *benchTxnKeys), startOpenSearch(b)
		l.time(b, *baselineBinary, o.flags("warm-up"))
		for round := range *benchRounds {
			name := fmt.Sprint("round", round)
			b.Run("baseline", func(b *testing.B) { l.time(b, *baselineBinary, o.flags(name+"-baseline")) })
			b.Run("this", func(b *testing.B) { l.time(b, this, o.flags(name+"-this")) })
			b.Run("typed", func(b *testing.B) { l.time(b, this, append(o.tablesFlags(), "--tables", file(b, name))) })
		}
	})
}

// BenchmarkBillingQueries times the guide's queries, the close of an hour and a
// new column. The sink's writer is fed from memory: a snapshot, and then ten
// hours that each amend or cancel a tenth of the invoices.
func BenchmarkBillingQueries(b *testing.B) {
	const hours, run = 10, 10_000
	invoices, p := *benchInvoices, startPostgres(b)
	open := func(columns string) *postgres.Destination {
		set, err := tables.Parse([]byte(`tables: {invoices: {prefix: invoice/, columns: {id: "bigint from key[1]", carrier: text, amount: "decimal(12,2)"` + columns + `}}}`))
		must(b, err)
		d, err := postgres.New(postgres.Config{URL: p.URL, Tables: set, Name: "billing", History: true, Period: time.Hour})
		must(b, err)
		return d
	}
	timed := func(what string, work func()) {
		began := time.Now()
		work()
		fmt.Printf("%s: %.3f s\n", what, time.Since(began).Seconds())
	}
	hour := func(n int) time.Time { return time.Date(2027, 1, 1, n, 0, 0, 0, time.UTC) }
	invoice := func(ts client.Timestamp, id int) client.Change {
		return put(ts, fmt.Sprintf("invoice/%09d", id), fmt.Sprintf(`{"carrier":"c%d","amount":%d.%02d,"miles":%d}`, rand.N(100), rand.N(5000), rand.N(100), rand.N(900)))
	}

	d := open("")
	h, stores := takeOver(b, d, "only"), &summedAudits{sums: map[client.Timestamp]client.Sum{}}
	start := client.LastBefore(hour(0))
	h.progress.Start, h.progress.Loading = start, true
	must(b, h.apply(start))
	timed("load the snapshot", func() {
		for first := 0; first < invoices; first += run {
			var rows []client.Change
			for id := first; id < first+run; id++ {
				rows = append(rows, invoice(start, id))
				rows[len(rows)-1].Row = true
			}
			must(b, h.Write(b.Context(), rows))
		}
		h.progress.Loading = false
		must(b, h.apply(start))
	})
	cfg := sink.Config{Name: "byhand", Keys: client.Keys{Partition: client.Partition{Of: 1}}, Log: slog.New(slog.DiscardHandler)}
	for n := range hours {
		ts, until := client.LastBefore(hour(n)), client.LastBefore(hour(n+1))
		for range invoices / hours / run {
			var changes []client.Change
			for range run {
				ts++
				c := invoice(ts, rand.N(invoices))
				if rand.N(20) == 0 {
					c = del(ts, string(c.Key))
				}
				changes, stores.sums[until] = append(changes, c), stores.sums[until].Plus(c.Sum())
			}
			must(b, h.Write(b.Context(), changes))
		}
		must(b, h.apply(until))
		timed(fmt.Sprint("close hour ", n+1), func() { must(b, d.Follow(b.Context(), stores, cfg, until)) })
	}

	p.exec(b, `VACUUM ANALYZE`) // As autovacuum would have, over ten real hours.
	conn := p.connect(b)
	query := func(what, sql string) (answer map[string]string) {
		var seconds []float64
		for range 3 {
			began := time.Now()
			answer, seconds = pairs(b, conn, sql), append(seconds, time.Since(began).Seconds())
		}
		slices.Sort(seconds)
		fmt.Printf("%s: %.3f s, with %d rows\n", what, seconds, len(answer))
		return answer
	}
	for _, n := range []int{hours, hours - 1, 1} {
		bill, state := documentedQueries(b, "billing", "invoices", hour(n))
		query(fmt.Sprint("the bill of hour ", n), bill)
		totals := query(fmt.Sprint("totals as of hour ", n), state)
		query(fmt.Sprint("one invoice as of hour ", n),
			fmt.Sprintf(`SELECT id, amount FROM invoices_as_of('%s') WHERE key = 'invoice/000000017'`, hour(n).Format(time.RFC3339)))
		// The usual way, given every version: each key's last one at or below the time.
		sameRows(b, totals, query(fmt.Sprint("totals as of hour ", n, " by DISTINCT ON"), fmt.Sprintf(`
			SELECT carrier, sum(amount) FROM (SELECT DISTINCT ON (key) carrier, amount FROM (
				SELECT key, ts, carrier, amount FROM invoices WHERE ts = %[1]d UNION ALL
				SELECT key, before_ts, before_carrier, before_amount FROM invoices_changes WHERE before_ts = %[1]d UNION ALL
				SELECT key, ts, carrier, amount FROM invoices_changes WHERE ts <= %d) versions ORDER BY key, ts DESC) last
			WHERE amount IS NOT NULL GROUP BY carrier`, start, client.LastBefore(hour(n)))))
	}

	d = open(", miles: bigint")
	h.Close()
	h = takeOver(b, d, "next")
	timed("add a column", func() {
		must(b, h.Writer.(sink.Backfiller).Backfill(b.Context(), h.progress.Columns, nil))
	})
	reportLoad(b)
}

// summedAudits stands in for the stores, with the sum of each period by its last timestamp.
type summedAudits struct {
	auditor
	sums map[client.Timestamp]client.Sum
}

func (s *summedAudits) Audit(_ context.Context, _, until client.Timestamp, _ client.Keys) (client.Sum, error) {
	return s.sums[until], nil
}
