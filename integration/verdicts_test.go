//go:build integration

package integration

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// TestVerdicts holds PostgreSQL to this: each version is written as it was sent, is a dead letter, or has been discarded on an order that covers it.
func TestVerdicts(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	run := func(title, name string, story func(billingTrial)) {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			story(newLedger(t, l, p, name))
		})
	}
	run("ChangesThatFittedNoTableAreBilledOnceTheyHaveOne", "lined", straysAreBilled)
	run("TableThatWouldBeginAfterItsLettersIsRefused", "wider", tableAfterItsLetters)
	run("KeysOfADroppedTableAreOfferedAgain", "fallen", keysFallBack)
	run("ReplayAfterPruningMovesNoKeyBack", "pruned", func(t billingTrial) { replayAfterPruning(t, func() {}) })
	run("ReplayAfterPruningMovesNoKeyBackInTheEarlierFormat", "aged", func(t billingTrial) { replayAfterPruning(t, t.toEarlierFormat) })
	run("EarlierFormatIsTakenOverWithItsLettersAndDiscards", "taken", earlierFormat)
	run("HistoryThatIsEmptiedBeforeTheFirstCloseStopsTheSink", "early", emptiedBeforeTheFirstClose)
	run("ReplayedRowThatWasDeletedKeepsItsKeyColumns", "keyed", replayedRowKeepsItsKey)
	run("ConstraintJudgesAVersionWhateverFollowsIt", "judged", constraintJudgesEveryVersion)
	run("OwnColumnsGoWithADeleteThatAPutFollows", "reused", ownColumnsGoWithADelete)
	run("DiscardTakesNoMisfitForACorrection", "twice", misfitIsNoCorrection)
	run("LetterThatFitsIsDiscardedOnlyByItsTimestamp", "exact", discardOfALetterThatFits)
	run("ResendLeavesOutADiscardedVersion", "revived", resendAfterADiscard)
	run("PeriodStaysOpenWithoutARecordOfItsDiscards", "unrecorded", discardWithoutARecord)
	run("WriteThatATriggerSkipsOrAltersIsRefused", "meddled", meddledWrites)
	run("TriggerThatSkipsJudgesALetterAndACorrection", "capped", skippingTriggerJudgesEveryVersion)
	run("KeysThatTheEarlierFormatPassedOverReachTheirTable", "passed", passedOverInTheEarlierFormat)
	run("LettersOfTheEarlierFormatAreBilledAfterAResend", "swept", straysAfterAnEarlierDrop)
	run("DropWaitsForAPartitionOfTheEarlierFormatWithLettersOfNoTable", "behind", straysOfAPartitionThatIsLeftBehind)
	run("DeletedKeyOfNoTableIsBilledAfterATakeover", "moved", deletedStrayOfTheEarlierFormat)
	run("NewColumnThatIsNotFilledInIsRefused", "unfilled", meddledFill)
	run("PartitionInAnotherDatabaseIsRefused", "apart", partitionsInTwoDatabases)
}

// named puts the trial's name in the place of each @.
func (t billingTrial) named(text string) string { return strings.ReplaceAll(text, "@", t.name) }

func (t billingTrial) describe(tables ...string) {
	must(t, os.WriteFile(t.file, []byte(t.named("tables: {"+strings.Join(tables, ", ")+"}")), 0o600))
}

func (t billingTrial) commit(key, value string) {
	must(t, t.lab.commit(t.Context(), map[string]string{t.named(key): value}))
}

func (t billingTrial) answer(query string, args ...any) (text string) {
	t.Helper()
	must(t, t.conn.QueryRow(t.Context(), `SELECT coalesce((`+t.named(query)+`)::text, 'null')`, args...).Scan(&text))
	return text
}

func (t billingTrial) expectAnswer(want, query string, args ...any) {
	t.Helper()
	if got := t.answer(query, args...); got != want {
		t.Fatalf("%s gives %s, want %s", query, got, want)
	}
}

func (t billingTrial) expectBill(want, table string, end time.Time) {
	t.Helper()
	t.expectAnswer(want, `SELECT trim_scale(coalesce(sum(coalesce(amount, 0) - coalesce(before_amount, 0)), 0)) FROM @_`+table+`_in_period($1)`, end)
}

// begin loads one invoice of 100, and waits for the first whole period to begin.
func (t billingTrial) begin() {
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	t.endPeriod()
}

