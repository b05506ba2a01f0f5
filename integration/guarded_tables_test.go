//go:build integration

package integration

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// TestClosedAnswersStay has the ways in which a partial restore, or a feature of the database, might change a closed answer or stop the closes.
func TestClosedAnswersStay(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	run := func(title, name string, story func(billingTrial)) {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			story(newLedger(t, l, p, name))
		})
	}
	run("ProgressThatIsOlderThanThePeriodsOrTheHistoryStopsTheSink", "behind", progressIsBehind)
	run("ProgressFromBeforeAReplayStopsTheSink", "rewound", progressFromBeforeAReplay)
	run("HistoryFromBeforeAReplayIsNotPassed", "unreplayed", historyFromBeforeAReplay)
	run("ColumnThatIsPutBackByHandIsFilledIn", "handmade", columnPutBackByHand)
	run("ColumnThatIsNarrowedUnderTheSinkRoundsNothing", "narrowed", columnNarrowedByHand)
	run("ReaderUnderRowSecurityGetsNoAnswer", "policed", readerUnderRowSecurity)
	run("InheritedHistoryIsRefused", "inherited", inheritedHistory)
	run("TriggerOfAPartitionIsPutBack", "parted", partitionsTriggerIsPutBack)
	run("OnlyTheOldestPeriodsCanBeDeleted", "newest", onlyOldestPeriodsGo)
	run("PruningSoonAfterATableWasAddedStopsNoClose", "soon", pruningAfterAnAddedTable)
	run("CopyThatIsPausedInACloseDoesNotHoldUpAnEdit", "asleep", pausedCloseAndAnEdit)
	run("LargeColumnsAreFilledInInPieces", "bulky", largeColumnsAreFilled)
	run("EscapeThatTheEncodingCannotHoldIsALetter", "ascii", escapeInASCII)
}

// amend closes a period in which the invoice of begin rises to 150, and returns its end.
func (t billingTrial) amend() time.Time {
	t.write(1, invoiceOf("150"))
	end := t.endPeriod()
	t.sync(0, "")
	return end
}

func progressIsBehind(t billingTrial) {
	t.begin()
	t.save("old", "progress")
	end := t.amend()
	t.putBack("old", "progress")
	t.expectNoAnswer(t.invoices, end, lacksMarks)
	t.sync(1, "has a period that ends after the checkpoint")
	t.exec(t, t.named(`TRUNCATE @_closed_periods`))
	t.sync(1, "above the checkpoint")
	t.expectAnswer("1", `SELECT count(*) FROM @_invoices_changes`)
}

// A replay does not move the checkpoint. The first letter is replayed before its period closes, and the second is discarded.
func progressFromBeforeAReplay(t billingTrial) {
	t.begin()
	t.exec(t, t.named(`ALTER TABLE @_invoices ADD CONSTRAINT mine CHECK (amount < 5000)`))
	t.write(2, invoiceOf("1.005"))
	t.write(2, invoiceOf("2"))
	end := t.endPeriod()
	t.write(1, invoiceOf("9000"))
	t.write(1, invoiceOf("120"))
	t.sync(0, "", "--dead-letter")
	t.exec(t, t.named(`ALTER TABLE @_invoices DROP CONSTRAINT mine`))
	setBack := func(backup, saying string, flags ...string) {
		t.save(backup+"_old", "progress")
		t.start(append(flags, "--until", "0")...).expectExit(t, 0, "")
		t.save(backup+"_new", "progress")
		t.putBack(backup+"_old", "progress")
		t.start("--until", "0").expectExit(t, 1, saying)
		t.putBack(backup+"_new", "progress")
	}
	setBack("replay", "which is still a dead letter")
	setBack("discard", "a period that ends after a dead letter", "--discard", t.invoice(2))
	t.sync(0, "")
	t.expectAnswer("2.00", `SELECT amount FROM @_invoices_as_of($1) WHERE id = 2`, end)
	t.expectAnswer("1", `SELECT count(*) FROM @_invoices_changes WHERE amount = 9000`)
}

