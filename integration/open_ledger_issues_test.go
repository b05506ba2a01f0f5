//go:build integration

package integration

import (
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// These tests are of what a restore, a copy or a lapsed hold does to the PostgreSQL sink.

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

func (l *lab) forceHorizonTo(t testing.TB, ts client.Timestamp) {
	eventually(t, "the horizon rises", func() error {
		gc := l.rangefeed(t, "gc", "--control", l.ControlAddrs()[0], "--force", "--horizon", ts.String())
		if <-gc.exited; !gc.cmd.ProcessState.Success() {
			return errors.New(gc.output())
		}
		return nil
	})
}

// The edited progress stands for a partition that was killed between the commit of a discard and its report, and gave the cluster no order.
func TestClusterHearsOfEveryPartitionsDiscardBeforeAPeriodCloses(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "unreported")
	t.sync(0, "", "--partition", "0/2")
	t.sync(0, "", "--partition", "1/2")
	restored := t.dumpInto("restored")
	t.endPeriod()
	end := t.endPeriod()
	t.sync(0, "", "--partition", "1/2")
	t.exec(t, t.named(`UPDATE @_progress SET progress = progress || '{"discarded": "`+t.lab.now(t).String()+`"}' WHERE partition = 1`))
	t.sync(0, "", "--partition", "0/2")
	t.expectAnswer("1", `SELECT count(*) FROM @_closed_periods WHERE period_end = $1`, end)
	restored.sync(1, "from before a discard", "--partition", "1/2")
	t.sync(0, "", "--partition", "1/2")
}

func TestDroppedChangesOfASkippedPeriodShortenNoState(test *testing.T) {
	test.Parallel()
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
	t.exec(t, `DELETE FROM skipped_state_sums WHERE name = '.audit'`) // As if the sink had been killed before it audited that far.
	t.lab.forceHorizonTo(t, amidThePeriod)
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
	t := newLedger(test, startLab(test), startPostgres(test), "unheld")
	t.write(1, invoiceOf("100"))
	backedUp := t.sync(0, "")
	restored := t.dumpInto("restored")
	t.write(2, invoiceOf("20"))
	t.closeOne()
	restored.pause()
	periods, err := t.lab.feed.Consumer(t.Context(), t.sink+".periods")
	if must(t, err); periods.TS > backedUp.Add(time.Second) {
		t.Errorf("the periods after %s are to be audited again, and are held only after %s", backedUp, periods.TS)
	}
	hold, err := t.lab.feed.Consumer(t.Context(), t.sink)
	if must(t, err); hold.TS > backedUp {
		t.Errorf("the sink has resumed from %s, and holds only the history after %s", backedUp, hold.TS)
	}
}

func TestSinksOfADestinationAndItsCopyDoNotBothRun(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "copied")
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	original := t.start()
	t.lab.waitForAck(t, t.sink, t.lab.now(t), original)
	staging := t.dumpInto("staging") // It names the running sink as its owner.
	staging.start().expectExit(t, 1, "another destination")
	t.lab.waitForAck(t, t.sink, t.lab.now(t), original)
	original.kill()
	staging.sync(1, "another destination")
	t.sync(0, "")

	must(t, t.lab.feed.DeleteConsumer(t.Context(), t.sink))
	staging.sync(0, "")
	t.sync(1, "another destination")
}

func TestCopyOfADestinationLeavesTheHoldOfAStoppedSink(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "resting")
	expectHeld := func(stopped client.Timestamp) {
		t.Helper()
		holds, err := t.lab.feed.Consumers(t.Context())
		if must(t, err); !slices.ContainsFunc(holds, func(c client.Consumer) bool { return c.TS <= stopped && c.HoldLeft > 0 }) {
			t.Errorf("the original has stopped at %s, and the holds are %v", stopped, holds)
		}
	}
	stopped := t.sync(0, "")
	staging := t.dumpInto("staging")
	for range 2 { // The copy is no longer new the second time.
		staging.closeOne()
		expectHeld(stopped)
		must(t, t.lab.feed.DeleteConsumer(t.Context(), t.sink)) // That is the way forward for an original that is refused.
		expectHeld(stopped)
		earlier := stopped
		stopped = t.sync(0, "")
		holds, err := t.lab.feed.Consumers(t.Context())
		if must(t, err); slices.ContainsFunc(holds, func(c client.Consumer) bool { return c.TS <= earlier }) {
			t.Errorf("the original has gone on from %s, and the holds are %v", earlier, holds)
		}
	}
}