func (t billingTrial) widen() { t.declare("carrier: text", "amount: decimal(13,3)") }

// toEarlierFormat takes away what format 2 did not record.
func (t billingTrial) toEarlierFormat() {
	t.exec(t, t.named(`DROP TABLE IF EXISTS @_discards; UPDATE @_progress SET progress = progress - 'prefixes' || jsonb_build_object('version', 2,
		'dead_letters', (SELECT jsonb_agg(l - 'next') FROM jsonb_array_elements(progress->'dead_letters') l))`))
}

const (
	onlyInvoices = `@_invoices: {pattern: "@/invoice/{id}", columns: {carrier: text, amount: "decimal(12,2)"}}`
	theirLines   = `@_lines: {pattern: "@/invoice/{id}/line/{n}", columns: {n: bigint, amount: bigint}}`
)

func straysAreBilled(t billingTrial) {
	t.describe(onlyInvoices)
	t.commit("@/invoice/1/line/1", `{"amount":1}`)
	t.sync(0, "", "--dead-letter")
	t.endPeriod()
	var end time.Time
	for _, value := range []string{`{"amount":20}`, `{"amount":320}`, ""} {
		t.commit("@/invoice/1/line/2", value)
		end = t.endPeriod()
	}
	t.sync(0, "", "--dead-letter")
	t.describe(onlyInvoices, theirLines)
	t.sync(0, "")
	t.expectAnswer("0", `SELECT sum(refused) FROM @_closed_periods`)
	t.expectAnswer("20 300 -320", `SELECT string_agg((coalesce(amount, 0) - coalesce(before_amount, 0))::text, ' ' ORDER BY ts)
		FROM @_closed_periods, @_lines_in_period(period_end) WHERE n = 2`)
	t.expectAnswer("1", `SELECT sum(amount) FROM @_lines_as_of($1)`, end)
}

func tableAfterItsLetters(t billingTrial) {
	const wider = `@_all: {pattern: "@/{kind}/{id}/line/{n}", columns: {amount: bigint}}`
	t.describe(onlyInvoices)
	t.begin()
	t.commit("@/invoice/1/line/1", `{"amount":20}`)
	t.endPeriod()
	t.sync(0, "", "--dead-letter")
	t.describe(onlyInvoices, wider)
	t.sync(1, "would begin after the dead letter")
	t.describe(onlyInvoices, theirLines)
	t.sync(0, "")
	t.expectAnswer("20", `SELECT sum(amount) FROM @_closed_periods, @_lines_in_period(period_end)`)
}

func keysFallBack(t billingTrial) {
	t.write(1, invoiceOf("100"))
	t.commit("@/invoice/1/line/1", "not JSON")
	t.describe(onlyInvoices)
	t.sync(1, "fits no table")
	t.describe(onlyInvoices, theirLines)
	t.sync(1, "is not JSON")
	t.describe(onlyInvoices)
	t.sync(1, "fits no table", "--drop", t.name+"_lines")
	t.describe(onlyInvoices, `@_notes: {pattern: "@/invoice/{id}/line/{n}", value: text}`)
	t.sync(0, "")
	t.expectAnswer("not JSON", `SELECT value FROM @_notes`)
}

func replayAfterPruning(t billingTrial, age func()) {
	const corrected, deleted, amendedTwice, unpruned = 1, 2, 3, 4
	sync := func(saying string, flags ...string) {
		t.Helper()
		t.startWithoutHistory(append(flags, "--history", "--period", "0", "--dead-letter", "--until", t.lab.now(t).String())...).expectExit(t, 0, saying)
	}
	t.write(corrected, invoiceOf("1"), amendedTwice, invoiceOf("3"))
	sync("")
	t.write(corrected, invoiceOf("1.005"), deleted, invoiceOf("2.005"), amendedTwice, invoiceOf("3.005"), unpruned, invoiceOf("4.005"))
	t.write(corrected, invoiceOf("10"), deleted, "", amendedTwice, invoiceOf("30"))
	cut := t.lab.now(t)
	t.write(amendedTwice, invoiceOf("300"), unpruned, invoiceOf("40"))
	sync("")
	t.exec(t, t.named(`DELETE FROM @_invoices_changes WHERE ts <= `)+cut.String())
	age()
	t.widen()
	sync("")
	const rows, changes = `SELECT string_agg(trim_scale(amount)::text, ' ' ORDER BY id) FROM @_invoices`,
		`SELECT string_agg(concat(trim_scale(before_amount), '>', trim_scale(amount)), ' ' ORDER BY id, ts) FROM @_invoices_changes`
	t.expectAnswer("10 300 40", rows)
	t.expectAnswer("30>300 >4.005 4.005>40", changes)
	sameLines(t.T, t.deadLetters(t, t.sink, t.invoices), t.invoice(corrected), t.invoice(deleted), t.invoice(amendedTwice))
	sync("discarding", "--discard-until", cut.String())
	sameLines(t.T, t.deadLetters(t, t.sink, t.invoices))
	t.expectAnswer("10 300 40", rows)
}

