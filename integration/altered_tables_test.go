//go:build integration

package integration

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

// TestAlteredTables has the ways in which somebody may take from PostgreSQL what the sink has written.
func TestAlteredTables(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	run := func(title, name string, story func(billingTrial)) {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			story(newLedger(t, l, p, name))
		})
	}
	run("EmptiedTableIsNoticedThoughItsLastRowWasCancelled", "cancelled", emptiedAfterACancellation)
	run("DeleteUnderARunningSinkStopsIt", "deleted", deletedUnderARunningSink)
	run("SinkThatWasStartedWithResendStillNoticesAnEmptiedTable", "resent", emptiedAfterAResend)
	run("ResendThatLeavesALetterOutGivesNoShortState", "lettered", resendAroundALetter)
	run("ResendIntoATableThatWasSetBackGivesNoWrongState", "setback", resendIntoAnOldTable)
	run("StatesAreErrorsWhileTheBooksDoNotBalance", "unbalanced", statesOfUnbalancedBooks)
	run("ResendThatIsSlowToBeginIsNotEndedByAClose", "slow", slowResend)
	run("HistoryThatLacksOrRepeatsChangesGivesNoAnswer", "overpruned", historyAlteredAfterItsClose)
	run("OldSnapshotReadsAWidenedTable", "plain", oldSnapshotOfAWidenedTable)
	run("OldSnapshotIsRefusedANewColumn", "unfilled", oldSnapshotOfANewColumn)
	run("OldSnapshotIsRefusedANewColumnOfAPartition", "parted", oldSnapshotOfAPartition)
	run("ReaderCannotBorrowTheSinksRightsThroughItsTrigger", "borrowed", borrowedTrigger)
	run("TransactionThatAddsAColumnOfItsOwnMayFillIt", "noted", ownColumnInASubtransaction)
	run("RowThatIsAlteredByHandChangesNoAnswer", "hand", alteredByHand)
	run("ResendMendsARowWhoseLastChangeIsGone", "gone", lastChangeIsGone)
	run("ResendExcusesOnlyTimestampsAndOnlyOnce", "excused", resendExcusesLittle)
}

func newLedger(t *testing.T, l *lab, p postgresSystem, name string) billingTrial {
	trial := billingTrial{newMirrorTrial(t, l, p, name), p, p.connect(t)}
	trial.declare("carrier: text", "amount: decimal(12,2)")
	return trial
}

// closeOne returns the end of a period that has begun after the sink did, and is closed.
func (t billingTrial) closeOne() time.Time {
	t.sync(0, "")
	t.endPeriod()
	end := t.endPeriod()
	t.sync(0, "")
	return end
}

func (t billingTrial) expectNoState(end time.Time, saying string) {
	t.Helper()
	_, state := documentedQueries(t, t.sink, t.invoices, end)
	if _, err := t.conn.Exec(t.Context(), state); err == nil {
		t.Fatalf("the state is %v, and no error", pairs(t, t.conn, state))
	} else if !strings.Contains(err.Error(), saying) {
		t.Fatalf("the state gave %v, want %q", err, saying)
	}
}

func (t billingTrial) startWithoutHistory(flags ...string) *process {
	return t.lab.rangefeed(t, append([]string{"sink", "postgres", "--url", t.URL, "--name", t.sink, "--tables", t.file, "--capture", t.lab.CaptureAddrs()[0]}, flags...)...)
}

// expectStop is expectExit, but does not wait long for a sink that goes on committing.
func (t billingTrial) expectStop(s *process, saying string) {
	t.Helper()
	past := t.lab.now(t).Add(3 * time.Second)
	for s.running() {
		var passed bool
		must(t, t.conn.QueryRow(t.Context(), `SELECT min(checkpoint) > `+past.String()+` FROM `+t.sink+`_progress`).Scan(&passed))
		if passed {
			t.Fatal("the sink goes on")
		}
		time.Sleep(20 * time.Millisecond)
	}
	s.expectExit(t, 1, saying)
}

func emptiedAfterACancellation(t billingTrial) {
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"))
	t.sync(0, "")
	t.write(3, invoiceOf("300"))
	t.write(1, "", 3, "")
	end := t.closeOne()
	t.exec(t, `TRUNCATE cancelled_invoices`)
	t.expectNoState(end, lacksMarks)
	t.sync(1, "--resend TABLE mends")
	t.sync(0, "", "--resend", t.invoices)
	t.expectExact(end)
}