// The copy's second partition has run for longer than the original's, which is restarted after the first has won its name.
func TestPartitionsOfADestinationAndItsCopyDoNotShareTheNames(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "split")
	t.sync(0, "", "--partition", "1/2")
	t.sync(0, "", "--partition", "0/2")
	first := t.start("--partition", "0/2")
	t.lab.waitForAck(t, t.sink+".0", t.lab.now(t), first)
	staging := t.dumpInto("staging")
	copied := staging.start("--partition", "1/2")
	t.lab.waitForAck(t, t.sink+".1", t.lab.now(t), copied)
	staging.start("--partition", "0/2").expectExit(t, 1, "another destination")
	second := t.start("--partition", "1/2")
	select {
	case <-second.exited:
		t.Fatalf("each database has one of the names: %s", second.output())
	case <-copied.exited:
	}
	t.lab.waitForAck(t, t.sink+".1", t.lab.now(t), second)
}

// The original's first partition is held up in the commit of its new id, while the copy's second takes its name.
func TestPartitionsThatFindACopyAtOnceDoNotShareTheNames(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "torn")
	t.sync(0, "", "--partition", "1/2")
	t.sync(0, "", "--partition", "0/2")
	first := t.start("--partition", "0/2")
	t.lab.waitForAck(t, t.sink+".0", t.lab.now(t), first)
	staging := t.dumpInto("staging")
	t.exec(t, `CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NULL; END';
		CREATE TRIGGER gate AFTER UPDATE ON torn_progress FOR EACH ROW WHEN (NEW.progress ? 'formerly') EXECUTE FUNCTION gate()`)
	t.answer(`SELECT pg_advisory_lock(7)::text`)
	copies := []*process{staging.start("--partition", "0/2"), staging.start("--partition", "1/2")}
	t.waitsForALock("torn_progress")
	t.lab.waitForAck(t, t.sink+".1", t.lab.now(t), copies[1])
	t.start("--partition", "1/2").expectExit(t, 1, "another destination")
	t.answer(`SELECT pg_advisory_unlock(7)::text`)
	select {
	case <-first.exited:
	case <-copies[0].exited:
		t.Error("each database has one of the names")
	}
}

// Each partition is held up in the commit of its new id, so neither has read the other's.
func TestPartitionsThatFindACopyTogetherBothKeepTheirNames(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "paired")
	t.sync(0, "", "--partition", "1/2")
	t.sync(0, "", "--partition", "0/2")
	sinks := []*process{t.start("--partition", "0/2"), t.start("--partition", "1/2")}
	bothRun := func() {
		for i, s := range sinks {
			t.lab.waitForAck(t, fmt.Sprint(t.sink, ".", i), t.lab.now(t), s)
		}
	}
	bothRun()
	staging := t.dumpInto("staging")
	t.exec(t, `CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(7); RETURN NULL; END';
		CREATE TRIGGER gate AFTER UPDATE ON paired_progress FOR EACH ROW WHEN (NEW.progress ? 'formerly') EXECUTE FUNCTION gate()`)
	t.answer(`SELECT pg_advisory_lock(7)::text`)
	copies := []*process{staging.start("--partition", "0/2"), staging.start("--partition", "1/2")}
	eventually(t, "both have found the copy", func() error {
		var n int
		must(t, t.conn.QueryRow(t.Context(), `SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted`).Scan(&n))
		return atLeast(n, 2)
	})
	t.answer(`SELECT pg_advisory_unlock(7)::text`)
	for _, s := range copies {
		s.expectExit(t, 1, "")
	}
	bothRun()
}

// The standby lacks the discard, and the constraint that refused its version.
func TestRunningSinkDiscardsAgainWhatAFailoverHasLost(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "promoted")
	t.begin()
	t.exec(t, `ALTER TABLE promoted_invoices ADD CONSTRAINT small CHECK (amount < 1000)`)
	t.write(1, invoiceOf("9999"))
	end := t.endPeriod()
	t.write(1, invoiceOf("120"))
	t.exec(t, `CREATE FUNCTION gate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NULL; END';
		CREATE TRIGGER gate BEFORE INSERT ON promoted_discards EXECUTE FUNCTION gate()`)
	t.answer(`SELECT pg_advisory_lock(7)::text`)
	s := t.start("--discard-until", t.lab.now(t).String())
	t.waitsForALock("promoted_discards")
	data := t.answer(`SELECT current_setting('data_directory')`)
	standby := data + ".standby"
	backUp(t, t.URL, standby)
	t.answer(`SELECT pg_advisory_unlock(7)::text`)
	closes := func() {
		eventually(t, "the period closes", func() error {
			var n int
			must(t, t.conn.QueryRow(t.Context(), `SELECT count(*) FROM promoted_closed_periods WHERE period_end = $1`, end).Scan(&n))
			return atLeast(n, 1)
		})
		t.expectAnswer("100", stateTotal, end)
	}
	closes()
	must(t, s.cmd.Process.Signal(syscall.SIGSTOP))
	t.failOver(data, standby)
	t.conn = t.connect(t)
	t.exec(t, `ALTER TABLE promoted_invoices DROP CONSTRAINT small`)
	must(t, s.cmd.Process.Signal(syscall.SIGCONT))
	closes()
}