func earlierFormat(t billingTrial) {
	t.begin()
	t.write(1, invoiceOf("200.005"), 2, invoiceOf(`"many"`))
	t.write(1, invoiceOf("300"), 2, invoiceOf("5"))
	t.sync(0, "discarding", "--dead-letter", "--discard", t.invoice(2))
	t.toEarlierFormat()
	t.widen()
	t.endPeriod()
	t.sync(0, "")
	t.expectAnswer("3", `SELECT progress->>'version' FROM @_progress`)
	t.expectAnswer("1", `SELECT sum(refused) FROM @_closed_periods`)
	t.expectAnswer("100.005 99.995", `SELECT string_agg((amount - before_amount)::text, ' ' ORDER BY ts) FROM @_closed_periods, @_invoices_in_period(period_end) WHERE id = 1`)
}

func emptiedBeforeTheFirstClose(t billingTrial) {
	t.write(1, invoiceOf("1.005"))
	t.sync(0, "", "--dead-letter")
	t.write(1, invoiceOf("200"))
	t.sync(0, "")
	t.exec(t, t.named(`TRUNCATE @_invoices_changes`))
	t.sync(1, "lacks the last change")
}

func replayedRowKeepsItsKey(t billingTrial) {
	describe := func(id string) {
		t.describe(`@_invoices: {pattern: "@/invoice/{id}", columns: {id: "` + id + `", carrier: text, amount: "decimal(12,2)"}}`)
	}
	describe("decimal(5,0)")
	t.begin()
	t.write(123456, invoiceOf("500"))
	end := t.endPeriod()
	t.write(123456, "")
	t.endPeriod()
	t.sync(0, "", "--dead-letter")
	describe("decimal(9,0)")
	t.sync(0, "")
	t.expectAnswer("123456", `SELECT id FROM @_invoices_as_of($1) WHERE amount = 500`, end)
	t.expectAnswer("123456", `SELECT id FROM @_invoices_changes WHERE op = 'delete'`)
}

func constraintJudgesEveryVersion(t billingTrial) {
	t.begin()
	t.exec(t, t.named(`ALTER TABLE @_invoices ADD CHECK (amount < 10000)`))
	t.write(1, invoiceOf("9999999"))
	t.write(1, invoiceOf("120"))
	end := t.endPeriod()
	t.sync(1, `refuses key "`+t.invoice(1))
	t.sync(0, "", "--dead-letter")
	t.sync(0, "")
	t.expectNoAnswer(t.invoices, end, "outstanding")
	t.sync(0, "discarding", "--discard-until", t.lab.now(t).String())
	t.expectAnswer("1", `SELECT sum(refused) FROM @_closed_periods`)
	t.expectAnswer("100.00>120.00", `SELECT string_agg(concat(before_amount, '>', amount), ' ') FROM @_closed_periods, @_invoices_in_period(period_end)`)
}

func ownColumnsGoWithADelete(t billingTrial) {
	t.begin()
	t.exec(t, t.named(`ALTER TABLE @_invoices ADD paid date; UPDATE @_invoices SET paid = now()`))
	t.write(1, "")
	t.write(1, invoiceOf("900"))
	t.sync(0, "")
	t.expectAnswer("null", `SELECT paid FROM @_invoices WHERE amount = 900`)
}