// A large DELETE takes long, and spares the rows that the sink writes meanwhile.
func deletedUnderARunningSink(t billingTrial) {
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"))
	t.startWithoutHistory("--until", t.lab.now(t).String()).expectExit(t, 0, "")
	s := t.startWithoutHistory()
	slow := t.connect(t)
	_, err := slow.Exec(t.Context(), `SET rangefeed.writing = on; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM deleted_invoices`)
	must(t, err)
	t.write(3, invoiceOf("300"))
	t.lab.waitForAck(t, t.sink, t.lab.now(t), s)
	_, err = slow.Exec(t.Context(), `DELETE FROM deleted_invoices; COMMIT`)
	must(t, err)
	t.write(4, invoiceOf("4000"))
	t.expectStop(s, "--resend TABLE mends")
	t.startWithoutHistory("--resend", t.invoices, "--until", t.lab.now(t).String()).expectExit(t, 0, "")
	t.expect("amount", 1, "1.00", 2, "20.00", 3, "300.00", 4, "4000.00")
}

func emptiedAfterAResend(t billingTrial) {
	t.write(1, invoiceOf("1"))
	t.startWithoutHistory("--until", t.lab.now(t).String()).expectExit(t, 0, "")
	s := t.startWithoutHistory("--resend", t.invoices)
	t.lab.waitForAck(t, t.sink, t.lab.now(t), s)
	t.exec(t, `TRUNCATE resent_invoices`)
	t.write(2, invoiceOf("20"))
	t.expectStop(s, "--resend TABLE mends")
}

// The store has only the letter's version of the key, and the closed periods had the one before.
func resendAroundALetter(t billingTrial) {
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"))
	end := t.closeOne()
	t.write(2, invoiceOf("20.005"))
	t.sync(0, "", "--dead-letter")
	t.exec(t, `CREATE TABLE lettered_saved AS TABLE lettered_invoices; TRUNCATE lettered_invoices`)
	t.sync(0, "", "--resend", t.invoices)
	t.expectNoState(end, unbalanced)

	t.tamper(t, `INSERT INTO lettered_invoices TABLE lettered_saved ON CONFLICT DO NOTHING`)
	t.declare("carrier: text", "amount: decimal(13,3)")
	t.expectExact(end, t.closeOne())
}

// To its marks such a table only lacks a row, but it also has one that has been deleted since.
func resendIntoAnOldTable(t billingTrial) {
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"))
	t.sync(0, "")
	t.exec(t, `CREATE TABLE setback_saved AS TABLE setback_invoices`)
	t.write(2, "", 3, invoiceOf("300"))
	t.write(3, "", 4, invoiceOf("4000"))
	end := t.closeOne()
	t.tamper(t, `TRUNCATE setback_invoices; INSERT INTO setback_invoices TABLE setback_saved`)
	t.expectNoState(end, lacksMarks)
	t.start("--resend", t.invoices, "--until", "0").expectMended(t)
	t.expectNoState(end, unbalanced)

	t.exec(t, `TRUNCATE setback_invoices`)
	t.endPeriod()
	t.sync(0, "", "--resend", t.invoices)
	t.expectExact(end)
}

const unbalanced = "until a close has found"

func statesOfUnbalancedBooks(t billingTrial) {
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"), 3, invoiceOf("300"))
	end := t.closeOne()
	t.tamper(t, `DELETE FROM unbalanced_invoices WHERE id = 2`)
	t.endPeriod()
	t.sync(1, "do not add up")
	t.expectNoState(end, unbalanced)
	t.sync(0, "", "--resend", t.invoices)
	t.expectExact(end)
}

func slowResend(t billingTrial) {
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"), 3, invoiceOf("300"))
	end := t.closeOne()
	t.tamper(t, `DELETE FROM slow_invoices WHERE id = 2`)
	t.endPeriod()
	t.sync(1, "do not add up")
	delay := t.connect(t)
	_, err := delay.Exec(t.Context(), `BEGIN; SELECT FROM slow_invoices FOR UPDATE`)
	must(t, err)
	s := t.start("--resend", t.invoices, "--until", t.lab.now(t).String())
	t.waitsForALock(`FROM "slow_invoices" r`)
	time.Sleep(2 * time.Second) // A close is tried every second.
	must(t, delay.Close(t.Context()))
	s.expectExit(t, 0, "")
	t.expectExact(end)
}