// The open transaction stands for another partition's close.
func TestCloseThatLosesARaceIsNoError(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "raced")
	t.begin()
	t.write(2, invoiceOf("0.125"))
	end := t.endPeriod()
	t.sync(0, "", "--dead-letter")
	other := t.connect(t)
	_, err := other.Exec(t.Context(), `BEGIN; UPDATE raced_audits SET count = count`)
	must(t, err)
	t.write(2, "")
	s := t.start("--discard", t.invoice(2), "--until", t.lab.now(t).String())
	t.waitsForALock("raced_audits")
	_, err = other.Exec(t.Context(), `COMMIT`)
	must(t, err)
	if s.expectExit(t, 0, ""); strings.Contains(s.output(), "SQLSTATE 40001") {
		t.Error(s.output())
	}
	t.expectAnswer("100", stateTotal, end)
}

func TestPeriodsCloseAfterTheOnlyTableIsDescribedAnew(test *testing.T) {
	test.Parallel()
	const period = 3 * time.Second
	t := newLedger(test, startLab(test), startPostgres(test), "misspelt")
	syncTo := func(at time.Time, flags ...string) {
		t.startWithoutHistory(append(flags, "--history", "--period", period.String(), "--until", client.LastBefore(at).String())...).expectExit(t, 0, "")
	}
	t.describe(`@_bills: {pattern: "@/invoices/{id}"}`)
	start := t.lab.now(t).Time().Truncate(period).Add(period)
	syncTo(start)
	t.write(1, invoiceOf("100"))
	written := t.lab.now(t).Time().Add(time.Millisecond)
	syncTo(written)
	t.describe(onlyInvoices)
	end := written.Truncate(period).Add(period)
	syncTo(end, "--drop", "misspelt_bills")
	t.expectAnswer("100", stateTotal, end)
}

func TestFirstTableCanBeDroppedFromASchemaOfItsOwn(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "parted")
	const invoices = `@_invoices: {prefix: "@/invoice/", table: money.invoices}`
	t.describe(`@_loads: {prefix: "@/laod/", table: freight.loads}`, invoices)
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	t.describe(invoices)
	t.sync(0, "", "--drop", "parted_loads")
	t.write(2, invoiceOf("20"))
	t.sync(0, "")
	t.expectAnswer("2", `SELECT count(*) FROM money.invoices`)
}

func TestOnlyTableCanBeDescribedAnewInAnotherSchema(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "moving")
	t.describe(`@_bills: {prefix: "@/bill/"}`)
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	t.describe(`@_loads: {prefix: "@/load/", table: money.loads}`)
	t.sync(0, "", "--drop", "moving_bills")
	t.describe(`@_invoices: {prefix: "@/invoice/", table: money.invoices}`)
	t.sync(0, "", "--drop", "moving_loads")
	t.write(2, invoiceOf("20"))
	t.sync(0, "")
	t.expectAnswer("2", `SELECT count(*) FROM money.invoices`)
}

// The restored sink is started twice, and the second start finds the added table in its progress.
func TestDiscardOfAnAddedTablesRowIsRepeatedThoughItsCorrectionIsAnEarlierValue(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "undone")
	const loads = `@_loads: {prefix: "@/load/"}`
	t.describe(loads)
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	restored := t.dumpInto("restored")
	t.write(1, invoiceOf("7"))
	t.write(1, invoiceOf("1.005"))
	t.sync(0, "")
	t.describe(loads, onlyInvoices)
	t.sync(0, "", "--dead-letter")
	t.endPeriod()
	t.write(1, invoiceOf("100"))
	t.endPeriod()
	t.sync(0, "discarding", "--discard", t.invoice(1))
	end := t.lastChangesPeriodEnd()
	t.expectBill("100", "invoices", end)
	restored.start("--until", "0").expectExit(t, 0, "")
	restored.sync(0, "")
	restored.expectBill("100", "invoices", end)
}

