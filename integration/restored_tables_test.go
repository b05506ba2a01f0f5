//go:build integration

package integration

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
)

// TestRestoredTables puts backups into the tables that are there, as psql or pg_restore --data-only does.
func TestRestoredTables(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	run := func(title, name string, story func(billingTrial)) {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			story(newLedger(t, l, p, name))
		})
	}
	run("ColumnThatIsNewerThanTheBackupIsFilledAgain", "refilled", backupWithoutAColumn)
	run("RowsThatAreSetBackButHaveTheirMarksGiveNoState", "marked", setBackWithItsMarks)
	run("RowThatIsSetBackToTheSameValueGivesNoState", "same", setBackToTheSameValue)
	run("ResendGivesRowsThatWereSetBackTheirTimestamps", "retimed", resendOverOlderRows)
	run("TableFromBeforeAColumnGivesNoAnswer", "narrow", setBackToBeforeAColumn)
	run("NoMixtureOfTwoBackupsGivesAWrongState", "mixed", mixedBackups)
	run("ColumnsWhoseCommentsAreGoneAreNotRewritten", "uncommented", commentsAreGone)
	run("DeleteOfAKeyThatNoColumnCanHoldIsNoLetter", "unheld", deleteOfAnUnheldKey)
}

// save copies tables, which are given by what follows the sink's name, into a backup of some name.
func (t billingTrial) save(backup string, tables ...string) {
	for _, table := range tables {
		t.exec(t, fmt.Sprintf(`CREATE TABLE %[1]s_%[2]s_%[3]s AS TABLE %[1]s_%[3]s`, t.sink, backup, table))
	}
}

// putBack leaves null in the columns that a table has gained since.
func (t billingTrial) putBack(backup string, tables ...string) {
	for _, table := range tables {
		t.tamper(t, fmt.Sprintf(`TRUNCATE %[1]s_%[3]s; INSERT INTO %[1]s_%[3]s TABLE %[1]s_%[2]s_%[3]s`, t.sink, backup, table))
	}
}

var sinksOwnTables = []string{"audits", "closed_periods", "period_sums", "progress", "state_sums"}

func backupWithoutAColumn(t billingTrial) {
	t.declare("carrier: text")
	t.write(1, invoiceOf("1"))
	t.closeOne()
	t.write(2, invoiceOf("20"))
	end := t.lastChangesPeriodEnd()
	all := append([]string{"invoices", "invoices_changes"}, sinksOwnTables...)
	t.save("old", all...)
	t.declare("carrier: text", "amount: decimal(12,2)")
	t.sync(0, "")
	t.putBack("old", all...)
	t.expectNoAnswer(t.invoices, end, "have been altered")
	t.expectExact(end, t.closeOne())
}

// The last row that was written has been deleted again, so the backup has all that the progress names.
func setBackWithItsMarks(t billingTrial) {
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"))
	t.sync(0, "")
	t.save("old", "invoices")
	t.write(2, invoiceOf("300"))
	t.write(3, invoiceOf("4000"))
	t.write(3, "")
	end := t.closeOne()
	t.putBack("old", "invoices")
	t.expectNoState(end, "has been replaced")
	t.exec(t, `TRUNCATE marked_invoices`)
	t.sync(0, "", "--resend", t.invoices)
	t.expectExact(end)
}

// The last close's state has the right values, but earlier ones would have the row twice.
func setBackToTheSameValue(t billingTrial) {
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"))
	before := t.closeOne()
	t.save("old", "invoices")
	t.write(2, invoiceOf("20"))
	t.write(3, invoiceOf("300"))
	t.write(3, "")
	end := t.closeOne()
	t.putBack("old", "invoices")
	t.expectNoState(before, "has been replaced")
	t.exec(t, `TRUNCATE same_invoices`)
	t.sync(0, "", "--resend", t.invoices)
	t.expectExact(before, end)

	// A close that excuses the timestamps of rows which were put back must not excuse these.
	t.exec(t, `TRUNCATE same_invoices`)
	t.start("--resend", t.invoices, "--until", "0").expectMended(t)
	t.putBack("old", "invoices")
	t.endPeriod()
	t.sync(1, "do not add up")
	t.sync(0, "", "--resend", t.invoices)
	t.expectExact(before, end)
}

