//go:build integration

package integration

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"
)

// passForAnother makes the cluster take the database for another ledger of its name. So the cluster knows none of its columns or tables, as before cluster version 5.
func (t billingTrial) passForAnother() {
	t.exec(t, t.named(`UPDATE @_progress SET progress = progress || jsonb_build_object('orders_from', '`+t.lab.now(t).String()+`')`))
}

// reuseAColumnsName leaves the backup "gross", in which amount means something else than it does now.
// A name that was dropped is refused, but a restore of all tables from before the column forgets it.
func reuseAColumnsName(t billingTrial, sync func(), tables ...string) {
	all := slices.Concat(tables, sinksOwnTables)
	t.declare("carrier: text")
	sync()
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"))
	t.endPeriod()
	sync()
	t.save("bare", all...)
	t.declare("carrier: text", "amount: decimal(12,2)")
	sync()
	t.save("gross", tables...)
	t.putBack("bare", all...)
	t.passForAnother()
	t.declare("carrier: text", "amount: decimal(12,2) from value.net")
	sync()
	t.expect("amount", 1, "90.00", 2, "90.00")
}

func TestTableWithAnEarlierColumnOfTheSameNameStopsTheSink(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	for name, c := range map[string]struct{ tables, flags []string }{
		"mirror":  {[]string{"invoices"}, nil},
		"rows":    {[]string{"invoices", "invoices_changes"}, []string{"--history"}},
		"history": {[]string{"invoices_changes", "invoices"}, []string{"--history"}},
	} {
		t.Run(name, func(test *testing.T) {
			test.Parallel()
			t := newLedger(test, l, p, name)
			start := func() *process {
				return t.startWithoutHistory(slices.Concat(c.flags, []string{"--until", t.lab.now(t).String()})...)
			}
			reuseAColumnsName(t, func() { start().expectExit(t, 0, "") }, c.tables...)
			t.save("net", c.tables[0])
			t.putBack("gross", c.tables[0])
			start().expectExit(t, 1, "lacks the values of its column amount")
			t.putBack("net", c.tables[0])
			start().expectExit(t, 0, "")
		})
	}
}

func TestHistoryWithAnEarlierColumnOfTheSameNameGivesNoBill(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "reused")
	t.declare("carrier: text")
	t.closeOne()
	reuseAColumnsName(t, func() { t.sync(0, "") }, "invoices", "invoices_changes")
	end := t.lastChangesPeriodEnd()
	t.putBack("gross", "invoices_changes")
	bill, _ := documentedQueries(t, t.sink, t.invoices, end)
	if _, err := t.conn.Exec(t.Context(), bill); err == nil {
		t.Fatalf("the bill is %v, and should be 180.00 or an error", pairs(t, t.conn, bill))
	}
}

// Until the sink has passed a table's files, each answer is held to a sum, which a close or a migration has taken.
func TestSumsOfAnswers(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	run := func(title, name string, story func(billingTrial)) {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			story(newLedger(t, l, p, name))
		})
	}
	run("EarlierColumnGivesNoAnswerForAPeriodFromBeforeThePresentOne", "renewed", earlierColumnAfterAMigration)
	run("EditDoesNotVouchForAnEarlierColumn", "edited", editOverAnEarlierColumn)
	run("CloseDoesNotVouchForAnEarlierColumn", "closing", closeOverAnEarlierColumn)
	run("SoundRestoreAnswersForEveryPeriodWithoutASink", "intact", soundRestoreAnswers)
	run("CloseNoticesSignsAndSwaps", "signed", closeNoticesSignsAndSwaps)
}

const replaced = "has been replaced"

// pause runs a sink that migrates the tables, and writes no change.
func (t billingTrial) pause() { t.start("--until", "0").expectExit(t, 0, "") }