func TestRepeatedDiscardWithAWrongTimestampGivesNothingUp(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "mistyped")
	t.begin()
	restored := t.dumpInto("restored")
	t.write(1, invoiceOf("150"))
	t.write(1, invoiceOf("1.005"))
	wrong, end := t.lab.now(t), t.endPeriod()
	t.write(1, invoiceOf("120"))
	t.discardUnkept("--discard", t.invoice(1))
	t.expectAnswer("150", stateTotal, end)
	repeated := t.answer(`SELECT progress->>'discarded' FROM @_progress`)
	restored.sync(1, "no such version", "--discard", t.invoice(1)+"@"+wrong.String(), "--discards-repeated", repeated)
	restored.sync(1, "no such version", "--discard", t.invoice(1)+"@"+wrong.Add(time.Hour).String(), "--discards-repeated", repeated)
	restored.sync(0, "", "--discard", t.invoice(1)+"@"+t.answer(`SELECT ts FROM @_discards`), "--discards-repeated", repeated)
	restored.expectAnswer("150", stateTotal, end)
}

func TestRepeatedDiscardWithAWrongTimestampGivesNothingUpInAnAddedTable(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "misadded")
	const loads = `@_loads: {prefix: "@/load/"}`
	t.describe(loads)
	t.sync(0, "")
	restored := t.dumpInto("restored")
	t.describe(loads, onlyInvoices)
	t.sync(0, "")
	t.write(1, invoiceOf("150"))
	t.write(1, invoiceOf("1.005"))
	t.endPeriod()
	wrong, end := t.lab.now(t), t.endPeriod()
	t.write(1, invoiceOf("120"))
	t.discardUnkept("--discard", t.invoice(1))
	t.expectAnswer("150", stateTotal, end)
	repeated := t.answer(`SELECT progress->>'discarded' FROM @_progress`)
	restored.sync(1, "no such version", "--discard", t.invoice(1)+"@"+wrong.String(), "--discards-repeated", repeated)
	restored.sync(0, "", "--discard", t.invoice(1)+"@"+t.answer(`SELECT ts FROM @_discards`), "--discards-repeated", repeated)
	restored.expectAnswer("150", stateTotal, end)
}

func TestRepeatedDiscardHoldsWhateverTheKeyHasNow(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "relapsed")
	t.begin()
	restored := t.dumpInto("restored")
	t.write(1, invoiceOf("1.005"), 2, invoiceOf("20.005"))
	end := t.endPeriod()
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"))
	t.sync(0, "discarding", "--discard", t.invoice(1), "--discard", t.invoice(2))
	t.expectAnswer("100", stateTotal, end)
	t.widen()
	t.write(1, invoiceOf("1.005"), 2, invoiceOf("0.12345"))
	restored.sync(0, "", "--dead-letter")
	restored.sync(0, "")
	restored.expectAnswer("100", stateTotal, end)
	restored.expectAnswer("1", `SELECT count(*) FROM @_dead_letters`)
}

func TestLogNamesExactlyTheDiscardsThatWereStored(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "logged")
	expectLines := func(want, code int, flags ...string) {
		t.Helper()
		s := t.start(append(flags, "--until", t.lab.now(t).String())...)
		if s.expectExit(t, code, ""); strings.Count(s.output(), `"discarding a refused change" key=`+t.invoice(1)) != want {
			t.Errorf("the log should name %d discards: %s", want, s.output())
		}
	}
	t.begin()
	t.write(1, invoiceOf("1.005"), 2, invoiceOf("20.005"))
	t.write(1, invoiceOf("1"))
	expectLines(0, 1, "--discard", t.invoice(1))
	expectLines(1, 0, "--discard", t.invoice(1), "--dead-letter")
	expectLines(0, 0)
}

// The table is added at a checkpoint that is the very timestamp of the row's last change.
func TestDiscardOfARowIsRepeatedThoughAChangeHasItsTimestamp(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "coincident")
	const loads = `@_loads: {prefix: "@/load/"}`
	t.describe(loads)
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	restored := t.dumpInto("restored")
	put := t.lab.rangefeed(t, "kv", "put", "--control", t.lab.ControlAddrs()[0], t.invoice(1), invoiceOf("1.005"))
	put.expectExit(t, 0, "")
	added := regexp.MustCompile(`\d{18,}`).FindString(put.output())
	t.start("--until", added).expectExit(t, 0, "")
	t.describe(loads, onlyInvoices)
	t.endPeriod()
	end := t.endPeriod()
	t.write(1, invoiceOf("20"))
	t.sync(0, "ts="+added+" row=true", "--discard", t.invoice(1))
	t.expectAnswer("null", stateTotal, end)
	restored.sync(0, "")
	restored.expectAnswer("null", stateTotal, end)
}