func misfitIsNoCorrection(t billingTrial) {
	t.begin()
	t.exec(t, t.named(`ALTER TABLE @_invoices ADD CONSTRAINT mine CHECK (amount < 10000)`))
	t.write(1, invoiceOf("200.005"), 2, invoiceOf("20000"))
	end := t.endPeriod()
	t.write(1, invoiceOf("300.005"), 2, invoiceOf("30000"))
	t.sync(0, "", "--dead-letter", "--discard-until", t.lab.now(t).String())
	t.exec(t, t.named(`ALTER TABLE @_invoices DROP CONSTRAINT mine`))
	t.widen()
	t.sync(0, "")
	t.expectExact(end)
}

func discardOfALetterThatFits(t billingTrial) {
	t.begin()
	t.write(1, invoiceOf("777.777"))
	end := t.endPeriod()
	t.write(1, invoiceOf("120"))
	t.sync(0, "", "--dead-letter")
	version := t.invoice(1) + "@" + t.answer(`SELECT ts FROM @_dead_letters`)
	t.widen()
	t.sync(1, "--discard "+version, "--discard", t.invoice(1))
	t.expectNoAnswer(t.invoices, end, "outstanding")
	t.sync(0, "discarding", "--discard", version)
	t.expectBill("0", "invoices", end)
}

func resendAfterADiscard(t billingTrial) {
	t.begin()
	t.write(1, invoiceOf("777.777"))
	end := t.endPeriod()
	t.write(1, invoiceOf("120"))
	until := client.LastBefore(end).String()
	t.start("--discard", t.invoice(1), "--until", until).expectExit(t, 0, "discarding")
	t.widen()
	t.start("--resend", t.invoices, "--until", until).expectExit(t, 0, "")
	t.endPeriod()
	t.sync(0, "")
	t.expectAnswer("100", `SELECT trim_scale(amount) FROM @_invoices_as_of($1)`, end)
}

// A letter that is lost, in whatever way, must not pass for a discard.
func discardWithoutARecord(t billingTrial) {
	t.begin()
	t.write(1, invoiceOf("777.777"))
	t.sync(0, "", "--dead-letter")
	end := t.endPeriod()
	t.exec(t, t.named(`UPDATE @_progress SET progress = progress - 'dead_letters'`))
	t.sync(1, "the period stays open")
	t.expectNoAnswer(t.invoices, end, "no closed period")
}

// meddle gives a table a trigger with this body, and returns what drops it.
func (t billingTrial) meddle(table, event, body string) (undo func()) {
	t.exec(t, t.named(`CREATE OR REPLACE FUNCTION @_meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN `+body+` RETURN coalesce(NEW, OLD); END $$;
		CREATE TRIGGER meddle BEFORE `+event+` ON @_`+table+` FOR EACH ROW EXECUTE FUNCTION @_meddle()`))
	return func() { t.exec(t, t.named(`DROP FUNCTION @_meddle CASCADE`)) } // The table may be hidden by then.
}

func meddledWrites(t billingTrial) {
	const saying = "skipped or altered"
	t.write(1, invoiceOf("100"), 2, invoiceOf("980.40"))
	t.exec(t, t.named(`CREATE TABLE @_invoices (key text COLLATE "C" PRIMARY KEY, value jsonb NOT NULL, ts bigint NOT NULL, committed_at timestamptz NOT NULL,
		id bigint, carrier text, amount numeric(12,2), touched timestamptz)`))
	undo := t.meddle("invoices", "INSERT", `NEW.amount := round(NEW.amount);`)
	t.sync(1, `refuses key "`+t.invoice(2))
	undo()
	t.sync(0, "")
	for _, c := range []struct{ table, event, body, value string }{
		{"invoices", "UPDATE", `IF NEW.value = OLD.value THEN RETURN NULL; END IF;`, invoiceOf("100")},
		{"invoices", "DELETE", `RETURN NULL;`, ""},
		{"invoices_changes", "INSERT", `NEW.amount := 0;`, invoiceOf("7")},
	} {
		undo := t.meddle(c.table, c.event, c.body)
		t.write(1, c.value)
		t.sync(1, saying)
		undo()
		t.sync(0, "")
	}
	t.meddle("invoices", "INSERT OR UPDATE", `NEW.touched := now();`) // A column of the user's own is none of the sink's business.
	t.endPeriod()
	t.write(1, invoiceOf("8"), 3, invoiceOf("9"))
	t.write(1, invoiceOf("10"), 2, "")
	end := t.endPeriod()
	t.sync(0, "")
	t.expectExact(end)
}