// The row that is missing excuses the table's timestamps from the next close.
func resendOverOlderRows(t billingTrial) {
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"), 3, invoiceOf("300"))
	before := t.closeOne()
	t.save("old", "invoices")
	t.write(2, invoiceOf("4000"), 3, invoiceOf("300"))
	t.write(4, invoiceOf("50000"))
	end := t.closeOne()
	t.putBack("old", "invoices")
	t.sync(0, "", "--resend", t.invoices)
	t.write(2, invoiceOf("600000"))
	t.expectExact(before, end, t.closeOne())
}

func TestTableThatIsSetBackWithItsMarksStopsASinkWithoutHistory(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "mirror")
	start := func() *process { return t.startWithoutHistory("--until", t.lab.now(t).String()) }
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"))
	start().expectExit(t, 0, "")
	t.save("old", "invoices")
	t.write(2, invoiceOf("300"))
	t.write(3, invoiceOf("4000"))
	t.write(3, "")
	start().expectExit(t, 0, "")
	t.putBack("old", "invoices")
	start().expectExit(t, 1, "--resend")
}

// Each sink that balances no books must notice every backup that differs from its table, and no other.
func TestTallies(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	for name, partitions := range map[string][][]string{
		"plain":  {nil},
		"logged": {{"--history", "--period", "0"}},
		"halved": {{"--partition", "0/2"}, {"--partition", "1/2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tallies(newLedger(t, l, p, name), partitions)
		})
	}
}

func tallies(t billingTrial, partitions [][]string) {
	// stopped runs each partition, and returns how many have exited with an error that says so.
	stopped := func(saying string, flags ...string) (n int) {
		for _, own := range partitions {
			s := t.startWithoutHistory(slices.Concat(own, flags, []string{"--until", t.lab.now(t).String()})...)
			if <-s.exited; !s.cmd.ProcessState.Success() {
				s.expectExit(t, 1, saying)
				n++
			}
		}
		return n
	}
	sync := func(flags ...string) {
		t.Helper()
		if stopped("", flags...) > 0 {
			t.Fatal("the sink has refused a sound table")
		}
	}
	// Some rows come and go, so that no partition's last put or delete is in the backup.
	blur := func() {
		for id := 100; id < 120; id++ {
			t.write(id, invoiceOf("7"))
		}
		for id := 100; id < 120; id++ {
			t.write(id, "")
		}
		sync()
	}
	for id := 1; id < 9; id++ {
		t.write(id, invoiceOf("1"))
	}
	sync()
	for i, change := range [][]any{{7, invoiceOf("20")}, {8, ""}, {9, invoiceOf("300")}, {6, "", 10, invoiceOf("1")}} {
		backup := fmt.Sprint("backup", i)
		t.save(backup, "invoices")
		t.putBack(backup, "invoices")
		sync()
		t.write(change...)
		blur()
		t.exec(t, `VACUUM FULL `+t.invoices)
		sync()
		t.putBack(backup, "invoices")
		must(t, atLeast(stopped("has been replaced"), 1), atLeast(stopped("empty it", "--resend", t.invoices), 1))
		t.exec(t, `TRUNCATE `+t.invoices)
		sync("--resend", t.invoices)
	}
	t.tamper(t, `DELETE FROM `+t.invoices+` WHERE id = 7`)
	must(t, atLeast(stopped("--resend TABLE mends"), 1))
	sync("--resend", t.invoices)

	for _, alteration := range []string{`value = '{"amount": 7}', amount = 7`, `amount = 7`} {
		t.tamper(t, `UPDATE `+t.invoices+` SET `+alteration+` WHERE id = 2`)
		must(t, atLeast(stopped("--resend"), 1))
		sync("--resend", t.invoices)
		sync()
	}

	// A row without any value has a share in the sums too, or no partition could get as far as to mend it.
	t.exec(t, `ALTER TABLE `+t.invoices+` ALTER value DROP NOT NULL`)
	t.tamper(t, `UPDATE `+t.invoices+` SET value = NULL WHERE id = 2`)
	sync("--resend", t.invoices)
	sync()

	// The progress of the last release has no sums of the values.
	t.exec(t, fmt.Sprintf(`UPDATE %s_progress SET progress = progress #- '{marks,%s,values}' #- '{marks,%[2]s,has_values}' #- '{marks,%[2]s,typed}'`, t.sink, t.invoices))
	sync()

	// The progress of an earlier release has no tallies.
	t.exec(t, fmt.Sprintf(`UPDATE %s_progress SET progress = progress #- '{marks,%s,tally}' #- '{marks,%[2]s,files}'`, t.sink, t.invoices))
	t.write(1, invoiceOf("4000"))
	sync()
	sync()
	t.expect("amount", 1, "4000.00", 2, "1.00", 3, "1.00", 4, "1.00", 5, "1.00", 7, "20.00", 9, "300.00", 10, "1.00")
}

