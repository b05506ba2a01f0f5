//go:build integration

package integration

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

// startAdding adds the column net, and returns a sink that has filled it in. That then waits for the older snapshots.
func (t billingTrial) startAdding(net string, flags ...string) *process {
	t.declare("carrier: text", "amount: decimal(12,2)", net)
	s := t.start(append(flags, "--until", t.lab.now(t).String())...)
	eventually(t, "the column is filled in", func() error {
		return t.conn.QueryRow(t.Context(), `SELECT FROM `+t.sink+`_progress WHERE progress->'columns' ? $1`, t.invoices+".net").Scan()
	})
	return s
}

// expectRefusal is for a transaction with an old snapshot, which it leaves open. Only a query that names the column net may find none.
func (t billingTrial) expectRefusal(old *pgx.Conn, query string) {
	t.Helper()
	_, err := old.Exec(t.Context(), `SAVEPOINT before; `+query)
	said := fmt.Sprint(err)
	if missing := strings.Contains(query, "net") && strings.Contains(said, "42703"); !missing && !strings.Contains(said, "40001") {
		t.Errorf("%s under an old snapshot gave %v, and no serialization failure", query, err)
	}
	_, err = old.Exec(t.Context(), `ROLLBACK TO before`)
	must(t, err)
}

func copyOf(t testing.TB, conn *pgx.Conn, source string) string {
	t.Helper()
	var dump strings.Builder
	_, err := conn.PgConn().CopyTo(t.Context(), &dump, `COPY `+source+` TO STDOUT`)
	must(t, err)
	return dump.String()
}

// The sink is killed while it waits, and the other partition finishes the edit.
func TestCopyUnderAnOldSnapshotGivesANewColumnRightlyOrNotAtAll(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "copied")
	first, second := []string{"--partition", "0/2"}, []string{"--partition", "1/2"}
	both := func() {
		t.sync(0, "", first...)
		t.sync(0, "", second...)
	}
	both()
	end := t.endPeriod()
	for began, amount := (time.Time{}), 100; end.Sub(began) != time.Second; amount += 100 { // A slow write may be in any of several periods.
		t.write(1, invoiceOf(strconv.Itoa(amount)))
		began, end = end, t.endPeriod()
	}
	both()
	fields := strings.Count(copyOf(t, t.conn, "copied_invoices"), "\t") + 1
	old := t.oldSnapshot("")
	refused := func() {
		t.Helper()
		time.Sleep(time.Second) // Ample for a sink that does not wait.
		t.expectRefusal(old, `COPY copied_invoices (net) TO STDOUT`)
		t.expectRefusal(old, `COPY copied_invoices_changes (net) TO STDOUT`)
		t.expectRefusal(old, `COPY copied_invoices_changes (before_net) TO STDOUT`)
		t.expectExact(end)
	}
	killed := t.startAdding("net: bigint", first...)
	refused()
	killed.kill()
	s := t.startAdding("net: bigint", second...)
	refused()
	if got := strings.Split(copyOf(t, old, "copied_invoices"), "\t"); len(got) == fields+1 || got[fields] != "unready" {
		t.Errorf("the whole copy is %q, which passes for a row with the new column", got)
	}
	if !s.running() {
		t.Fatal("the sink has exited before its edit is finished")
	}
	must(t, old.Close(t.Context()))
	s.expectExit(t, 0, "")
	if got := strings.Split(copyOf(t, t.conn, "copied_invoices"), "\t"); len(got) != fields+1 || got[fields] != "90\n" {
		t.Errorf("the copy is %q, and the store has 90", got)
	}
	sameRows(t, pairs(t, t.conn, `SELECT id, net FROM copied_invoices_in_period('`+end.Format(time.RFC3339)+`')`), map[string]string{"1": "90"})
	later := t.endPeriod()
	both()
	t.expectExact(end, later)
}

