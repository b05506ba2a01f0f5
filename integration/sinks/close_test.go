//go:build integration

package sinks

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/postgres"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A ledger drives the PostgreSQL destination by hand. It stands in for the cluster, and audits the changes that it has sent.
type ledger struct {
	sink.Feed
	t        testing.TB
	name     string
	d        *postgres.Destination
	w        sink.Writer
	progress sink.Progress
	sent     client.Sum
	losses   []client.Loss
}

func (*ledger) Ack(context.Context, string, client.Timestamp) error { return nil }
func (*ledger) ReportSink(context.Context, client.SinkReport) error { return nil }

func (*ledger) SinkLedger(context.Context, client.SinkLedgerRequest) (client.SinkReceipts, error) {
	return client.SinkReceipts{}, client.ErrNoSinkOrders
}

func (*ledger) Consumer(context.Context, string) (client.Consumer, error) {
	return client.Consumer{HoldLeft: time.Hour}, nil
}

func (l *ledger) AcceptedLosses(context.Context, client.Timestamp, client.Timestamp, client.Keys) ([]client.Loss, error) {
	return l.losses, nil
}

func (l *ledger) Audit(context.Context, client.Timestamp, client.Timestamp, client.Keys) (client.Sum, error) {
	return l.sent, nil
}

func invoice(id int, ts client.Timestamp) client.Change {
	return client.Change{TS: ts, Key: fmt.Appendf(nil, "invoice/%d", 100_000_000+id), Value: fmt.Appendf(nil, `{"amount":%d}`, (int64(id)+ts.Time().Unix())%9973)}
}

// loadLedger loads so many rows, and closes the first period.
func loadLedger(t testing.TB, url, name string, rows int) *ledger {
	return loadLedgerOf(t, url, name, rows, 0)
}