// A restore goes from one table to the next. One that is still to come has all the marks of the older progress.
func mixedBackups(t billingTrial) {
	t.write(1, invoiceOf("1"), 2, invoiceOf("20"), 3, invoiceOf("300"))
	end := t.closeOne()
	t.save("old", sinksOwnTables...)
	t.save("old", "invoices", "invoices_changes")
	t.write(2, invoiceOf("4000"))
	t.sync(0, "")
	t.save("new", "invoices")

	t.putBack("old", sinksOwnTables...)
	t.expectExact(end)
	t.putBack("old", "invoices")
	t.expectNoState(end, "has been replaced")
	t.putBack("old", "invoices_changes")
	t.expectExact(end)
	t.putBack("new", "invoices")
	t.expectNoState(end, "has been replaced")
	t.putBack("old", "invoices")
	t.exec(t, `TRUNCATE mixed_state_sums`)
	t.expectNoState(end, "has been replaced")
	t.putBack("old", "state_sums")
	t.expectExact(end, t.closeOne())
}

// People write comments of their own, and pg_dump --no-comments keeps none.
func commentsAreGone(t billingTrial) {
	t.declare("carrier: text", "amount: decimal(12,2)", "n: bigint")
	t.write(1, invoiceOf("100"))
	t.sync(0, "")
	for _, step := range []struct{ amount, was string }{{"decimal(13,2)", "100.00"}, {"decimal(14,3)", "100.00"}, {"decimal(14,3)", "100.000"}} {
		t.exec(t, `COMMENT ON COLUMN uncommented_invoices.amount IS 'In dollars.'`)
		old := t.oldSnapshot("")
		t.declare("carrier: text", "amount: "+step.amount, "n: bigint")
		t.sync(0, "")
		sameRows(t, pairs(t, old, `SELECT count(*), sum(amount) FROM uncommented_invoices`), map[string]string{"1": step.was})
		must(t, old.Close(t.Context()))
	}
	t.exec(t, `COMMENT ON COLUMN uncommented_invoices.n IS NULL; COMMENT ON COLUMN uncommented_invoices_changes.n IS NULL; COMMENT ON COLUMN uncommented_invoices_changes.before_n IS NULL`)
	t.declare("carrier: text", "amount: decimal(14,3)", "n: decimal(21,2)")
	t.sync(1, "--drop uncommented_invoices.n")
}

// Only a change that the store has replaced can be discarded, and for such a key that would be another letter.
func deleteOfAnUnheldKey(t billingTrial) {
	t.addTable(`unheld_notes: {prefix: unheld/note/, columns: {name: "text from key[1]", day: "date from key[2]"}}`)
	t.write(1, invoiceOf("1"))
	t.sync(0, "")
	for _, value := range []string{"{}", ""} {
		must(t, t.lab.commit(t.Context(), map[string]string{"unheld/note/a\x00/2027-01-01": value, "unheld/note/b/0000-01-01": value}))
	}
	t.endPeriod()
	end := t.endPeriod()
	t.sync(0, "discarding", "--dead-letter", "--discard-until", t.lab.now(t).String())
	t.expectExact(end)
}