func historyAlteredAfterItsClose(t billingTrial) {
	t.write(1, invoiceOf("1"))
	before := t.closeOne()
	t.write(1, invoiceOf("20"))
	end := t.lastChangesPeriodEnd()
	t.write(2, invoiceOf("300"))
	t.closeOne()
	t.exec(t, `CREATE TABLE overpruned_saved AS SELECT * FROM overpruned_invoices_changes WHERE id = 1`)
	bill, _ := documentedQueries(t, t.sink, t.invoices, end)
	for _, alteration := range []string{`DELETE FROM %s WHERE id = 1`, `INSERT INTO %s TABLE overpruned_saved`} {
		t.tamper(t, fmt.Sprintf(alteration, "overpruned_invoices_changes"))
		const saying = "the changes that its periods were closed with"
		if _, err := t.conn.Exec(t.Context(), bill); err == nil || !strings.Contains(err.Error(), saying) {
			t.Fatalf("after %s, the bill gave %v", alteration, err)
		}
		t.expectNoState(before, saying)
		t.tamper(t, `DELETE FROM overpruned_invoices_changes WHERE id = 1; INSERT INTO overpruned_invoices_changes TABLE overpruned_saved`)
		t.expectExact(before, end)
	}
}

// lastChangesPeriodEnd waits for the end of the period of the last change of an invoice, and returns it.
func (t billingTrial) lastChangesPeriodEnd() (end time.Time) {
	t.endPeriod()
	t.sync(0, "")
	must(t, t.conn.QueryRow(t.Context(), `SELECT date_trunc('second', max(committed_at)) + '1s' FROM `+t.invoices+`_changes`).Scan(&end))
	return end
}

func (t billingTrial) oldSnapshot(setUp string) *pgx.Conn {
	conn := t.connect(t)
	_, err := conn.Exec(t.Context(), setUp)
	must(t, err)
	_, err = conn.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	must(t, err)
	return conn
}

// COPY, which is how pg_dump reads, runs no plan. So only a table that is not rewritten is right for it.
func oldSnapshotOfAWidenedTable(t billingTrial) {
	t.declare("carrier: text", "amount: decimal(12,2)", "n: bigint")
	t.sync(0, "")
	t.write(1, invoiceOf("100"))
	end := t.closeOne()
	for _, step := range []struct{ wider, was, is string }{{"decimal(13,2)", "100.00", "100.00"}, {"decimal(14,3)", "100.00", "100.000"}, {"decimal(15,4)", "100.000", "100.0000"}} {
		old := t.oldSnapshot("")
		t.declare("carrier: text", "amount: "+step.wider, "n: bigint")
		t.sync(0, "")
		for _, table := range []string{"plain_invoices", "plain_invoices_changes"} {
			sameRows(t, pairs(t, old, `SELECT count(*), sum(amount) FROM `+table), map[string]string{"1": step.was})
			sameRows(t, pairs(t, t.conn, `SELECT count(*), sum(amount) FROM `+table), map[string]string{"1": step.is})
			var dump strings.Builder
			if _, err := old.PgConn().CopyTo(t.Context(), &dump, `COPY `+table+` (amount) TO STDOUT`); err != nil || dump.String() != step.was+"\n" {
				t.Fatalf("a dump of %s has %q, with %v", table, dump.String(), err)
			}
		}
		must(t, old.Close(t.Context()))
	}
	t.declare("carrier: text", "amount: decimal(15,4)", "n: decimal(21,2)")
	t.sync(1, "--drop plain_invoices.n")
	t.declare("carrier: text", "amount: decimal(15,4)", "n: bigint") // The refusal has changed nothing.
	t.sync(0, "")
	t.declare("carrier: text", "amount: decimal(15,4)", "exact: decimal(21,2) from value.n")
	t.sync(0, "", "--drop", "plain_invoices.n")
	t.expectExact(end, t.closeOne())
}