// The restored sink is first run with the backup's file, so it takes the table on later than the lost one did.
func TestRepeatedDiscardOfAChangeTakesNoRowOutOfALaterSnapshot(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "belated")
	const loads = `@_loads: {prefix: "@/load/"}`
	t.describe(loads)
	t.sync(0, "")
	restored := t.dumpInto("restored")
	t.describe(loads, onlyInvoices)
	t.begin()
	t.write(1, invoiceOf("1.005"))
	between := t.lab.now(t).String()
	t.write(1, invoiceOf("120"))
	t.sync(0, "discarding", "--discard", t.invoice(1))
	version := t.invoice(1) + "@" + t.answer(`SELECT ts FROM @_discards`)
	t.describe(loads)
	restored.start("--until", between).expectExit(t, 1, "which this file lacks")
	restored.passForAnother()
	restored.start("--until", between).expectExit(t, 0, "")
	t.describe(loads, onlyInvoices)
	restored.sync(1, "restore the backup again")
	restored.sync(0, "discarding", "--discard-row", version)
}

// The restore of the older backup gives up the row's version as a change, and its log then has that line too.
func TestOrdersFromTheLogOfAnEarlierRestoreAreAccepted(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "twice")
	const loads = `@_loads: {prefix: "@/load/"}`
	t.describe(loads)
	t.sync(0, "")
	older := t.dumpInto("older")
	t.write(1, invoiceOf("1.005"))
	t.sync(0, "")
	newer, unaided := t.dumpInto("newer"), t.dumpInto("unaided")
	t.sync(0, "")
	t.describe(loads, onlyInvoices)
	t.endPeriod()
	end := t.endPeriod()
	t.write(1, invoiceOf("20"))
	t.sync(0, "row=true", "--discard", t.invoice(1))
	t.describe(loads, strings.Replace(onlyInvoices, "12,2", "13,3", 1))
	const version, repeated = `SELECT convert_from(key, 'UTF8') || chr(64) || ts FROM @_discards`, `SELECT progress->>'discarded' FROM @_progress`
	older.sync(0, "row=false", "--discard-row", t.answer(version), "--discards-repeated", t.answer(repeated))
	newer.sync(0, "", "--discard-row", t.answer(version), "--discard", older.answer(version), "--discards-repeated", older.answer(repeated))
	newer.expectAnswer("null", stateTotal, end)
	unaided.sync(0, "")
	unaided.expectAnswer("null", stateTotal, end)
}

func TestRowThatIsLeftOutOfAResendIsNoDiscardToRepeat(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "omitted")
	t.begin()
	restored := t.dumpInto("restored")
	t.write(1, invoiceOf("5000"))
	end := t.closeOne()
	t.exec(t, `ALTER TABLE omitted_invoices ADD CHECK (amount < 1000) NOT VALID`)
	t.sync(1, "cannot be sent again", "--resend", t.invoices)
	t.write(1, invoiceOf("500"))
	s := t.start("--discard", t.invoice(1), "--until", t.lab.now(t).String())
	if s.expectExit(t, 0, "leaving a refused row out"); strings.Contains(s.output(), "discarding") {
		t.Errorf("the log names a version that has counted: %s", s.output())
	}
	t.expectAnswer("0", `SELECT max(ts) FROM @_discards`)
	restored.sync(0, "")
	restored.expectAnswer("5000", stateTotal, end)
}

// After the restore, one discarded row comes as a row of an earlier snapshot, and the other as two changes.
func TestRestoredDatabaseDoesNotBillTheDiscardedRowsOfAnAddedTable(test *testing.T) {
	test.Parallel()
	for name, kept := range map[string]bool{"by the cluster": true, "by the user": false} {
		test.Run(name, func(test *testing.T) {
			test.Parallel()
			t := newLedger(test, startLab(test), startPostgres(test), "added")
			const loads = `@_loads: {prefix: "@/load/"}`
			t.describe(loads)
			t.write(1, invoiceOf("1.005"))
			t.sync(0, "")
			restored := t.dumpInto("restored")
			t.write(2, invoiceOf("7"))
			t.write(2, invoiceOf("20.005"))
			added := t.sync(0, "")
			t.describe(loads, onlyInvoices)
			t.sync(0, "", "--dead-letter")
			t.endPeriod()
			end := t.endPeriod()
			t.write(1, invoiceOf("1"), 2, invoiceOf("20"))
			if orders := []string{"--discard", t.invoice(1), "--discard", t.invoice(2)}; kept {
				t.sync(0, "row=true", orders...)
			} else {
				t.discardUnkept(orders...)
			}
			t.expectAnswer("null", stateTotal, end)
			t.describe(loads, strings.Replace(onlyInvoices, "12,2", "13,3", 1))
			repeatAs := func(flag string) []string {
				return []string{flag, t.invoice(1) + "@" + added.String(), flag, t.invoice(2) + "@" + added.String(), t.wordFlag()}
			}
			if kept {
				restored.sync(0, "")
			} else {
				restored.sync(1, "make it --discard-row", repeatAs("--discard")...)
				restored.sync(0, "", repeatAs("--discard-row")...)
			}
			restored.expectAnswer("null", stateTotal, end)
			restored.expectAnswer("21", `SELECT trim_scale(sum(amount)) FROM @_invoices`)
		})
	}
}