// The sink's role owns its database and nothing more. The dump is taken while an edit waits, and has no comments.
func TestDumpOfAnUnfinishedEditIsTakenUp(test *testing.T) {
	test.Parallel()
	p := startPostgres(test)
	for _, statement := range []string{`CREATE ROLE modest LOGIN`, `CREATE DATABASE first OWNER modest`, `CREATE DATABASE second OWNER modest`} {
		p.exec(test, statement)
	}
	in := func(database string) postgresSystem {
		same := *p.Postgres
		same.URL = strings.Replace(strings.TrimSuffix(p.URL, "postgres"), "postgres@", "modest@", 1) + database
		return postgresSystem{&same}
	}
	t := newLedger(test, startLab(test), in("first"), "dump")
	t.closeOne()
	t.write(1, invoiceOf("100"))
	end := t.lastChangesPeriodEnd()
	t.oldSnapshot("")
	t.startAdding("net: bigint").kill()
	dump := exec.Command("bash", "-o", "pipefail", "-c", `pg_dump --no-comments "$0" | psql --set ON_ERROR_STOP=1 "$1"`, t.URL, in("second").URL)
	if out, err := dump.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t = newLedger(test, t.lab, in("second"), "dump")
	t.expectExact(end)
	t.declare("carrier: text", "amount: decimal(12,2)", "net: bigint")
	t.expectExact(end, t.closeOne())
	sameRows(t, pairs(t, t.conn, `SELECT id, net FROM dump_invoices_as_of('`+end.Format(time.RFC3339)+`')`), map[string]string{"1": "90"})
}

// No ordinary use may make a tally differ from its table.
func TestTalliesSurviveKillsLettersEditsAndRewrites(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	for name, flags := range map[string][]string{"plain": nil, "logged": {"--history", "--period", "0"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			talliesSurvive(newLedger(t, l, p, name), flags)
		})
	}
}

func talliesSurvive(t billingTrial, flags []string) {
	const invoices = 200
	start := func(more ...string) (sinks []*process) {
		for _, half := range []string{"0/2", "1/2"} {
			sinks = append(sinks, t.startWithoutHistory(slices.Concat(flags, more, []string{"--partition", half, "--interval", "20ms", "--dead-letter"})...))
		}
		return sinks
	}
	sync := func() {
		now := t.lab.now(t)
		for _, s := range start("--until", now.String()) {
			s.expectExit(t, 0, "")
		}
	}
	killAgainAndAgain := func(more ...string) {
		for life := 20 * time.Millisecond; life < 500*time.Millisecond; life *= 2 {
			sinks := start(more...)
			for began := time.Now(); time.Since(began) < life; {
				must(t, t.bill(chance.Of(t).IntN(invoices), chance.Of(t).IntN(5)))
			}
			for _, s := range sinks {
				if !s.running() {
					t.Fatal(s.output())
				}
				s.kill()
			}
		}
		sync()
	}
	t.declare("amount: decimal(19,2)")
	must(t, t.bill(chance.Of(t).Perm(3000)...))
	t.write(5000, invoiceOf("1.005"))
	killAgainAndAgain()

	// The table refuses these only once they have been sent, in the middle of a chunk.
	t.exec(t, `ALTER TABLE `+t.invoices+` ADD CONSTRAINT odd CHECK (id % 50 <> 49) NOT VALID`)
	t.write(49, invoiceOf("1"), 50, invoiceOf("20"), 99, invoiceOf("300"))
	killAgainAndAgain()
	t.exec(t, `ALTER TABLE `+t.invoices+` DROP CONSTRAINT odd`)
	t.declare("amount: decimal(20,3)", "carrier: text")
	t.addTable(fmt.Sprintf("%s_junk: {prefix: %[1]s/junk/, value: bytes}", t.name))
	must(t, t.lab.commit(t.Context(), map[string]string{t.name + "/junk/\xff\x00": "junk", t.name + `/junk/\x00`: "junk"}))
	killAgainAndAgain()
	killAgainAndAgain("--resend", t.invoices)

	running := start()
	began := t.lab.now(t)
	for passed := false; !passed && running[0].running() && running[1].running(); time.Sleep(20 * time.Millisecond) {
		must(t, t.conn.QueryRow(t.Context(), `SELECT min(checkpoint) > `+began.String()+` FROM `+t.sink+`_progress`).Scan(&passed))
	}
	for id := range 10 {
		must(t, t.bill(id))
		t.exec(t, `VACUUM FULL `+t.invoices)
	}
	for _, s := range start("--until", "0") { // They take over. The running ones might have passed any other time by then.
		s.expectExit(t, 0, "")
	}
	for _, s := range running {
		s.expectExit(t, 1, "has taken over")
	}
	sync()
	t.exec(t, `TRUNCATE `+t.invoices)
	for _, s := range start("--resend", t.invoices, "--until", t.lab.now(t).String()) {
		s.expectExit(t, 0, "")
	}
	killAgainAndAgain()
	sameRows(t, t.system.cells(t, t.invoices, "carrier"), t.stored("invoice", "carrier", t.lab.now(t)))
}