// The two meanings differ only in their signs, or in which row has which. No period has closed with either.
func earlierColumnAfterAMigration(t billingTrial) {
	all := append([]string{"invoices", "invoices_changes"}, sinksOwnTables...)
	both := func(amount, other int) string {
		return fmt.Sprintf(`{"carrier":"acme","amount":%d,"negated":%d,"swapped":%d}`, amount, -amount, other)
	}
	t.declare("carrier: text")
	t.closeOne()
	t.write(1, both(1, 20), 2, both(20, 1), 3, both(300, 4000), 4, both(4000, 300))
	end := t.lastChangesPeriodEnd()
	t.write(1, both(1, 20), 2, both(20, 1))
	later := t.lastChangesPeriodEnd()
	t.save("bare", all...)
	for _, field := range []string{"negated", "swapped", "amount"} {
		t.putBack("bare", all...)
		t.passForAnother()
		t.declare("carrier: text", "amount: decimal(12,2) from value."+field)
		t.pause()
		t.save(field, all...)
	}
	for _, field := range []string{"negated", "swapped"} {
		t.putBack(field, "invoices")
		t.expectNoState(end, replaced)
		t.expectNoState(later, replaced)
		t.putBack("amount", "invoices")
		t.putBack(field, "invoices_changes")
		t.expectNoAnswer(t.invoices, end, replaced)
		t.putBack(field, "invoices", "state_sums")
		t.expectNoAnswer(t.invoices, end, replaced)
		t.putBack("amount", all...)
		t.expectExact(end, later)
	}
}

func editOverAnEarlierColumn(t billingTrial) {
	t.declare("carrier: text")
	t.closeOne()
	reuseAColumnsName(t, func() { t.sync(0, "") }, "invoices", "invoices_changes")
	end := t.lastChangesPeriodEnd()
	t.putBack("gross", "invoices", "invoices_changes")
	t.declare("carrier: text", "amount: decimal(13,2) from value.net", "absent: text")
	t.sync(1, "lacks the values of its column amount")
	t.expectNoAnswer(t.invoices, end, replaced)
}

// The tables are replaced between a sink's last commit and its close of the first period with the column.
func closeOverAnEarlierColumn(t billingTrial) {
	t.declare("carrier: text")
	t.closeOne()
	t.exec(t, `ALTER TABLE closing_audits ADD CONSTRAINT held CHECK (false) NOT VALID`)
	t.write(1, invoiceOf("1"))
	end := t.endPeriod()
	s := t.start()
	t.lab.waitForAck(t, t.sink, t.lab.now(t), s)
	s.kill()
	t.declare("carrier: text", "amount: decimal(12,2) from value.net")
	s = t.start()
	t.lab.waitForAck(t, t.sink, t.lab.now(t), s)
	s.kill()
	delay := t.connect(t)
	_, err := delay.Exec(t.Context(), `BEGIN; LOCK TABLE closing_audits; ALTER TABLE closing_audits DROP CONSTRAINT held`)
	must(t, err)
	s = t.start("--until", "0") // It has nothing to write, and so does not look at the tables again.
	t.waitsForALock("SELECT count(checkpoint)")
	_, err = delay.Exec(t.Context(), `SET rangefeed.writing = on; LOCK TABLE closing_invoices, closing_invoices_changes;
		CREATE TEMP TABLE r AS TABLE closing_invoices; CREATE TEMP TABLE c AS TABLE closing_invoices_changes; UPDATE r SET amount = 1; UPDATE c SET amount = 1;
		TRUNCATE closing_invoices, closing_invoices_changes; INSERT INTO closing_invoices TABLE r; INSERT INTO closing_invoices_changes TABLE c; COMMIT`)
	must(t, err)
	s.expectExit(t, 1, "lacks the values of its column amount")
	t.expectNoAnswer(t.invoices, end, "no closed period")
}

