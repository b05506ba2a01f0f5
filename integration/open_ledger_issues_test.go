//go:build integration

package integration

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// These tests show the known issues of the PostgreSQL sink, and of its holds.

const stateTotal = `SELECT trim_scale(sum(amount)) FROM @_invoices_as_of($1)`

// dumpInto copies the sink's database into a new one, and returns the same sink and file for that.
func (t billingTrial) dumpInto(database string) billingTrial {
	t.exec(t, `CREATE DATABASE `+database)
	server := *t.Postgres
	server.URL = strings.TrimSuffix(t.URL, "postgres") + database
	dump := exec.Command("bash", "-o", "pipefail", "-c", `pg_dump "$0" | psql --set ON_ERROR_STOP=1 "$1"`, t.URL, server.URL)
	if out, err := dump.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	p, same := postgresSystem{&server}, *t.mirrorTrial
	same.system = p
	return billingTrial{&same, p, p.connect(t)}
}

// trySync is sync for a sink that may either go on or refuse, and reports which it did.
func (t billingTrial) trySync(flags ...string) (wentOn bool) {
	s := t.start(append(flags, "--until", t.lab.now(t).String())...)
	<-s.exited
	return s.cmd.ProcessState.Success()
}

func TestRestoredDatabaseDoesNotBillADiscardedVersion(test *testing.T) {
	test.Parallel()
	if knownbug.Expected(test, "A PostgreSQL database that is restored from before a discard can bill the discarded version") {
		return
	}
	t := newLedger(test, startLab(test), startPostgres(test), "discarded")
	t.begin()
	restored := t.dumpInto("restored")
	t.write(1, invoiceOf("9999.505"))
	end := t.endPeriod()
	t.write(1, invoiceOf("120"))
	t.sync(0, "discarding", "--discard", t.invoice(1))
	t.expectAnswer("100", stateTotal, end)
	t.widen()
	if restored.trySync("--discard", t.invoice(1)) {
		restored.expectAnswer("100", stateTotal, end)
	}
}

func TestDroppedChangesOfASkippedPeriodShortenNoState(test *testing.T) {
	test.Parallel()
	if knownbug.Expected(test, "Dropping a partition of the history that has changes of a skipped period can leave earlier states short") {
		return
	}
	t := newLedger(test, startLab(test), startPostgres(test), "skipped")
	t.exec(t, `CREATE TABLE skipped_invoices_changes (ts bigint NOT NULL, committed_at timestamptz NOT NULL, op text NOT NULL, key text COLLATE "C" NOT NULL,
			value json, before jsonb, before_ts bigint, replayed boolean NOT NULL) PARTITION BY RANGE (committed_at);
		CREATE TABLE older PARTITION OF skipped_invoices_changes DEFAULT`)
	t.write(1, invoiceOf("100"), 2, invoiceOf("200"))
	end := t.closeOne()
	t.expectAnswer("300", stateTotal, end)

	t.endPeriod()
	t.write(1, invoiceOf("150"))
	amidThePeriod := t.sync(0, "")
	eventually(t, "the horizon rises", func() error {
		gc := t.lab.rangefeed(t, "gc", "--control", t.lab.ControlAddrs()[0], "--force", "--horizon", amidThePeriod.String())
		if <-gc.exited; !gc.cmd.ProcessState.Success() {
			return errors.New(gc.output())
		}
		return nil
	})
	t.exec(t, fmt.Sprintf(`CREATE TABLE newer PARTITION OF skipped_invoices_changes FOR VALUES FROM ('%s') TO (MAXVALUE)`, t.endPeriod().Format(time.RFC3339)))
	t.write(3, invoiceOf("1"))
	t.endPeriod()
	t.sync(1, "will never be closed")

	t.exec(t, `DROP TABLE older`)
	t.endPeriod()
	t.trySync()
	var total string
	if err := t.conn.QueryRow(t.Context(), t.named(stateTotal), end).Scan(&total); err == nil && total != "300" {
		t.Errorf("the closed state was 300, and is now %s", total)
	}
}

func TestHoldGoesBackWithARestoredDestination(test *testing.T) {
	test.Parallel()
	if knownbug.Expected(test, "A destination that was restored has no hold until its sink has caught up") {
		return
	}
	t := newLedger(test, startLab(test), startPostgres(test), "unheld")
	t.write(1, invoiceOf("100"))
	backedUp := t.sync(0, "")
	restored := t.dumpInto("restored")
	t.write(2, invoiceOf("20"))
	t.sync(0, "")
	restored.pause()
	hold, err := t.lab.feed.Consumer(t.Context(), t.sink)
	if must(t, err); hold.TS > backedUp {
		t.Errorf("the sink has resumed from %s, and holds only the history after %s", backedUp, hold.TS)
	}
}

