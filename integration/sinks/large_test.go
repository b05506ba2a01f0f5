//go:build integration

package sinks

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
)

// largeRows are just enough for the sink to read them in the background.
const largeRows = 100_500

// A largeTable has invoices of 1, which two partitions of the last release have loaded.
type largeTable struct {
	lab
	t    *testing.T
	conn *pgx.Conn
	args []string
}

func loadLargeTable(t *testing.T, lastRelease string, flags ...string) largeTable {
	url, file := outside.StartPostgres(t).URL, filepath.Join(t.TempDir(), "tables.yaml")
	must(t, os.WriteFile(file, []byte(`tables: {invoices: {pattern: "invoice/{id}", columns: {amount: bigint}}}`), 0o600))
	l := largeTable{startLab(t), t, connect(t, url), append([]string{"--url", url, "--tables", file}, flags...)}
	var pairs []string
	for id := range largeRows {
		pairs = append(pairs, fmt.Sprint("invoice/", id), `{"amount":1}`)
	}
	for some := range slices.Chunk(pairs, 10_000) {
		l.commit(t, some...)
	}
	earlier := l
	earlier.binary = lastRelease
	for _, p := range earlier.startBoth("--until", l.now(t).String()) {
		must(t, p.Wait())
	}
	return l
}

func (l largeTable) startBoth(flags ...string) (both []process) {
	for _, half := range []string{"0/2", "1/2"} {
		both = append(both, l.start(l.t, slices.Concat([]string{"postgres", "--name", "billing", "--partition", half}, l.args, flags)...))
	}
	return both
}

func (l largeTable) await(condition string) {
	l.t.Helper()
	eventually(l.t, func() error {
		var holds bool
		if err := l.conn.QueryRow(l.t.Context(), `SELECT coalesce((`+condition+`), false)`).Scan(&holds); holds || err != nil {
			return err
		}
		return errors.New("it is not so that " + condition)
	})
}

// alterIdleRow changes one that no load touches, and returns the sink that stops for it.
func (l largeTable) alterIdleRow(start func() []process, saying string) process {
	_, err := l.conn.Exec(l.t.Context(), `SET rangefeed.writing = on; UPDATE invoices SET amount = 2 WHERE key = 'invoice/99999'`)
	must(l.t, err)
	sinks, stopped := start(), -1
	eventually(l.t, func() error {
		if stopped = slices.IndexFunc(sinks, func(p process) bool { return strings.Contains(p.output(), saying) }); stopped < 0 {
			return errors.New("no sink says " + saying)
		}
		return nil
	})
	return sinks[stopped]
}

func TestLargeTablesOfTheLastRelease(t *testing.T) {
	t.Parallel()
	lastRelease := outside.Earlier(t, "c8955f36")
	t.Run("ALedgerClosesByItsSealsThroughKills", func(t *testing.T) { ledgerClosesByItsSeals(t, lastRelease) })
	t.Run("APlainTableIsWrittenToWhileItIsChecked", func(t *testing.T) { plainTableIsCheckedBehind(t, lastRelease) })
}

func ledgerClosesByItsSeals(t *testing.T, lastRelease string) {
	t.Parallel()
	l := loadLargeTable(t, lastRelease, "--history", "--period", "10s")
	loading, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	random := chance.Of(t)
	load.Go(func() {
		for ; loading.Err() == nil; time.Sleep(20 * time.Millisecond) {
			l.commit(t, fmt.Sprint("invoice/", random.IntN(500)), fmt.Sprintf(`{"amount":%d}`, random.IntN(100)), fmt.Sprint("invoice/", 500+random.IntN(500)), []string{"", `{"amount":7}`}[random.IntN(2)])
		}
	})
	defer load.Wait()
	defer stop()
	var sinks []process
	restart := func() {
		for _, p := range sinks {
			must(t, p.Process.Kill())
		}
		sinks = l.startBoth()
	}
	restart()
	l.await(`SELECT count(*) > 0 FROM billing_readback_lanes WHERE state ? 'seals'`)
	restart()
	// Only a close that has gone by the seals leaves a pass to be made after they were.
	l.await(`SELECT bool_and((state->'seals'->>'read')::bigint > (state->'seals'->>'made')::bigint) FROM billing_readback_lanes`)
	stop()
	load.Wait()
	now := l.now(t)
	restart()
	l.await(fmt.Sprintf(`SELECT max(until_ts) > %d FROM billing_closed_periods`, now))
	l.await(`SELECT count(*) = 0 FROM billing_state_sums WHERE name = 'invoices.unread'`)

	var last time.Time
	var opening, billed, closing, stored int
	must(t, l.conn.QueryRow(t.Context(), `SELECT last, (SELECT sum(amount) FROM invoices_as_of(first)), (SELECT sum(amount) FROM invoices_as_of(last)),
		(SELECT coalesce(sum(coalesce(amount, 0) - coalesce(before_amount, 0)), 0) FROM billing_closed_periods, invoices_in_period(period_end) WHERE period_end > first)
		FROM (SELECT min(period_end), max(period_end) FROM billing_closed_periods) p (first, last)`).Scan(&last, &opening, &closing, &billed))
	feed, err := l.feed.Read(t.Context(), client.Options{From: &now, Until: &now, Snapshot: true})
	must(t, err)
	for row, err := range feed.Changes(t.Context()) {
		var invoice struct{ Amount int }
		must(t, err, json.Unmarshal(row.Value, &invoice))
		stored += invoice.Amount
	}
	if closing != stored || opening+billed != stored {
		t.Errorf("the store has %d, but the first state %d, the bills %d and the last state %d", stored, opening, billed, closing)
	}
	l.await(fmt.Sprintf(`SELECT max(period_end) > '%s' FROM billing_closed_periods`, last.Format(time.RFC3339))) // So its receipt has been sent.
	l.start(t, slices.Concat([]string{"verify", "billing", last.Format(time.RFC3339)}, l.args[:4])...).says("is as it was closed")
	l.alterIdleRow(func() []process { return sinks }, "do not add up")
}

func plainTableIsCheckedBehind(t *testing.T, lastRelease string) {
	t.Parallel()
	l := loadLargeTable(t, lastRelease)
	l.commit(t, "invoice/1", `{"amount":5}`, "invoice/2", "")
	for _, p := range l.startBoth("--until", l.now(t).String()) {
		must(t, p.Wait())
	}
	stopped := l.alterIdleRow(func() []process { return l.startBoth("--until", l.now(t).String()) }, "has been altered")
	if !strings.Contains(stopped.output(), "msg=copying") {
		t.Errorf("the sink has read the table before it began to copy:\n%s", stopped.output())
	}
	for range 2 {
		for _, p := range l.startBoth("--resend", "invoices", "--until", l.now(t).String()) {
			must(t, p.Wait())
		}
	}
	l.await(fmt.Sprintf(`SELECT sum(amount) = %d FROM invoices`, largeRows+3))
}
