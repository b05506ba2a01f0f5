//go:build integration

package sinks

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/postgres"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// twin returns another process's destination for the ledger.
func (l *ledger) twin(url, amount string) *ledger {
	set, err := tables.Parse([]byte(`tables: {` + l.name + `: {pattern: "invoice/{id}", columns: {id: bigint, amount: "` + amount + `", rate: double from value.amount}}}`))
	must(l.t, err)
	twin := *l
	twin.d, err = postgres.New(postgres.Config{URL: url, Tables: set, Name: l.name, History: true, Period: time.Hour})
	must(l.t, err)
	return &twin
}

// An overtaken feed lets another partition audit, and the horizon follow, just before each acknowledgement.
type overtaken struct {
	*ledger
	other *ledger
}

func (o overtaken) Ack(ctx context.Context, _ string, _ client.Timestamp) error {
	must(o.t, o.other.d.Follow(ctx, o.other, sink.Config{Name: o.name, Keys: client.Keys{Partition: client.Partition{Index: 1, Of: 1}}}, o.progress.Checkpoint))
	return &client.ResumeTooOldError{Horizon: o.progress.Checkpoint}
}

func TestAPartitionThatAnotherHasOvertakenGivesNoPeriodUp(t *testing.T) {
	t.Parallel()
	url := outside.StartPostgres(t).URL
	l := loadLedger(t, url, "overtaken", 10)
	l.amend(1)
	must(t, l.d.Follow(t.Context(), overtaken{l, l.twin(url, "decimal(12,2)")}, sink.Config{Name: l.name, Keys: client.Keys{Partition: client.Partition{Of: 1}}}, l.progress.Checkpoint))
	l.amend(2)
	if must(t, l.close()); l.ask(connect(t, url), `SELECT count(*)::text FROM @_closed_periods`) != "3" {
		t.Error("a period has not been closed")
	}
}

// The check stands still with its locks on the tables, and before it has its lane.
func TestAnEditDoesNotWaitForACheckThatStandsStill(t *testing.T) {
	t.Parallel()
	url := outside.StartPostgres(t).URL
	l, blocker, conn := sealedLedger(t, url, "still"), connect(t, url), connect(t, url)
	l.amend(1, 2, 3, 4, 5, 6, 7)
	l.tamper(blocker, `BEGIN; LOCK TABLE @_readback_lanes`)
	ended := make(chan error, 1)
	go func() { ended <- l.check() }()
	eventually(t, func() error {
		return conn.QueryRow(t.Context(), `SELECT FROM pg_locks WHERE NOT granted AND relation = 'still_readback_lanes'::regclass`).Scan()
	})
	editor := l.twin(url, "decimal(13,2)")
	editor.reconnect()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	must(t, editor.w.(sink.Backfiller).Backfill(ctx, nil, nil))
	if err := <-ended; err == nil {
		t.Error("the check has not been interrupted")
	}
}

func TestAReloadOutlastsTheStatementTimeout(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	d := reloadedDatabase{newReloadTrial(t, l, "slow", 10, "postgres", "--url", url+"?statement_timeout=3000", "--history", "--period", "1s"), connect(t, url)}
	d.declare(noRules)
	d.sink("--until", l.now(t).String()).exits(0, "")
	// The trigger stands for the search of a long history.
	d.exec(`SET rangefeed.writing = on; DELETE FROM @_invoices WHERE key = '@/invoice/5';
		CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(3.5); RETURN NEW; END';
		CREATE TRIGGER linger AFTER INSERT ON @_invoices FOR EACH ROW EXECUTE FUNCTION linger()`)
	d.order(0, "reload")
	d.sink("--until", l.now(t).Add(time.Second).String()).exits(0, "has been reloaded")
	d.compare("the table", d.read(`@_invoices`), d.expected(l.now(t), noRules))
}

func TestAReloadOfSomeKeysLetsNoChangePastAnEmptiedTable(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	d := reloadedDatabase{newReloadTrial(t, l, "gone", 100, "postgres", "--url", url, "--history", "--period", "1s"), connect(t, url)}
	sync := func() process { return d.sink("--until", l.now(t).Add(time.Second).String()) }
	d.declare(noRules)
	sync().exits(0, "")
	d.order(0, "reload", "--prefix", d.key(5))
	d.exec(`TRUNCATE @_invoices`)
	l.commit(t, d.key(20), invoiceOf(99))
	sync().exits(1, "without --prefix")
	d.order(0, "reload")
	sync().exits(0, "has been reloaded")
	if before, err := d.ask(`SELECT string_agg(before_amount::text, ' ') FROM @_invoices_changes`); before != "20" {
		t.Errorf("the change has the previous amount %q: %v", before, err)
	}
	d.checkPeriods(func(client.Timestamp) rule { return noRules })
}

func TestATableThatHasBeenRetiredCanBeDroppedUnderItsSink(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	d := reloadedDatabase{newReloadTrial(t, l, "left", 10, "postgres", "--url", url, "--period", "1s"), connect(t, url)}
	arrives := func(id int) {
		l.commit(t, fmt.Sprint("left/invoice/", id, "/line"), `{"amount":1}`, d.key(id), invoiceOf(1))
		d.await(fmt.Sprintf(`SELECT count(*) = %d FROM @_lines`, id))
		d.awaitClose()
	}
	declare := func(columns string) {
		must(t, os.WriteFile(d.file, fmt.Appendf(nil, `tables: {left_invoices: {pattern: "left/invoice/{id}"%s}, left_lines: {pattern: "left/invoice/{id}/line"%[1]s}}`, columns), 0o600))
	}
	declare("")
	p := d.sink("--partitions=2")
	arrives(1)
	d.order(0, "retire")
	d.awaitDone()
	d.exec(`DROP TABLE @_invoices`)
	arrives(2)
	must(t, p.Process.Signal(os.Interrupt), p.Wait())
	declare(", columns: {amount: bigint}")
	d.sink("--partitions=2", "--split=4").exits(0, "")
	d.sink("--partitions=4")
	arrives(3)
	d.await(`to_regclass('@_invoices') IS NULL`)
}

func TestASinkWaitsForAStandbyWhoseDefaultIsSerializable(t *testing.T) {
	t.Parallel()
	l, standby := startLab(t), outside.StartPostgres(t).StartStandby(t, "default_transaction_isolation=serializable").URL
	p := l.catchUp(t, "postgres", "--url", standby, "--table=loads")
	p.says("connecting again")
	_, err := connect(t, standby+"?default_transaction_isolation=read%20committed").Exec(t.Context(), `SELECT pg_promote()`)
	must(t, err)
	p.exits(0, "")
}
