//go:build integration

package sinks

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/integration/outside"
)

// run returns what a command says, once it has ended with that code.
func (l lab) run(t testing.TB, code int, args ...string) string {
	t.Helper()
	p := l.start(t, args...)
	if _ = p.Wait(); p.ProcessState.ExitCode() != code {
		t.Fatalf("%v has exited with %d, want %d:\n%s", args, p.ProcessState.ExitCode(), code, p.output())
	}
	return p.output()
}

// shows repeats a command until it says all of some things.
func (l lab) shows(t testing.TB, args []string, texts ...string) {
	t.Helper()
	eventually(t, func() error {
		said := l.run(t, 0, args...)
		for _, text := range texts {
			if !strings.Contains(said, text) {
				time.Sleep(200 * time.Millisecond)
				return fmt.Errorf("%v does not say %q:\n%s", args, text, said)
			}
		}
		return nil
	})
}

func TestASinkIsPausedAmidALoadAndStaysSoThroughAKillAndATakeOver(t *testing.T) {
	t.Parallel()
	l, url, file := startLab(t), outside.StartPostgres(t).URL, filepath.Join(t.TempDir(), "tables.yaml")
	conn := connect(t, url)
	declare := func(columns string) {
		must(t, os.WriteFile(file, []byte(`tables: {invoices: {pattern: "invoice/{id}", columns: {`+columns+`}}}`), 0o600))
	}
	start := func(half string) process {
		return l.start(t, "postgres", "--name", "billing", "--url", url, "--tables", file, "--history", "--period", "1s", "--partition", half, "--standby")
	}
	ask := func(query string) (n int64) {
		_ = conn.QueryRow(t.Context(), query).Scan(&n) // Zero until the tables are there.
		return n
	}
	await := func(query string, least int64) {
		t.Helper()
		eventually(t, func() error {
			if n := ask(query); n < least {
				return fmt.Errorf("%s gives %d, want %d", query, n, least)
			}
			return nil
		})
	}
	const checkpoint, sessions = `SELECT min(checkpoint) FROM billing_progress HAVING count(checkpoint) = 2`, `SELECT count(*) FROM pg_stat_activity WHERE application_name = 'rangefeed sink'`
	loading, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	var written atomic.Int64
	load.Go(func() {
		for ; loading.Err() == nil; time.Sleep(20 * time.Millisecond) {
			l.commit(t, fmt.Sprint("invoice/", written.Add(1)), `{"amount":1}`)
		}
	})
	defer load.Wait()
	defer stop()

	l.run(t, 1, "pause", "billing")
	declare("amount: bigint")
	first, second := start("0/2"), start("1/2")
	await(`SELECT count(*) FROM billing_closed_periods`, 1)
	l.shows(t, []string{"list"}, "2 running", "invoices")
	l.shows(t, []string{"show", "billing"}, "amount  bigint from value.amount", "Revision:      1,", "Last receipt", "billing.periods")
	l.run(t, 2, "pause", "billing.0")
	if said := l.run(t, 1, "delete", "billing"); !strings.Contains(said, "stop every process") {
		t.Errorf("the deletion of a running sink says %s", said)
	}

	for range 2 {
		l.shows(t, []string{"pause", "billing"}, "2 paused")
	}
	pausedAt := ask(checkpoint)
	await(`SELECT 1 WHERE (`+sessions+`) = 0`, 1)
	declare("amount: bigint, id: bigint")
	must(t, first.Process.Kill(), second.Process.Kill())
	first, second = start("0/2"), start("1/2")
	first.says("paused, until")
	second.says("paused, until")
	if ask(checkpoint) != pausedAt || ask(sessions) != 0 {
		t.Fatal("a copy that has taken over a paused sink has gone to the destination")
	}

	for range 2 {
		l.run(t, 0, "resume", "billing")
	}
	l.shows(t, []string{"show", "billing"}, "Revision:      2,")
	_, err := conn.Exec(t.Context(), `BEGIN; LOCK TABLE billing_progress IN SHARE MODE`)
	must(t, err)
	l.shows(t, []string{"show", "billing"}, "for the destination, to commit")
	_, err = conn.Exec(t.Context(), `COMMIT`)
	must(t, err)

	// The copies that are running go on too, and close the periods that have passed meanwhile.
	l.run(t, 0, "pause", "billing")
	stop()
	load.Wait()
	l.run(t, 0, "resume", "billing")
	await(`SELECT max(until_ts) FROM billing_closed_periods`, int64(l.now(t)))
	if got := ask(`SELECT sum(amount) FROM invoices_as_of((SELECT max(period_end) FROM billing_closed_periods))`); got != written.Load() {
		t.Errorf("the last state has %d invoices of %d", got, written.Load())
	}

	l.run(t, 0, "pause", "billing")
	must(t, first.Process.Signal(os.Interrupt), second.Process.Signal(os.Interrupt))
	l.shows(t, []string{"list"}, "2 stopped")
	l.run(t, 0, "delete", "billing")
	l.run(t, 1, "delete", "billing")
	holds, err := l.feed.Consumers(t.Context())
	if said := l.run(t, 0, "list"); err != nil || len(holds) > 0 || strings.Contains(said, "billing") {
		t.Errorf("after its deletion the sink has the holds %v (%v), and the list is\n%s", holds, err, said)
	}
}