// The sums come from closes, from edits, and from the first start of this release. The reader's settings are not the sink's.
func soundRestoreAnswers(t billingTrial) {
	columns := []string{"carrier: text", "real: double", "day: date", "at: timestamp", "doc: json", "flag: boolean"}
	write := func(id int, amount string) {
		t.write(id, `{"carrier":"acme","amount":`+amount+`,"real":0.12345678901234567,"day":"2027-01-02","at":"2027-01-02T03:04:05Z","doc":[-1.50],"flag":true,"net":7}`)
	}
	t.exec(t, `SET TimeZone = 'Asia/Kathmandu'; SET DateStyle = 'SQL, DMY'; SET extra_float_digits = -5; SET bytea_output = escape`)
	t.declare(append(columns, "amount: decimal(12,2)")...)
	write(1, "1")
	write(2, "20")
	ends := []time.Time{t.closeOne()}
	for _, amount := range []string{"300", "-4000.5"} {
		write(1, amount)
		write(3, amount)
		t.write(2, "")
		ends = append(ends, t.endPeriod())
	}
	ends = append(ends, t.endPeriod())
	write(3, "50000")
	t.sync(0, "")
	rewritten := func() {
		t.Helper()
		t.exec(t, `VACUUM FULL intact_invoices, intact_invoices_changes`)
		t.expectExact(ends...)
	}
	rewritten()
	t.declare(append(columns, "amount: decimal(13,3)", "net: bigint")...)
	t.pause()
	rewritten()
	t.exec(t, guideQueries(t, t.sink, t.invoices, ends[2])[2])
	ends = ends[2:]
	rewritten()
	t.exec(t, `DELETE FROM intact_state_sums WHERE name LIKE '%.answers'; DROP FUNCTION intact_is_whole`)
	t.pause()
	rewritten()
	t.exec(t, `TRUNCATE intact_invoices`)
	t.sync(0, "", "--resend", t.invoices)
	ends = append(ends, t.closeOne())
	rewritten()
}

// A sum of PostgreSQL's own hashes misses each sign, and about two swaps in three.
func closeNoticesSignsAndSwaps(t billingTrial) {
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"), 3, invoiceOf("300"), 4, invoiceOf("4000"))
	t.closeOne()
	alterations := []string{`amount = -amount`, `value = jsonb_set(value, '{amount}', to_jsonb(-(value->'amount')::numeric))`}
	for _, pair := range [][2]int{{1, 2}, {1, 3}, {1, 4}} {
		alterations = append(alterations, fmt.Sprintf(`(value, amount) = (SELECT value, amount FROM signed_invoices WHERE id = %d + %d - i.id) WHERE id IN (%[1]d, %[2]d)`, pair[0], pair[1]))
	}
	for _, alteration := range alterations {
		t.tamper(t, `UPDATE signed_invoices i SET `+alteration)
		t.endPeriod()
		t.sync(1, "do not add up")
		t.tamper(t, `UPDATE signed_invoices i SET `+alteration)
	}
	t.expectExact(t.closeOne())
}

// Columns that are null throughout, values that jsonb rewrites, widened columns and replayed letters are all sound.
func TestRewriteOfSoundColumnsStopsNoSink(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "sound")
	columns := []string{"carrier: text null", "absent: text", "void: json", "word: text null", "real: double null", "whole: bigint null", "doc: json null",
		"day: date null", "flag: boolean null", "at: timestamp(s) null"}
	rewrite := func() {
		t.sync(0, "")
		t.exec(t, `VACUUM FULL sound_invoices, sound_invoices_changes`)
		t.sync(0, "")
	}
	t.declare(append(columns, "amount: decimal(12,2) null")...)
	t.addTable(`sound_notes: {prefix: sound/note/, value: any, columns: {name: "text from key[1]", day: "date from key[2]"}}`)
	t.write(1, invoiceOf("1"))
	must(t, t.lab.commit(t.Context(), map[string]string{"sound/note/a/2027-01-01": "\xff", "sound/note/b/2027-01-01": ""}))
	t.closeOne()
	for id, number := range []string{"1e2", "-0", "-0.0", "0e5", "1.0", "1.50E+3", "100e-2", "17e8"} {
		t.write(id, fmt.Sprintf(`{"void":null, "word":"first","word":%s,"real":%[1]s,"whole":%[1]s,"amount":%[1]s,"at":%[1]s,"carrier":"\u00e9\ud83d\ude00\/",`+
			`"doc":{"b":%[1]s, "a":[null],"b":[%[1]s]},"day":"2027-01-01","flag":false}`, number))
	}
	t.write(20, `{"word":"","real":1e-320,"at":"2027-01-01T00:00:00.1234567+01:00","doc":"null","once":3}`, 21, `{"real":1.7e308}`, 22, `{}`)
	t.write(1, invoiceOf("20"), 2, "", 99, "")
	for _, value := range []string{"", "{}", ""} {
		must(t, t.lab.commit(t.Context(), map[string]string{"sound/note/a/2027-01-01": value, "sound/note/c\x00/0000-01-01": "", "sound/note/junk": ""}))
	}
	rewrite()
	t.write(3, invoiceOf("0.005"))
	t.write(3, invoiceOf("300"))
	t.sync(0, "", "--dead-letter")
	t.exec(t, `VACUUM FULL sound_notes, sound_notes_changes`)
	t.declare(append(columns, "amount: decimal(14,3)", "once: bigint")...)
	t.addTable(`sound_notes: {prefix: sound/note/, value: any, columns: {name: "text from key[1]", day: "date from key[2]"}}`)
	rewrite()
	t.write(20, "")
	rewrite()
	t.exec(t, `SELECT FROM sound_invoices_as_of('`+t.closeOne().Format(time.RFC3339)+`')`)
}