func TestSinkFromZeroHoldsThePeriodOfItsFirstChange(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "zero")
	reached := t.sync(0, "", "--from", "0")
	hold, err := t.lab.feed.Consumer(t.Context(), "zero.periods")
	if must(t, err); hold.TS != client.LastBefore(reached.Time().Truncate(time.Second)) {
		t.Errorf("the sink is at %s, and the period's hold at %s", reached, hold.TS)
	}
}

// The period began long before any hold could, so a hold of its start would have lapsed. The horizon is forced to where the retention would take it.
func TestSinkFromZeroAuditsALongPeriodBeforeItsFirstChange(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "lengthy")
	runToNow := func() client.Timestamp {
		now := t.lab.now(t)
		t.startWithoutHistory("--history", "--period", "87600h", "--from", "0", "--until", now.String()).expectExit(t, 0, "")
		return now
	}
	t.lab.forceHorizonTo(t, runToNow())
	t.write(1, invoiceOf("100"))
	runToNow()
}

func TestPeriodsThatWereClosedWithoutCountsGetThem(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "uncounted")
	t.begin()
	t.write(2, invoiceOf("20"))
	t.write(2, invoiceOf("3"))
	t.closeOne()
	end := t.lastChangesPeriodEnd()
	const forget = `DELETE FROM uncounted_state_sums WHERE name LIKE '%.changes'`
	t.exec(t, forget)
	t.sync(0, "")
	t.tamper(t, `DELETE FROM uncounted_invoices_changes WHERE amount = 20`)
	var count int
	err := t.conn.QueryRow(t.Context(), `SELECT count(*) FROM uncounted_closed_periods, uncounted_invoices_in_period(period_end) WHERE period_end <= $1`, end).Scan(&count)
	if err == nil || !strings.Contains(err.Error(), "does not have the changes") {
		t.Errorf("the bills have %d of 2 changes, with %v", count, err)
	}
	t.exec(t, forget)
	t.sync(1, "prune it")
	t.exec(t, `DELETE FROM uncounted_closed_periods WHERE period_end < (SELECT max(period_end) FROM uncounted_closed_periods)`)
	t.sync(0, "")
}

func TestValueThatATrustedSessionAltersStopsASinkWithoutHistory(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "trusting")
	t.write(1, invoiceOf("100"))
	t.startWithoutHistory("--until", t.lab.now(t).String()).expectExit(t, 0, "")
	t.tamper(t, `UPDATE trusting_invoices SET value = '{"amount": 7}', amount = 7`)
	t.startWithoutHistory("--until", t.lab.now(t).String()).expectExit(t, 1, "")
}

func TestResendMendsAnAlteredRowWhoseKeyHasALetter(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "unmended")
	succeeds := func(flags ...string) bool {
		s := t.startWithoutHistory(append(flags, "--dead-letter", "--until", t.lab.now(t).String())...)
		<-s.exited
		return s.cmd.ProcessState.Success()
	}
	for _, amount := range []string{"100", "1.005"} {
		if t.write(1, invoiceOf(amount)); !succeeds() {
			t.Fatalf("the sink has stopped at %s", amount)
		}
	}
	t.tamper(t, `UPDATE unmended_invoices SET value = '`+invoiceOf("7")+`', amount = 7`)
	if succeeds("--resend", t.invoices) && succeeds() {
		t.expectAnswer("0", `SELECT count(*) FROM @_invoices WHERE amount = 7`)
	}
}