func skippingTriggerJudgesEveryVersion(t billingTrial) {
	const letters = `SELECT count(*) FROM @_dead_letters`
	t.begin()
	t.meddle("invoices", "INSERT OR UPDATE", `IF NEW.amount > 10000 OR NEW.value = OLD.value THEN RETURN NULL; END IF;`)
	t.write(2, invoiceOf("20000"))
	t.write(2, invoiceOf("30000"))
	t.sync(0, "", "--dead-letter", "--discard", t.invoice(2))
	t.expectAnswer("2", letters)
	t.write(2, invoiceOf("120"))
	t.sync(0, "")
	t.sync(0, "")
	t.expectAnswer("2", letters)
	t.sync(0, "discarding", "--discard", t.invoice(2)) // The trigger skips the correction too, but only because the table has it.
	t.expectAnswer("0", letters)
	t.expectAnswer("120.00", `SELECT max(amount) FROM @_invoices_changes`)
}

// afterAnEarlierDrop leaves the progress of an earlier release that has dropped a table.
func (t billingTrial) afterAnEarlierDrop() {
	t.toEarlierFormat()
	t.exec(t, t.named(`UPDATE @_progress SET progress = progress || '{"dropped": ["@_mistake"]}'`))
}

func passedOverInTheEarlierFormat(t billingTrial) {
	t.describe(onlyInvoices)
	t.commit("@/invoice/1/line/1", `{"amount":7}`)
	t.sync(0, "", "--dead-letter")
	t.afterAnEarlierDrop()
	t.exec(t, t.named(`UPDATE @_progress SET progress = progress - 'dead_letters'`)) // It made none for the dropped table's keys.
	t.describe(onlyInvoices, theirLines)
	t.sync(0, "")
	t.endPeriod()
	end := t.endPeriod()
	t.sync(0, "")
	t.expectAnswer("7", `SELECT sum(amount) FROM @_lines_as_of($1)`, end)
}

func straysAfterAnEarlierDrop(t billingTrial) {
	t.describe(onlyInvoices)
	t.begin()
	t.commit("@/invoice/1/line/1", `{"amount":20}`)
	t.endPeriod()
	t.sync(0, "", "--dead-letter")
	t.afterAnEarlierDrop()
	t.describe(onlyInvoices, theirLines)
	t.sync(1, "--resend "+t.invoices)
	t.describe(onlyInvoices)
	t.sync(0, "", "--resend", t.invoices)
	t.describe(onlyInvoices, theirLines)
	t.sync(0, "")
	t.expectAnswer("20", `SELECT sum(amount) FROM @_closed_periods, @_lines_in_period(period_end)`)
}

// The drop is stored for all partitions, and in the earlier format it would read as one that has passed over keys.
func straysOfAPartitionThatIsLeftBehind(t billingTrial) {
	sync := func(partition string, code int, saying string, flags ...string) {
		t.sync(code, saying, append(flags, "--dead-letter", "--partition", partition)...)
	}
	t.describe(onlyInvoices)
	sync("0/2", 0, "")
	sync("1/2", 0, "")
	for n := range 20 {
		t.commit(fmt.Sprint("@/invoice/1/line/", n), `{"amount":1}`)
	}
	sync("0/2", 0, "a dead letter")
	sync("1/2", 0, "a dead letter")
	t.toEarlierFormat()
	const mistake = `@_laods: {prefix: "@/laod/"}`
	t.describe(onlyInvoices, theirLines, mistake)
	sync("0/2", 0, "")
	t.describe(onlyInvoices, theirLines)
	drop := []string{"--drop", t.named("@_laods")}
	sync("0/2", 1, "start partition 1 once", drop...)
	t.describe(onlyInvoices, theirLines, mistake)
	sync("1/2", 0, "")
	t.describe(onlyInvoices, theirLines)
	sync("0/2", 0, "", drop...)
	sync("1/2", 0, "", drop...)
	t.expectAnswer("20", `SELECT sum(amount) FROM @_lines`)
}

