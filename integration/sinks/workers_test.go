//go:build integration

package sinks

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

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

	loading, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	var written atomic.Int64
	load.Go(func() {
		for ; loading.Err() == nil; time.Sleep(20 * time.Millisecond) { // Each commit adds 1 to the total.
			n := written.Add(1)
			l.commit(t, fmt.Sprint("invoice/", 1+n%20), fmt.Sprintf(`{"amount":%d}`, (n+19)/20))
		}
	})
	defer load.Wait()
	defer stop()
	closesOn := func() {
		t.Helper()
		l.await(fmt.Sprintf(`SELECT max(until_ts) > %d FROM billing_closed_periods`, l.now(t)))
	}
	worker := func(more ...string) process {
		return l.start(t, slices.Concat([]string{"postgres", "--name", "billing", "--partitions", "2"}, l.args, more)...)
	}
	fixed := earlier.startBoth()
	closesOn()
	const bills = `SELECT string_agg(concat_ws(' ', p, (SELECT sum(amount) FROM invoices_as_of(period_end))), ',' ORDER BY period_end) FROM billing_closed_periods p WHERE until_ts <= `
	var closed string
	var through int64
	must(t, l.conn.QueryRow(t.Context(), `SELECT max(until_ts) FROM billing_closed_periods`).Scan(&through))
	must(t, l.conn.QueryRow(t.Context(), fmt.Sprint(bills, through)).Scan(&closed))

	a := worker()
	a.says("share has changed")
	b := worker()
	b.says("another copy is alive")
	for _, p := range fixed {
		_ = p.Process.Signal(os.Interrupt) // If it has been late with a report, a worker has ended it already.
		_ = p.Wait()
		closesOn()
	}
	a.says("copying")
	b.says("copying")

	// A worker with a copy of the database gets a partition from the only other one, and must give that back.
	must(t, b.Process.Kill())
	closesOn()
	live := l.args
	l.args = append(file("amount: bigint"), "--url", url+"staging")
	worker().exits(1, "give every worker the same destination")
	l.args = live
	closesOn()

	b = worker()
	b.says("copying")
	must(t, a.Process.Signal(syscall.SIGSTOP))
	closesOn()
	l.run(t, 0, "pause", "billing")
	must(t, a.Process.Signal(syscall.SIGCONT))
	a.says("paused, until")
	l.run(t, 0, "resume", "billing")
	closesOn()

	worker("--resend", "invoices").exits(2, "--until 0")
	for range 2 {
		worker("--resend", "invoices", "--until", "0").exits(0, "")
	}
	closesOn()

	// A rolling restart with a new column.
	l.args = append(file("amount: bigint, id: bigint"), "--url", url+"live")
	must(t, a.Process.Signal(os.Interrupt))
	a.exits(0, "")
	worker()
	b.exits(1, "tables file")
	stop()
	load.Wait()
	closesOn()
	l.await(fmt.Sprintf(`SELECT sum(amount) = %d AND count(id) = count(*) FROM invoices_as_of((SELECT max(period_end) FROM billing_closed_periods))`, written.Load()))
	l.await(fmt.Sprintf(`SELECT count(*) = %d AND sum(amount - coalesce(before_amount, 0)) = count(*) FROM invoices_changes`, written.Load()))
	l.await(fmt.Sprintf(`SELECT (%s%d) = $$%s$$`, bills, through, closed))
}