func TestResendVouchesForTheRowsThatItCannotSend(test *testing.T) {
	test.Parallel()
	l, p := startLab(test), startPostgres(test)
	for name, kind := range map[string][]string{"unsent": nil, "unbooked": {"--history", "--period", "0"}} {
		test.Run(name, func(test *testing.T) {
			test.Parallel()
			t := newLedger(test, l, p, name)
			sync := func(code int, saying string, flags ...string) {
				t.Helper()
				t.startWithoutHistory(slices.Concat(kind, flags, []string{"--dead-letter", "--until", l.now(t).String()})...).expectExit(t, code, saying)
			}
			alter := func(id int, to string) {
				t.tamper(t, fmt.Sprintf(`UPDATE %s SET %s WHERE id = %d`, t.invoices, to, id))
			}
			both := func(amount string) string { return `value = '` + invoiceOf(amount) + `', amount = ` + amount }
			resend := []string{"--resend", t.invoices}
			t.write(1, invoiceOf("100"), 2, invoiceOf("20"))
			sync(0, "")
			t.write(1, invoiceOf("1.005"))
			sync(0, "")
			alter(2, both("7"))
			sync(0, "", resend...)
			for _, alteration := range []string{both("7"), "amount = 7"} {
				alter(1, alteration)
				sync(1, "cannot mend", resend...)
				sync(1, "cannot mend")
				alter(1, both("100"))
				sync(0, "", resend...)
			}
			t.expect("amount", 1, "100.00", 2, "20.00")
			alter(1, both("7"))
			sync(1, "or delete them", resend...)
			t.tamper(t, `DELETE FROM `+t.invoices+` WHERE id = 1`)
			sync(0, "", resend...)
			t.write(1, invoiceOf("3"))
			sync(0, "")
			t.expect("amount", 1, "3.00", 2, "20.00")
		})
	}
}

// The horizon is forced where the hold would have lapsed, so that a slow machine cannot make the sink's own lapse.
func TestPeriodThatIsLongerThanTheHoldIsClosed(test *testing.T) {
	test.Parallel()
	const period = 4 * time.Second
	l := startLabOf(test, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--max-hold", "3s"}}})
	t := newLedger(test, l, startPostgres(test), "weekly")
	syncTo := func(at time.Time) {
		t.startWithoutHistory("--history", "--period", period.String(), "--until", client.LastBefore(at).String()).expectExit(t, 0, "")
	}
	t.write(1, invoiceOf("100"))
	start := l.now(t).Time().Truncate(period).Add(period)
	syncTo(start)
	t.write(1, invoiceOf("120"))
	t.write(2, invoiceOf("3"))
	written := l.now(t).Time()
	if written.Truncate(period).After(start) {
		start = written.Truncate(period)
	}
	end := start.Add(period)
	through := start.Add(period / 2)
	syncTo(through)
	hold, err := l.feed.Consumer(t.Context(), "weekly.periods")
	if must(t, err); hold.TS <= client.LastBefore(start) {
		t.Fatalf("the sink is at %s, and the period's hold is at %s", client.LastBefore(through), hold.TS)
	}
	l.forceHorizonTo(t, hold.TS)
	t.write(3, invoiceOf("4000"))
	syncTo(end)
	t.expectAnswer("1", `SELECT count(*) FROM @_closed_periods WHERE period_end = $1`, end)
	t.expectAnswer("0", `SELECT count(*) FROM @_state_sums WHERE name = '.audit'`)
}

func TestResendThatCanNeverFinishLeavesClosedStates(test *testing.T) {
	test.Parallel()
	l, p := startLab(test), startPostgres(test)
	interrupted := func(name, damage string) (billingTrial, time.Time) {
		t := newLedger(test, l, p, name)
		t.write(1, invoiceOf("100"))
		end := t.closeOne()
		t.expectAnswer("100", stateTotal, end)
		t.exec(t, t.named(damage))
		gate := t.connect(t)
		_, err := gate.Exec(t.Context(), t.named(`BEGIN; LOCK @_invoices IN SHARE MODE`))
		must(t, err)
		s := t.start("--resend", t.invoices)
		t.waitsForALock(t.invoices)
		s.kill()
		must(t, gate.Close(t.Context()))
		return t, end
	}
	t, end := interrupted("lapsed", `SELECT`)
	emptied, emptiedEnd := interrupted("emptied", `TRUNCATE @_invoices`)
	l.forceHorizon(t)
	t.sync(3, "")
	t.expectAnswer("100", stateTotal, end)
	emptied.sync(3, "")
	emptied.expectNoState(emptiedEnd, "does not have all that the sink wrote")
}

func TestResendThatCanNeverFinishLeavesTheStatesOfATableWithALetter(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "lettered")
	t.write(1, invoiceOf("100"))
	end := t.closeOne()
	t.write(2, invoiceOf("0.125"))
	t.sync(0, "", "--dead-letter")
	t.expectAnswer("100", stateTotal, end)
	gate := t.connect(t)
	_, err := gate.Exec(t.Context(), t.named(`BEGIN; LOCK @_invoices IN SHARE MODE`))
	must(t, err)
	s := t.start("--dead-letter", "--resend", t.invoices)
	t.waitsForALock(t.invoices)
	s.kill()
	must(t, gate.Close(t.Context()))
	t.lab.forceHorizon(t)
	t.sync(3, "", "--dead-letter")
	t.expectAnswer("100", stateTotal, end)
}