// Such a value is over a gigabyte as the text of a jsonb, which is how a close, an edit and the check of a rewritten table read it.
func TestValueThatJSONBCannotWriteOutStopsNoLedger(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "vast")
	vast := `{"amount":1,"doc":[` + strings.Repeat("1e131000,", 9000) + `0]}`
	t.addTable(`vast_notes: {prefix: vast/note/, value: any, columns: {doc: json}}`)
	start := t.closeOne()
	for _, value := range []string{vast, invoiceOf("20")} {
		must(t, t.lab.commit(t.Context(), map[string]string{t.invoice(1): value, "vast/note/1": value}))
	}
	end := t.endPeriod()
	t.sync(0, "", "--dead-letter")
	t.exec(t, `VACUUM FULL vast_invoices, vast_notes`)
	t.sync(0, "", "--dead-letter")
	sameLines(test, t.deadLetters(t, t.sink, t.invoices), t.invoice(1), "vast/note/1")
	t.sync(0, "discarding", "--discard-until", t.lab.now(t).String())
	// A period may end between the two commits. The store then has the discarded value, the only one without a carrier, and no bill has.
	for at := start.Add(time.Second); !at.After(end); at = at.Add(time.Second) {
		bill, state := documentedQueries(t, t.sink, t.invoices, at)
		totals := map[string]*big.Rat{}
		t.addTotals(totals, at, 1)
		delete(totals, "")
		t.expectTotals(state, totals)
		t.addTotals(totals, at.Add(-time.Second), -1)
		delete(totals, "")
		t.expectTotals(bill, totals)
	}
}

// The load that is under way meets the order, so the order adds none that would have to be stored.
func TestResendIntoATableEmptiedInALoadSurvivesAReconnection(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "again")
	start := func(flags ...string) *process {
		return t.startWithoutHistory(append(flags, "--until", t.lab.now(t).String())...)
	}
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"))
	start().expectExit(t, 0, "")
	t.exec(t, `ALTER TABLE again_invoices ADD CONSTRAINT nothing CHECK (false) NOT VALID`)
	start("--resend", t.invoices).expectExit(t, 1, "nothing")
	t.exec(t, `ALTER TABLE again_invoices DROP CONSTRAINT nothing; TRUNCATE again_invoices; CREATE SEQUENCE inserts;
		CREATE FUNCTION hang_up_once() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_terminate_backend(pg_backend_pid()) WHERE nextval('inserts') = 1;
			RETURN NEW;
		END $$;
		CREATE TRIGGER hang_up BEFORE INSERT ON again_invoices FOR EACH ROW EXECUTE FUNCTION hang_up_once()`)
	start("--resend", t.invoices).expectExit(t, 0, "terminating connection")
	t.expect("amount", 1, "1.00", 2, "20.00")
}