// loadLedgerOf is told from which size the ledger counts as large.
func loadLedgerOf(t testing.TB, url, name string, rows int, large int64) *ledger {
	set, err := tables.Parse([]byte(`tables: {` + name + `: {pattern: "invoice/{id}", columns: {id: bigint, amount: "decimal(12,2)", rate: double from value.amount}}}`))
	must(t, err)
	l := &ledger{t: t, name: name}
	l.d, err = postgres.New(postgres.Config{URL: url, Tables: set, Name: name, History: true, Period: time.Hour, Large: large})
	must(t, err)
	needs, start := l.d.Needs(), client.LastBefore(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	l.reconnect()
	l.progress = sink.Progress{Version: sink.ProgressVersion, Schema: needs.Schema, Since: map[string]client.Timestamp{name: start}, Start: start, Checkpoint: start}
	l.progress.Loading, l.progress.Loads = true, []sink.Load{{Tables: []string{name}}}
	must(t, l.w.Commit(t.Context(), l.progress), l.w.(sink.Backfiller).Backfill(t.Context(), nil, nil))
	for id := range rows {
		row := invoice(id, start)
		row.Row = true
		if err := l.w.Write(t.Context(), []client.Change{row}); err != nil {
			t.Fatal(err)
		}
	}
	must(t, l.w.Commit(t.Context(), l.progress))
	l.progress.Loading, l.progress.Loads = false, nil
	l.amend()
	must(t, l.close())
	return l
}

// reconnect opens a new writer, as a sink does whose progress a failed close has marked.
func (l *ledger) reconnect() {
	w, _, err := l.d.Open(l.t.Context(), sink.Session{
		Name: l.name, Partition: client.Partition{Of: 1}, Schema: l.d.Needs().Schema,
		Admit: func(sink.Progress) error { return nil }, CheckSibling: func(uint32, sink.Progress) error { return nil },
	})
	must(l.t, err)
	l.t.Cleanup(w.Close)
	l.w = w
}

// amend changes some invoices in the next period, and commits its end. A negative id is a delete.
func (l *ledger) amend(ids ...int) {
	l.sent = client.Sum{}
	for i, id := range ids {
		c := invoice(max(id, -id), l.progress.Checkpoint+client.Timestamp(1+i))
		if id < 0 {
			c.Delete, c.Value = true, nil
		}
		l.sent = l.sent.Plus(c.Sum())
		must(l.t, l.w.Write(l.t.Context(), []client.Change{c}))
	}
	l.progress.Checkpoint = client.LastBefore(l.progress.Checkpoint.Time().Truncate(time.Hour).Add(2 * time.Hour))
	must(l.t, l.w.Commit(l.t.Context(), l.progress))
}

func (l *ledger) close() error {
	return l.d.Follow(l.t.Context(), l, sink.Config{Name: l.name, Keys: client.Keys{Partition: client.Partition{Of: 1}}}, l.progress.Checkpoint)
}

// check does all the work that the sink would do in the background.
func (l *ledger) check() error {
	return l.d.Check(l.t.Context(), sink.Config{Name: l.name, Keys: client.Keys{Partition: client.Partition{Of: 1}}, Until: &l.progress.Checkpoint}, l.progress.Checkpoint, func(string) {})
}

func connect(t testing.TB, url string) *pgx.Conn {
	conn, err := pgx.Connect(t.Context(), url)
	must(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func TestACloseNoticesEveryOtherWrite(t *testing.T) {
	t.Parallel()
	url := outside.StartPostgres(t).URL
	const alter, unbalanced = `UPDATE @ SET amount = amount + 1 WHERE id = 100000500;`, "do not add up"
	const forget = `DELETE FROM @_state_sums WHERE name = '@.written';`
	for name, c := range map[string]struct{ statements, want string }{
		"restorer": {`SET rangefeed.writing = on;` + alter, unbalanced},
		"replica":  {`SET session_replication_role = replica;` + alter, "only its Rangefeed sink may change"},
		"disabled": {`ALTER TABLE @ DISABLE TRIGGER ALL;` + alter + `ALTER TABLE @ ENABLE TRIGGER rangefeed`, unbalanced},
		"impostor": {`CREATE ROLE @; GRANT SELECT, UPDATE ON @ TO @; SET ROLE @; SET rangefeed.writing = on;` + alter, unbalanced},
		"rewrite":  {`ALTER TABLE @ ALTER amount TYPE numeric(12,2) USING amount + (id = 100000500)::int`, unbalanced},
		"rounded":  {`SET extra_float_digits = -10; UPDATE @ SET rate = rate * 1.000001 WHERE id = 100000500`, "only its Rangefeed sink may change"},
		"refilled": {`CREATE TABLE @_copy AS TABLE @; TRUNCATE @; SET rangefeed.writing = on; INSERT INTO @ SELECT * FROM @_copy WHERE id <> 100000500;`, unbalanced},
		// These leave no more trace than damage on the disk does.
		"changed":   {`SET rangefeed.writing = on; UPDATE @ SET amount = amount + 1 WHERE id = 100000007;` + forget, unbalanced},
		"unchanged": {`SET rangefeed.writing = on;` + alter + forget, unbalanced},
		"credit":    {`SET rangefeed.writing = on; UPDATE @_changes SET before_amount = before_amount + 1 WHERE id = 100000007;` + forget, unbalanced},
		"previous":  {`SET rangefeed.writing = on; UPDATE @_changes SET before = '{}' WHERE id = 100000007;` + forget, unbalanced},
		"fresh":     {`SET rangefeed.writing = on; UPDATE @_changes SET before_ts = NULL, before = NULL, before_amount = NULL WHERE id = 100000007;` + forget, unbalanced},
	} {
		t.Run(name, func(t *testing.T) {
			l := loadLedger(t, url, name, 1000)
			l.amend(1, 2, 1, -3, 2000, -2000, -3000)
			must(t, l.close())
			l.amend(7, 3)
			_, err := connect(t, url).Exec(t.Context(), strings.ReplaceAll(c.statements, "@", name))
			if err = cmp.Or(err, l.close()); !strings.Contains(fmt.Sprint(err), cmp.Or(c.want, "<nil>")) {
				t.Errorf("the close gave %v, want %q", err, c.want)
			}
		})
	}

	// In these, the first close finds nothing wrong yet.
	const phantom = `(key, value, ts, committed_at) VALUES ('invoice/9', '{}', NEXT, now())`
	for name, c := range map[string]struct{ first, then string }{
		"future": {`SET rangefeed.writing = on; INSERT INTO @ ` + phantom, ""},
		"child":  {`CREATE TABLE @_more () INHERITS (@)`, `INSERT INTO @_more ` + phantom},
	} {
		t.Run(name, func(t *testing.T) {
			l := loadLedger(t, url, name, 1000)
			l.amend(1)
			fill := strings.NewReplacer("@", name, "NEXT", (l.progress.Checkpoint + 5).String()).Replace
			_, err := connect(t, url).Exec(t.Context(), fill(c.first))
			must(t, err, l.close())
			l.amend(2)
			_, err = connect(t, url).Exec(t.Context(), fill(c.then))
			must(t, err)
			if err := l.close(); !strings.Contains(fmt.Sprint(err), unbalanced) {
				t.Errorf("a close over a row that the store never had gave %v", err)
			}
		})
	}

	for name, damage := range map[string]string{"flipped": alter, "lost": `DELETE FROM @ WHERE id = 100000500;`} {
		t.Run(name+" and then amended", func(t *testing.T) {
			l := loadLedger(t, url, name, 1000)
			_, err := connect(t, url).Exec(t.Context(), strings.ReplaceAll(`SET rangefeed.writing = on;`+damage+forget, "@", name))
			must(t, err)
			l.amend(500)
			if err := l.close(); !strings.Contains(fmt.Sprint(err), unbalanced) {
				t.Errorf("the close gave %v", err)
			}
		})
	}

	t.Run("Copy", func(t *testing.T) {
		l, conn := loadLedger(t, url, "copied", 1000), connect(t, url)
		l.amend()
		_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader("invoice/9\t{}\t1\tnow\n"),
			`SET session_replication_role = replica; COPY copied (key, value, ts, committed_at) FROM STDIN`)
		if !strings.Contains(fmt.Sprint(err), "only its Rangefeed sink may change") {
			t.Errorf("a loader's COPY gave %v", err)
		}
		_, err = conn.PgConn().CopyFrom(t.Context(), strings.NewReader("invoice/9\t{}\t1\tnow\n"),
			`SET rangefeed.writing = on; COPY copied (key, value, ts, committed_at) FROM STDIN`)
		must(t, err)
		if err := l.close(); !strings.Contains(fmt.Sprint(err), unbalanced) {
			t.Errorf("the close gave %v", err)
		}
	})

	t.Run("SoundPeriodsClose", func(t *testing.T) {
		l := loadLedger(t, url, "agrees", 1000)
		for i := range 5 {
			l.amend(i, i+1, -(i + 2), 1000+i, i)
			must(t, l.close())
		}
		l.amend()
		must(t, l.close())
	})
}

func TestTheDocumentedBillFailsForAPeriodWithAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	url := outside.StartPostgres(t).URL
	page, err := os.ReadFile("../../docs/sinks/postgres.md")
	must(t, err)
	_, query, _ := strings.Cut(string(page), "```sql")
	query, _, _ = strings.Cut(query, "```")
	l, conn := loadLedger(t, url, "billing", 10), connect(t, url)
	_, err = conn.Exec(t.Context(), `CREATE ROLE clerk; GRANT SELECT ON billing, billing_changes TO clerk; SET ROLE clerk`)
	must(t, err)
	bill := func(query string) error {
		end := l.progress.Checkpoint.Time().Round(time.Hour).Format("'" + time.RFC3339 + "'")
		_, err := conn.Exec(t.Context(), strings.NewReplacer("invoices", "billing", "c.carrier", "c.key", "c.before_carrier", "c.key", ":'end'", end).Replace(query))
		return err
	}
	l.losses = []client.Loss{{ID: "flood", From: 1, Until: 2, Cause: "a restore"}}
	for _, ids := range [][]int{{1, 2}, nil} {
		l.amend(ids...)
		must(t, l.close())
		must(t, bill(`SET rangefeed.accept_loss = 'fire, floo'`))
		err := bill(query)
		for _, err := range []error{err, bill(`SELECT FROM invoices_as_of(:'end')`)} {
			if !strings.Contains(fmt.Sprint(err), "accepted loss flood") {
				t.Fatalf("a period of %d changes gave %v", len(ids), err)
			}
		}
		refusal, _ := errors.AsType[*pgconn.PgError](err)
		_, advice, _ := strings.Cut(strings.TrimSuffix(refusal.Hint, "."), "first run ")
		must(t, bill(advice), bill(query), bill(`SELECT FROM invoices_as_of(:'end')`), bill(`RESET rangefeed.accept_loss`))
	}
	l.losses = nil
	l.amend(3)
	must(t, l.close(), bill(query))
}

func TestASubscriberThatHasCopiedTheGuardTakesItsRows(t *testing.T) {
	t.Parallel()
	source, target := outside.StartPostgres(t, "wal_level=logical").URL, outside.StartPostgres(t).URL
	l, copied := loadLedger(t, source, "billing", 10), loadLedger(t, target, "billing", 0)
	l.tamper(connect(t, source), `CREATE PUBLICATION p FOR TABLE billing`)
	conn := connect(t, target)
	_, err := conn.Exec(t.Context(), `CREATE SUBSCRIPTION s CONNECTION '`+source+`' PUBLICATION p`)
	must(t, err)
	for _, want := range []string{"10", "11"} {
		eventually(t, func() error {
			if got := copied.ask(conn, `SELECT count(*)::text FROM billing`); got != want {
				return fmt.Errorf("the subscriber has %s rows, want %s", got, want)
			}
			return nil
		})
		l.amend(1, -2, 20, 21)
	}
}

var ledgerRows = flag.Int("rows", 3_000_000, "the size of BenchmarkClose's table")

// BenchmarkClose times the close of a period with 1,000 changes, without the stores' audit.
func BenchmarkClose(b *testing.B) {
	url := outside.StartPostgres(b).URL
	l := loadLedger(b, url, "invoices", *ledgerRows)
	must(b, l.check())
	for round := range 6 {
		var ids []int
		for i := range 1000 {
			ids = append(ids, (round*1000+i)*(i+7919)%*ledgerRows)
		}
		l.amend(ids...)
		began := time.Now()
		must(b, l.close())
		b.ReportMetric(time.Since(began).Seconds(), fmt.Sprint("s/", round))
	}
}

func TestAnyBillFailsForAPeriodWithAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	url := outside.StartPostgres(t).URL
	l := loadLedger(t, url, "billing", 10)
	l.losses = []client.Loss{{ID: "flood", From: 1, Until: 2, Cause: "a restore"}}
	l.amend(1, 2)
	must(t, l.close())
	var changes int
	err := connect(t, url).QueryRow(t.Context(), `SELECT count(*) FROM billing_in_period($1)`, l.progress.Checkpoint.Time().Round(time.Hour)).Scan(&changes)
	if err == nil {
		t.Errorf("the period gives its %d changes as if it were whole", changes)
	} else if !strings.Contains(err.Error(), "accepted loss flood") {
		t.Error(err)
	}
}