// The sink cannot see the snapshots of a standby that sends no feedback.
func TestCopyOnAStandbyGivesANewColumnRightlyOrNotAtAll(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "standby")
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	standby := t
	standby.postgresSystem = postgresSystem{t.StartStandby(t, "hot_standby_feedback=off", "max_standby_streaming_delay=0")}
	old := standby.oldSnapshot("")
	holder := t.oldSnapshot("") // Or the edit itself might prune a page of the catalog, and so end the standby's snapshot by chance.
	s := t.startAdding("net: bigint")
	time.Sleep(time.Second)
	must(t, holder.Close(t.Context()))
	s.expectExit(t, 0, "")
	eventually(t, "the standby has the column", func() error {
		fresh, err := pgx.Connect(t.Context(), standby.URL) // The standby may end any session that has a snapshot.
		if err != nil {
			return err
		}
		defer fresh.Close(t.Context())
		return fresh.QueryRow(t.Context(), `SELECT FROM pg_attribute WHERE attrelid = 'standby_invoices'::regclass AND attname = 'net'`).Scan()
	})
	var dump strings.Builder
	if _, err := old.PgConn().CopyTo(t.Context(), &dump, `COPY standby_invoices (net) TO STDOUT`); err == nil && dump.String() != "90\n" {
		t.Errorf("the copy has %q, and the store 90", dump.String())
	}
}

// PostgreSQL 14 and 15 can keep old rows for some number of transactions, and a sink that waits may be the only writer.
func TestNewColumnIsNotHeldUpByDeferredCleanup(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "deferred")
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	if len(pairs(t, t.conn, `SELECT name, setting FROM pg_settings WHERE name = 'vacuum_defer_cleanup_age'`)) > 0 {
		t.exec(t, `ALTER SYSTEM SET vacuum_defer_cleanup_age = 500`)
		t.exec(t, `SELECT pg_reload_conf()`)
	}
	t.startAdding("net: bigint").expectExit(t, 0, "")
	t.expect("net", 1, "90")
}

// VACUUM only warns of a table that is another's.
func TestSinkThatMayNotVacuumItsProgressSaysSo(test *testing.T) {
	test.Parallel()
	p := startPostgres(test)
	p.exec(test, `CREATE ROLE modest LOGIN; GRANT CREATE ON SCHEMA public TO modest`)
	modest := *p.Postgres
	modest.URL = strings.Replace(p.URL, "postgres@", "modest@", 1)
	t := newLedger(test, startLab(test), postgresSystem{&modest}, "unowned")
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	p.exec(t, `ALTER TABLE unowned_progress OWNER TO postgres; GRANT ALL ON unowned_progress TO modest`)
	t.startAdding("net: bigint").expectExit(t, 1, "OWNER TO")
	p.exec(t, `ALTER TABLE unowned_progress OWNER TO modest`)
	t.sync(0, "")
	t.expect("net", 1, "90")
}

// One copy after another takes over the wait. A view of all columns that is made meanwhile has the hidden ones too.
func TestWaitForOldSnapshotsIsLoggedAndSurvivesTakeoversAndViews(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "waiting")
	t.write(1, invoiceOf("100"))
	end := t.closeOne()
	t.exec(t, `CREATE VIEW earlier AS TABLE waiting_invoices`)
	old := t.oldSnapshot("")
	longest := strings.Repeat("n", 40)
	t.declare("carrier: text", "amount: decimal(12,2)", "net: bigint", longest+": bigint from value.net")
	first := t.start()
	eventually(t, "the sink says what it waits for", func() error { return atLeast(strings.Count(first.output(), "pg_stat_activity"), 1) })
	second := t.start("--until", t.lab.now(t).String())
	first.expectExit(t, 1, "taken over")
	t.exec(t, `CREATE VIEW meanwhile AS TABLE waiting_invoices`)
	t.exec(t, `VACUUM FULL waiting_invoices`)
	t.expectExact(end)
	must(t, old.Close(t.Context()))
	second.expectExit(t, 1, "drop the view")
	t.exec(t, `DROP VIEW meanwhile`)
	t.expectExact(end, t.closeOne())
	t.expect(longest, 1, "90")
}
