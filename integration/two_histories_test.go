//go:build integration

package integration

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// A partition is paused just before a commit. The cluster is restored, the other partition goes on, and then the commit arrives.
func TestDuckDBGivesNoStateOfTwoHistories(test *testing.T) {
	test.Parallel()
	const sum = `SELECT sum(amount)::BIGINT FROM state('invoices')`
	t := lakeTrial{test, startLab(test), "late", test.TempDir(), filepath.Join(test.TempDir(), "tables.yaml")}
	t.declare(`amount: "decimal(12,2)"`)
	backup := t.TempDir()
	write := func(amount string) {
		eventually(t, "the cluster takes writes", func() error { return t.lab.commit(t.Context(), map[string]string{"other": amount}) })
		t.write(0, 40, amount)
	}
	gives := func(want string) {
		t.Helper()
		if got := answer(t, t.dir, sum); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	write("1")
	t.load("0/2 1/2")
	write("2")
	until := t.lab.now(t).String()
	t.start("--partition", "0/2", "--until", until).expectExit(t, 0, "")
	t.lab.restart(t, func(n *cluster.Node) error { return n.BackUp(backup) })
	t.start("--partition", "1/2", "--until", until).expectExit(t, 0, "")
	gives("80") // A restart that loses nothing costs no answer.

	write("3")
	paused := t
	paused.dir = t.TempDir()
	must(t, os.CopyFS(paused.dir, os.DirFS(t.dir)))
	paused.load("0/2")
	t.lab.restart(t, func(n *cluster.Node) error { return n.Restore(backup) })
	write("4")
	t.load("1/2")
	gives("80")
	must(t, exec.Command("cp", "-R", paused.dir+"/.", t.dir).Run())
	if out, err := duckDBCommand(t, t.dir, sum).CombinedOutput(); err == nil || !strings.Contains(string(out), "may have been restored") {
		t.Fatalf("got %s, want an error", out)
	}
	t.start("--partition", "1/2", "--until", t.lab.now(t).String()).expectExit(t, 4, "the position of partition 0")
}

// The first commit of another cluster's partition arrives after this one has looked, and before its own.
func TestPartitionsThatBeginTogetherInPostgresNeedOneCluster(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "rivals")
	t.sync(0, "", "--partition", "0/3")
	t.exec(t, `CREATE TABLE first AS TABLE rivals_progress; DELETE FROM rivals_progress`)
	t.lab = startLab(test)
	t.sync(0, "", "--partition", "2/3") // Otherwise the next would wait for the lock before it looks.
	gate := t.connect(t)
	_, err := gate.Exec(t.Context(), `SELECT pg_advisory_lock(hashtext('rangefeed'), 0)`)
	must(t, err)
	s := t.start("--partition", "1/3", "--until", t.lab.now(t).String())
	t.waitsForALock("pg_advisory_xact_lock")
	t.exec(t, `INSERT INTO rivals_progress TABLE first`)
	must(t, gate.Close(t.Context()))
	s.expectExit(t, 4, "the position of partition 0")
}

// A partition's commit arrives late, after the cluster has been restored and the other partition has gone on.
func TestLateCommitInPostgresStopsTheOtherPartition(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "late")
	mirror := func(partition string, flags ...string) *process {
		return t.startWithoutHistory(append(flags, "--period", "0", "--partition", partition)...)
	}
	for _, partition := range []string{"0/2", "1/2"} {
		mirror(partition, "--until", t.lab.now(t).String()).expectExit(t, 0, "")
	}
	backup := t.TempDir()
	t.lab.restart(t, func(n *cluster.Node) error { return n.BackUp(backup) })
	t.exec(t, `CREATE TABLE before AS SELECT * FROM late_progress WHERE partition = 0`)
	mirror("0/2", "--until", t.lab.now(t).String()).expectExit(t, 0, "")
	const putBack = `UPDATE late_progress p SET checkpoint = b.checkpoint, progress = b.progress FROM %s b WHERE p.partition = 0`
	t.exec(t, `CREATE TABLE after AS SELECT * FROM late_progress WHERE partition = 0; `+fmt.Sprintf(putBack, "before"))
	t.lab.restart(t, func(n *cluster.Node) error { return n.Restore(backup) })
	s := mirror("1/2")
	t.lab.waitForAck(t, "late.1", t.lab.now(t), s)
	t.exec(t, fmt.Sprintf(putBack, "after"))
	s.expectExit(t, 4, "the position of partition 0")
}

// A destination that is never to be continued may still be given a column.
func TestFinishedPartitionsTakeAnEditBelowTheHorizon(test *testing.T) {
	test.Parallel()
	t := lakeTrial{test, startLab(test), "archive", test.TempDir(), filepath.Join(test.TempDir(), "tables.yaml")}
	t.declare("")
	t.write(0, 40, "1")
	until := t.lab.now(t).String()
	both := func(code int, until string) {
		t.Helper()
		for _, partition := range []string{"0/2", "1/2"} {
			t.start("--partition", partition, "--until", until).expectExit(t, code, "")
		}
	}
	both(0, until)
	t.lab.restart(t, func(*cluster.Node) error { return nil })
	t.lab.forceHorizon(t)
	t.declare(`amount: "decimal(12,2)"`)
	both(0, until)
	if got := answer(t, t.dir, `SELECT sum(amount)::BIGINT FROM state('invoices')`); got != "40" {
		t.Fatalf("got %s, want 40", got)
	}
	both(3, t.lab.now(t).String())
}

// Its locks would hold up an ALTER TABLE or a VACUUM FULL, and behind that every reader.
func TestPartitionKeepsNoTransactionOpenWhileTheClusterIsDown(test *testing.T) {
	test.Parallel()
	t := newLedger(test, startLab(test), startPostgres(test), "outage")
	sinks := []*process{t.start("--partition", "0/2"), t.start("--partition", "1/2")}
	for i, s := range sinks {
		t.lab.waitForAck(t, fmt.Sprint("outage.", i), t.lab.now(t), s)
	}
	eventually(t, "the tables are loaded, and have their names", func() error { // A sink acknowledges its start before that.
		return t.conn.QueryRow(t.Context(), `SELECT FROM outage_progress HAVING count(checkpoint) = 2`).Scan()
	})
	gate := t.connect(t)
	_, err := gate.Exec(t.Context(), `BEGIN; LOCK TABLE outage_invoices`)
	must(t, err)
	t.waitsForALock("outage_loads") // A commit has begun, and has yet to ask the cluster.
	for _, n := range t.lab.Captures {
		n.Pause()
	}
	must(t, gate.Close(t.Context()))
	t.exec(t, `SET lock_timeout = '40s'; LOCK TABLE outage_invoices`)
	for _, n := range t.lab.Captures {
		n.Resume()
	}
	t.endPeriod() // The period in which the sinks began is not whole, and never closes.
	eventually(t, "an invoice commits", func() error { return t.lab.commit(t.Context(), map[string]string{t.invoice(1): invoiceOf("20")}) })
	end := t.endPeriod()
	eventually(t, "its period closes", func() error { return atLeast(t.lastClosed().Compare(end), 0) })
	t.expectExact(end)
}