func TestSinksOfADestinationAndItsCopyDoNotBothRun(test *testing.T) {
	test.Parallel()
	if knownbug.Expected(test, "A copy of a destination shares the original's name and hold") {
		return
	}
	t := newLedger(test, startLab(test), startPostgres(test), "copied")
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	staging := t.dumpInto("staging")
	original, other := t.start(), staging.start()
	past := t.lab.now(t).Add(7 * time.Second) // Each has made a regular report by then.
	passed := func(in billingTrial) bool {
		return in.answer(`SELECT checkpoint > `+past.String()+` FROM @_progress`) == "true"
	}
	for ; original.running() && other.running(); time.Sleep(50 * time.Millisecond) {
		if passed(t) && passed(staging) {
			t.Fatal("the sinks of two databases go on under one name")
		}
	}
}

func TestPeriodThatIsLongerThanTheHoldIsClosedOrRefused(test *testing.T) {
	test.Parallel()
	if knownbug.Expected(test, "A billing period that is longer than control's `--max-hold` is never closed") {
		return
	}
	const period = 5 * time.Second
	l := startLabOf(test, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--gc-ttl", "1s", "--max-hold", "2s"}}})
	t := newLedger(test, l, startPostgres(test), "weekly")
	t.write(1, invoiceOf("100"))
	s := t.startWithoutHistory("--history", "--period", period.String(), "--interval", "50ms")
	eventually(t, "the sink closes a period, or ends", func() error {
		if strings.Contains(s.output(), "will never be closed") {
			t.Fatal("a sink that has run all the time has skipped a period")
		}
		if !s.running() {
			return nil
		}
		var closed int
		return errors.Join(t.conn.QueryRow(t.Context(), `SELECT count(*) FROM weekly_closed_periods`).Scan(&closed), atLeast(closed, 1))
	})
	if !s.running() {
		s.expectExit(t, 1, "--max-hold")
	}
}

func TestResendThatCanNeverFinishLeavesClosedStates(test *testing.T) {
	test.Parallel()
	if knownbug.Expected(test, "A `--resend` that stays interrupted until the sink's hold lapses turns a table's closed states into errors for good") {
		return
	}
	t := newLedger(test, startLab(test), startPostgres(test), "lapsed")
	t.write(1, invoiceOf("100"))
	end := t.closeOne()
	t.expectAnswer("100", stateTotal, end)
	gate := t.connect(t)
	_, err := gate.Exec(t.Context(), `BEGIN; LOCK lapsed_invoices IN SHARE MODE`)
	must(t, err)
	s := t.start("--resend", t.invoices)
	t.waitsForALock("lapsed_invoices")
	s.kill()
	must(t, gate.Close(t.Context()))
	t.lab.forceHorizon(t)
	t.sync(3, "")
	t.expectAnswer("100", stateTotal, end)
}

func TestLetterBreaksNoDeferredConstraint(test *testing.T) {
	test.Parallel()
	if knownbug.Expected(test, "A dead letter can break a deferred foreign key of yours") {
		return
	}
	t := newLedger(test, startLab(test), startPostgres(test), "deferred")
	t.addTable(`deferred_lines: {prefix: deferred/line/, columns: {invoice: text}}`)
	t.sync(0, "")
	t.exec(t, `ALTER TABLE deferred_lines ADD FOREIGN KEY (invoice) REFERENCES deferred_invoices DEFERRABLE`)
	if !t.trySync("--dead-letter") {
		return // To refuse the constraint at the start is fair.
	}
	must(t, t.lab.commit(t.Context(), map[string]string{t.invoice(1): invoiceOf("12.505"), "deferred/line/1": `{"invoice":"` + t.invoice(1) + `"}`}))
	t.sync(0, "", "--dead-letter")
}

func TestPublishedHistoryTakesANewColumn(test *testing.T) {
	test.Parallel()
	if knownbug.Expected(test, "A history that is published for logical replication stops the PostgreSQL sink at its next new column") {
		return
	}
	t := newLedger(test, startLab(test), startPostgres(test), "published")
	t.sync(0, "")
	t.exec(t, `CREATE PUBLICATION copies FOR TABLE published_invoices, published_invoices_changes`)
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	t.declare("carrier: text", "amount: decimal(12,2)", "net: bigint")
	s := t.start("--until", t.lab.now(t).String())
	for ; s.running(); time.Sleep(50 * time.Millisecond) {
		if strings.Count(s.output(), "the destination failed") > 3 {
			t.Fatal("the sink neither makes the edit nor exits")
		}
	}
}