func oldSnapshotOfANewColumn(t billingTrial) {
	t.sync(0, "")
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	t.exec(t, `CREATE ROLE unfilled_reader; GRANT SELECT ON unfilled_invoices TO unfilled_reader; ANALYZE unfilled_invoices`)
	readers := map[*pgx.Conn]string{
		t.oldSnapshot(""): `COPY (SELECT net FROM unfilled_invoices) TO STDOUT`,
		t.oldSnapshot(""): `SELECT sum(net) FROM unfilled_invoices_changes`,
		t.oldSnapshot(`SET ROLE unfilled_reader; SELECT FROM unfilled_invoices`):                    `SELECT sum(net) FROM unfilled_invoices`,
		t.oldSnapshot(`PREPARE whole AS SELECT to_json(i) FROM unfilled_invoices i; EXECUTE whole`): `EXECUTE whole`,
		t.oldSnapshot(`SET ROLE unfilled_reader`):                                                   `COPY (TABLE unfilled_invoices) TO STDOUT`,
		t.oldSnapshot(""): `TABLE unfilled_invoices_changes`,
	}
	s := t.startAdding("net: decimal(12,2) from value.amount")
	for conn, query := range readers {
		t.expectRefusal(conn, query)
		_, err := conn.Exec(t.Context(), `ROLLBACK`)
		must(t, err)
	}
	s.expectExit(t, 0, "")
	for conn, query := range readers {
		_, err := conn.Exec(t.Context(), query)
		must(t, err)
	}
}

// The history is the user's own table, with partitions on two levels. A query that names one is planned without its parent's statistics.
func oldSnapshotOfAPartition(t billingTrial) {
	t.exec(t, `CREATE TABLE parted_invoices_changes (ts bigint, committed_at timestamptz, op text, key text, value json, before jsonb, before_ts bigint, replayed boolean) PARTITION BY RANGE (ts);
		CREATE TABLE parted_year PARTITION OF parted_invoices_changes DEFAULT PARTITION BY RANGE (ts);
		CREATE TABLE parted_month_with_a_name_that_leaves_no_room_for_any_suffix_123 PARTITION OF parted_year DEFAULT`)
	t.sync(0, "")
	t.write(1, invoiceOf("100"))
	end := t.closeOne()
	old := t.oldSnapshot("")
	s := t.startAdding("net: decimal(12,2) from value.amount")
	levels := []string{"parted_invoices_changes", "parted_year", "parted_month_with_a_name_that_leaves_no_room_for_any_suffix_123"}
	for _, table := range levels {
		t.expectRefusal(old, `SELECT count(*), sum(net) FROM `+table)
		t.expectRefusal(old, `SELECT * FROM `+table)
		t.expectRefusal(old, `COPY `+levels[2]+` (net) TO STDOUT`)
	}
	must(t, old.Close(t.Context()))
	s.expectExit(t, 0, "")
	for _, table := range levels {
		sameRows(t, pairs(t, t.conn, `SELECT count(*), sum(net) FROM `+table), map[string]string{"1": "100.00"})
	}
	t.expectExact(end, t.closeOne())
}

// The block's UPDATE is planned under the snapshot of its start, which lacks the column. A transaction that has written gets no other excuse.
func ownColumnInASubtransaction(t billingTrial) {
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	old := t.oldSnapshot("")
	t.exec(t, `DO $$ BEGIN
		BEGIN ALTER TABLE noted_invoices ADD note text; EXCEPTION WHEN duplicate_column THEN NULL; END;
		UPDATE noted_invoices SET note = 'paid';
	END $$`)
	if _, err := old.Exec(t.Context(), `LOCK noted_invoices; SELECT pg_current_xact_id(); SELECT note FROM noted_invoices`); err == nil || !strings.Contains(err.Error(), "40001") {
		t.Errorf("an old snapshot gave %v, and no serialization failure", err)
	}
}