// The backup has every version that the table had, from before it gained a column.
func TestTableThatIsSetBackToBeforeAColumnStopsTheSink(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	for name, c := range map[string]struct {
		table string
		flags []string
	}{
		"mirror":  {"invoices", nil},
		"rows":    {"invoices", []string{"--history"}},
		"history": {"invoices_changes", []string{"--history"}},
	} {
		t.Run(name, func(test *testing.T) {
			test.Parallel()
			t := newLedger(test, l, p, name)
			sync := func(code int, saying string, flags ...string) {
				t.startWithoutHistory(slices.Concat(c.flags, flags, []string{"--until", t.lab.now(t).String()})...).expectExit(t, code, saying)
			}
			t.declare("carrier: text")
			sync(0, "")
			t.write(1, invoiceOf("1"), 2, invoiceOf("20"))
			sync(0, "")
			t.save("old", c.table)
			t.declare("carrier: text", "amount: decimal(12,2)", "absent: text")
			sync(0, "")
			t.save("new", c.table)
			t.putBack("old", c.table)
			sync(1, "lacks the values of its column amount")
			t.putBack("new", c.table)
			sync(0, "")
			t.putBack("old", c.table)
			sync(1, "lacks the values of its column amount", "--resend", t.invoices)
			if t.exec(t, `TRUNCATE `+t.invoices); c.table != "invoices" {
				t.putBack("new", c.table)
			}
			sync(0, "", "--resend", t.invoices)
			t.expect("amount", 1, "1.00", 2, "20.00")
		})
	}
}

// A row that gets its timestamp and keeps its old value would pass for the one that its partition wrote last.
func TestResendOfOnePartitionHidesNoOldRowFromAnother(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "halves")
	id := 1
	for !(client.Partition{Index: 1, Of: 2}).Contains([]byte(t.invoice(id))) {
		id++
	}
	// No period may end meanwhile, since its close would rightly find the old row first.
	sync := func(code int, saying string, flags ...string) {
		t.startWithoutHistory(append(flags, "--history", "--period", "1h", "--until", t.lab.now(t).String())...).expectExit(t, code, saying)
	}
	t.write(id, invoiceOf("1"))
	sync(0, "", "--partition", "0/2")
	sync(0, "", "--partition", "1/2")
	t.save("old", "invoices")
	t.write(id, invoiceOf("20"))
	sync(0, "", "--partition", "1/2")
	t.putBack("old", "invoices")
	sync(0, "", "--partition", "0/2", "--resend", t.invoices)
	sync(1, "has since replaced", "--partition", "1/2")
}

// No sink is running to notice, and no close has a sum of the new column.
func setBackToBeforeAColumn(t billingTrial) {
	t.declare("carrier: text")
	t.write(1, invoiceOf("1"))
	t.closeOne()
	t.write(1, invoiceOf("300"), 2, invoiceOf("20"))
	end := t.lastChangesPeriodEnd()
	t.save("old", "invoices", "invoices_changes")
	t.declare("carrier: text", "amount: decimal(12,2)", "absent: text")
	t.start("--until", "0").expectExit(t, 0, "")
	t.save("new", "invoices", "invoices_changes")
	t.putBack("old", "invoices")
	t.expectNoState(end, "lacks the values of its column amount")
	t.putBack("new", "invoices")
	t.putBack("old", "invoices_changes")
	t.expectNoAnswer(t.invoices, end, "lacks the values of its column")
	t.putBack("new", "invoices_changes")
	t.expectExact(end)
}
