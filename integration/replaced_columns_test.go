//go:build integration

package integration

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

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
	if knownbug.Expected(test, "A PostgreSQL table that is restored alone can answer from an earlier column of the same name") {
		return
	}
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

// Columns that are null throughout, values that jsonb rewrites, widened columns and replayed letters are all sound.
func TestRewriteOfSoundColumnsStopsNoSink(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "sound")
	columns := []string{"carrier: text", "absent: text", "void: json", "word: text", "real: double", "whole: bigint", "doc: json", "day: date", "flag: boolean", "at: timestamp(s)"}
	rewrite := func() {
		t.sync(0, "")
		t.exec(t, `VACUUM FULL sound_invoices, sound_invoices_changes`)
		t.sync(0, "")
	}
	t.declare(append(columns, "amount: decimal(12,2)")...)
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