func historyFromBeforeAReplay(t billingTrial) {
	t.begin()
	t.write(1, invoiceOf("900.005"))
	t.endPeriod()
	t.write(1, invoiceOf("950"))
	end := t.endPeriod()
	t.sync(0, "", "--dead-letter")
	t.save("old", "invoices_changes")
	t.widen()
	t.sync(0, "")
	t.save("new", "invoices_changes")
	t.putBack("old", "invoices_changes")
	t.sync(1, "does not have the changes with which the period")
	t.putBack("new", "invoices_changes")
	t.sync(0, "")
	t.expectExact(end)
}

func columnPutBackByHand(t billingTrial) {
	t.begin()
	end := t.amend()
	t.exec(t, t.named(`ALTER TABLE @_invoices_changes DROP amount; ALTER TABLE @_invoices_changes ADD amount numeric(12,2)`))
	t.sync(0, "")
	t.expectExact(end)
}

func columnNarrowedByHand(t billingTrial) {
	t.begin()
	s := t.start()
	t.lab.waitForAck(t, t.sink, t.lab.now(t), s)
	eventually(t, "the columns are narrowed", func() error { // It may meet the sink in a deadlock.
		_, err := t.conn.Exec(t.Context(), t.named(`ALTER TABLE @_invoices ALTER amount TYPE numeric(12,0); ALTER TABLE @_invoices_changes ALTER amount TYPE numeric(12,0)`))
		return err
	})
	t.write(1, invoiceOf("150.49"))
	end := t.endPeriod()
	t.lab.waitForAck(t, t.sink+".periods", client.LastBefore(end), s)
	t.expectExact(end)
}

func readerUnderRowSecurity(t billingTrial) {
	t.begin()
	end := t.amend()
	t.exec(t, t.named(`CREATE ROLE @; GRANT SELECT ON @_invoices, @_invoices_changes TO @;
		ALTER TABLE @_invoices_changes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON @_invoices_changes USING (carrier = current_user);
		CREATE FUNCTION @_total(timestamptz) RETURNS numeric LANGUAGE sql SECURITY DEFINER AS 'SELECT sum(amount) FROM @_invoices_as_of($1)'`))
	t.expectExact(end)
	_, err := t.conn.Exec(t.Context(), t.named(`SET ROLE @`))
	must(t, err)
	t.expectNoAnswer(t.invoices, end, "row-level security")
	t.expectAnswer("150.00", `SELECT @_total($1)`, end)
}

func inheritedHistory(t billingTrial) {
	t.begin()
	end := t.amend()
	t.exec(t, t.named(`CREATE TABLE @_child () INHERITS (@_invoices_changes)`))
	t.expectNoAnswer(t.invoices, end, "inherits")
	t.sync(1, "inherits")
	t.exec(t, t.named(`DROP TABLE @_child`))
	t.expectExact(end)
}

func (t billingTrial) expectGuarded(statement string) {
	t.Helper()
	if _, err := t.conn.Exec(t.Context(), t.named(statement)); !strings.Contains(fmt.Sprint(err), "only its Rangefeed sink") {
		t.Fatalf("%s gave %v", statement, err)
	}
}

func partitionsTriggerIsPutBack(t billingTrial) {
	t.exec(t, t.named(`CREATE TABLE @_invoices (key text COLLATE "C" PRIMARY KEY, value jsonb NOT NULL, ts bigint NOT NULL, committed_at timestamptz NOT NULL) PARTITION BY HASH (key);
		CREATE TABLE @_part PARTITION OF @_invoices FOR VALUES WITH (MODULUS 1, REMAINDER 0)`))
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	t.exec(t, t.named(`ALTER TABLE @_part DISABLE TRIGGER rangefeed`))
	t.sync(0, "")
	t.expectGuarded(`UPDATE @_invoices SET amount = 7`)
}