func TestLetterBreaksNoDeferredConstraint(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "deferred")
	const lines = `deferred_lines: {prefix: deferred/line/, columns: {invoice: text}}`
	t.addTable(lines)
	t.sync(0, "")
	t.exec(t, `ALTER TABLE deferred_lines ADD FOREIGN KEY (invoice) REFERENCES deferred_invoices DEFERRABLE`)
	t.sync(1, "drop it, or leave that flag out", "--dead-letter")
	t.sync(0, "")
	t.exec(t, `ALTER TABLE deferred_lines DROP CONSTRAINT deferred_lines_invoice_fkey`)
	must(t, t.lab.commit(t.Context(), map[string]string{t.invoice(1): invoiceOf("12.505"), "deferred/line/1": `{"invoice":"` + t.invoice(1) + `"}`}))
	t.sync(0, "", "--dead-letter")

	// Half of a swap breaks a constraint that the store has kept.
	t.write(2, `{"carrier":"a"}`, 3, `{"carrier":"b"}`)
	t.sync(0, "")
	t.exec(t, `ALTER TABLE deferred_invoices ADD UNIQUE (carrier) DEFERRABLE`)
	t.write(2, `{"carrier":"b"}`, 3, `{"carrier":"a","amount":0.125}`)
	t.sync(1, "the tables lack 2 dead letters", "--dead-letter")
	t.widen()
	t.addTable(lines)
	t.sync(0, "")
}

func TestPublishedHistoryTakesANewColumn(test *testing.T) {
	test.Parallel()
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
	s.expectExit(t, 1, "REPLICA IDENTITY USING INDEX")
	t.exec(t, `CREATE UNIQUE INDEX versions ON published_invoices_changes (ts, key); ALTER TABLE published_invoices_changes REPLICA IDENTITY USING INDEX versions`)
	t.sync(0, "")
}

func TestProgressWithAFieldOfALaterBuildIsTakenOver(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "later")
	t.sync(0, "")
	t.exec(t, `UPDATE later_progress SET progress = progress || '{"later": 1}'`)
	s := t.start("--until", t.lab.now(t).String())
	for ; s.running(); time.Sleep(50 * time.Millisecond) {
		if strings.Count(s.output(), "the progress row has changed") > 3 {
			t.Fatal("the sink neither goes on nor exits")
		}
	}
	s.expectExit(t, 0, "")
}

func TestPausedPartitionStoresNothingOfALostHistoryInPostgres(t *testing.T) {
	t.Parallel()
	const name = "late"
	p := startPostgres(t)
	locker, watcher := p.connect(t), p.connect(t)
	var locked sync.Once
	late := pauseBeforeCommit(t, p, name, func(gate func(sink.Progress)) sink.Destination {
		// A lock on its progress holds the partition up once it has made its last check.
		return gatedDestination{p.destination(t, name), func(next sink.Progress) {
			if next.Checkpoint == next.Start {
				return
			}
			locked.Do(func() {
				_, _ = locker.Exec(t.Context(), `BEGIN; SELECT FROM late_progress WHERE partition = 0 FOR UPDATE`)
				go func() {
					for waits := false; !waits && t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
						_ = watcher.QueryRow(t.Context(), `SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND locktype = 'transactionid')`).Scan(&waits)
					}
					gate(next)
					_, _ = locker.Exec(t.Context(), `ROLLBACK`)
				}()
			})
		}}
	})
	// Nothing of the lost history was stored, so neither has a reason to stop.
	must(t, late.run(1, late.now(t), p.destination(t, name)), late.resume())
	sameRows(t, p.read(t, name).rows, nil)
}

func TestTriggerAltersNoOtherRowOfTheSinks(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "nested")
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	t.exec(t, `ALTER TABLE nested_invoices ADD mine integer`)
	for id, trigger := range map[int]string{
		2: `TRIGGER mine AFTER INSERT ON nested_invoices`,
		3: `CONSTRAINT TRIGGER mine AFTER INSERT ON nested_invoices DEFERRABLE INITIALLY DEFERRED`,
	} {
		setting := func(column string) string {
			return `CREATE OR REPLACE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS
				$$ BEGIN UPDATE nested_invoices SET ` + column + ` = 7 WHERE key = 'nested/invoice/1'; RETURN NULL; END $$;`
		}
		t.exec(t, setting("amount")+`DROP TRIGGER IF EXISTS mine ON nested_invoices; CREATE `+trigger+` FOR EACH ROW EXECUTE FUNCTION meddle()`)
		t.write(id, invoiceOf("20"))
		t.sync(1, "only its Rangefeed sink may change this row")
		t.exec(t, setting("mine"))
		t.sync(0, "")
	}
	t.expectAnswer("140", `SELECT trim_scale(sum(amount)) FROM @_invoices`)
}
