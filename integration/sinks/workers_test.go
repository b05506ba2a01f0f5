//go:build integration

package sinks

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rangefeed/rangefeed/integration/outside"
)

func TestWorkersTakeOverALedgerOfTheLastRelease(t *testing.T) {
	t.Parallel()
	server := outside.StartPostgres(t).URL
	admin, url := connect(t, server), strings.TrimSuffix(server, "postgres")
	exec := func(statement string) {
		eventually(t, func() error { // A session that has just been closed may still be there.
			_, err := admin.Exec(t.Context(), statement)
			return err
		})
	}
	file := func(columns string) []string {
		return []string{"--tables", tablesFile(t, `tables: {invoices: {pattern: "invoice/{id}", columns: {`+columns+`}}}`), "--history", "--period", "1s"}
	}
	exec(`CREATE DATABASE live`)
	l := largeTable{lab: startLab(t), t: t, args: append(file("amount: bigint"), "--url", url+"live")}
	earlier := l
	earlier.binary = outside.Earlier(t, "c8955f36")
	l.commit(t, "invoice/0", `{"amount":0}`)
	for _, p := range earlier.startBoth("--until", l.now(t).String()) {
		p.exits(0, "")
	}
	exec(`CREATE DATABASE staging TEMPLATE live`)
	l.conn = connect(t, url+"live")

	stop := l.countUp(t)
	defer stop()
	worker := func(more ...string) process {
		return l.start(t, slices.Concat([]string{"postgres", "--name", "billing", "--partitions", "2"}, l.args, more)...)
	}
	fixed := earlier.startBoth()
	l.closesOn()
	check := l.noteBills()

	a := worker()
	a.says("share has changed")
	b := worker()
	b.says("another copy is alive")
	for _, p := range fixed {
		_ = p.Process.Signal(os.Interrupt) // If it has been late with a report, a worker has ended it already.
		_ = p.Wait()
		l.closesOn()
	}
	a.says("copying")
	b.says("copying")

	// A worker with a copy of the database gets a partition from the only other one, and must give that back.
	must(t, b.Process.Kill())
	l.closesOn()
	live := l.args
	l.args = append(file("amount: bigint"), "--url", url+"staging")
	worker().exits(1, "give every worker the same destination")
	l.args = live
	l.closesOn()

	b = worker()
	b.says("copying")
	must(t, a.Process.Signal(syscall.SIGSTOP))
	l.closesOn()
	l.run(t, 0, "pause", "billing")
	must(t, a.Process.Signal(syscall.SIGCONT))
	a.says("paused, until")
	l.run(t, 0, "resume", "billing")
	l.closesOn()

	worker("--resend", "invoices").exits(2, "--until 0")
	for range 2 {
		worker("--resend", "invoices", "--until", "0").exits(0, "")
	}
	l.closesOn()

	// A rolling restart with a new column.
	l.args = append(file("amount: bigint, id: bigint"), "--url", url+"live")
	must(t, a.Process.Signal(os.Interrupt))
	a.exits(0, "")
	worker()
	b.exits(1, "tables file")
	check(stop())
	l.await(`SELECT count(id) = count(*) FROM invoices`)
}