// The earlier format wrote the delete of a key that fitted no table to the history of the first with its prefix.
func deletedStrayOfTheEarlierFormat(t billingTrial) {
	t.describe(onlyInvoices)
	t.begin()
	t.commit("@/invoice/1/line/1", `{"amount":20}`)
	t.commit("@/invoice/1/line/1", "")
	t.commit("@/invoice/1/line/1", `{"amount":300}`)
	t.sync(0, "", "--dead-letter")
	t.exec(t, t.named(`SET rangefeed.writing = on;
		INSERT INTO @_invoices_changes (key, ts, committed_at, op, replayed) SELECT key, ts, committed_at, op, false FROM @_dead_letters WHERE op = 'delete'`))
	deleted := client.Change{Key: []byte(t.named("@/invoice/1/line/1")), Delete: true}
	must(t, deleted.TS.UnmarshalText([]byte(t.answer(`SELECT ts FROM @_invoices_changes`))))
	t.exec(t, fmt.Sprintf(t.named(`UPDATE @_period_sums SET refused = refused - 1, refused_digest = (refused_digest + %d) %% 18446744073709551616
			WHERE period_start = (SELECT date_trunc('second', committed_at) FROM @_invoices_changes);
		UPDATE @_progress SET progress = jsonb_set(progress #- '{dead_letters,1}', '{marks,@_invoices,changed}', '"%s"')`), -deleted.Sum().Digest, deleted.TS))
	t.toEarlierFormat()
	t.describe(onlyInvoices, theirLines)
	t.endPeriod()
	t.sync(0, "")
	t.sync(0, "")
	t.expectAnswer("20 -20 300", `SELECT string_agg((coalesce(amount, 0) - coalesce(before_amount, 0))::text, ' ' ORDER BY ts)
		FROM @_closed_periods, @_lines_in_period(period_end) WHERE n = 1`)
}

func meddledFill(t billingTrial) {
	t.begin()
	t.write(1, invoiceOf("110"))
	end := t.endPeriod()
	t.sync(0, "")
	t.declare("carrier: text", "amount: decimal(12,2)", "net: bigint")
	undo := t.meddle("invoices", "UPDATE", `IF NEW.ts <= OLD.ts THEN RETURN NULL; END IF;`)
	t.sync(1, "skipped or altered")
	undo()
	t.exec(t, t.named(`CREATE RULE append_only AS ON UPDATE TO @_invoices_changes DO INSTEAD NOTHING`))
	t.sync(1, "skipped or altered")
	t.exec(t, t.named(`DROP RULE append_only ON @_invoices_changes`))
	t.sync(0, "")
	t.expectAnswer("90", `SELECT net FROM @_invoices_as_of($1)`, end)
}

func partitionsInTwoDatabases(t billingTrial) {
	t.exec(t, t.named(`CREATE DATABASE @`))
	t.write(1, invoiceOf("100"))
	t.sync(0, "", "--partition", "0/2")
	t.lab.rangefeed(t, "sink", "postgres", "--url", strings.TrimSuffix(t.URL, "postgres")+t.name, "--name", t.sink, "--tables", t.file, "--history", "--period", "1s",
		"--capture", t.lab.CaptureAddrs()[0], "--partition", "1/2", "--until", fmt.Sprint(t.lab.now(t))).expectExit(t, 1, "is not in this destination")
	t.sync(0, "", "--partition", "1/2")
}

// The other partition's first commit comes after this one has looked, and before its own. The lock is the whole database's.
func TestPartitionThatBeginsBesideOtherSettingsInPostgresIsRefused(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "together")
	t.sync(0, "", "--partition", "0/3")
	t.sync(0, "", "--partition", "2/3") // Otherwise the next would wait for the lock before it looks.
	t.exec(t, `CREATE TABLE first AS SELECT * FROM together_progress WHERE partition = 0; DELETE FROM together_progress WHERE partition = 0;
		UPDATE first SET progress = progress || jsonb_build_object('settings', replace(progress->>'settings', 'history=true', 'history=false'))`)
	t.lab.rangefeed(t, "consumer", "delete", "together.0", "--capture", t.lab.CaptureAddrs()[0]).expectExit(t, 0, "")
	gate := t.connect(t)
	_, err := gate.Exec(t.Context(), `SELECT pg_advisory_lock(hashtext('rangefeed'), 0)`)
	must(t, err)
	s := t.start("--partition", "1/3", "--until", t.lab.now(t).String())
	t.waitsForALock("pg_advisory_xact_lock")
	t.exec(t, `INSERT INTO together_progress TABLE first`)
	must(t, gate.Close(t.Context()))
	s.expectExit(t, 1, "history=false")
	t.expectAnswer("0", `SELECT count(*) FROM @_progress WHERE partition = 1`)
}