func onlyOldestPeriodsGo(t billingTrial) {
	t.begin()
	t.endPeriod()
	t.amend()
	t.expectGuarded(`DELETE FROM @_closed_periods`)
	t.expectGuarded(`DELETE FROM @_closed_periods WHERE period_end = (SELECT max(period_end) FROM @_closed_periods)`)
	t.exec(t, t.named(`DELETE FROM @_closed_periods WHERE period_end = (SELECT min(period_end) FROM @_closed_periods)`))
}

// One partition has the new table's changes in periods that close before the other has begun it.
func pruningAfterAnAddedTable(t billingTrial) {
	until := func(partition string, ts client.Timestamp) {
		t.start("--partition", partition, "--until", ts.String()).expectExit(t, 0, "")
	}
	until("0/2", t.lab.now(t))
	until("1/2", t.lab.now(t))
	t.endPeriod()
	key := t.name + "/note/0"
	for id := 1; !(client.Partition{Of: 2}).Contains([]byte(key)); id++ {
		key = fmt.Sprint(t.name, "/note/", id)
	}
	t.commit(key, `{"amount":10}`)
	t.commit(key, `{"amount":20}`)
	t.endPeriod()
	end := t.endPeriod()
	until("1/2", client.LastBefore(end))
	t.addTable(t.named(`@_notes: {prefix: @/note/, columns: {amount: bigint}}`))
	until("1/2", client.LastBefore(end))
	until("0/2", client.LastBefore(end))
	t.exec(t, guideQueries(t, t.sink, t.name+"_notes", end)[2])
	t.expectAnswer("1", `SELECT count(*) FROM @_notes_changes`)
	next := t.endPeriod()
	until("1/2", client.LastBefore(next))
	until("0/2", client.LastBefore(next))
	t.expectAnswer("20", `SELECT amount FROM @_notes_as_of($1)`, next)
}

func pausedCloseAndAnEdit(t billingTrial) {
	t.begin()
	delay := t.connect(t)
	_, err := delay.Exec(t.Context(), t.named(`BEGIN; LOCK TABLE @_closed_periods IN SHARE MODE`))
	must(t, err)
	paused := t.start()
	t.waitsForALock(t.named(`INSERT INTO "@_closed_periods"`))
	paused.signal(syscall.SIGSTOP)
	must(t, delay.Close(t.Context()))
	t.declare("carrier: text", "amount: decimal(12,2)", "net: bigint")
	t.sync(0, "")
	t.expect("net", 1, "90")
}

// A trigger for each statement sees how much one has, which once had no bound but PostgreSQL's gigabyte.
func largeColumnsAreFilled(t billingTrial) {
	const invoices, noteBytes = 40, 500 << 10
	for id := range invoices {
		t.write(id, fmt.Sprintf(`{"note":"%d%s"}`, id, strings.Repeat("x", noteBytes)))
	}
	t.sync(0, "")
	t.exec(t, t.named(`CREATE TABLE @_pieces (n bigint);
		CREATE FUNCTION @_count() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO @_pieces SELECT count(*) FROM updated; RETURN NULL; END';
		CREATE TRIGGER mine AFTER UPDATE ON @_invoices REFERENCING NEW TABLE AS updated EXECUTE FUNCTION @_count()`))
	t.declare("carrier: text", "amount: decimal(12,2)", "note: text")
	t.sync(0, "")
	t.expectAnswer("true", `SELECT sum(n) = $1 AND max(n) < $1 / 2 FROM @_pieces`, invoices)
	t.expectAnswer(fmt.Sprint(invoices), `SELECT count(*) FROM @_invoices WHERE note = value->>'note'`)
}

func escapeInASCII(t billingTrial) {
	t.exec(t, t.named(`CREATE DATABASE @ TEMPLATE template0 ENCODING 'SQL_ASCII' LOCALE 'C'`))
	t.write(1, `{"amount":1,"name":"Andr\u00e9"}`)
	t.lab.rangefeed(t, "sink", "postgres", "--url", strings.TrimSuffix(t.URL, "postgres")+t.name, "--name", t.sink, "--tables", t.file, "--dead-letter",
		"--capture", t.lab.CaptureAddrs()[0], "--until", t.lab.now(t).String()).expectExit(t, 0, "a dead letter")
}
