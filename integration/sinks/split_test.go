//go:build integration

package sinks

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
)

// A splitLab has one sink of invoices, whose database can be copied.
type splitLab struct {
	largeTable
	server string
}

func startSplitLab(t *testing.T, table string, flags ...string) *splitLab {
	file := tablesFile(t, `tables: {invoices: {pattern: "invoice/{id}", `+table+`}}`)
	l := &splitLab{largeTable{lab: startLab(t), t: t, args: append(flags, "--tables", file)}, strings.TrimSuffix(outside.StartPostgres(t).URL, "postgres")}
	l.env = []string{"RANGEFEED_MASK_KEY=" + strings.Repeat("k", 32)}
	l.copyDatabase("template1", "live")
	l.conn = connect(t, l.server+"live")
	return l
}

func (l *splitLab) copyDatabase(from, to string) {
	admin := connect(l.t, l.server+"postgres")
	if l.conn != nil {
		must(l.t, l.conn.Close(l.t.Context()))
		defer func() { l.conn = connect(l.t, l.server+"live") }()
	}
	eventually(l.t, func() error { // A session that has just been closed may still be there.
		_, err := admin.Exec(l.t.Context(), `CREATE DATABASE `+to+` TEMPLATE `+from)
		return err
	})
}

func (l *splitLab) sink(database string, flags ...string) process {
	return l.start(l.t, slices.Concat([]string{"postgres", "--name", "billing", "--url", l.server + database}, l.args, flags)...)
}

func (l *splitLab) exec(statement string) {
	_, err := l.conn.Exec(l.t.Context(), statement)
	must(l.t, err)
}

// countUp adds 1 to the invoices' total with each commit. Its result stops that, and returns the total.
func (l lab) countUp(t *testing.T) (stop func() int64) {
	loading, end := context.WithCancel(t.Context())
	var load sync.WaitGroup
	var written atomic.Int64
	load.Go(func() {
		for ; loading.Err() == nil; time.Sleep(20 * time.Millisecond) {
			n := written.Add(1)
			l.commit(t, fmt.Sprint("invoice/", 1+n%20), fmt.Sprintf(`{"amount":%d,"phone":"555"}`, (n+19)/20))
		}
	})
	return func() int64 {
		end()
		load.Wait()
		return written.Load()
	}
}

func (l largeTable) closesOn() {
	l.t.Helper()
	l.await(fmt.Sprintf(`SELECT max(until_ts) > %d FROM billing_closed_periods`, l.now(l.t)))
}

// noteBills returns a check that the periods which are closed by now have stayed as they are, and that the bills add up to a total.
func (l *largeTable) noteBills() (check func(total int64)) {
	const bills = `SELECT string_agg(concat_ws(' ', p, (SELECT sum(amount) FROM invoices_as_of(period_end))), ',' ORDER BY period_end) FROM billing_closed_periods p WHERE until_ts <= `
	var closed string
	var through int64
	must(l.t, l.conn.QueryRow(l.t.Context(), `SELECT max(until_ts) FROM billing_closed_periods`).Scan(&through))
	must(l.t, l.conn.QueryRow(l.t.Context(), fmt.Sprint(bills, through)).Scan(&closed))
	return func(total int64) {
		l.closesOn()
		l.await(fmt.Sprintf(`SELECT sum(amount) = %d FROM invoices_as_of((SELECT max(period_end) FROM billing_closed_periods))`, total))
		l.await(fmt.Sprintf(`SELECT count(*) = %d AND sum(amount - coalesce(before_amount, 0)) = count(*) FROM invoices_changes`, total))
		l.await(fmt.Sprintf(`SELECT (%s%d) = $$%s$$`, bills, through, closed))
	}
}

func (l *splitLab) split(database string, from, into int) process {
	return l.sink(database, "--partitions", fmt.Sprint(from), "--split", fmt.Sprint(into))
}

func TestALedgerOfTheLastReleaseIsSplitTwiceAmidALoad(t *testing.T) {
	t.Parallel()
	l := startSplitLab(t, `columns: {amount: bigint}, omit: [value.phone]`, "--history", "--period", "1s")
	l.binary = outside.Earlier(t, "c8955f36")
	l.commit(t, "invoice/0", `{"amount":0,"phone":"555"}`)
	l.sink("live", "--until", l.now(t).String()).exits(0, "")
	stop := l.countUp(t)
	defer stop()
	earlier := l.sink("live")
	l.binary = ""
	l.closesOn()
	check := l.noteBills()

	l.sink("live", "--partitions", "2", "--split", "3").exits(2, "multiple")
	l.sink("live", "--partitions", "2", "--split", "4").exits(1, "has 1 partitions")
	must(t, earlier.Process.Signal(syscall.SIGSTOP))
	for range 2 {
		l.split("live", 1, 2).exits(0, "start it with --partitions 2")
	}
	must(t, earlier.Process.Signal(syscall.SIGCONT))
	earlier.exits(1, "")
	l.shows(t, []string{"show", "billing"}, "billing.1", "billing.periods")
	worker := l.sink("live", "--partitions", "2")
	l.run(t, 0, "reload", "billing", "invoices")
	l.closesOn()
	must(t, worker.Process.Signal(os.Interrupt))
	worker.exits(0, "")

	// The command is killed while it has the progress locked.
	l.exec(`CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(85); RETURN new; END';
		CREATE TRIGGER slow BEFORE UPDATE OF partitions ON billing_progress FOR EACH ROW EXECUTE FUNCTION slow(); SELECT pg_advisory_lock(85)`)
	killed := l.sink("live", "--partitions", "2", "--split", "6")
	l.await(`SELECT count(*) = 1 FROM pg_locks WHERE objid = 85 AND NOT granted`)
	must(t, killed.Process.Kill())
	l.exec(`SELECT pg_advisory_unlock(85)`)
	l.split("live", 2, 6).exits(0, "")
	l.sink("live", "--partitions", "6")
	l.sink("live", "--partitions", "6").says("copying")
	l.run(t, 0, "reload", "billing", "invoices")
	l.closesOn()
	check(stop())
	holds, err := l.feed.Consumers(t.Context())
	if len(holds) != 7 || err != nil {
		t.Errorf("the holds are %v (%v), want those of six partitions and of the periods", holds, err)
	}
}