// Any role may put the trigger's function on a temporary table, and give it a query of its own.
func borrowedTrigger(t billingTrial) {
	t.closeOne()
	t.write(1, invoiceOf("100"))
	end := t.lastChangesPeriodEnd()
	t.exec(t, `CREATE ROLE borrowed_reader`)
	_, err := t.connect(t).Exec(t.Context(), `SET ROLE borrowed_reader; SET rangefeed.writing = on;
		CREATE TEMP TABLE bait AS SELECT 1 AS n;
		CREATE TRIGGER bait AFTER UPDATE ON bait FOR EACH ROW EXECUTE FUNCTION borrowed_refuse_change('UPDATE public.borrowed_invoices_changes SET amount = 1 RETURNING true');
		UPDATE bait SET n = 2`)
	if err == nil || !strings.Contains(err.Error(), "permission denied") {
		t.Errorf("a role without any rights altered the history, and got %v", err)
	}
	t.expectExact(end)
}

func alteredByHand(t billingTrial) {
	t.write(1, invoiceOf("100"), 2, invoiceOf("20"))
	before := t.closeOne()
	t.write(1, invoiceOf("300"))
	end := t.lastChangesPeriodEnd()
	t.write(2, invoiceOf("4000"))
	t.exec(t, `ALTER TABLE hand_invoices ADD note text, DISABLE TRIGGER ALL`) // The next start puts the trigger back.
	t.sync(0, "")
	for _, alteration := range []string{
		`UPDATE hand_invoices SET amount = 1`,
		`UPDATE hand_invoices SET ts = 1`,
		`DELETE FROM hand_invoices WHERE id = 1`,
		`INSERT INTO hand_invoices (key, value, ts, committed_at, id, amount) VALUES ('mine', '{}', 1, now(), 9, 9)`,
		`UPDATE hand_invoices_changes SET amount = 1`,
		`UPDATE hand_invoices_changes SET before_amount = 1`,
		`DELETE FROM hand_invoices_changes WHERE id = 2`,
		`INSERT INTO hand_invoices_changes TABLE hand_invoices_changes`,
		`UPDATE hand_closed_periods SET period_end = period_end + '1 day'`,
		`INSERT INTO hand_closed_periods VALUES ('hand', now(), now(), 0, 0, 0, '', 0)`,
	} {
		if _, err := t.conn.Exec(t.Context(), alteration); err == nil || !strings.Contains(err.Error(), "only its Rangefeed sink") {
			t.Errorf("%s gave %v", alteration, err)
		}
	}
	t.exec(t, `UPDATE hand_invoices SET note = 'paid'`)
	t.expectExact(before, end, t.closeOne())
}

// An earlier guide pruned every change of the periods that it gave up.
func lastChangeIsGone(t billingTrial) {
	t.sync(0, "")
	t.write(1, invoiceOf("100"))
	kept := t.closeOne()
	t.exec(t, guideQueries(t, t.sink, t.invoices, kept)[2]+`DELETE FROM gone_invoices_changes; TRUNCATE gone_invoices`)
	end := t.endPeriod()
	t.sync(0, "", "--resend", t.invoices)
	t.expectExact(kept, end)
	t.write(1, invoiceOf("20"))
	t.expectExact(t.lastChangesPeriodEnd(), t.closeOne())
}

func resendExcusesLittle(t billingTrial) {
	t.sync(0, "")
	t.write(1, invoiceOf("100"), 2, invoiceOf("20"))
	t.exec(t, guideQueries(t, t.sink, t.invoices, t.closeOne())[2]+`DELETE FROM excused_invoices_changes; TRUNCATE excused_invoices`)
	t.exec(t, `CREATE FUNCTION excused_rounding() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.amount = 0; RETURN NEW; END';
		CREATE TRIGGER mine BEFORE INSERT ON excused_invoices FOR EACH ROW EXECUTE FUNCTION excused_rounding()`)
	t.endPeriod()
	t.sync(1, "skipped or altered", "--resend", t.invoices)
	t.exec(t, `DROP TRIGGER mine ON excused_invoices`)
	t.start("--resend", t.invoices, "--until", "0").expectMended(t)
	t.tamper(t, `UPDATE excused_invoices SET amount = 0`)
	t.sync(1, "do not add up")
	end := t.endPeriod()
	t.sync(0, "", "--resend", t.invoices)
	t.expectExact(end)
	t.tamper(t, `UPDATE excused_invoices SET ts = ts + 1`)
	t.endPeriod()
	t.sync(1, "a timestamp")
}