func TestNoBackupBillsWhatAPartitionHasDiscardedSinceASplit(t *testing.T) {
	t.Parallel()
	for _, from := range []int{1, 2} {
		t.Run(fmt.Sprint("From", from), func(t *testing.T) {
			t.Parallel()
			l := startSplitLab(t, `columns: {amount: "decimal(4,2)"}`, "--history", "--period", "1s", "--dead-letter")
			run := func(database string, partitions int, flags ...string) process {
				return l.sink(database, append(flags, "--partitions", fmt.Sprint(partitions), "--until", l.now(t).Add(time.Second).String())...)
			}
			spoil := func(keys ...string) (discards []string) {
				for _, key := range keys {
					l.commit(t, key, `{"amount":9999}`)
					l.commit(t, key, `{"amount":1}`)
					discards = append(discards, "--discard", key)
				}
				return discards
			}
			run("live", from).exits(0, "")
			discards := spoil("invoice/0")
			run("live", from).exits(0, "")
			l.split("live", from, 4).exits(1, "dead letters")
			run("live", from, discards...).exits(0, "")
			l.copyDatabase("live", "before")
			l.split("live", from, 4).exits(0, "")
			l.copyDatabase("live", "after")
			run("live", 4, spoil("invoice/1", "invoice/2", "invoice/3", "invoice/4", "invoice/5", "invoice/6")...).exits(0, "")

			l.args[len(l.args)-1] = tablesFile(t, `tables: {invoices: {pattern: "invoice/{id}", columns: {amount: "decimal(8,2)"}}}`)
			run("after", 4).exits(0, "")
			l.conn = connect(t, l.server+"after")
			l.await(`SELECT count(*) = 7 AND max(ts) <= (SELECT max(until_ts) FROM billing_closed_periods) FROM billing_discards`)
			l.await(`SELECT count(*) = 7 AND sum(amount) = 7 FROM invoices_changes`)

			run("before", 4).exits(1, "partitions, not 4")
			run("before", from).exits(1, "another destination")
			for i := range 4 {
				must(t, l.feed.DeleteConsumer(t.Context(), fmt.Sprint("billing.", i)))
			}
			run("before", from).exits(1, "--discards-repeated")
			l.split("before", from, 4).exits(1, "--discards-repeated")
		})
	}
}

func TestThePartitionsOfAPlainTableInheritItsTallies(t *testing.T) {
	t.Parallel()
	l := startSplitLab(t, `columns: {amount: bigint}`)
	for id := range 30 {
		l.commit(t, fmt.Sprint("invoice/", id), `{"amount":1}`)
	}
	run := func(partitions string) process {
		return l.sink("live", "--partitions", partitions, "--until", l.now(t).String())
	}
	l.split("live", 1, 3).exits(1, "no progress")
	run("1").exits(0, "")
	l.commit(t, "invoice/1", `{"amount":2}`, "invoice/2", "")
	run("1").exits(0, "")
	l.exec(`ALTER TABLE invoices ADD extra int, ADD CONSTRAINT once UNIQUE (extra) DEFERRABLE`)
	l.split("live", 1, 3).exits(1, "ties rows together")
	l.exec(`ALTER TABLE invoices DROP extra`)

	// The sink is so far behind that only its own keys have their history.
	l.commit(t, "invoice/3", `{"amount":5}`)
	behind, control := l.now(t), l.Controls[0]
	usual := slices.Clip(control.Args)
	restart := func(flags ...string) {
		control.Kill()
		control.Args = append(usual, flags...)
		must(t, control.Start(), control.WaitHealthy(t.Context()))
	}
	restart("--gc-ttl=2s")
	eventually(t, func() error {
		_, err := l.feed.Audit(t.Context(), behind, behind+1, client.Keys{Prefix: []byte("other/")})
		if errors.As(err, new(*client.ResumeTooOldError)) {
			return nil
		}
		return errors.Join(err, errors.New("the other keys still have their history"))
	})
	restart()
	l.split("live", 1, 3).exits(0, "")
	if holds, err := l.feed.Consumers(t.Context()); len(holds) != 4 || err != nil {
		t.Errorf("the holds are %v (%v), want those of three partitions and of the periods", holds, err)
	}
	for id := range 30 { // Whichever partition has the keys of the marks, the others must not look for them.
		l.commit(t, fmt.Sprint("invoice/", id), []string{"", "", `{"amount":3}`}[id%3])
	}
	for range 2 {
		run("3").exits(0, "")
	}
	l.await(`SELECT count(*) = 10 AND sum(amount) = 30 FROM invoices`)
	l.exec(`SET rangefeed.writing = on; UPDATE invoices SET value = '{"amount":4}', amount = 4 WHERE key = 'invoice/14'`)
	run("3").exits(1, "not those that the sink wrote")
}
