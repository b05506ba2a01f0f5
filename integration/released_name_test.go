//go:build integration

package integration

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// The horizon is forced to the hold, which is where a retention shorter than the period would take it.
func TestLoadAfterItsNameWasReleasedSkipsNoPeriod(test *testing.T) {
	test.Parallel()
	const period = 4 * time.Second
	l := startLabOf(test, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--max-hold", "3s"}}})
	t := newLedger(test, l, startPostgres(test), "daily")
	runTo := func(at time.Time, flags ...string) *process {
		return t.startWithoutHistory(append(flags, "--history", "--period", period.String(), "--until", client.LastBefore(at).String())...)
	}
	t.write(1, invoiceOf("100"))
	runTo(l.now(t).Time().Add(time.Millisecond)).expectExit(t, 0, "")
	start := l.now(t).Time().Truncate(period).Add(period)
	runTo(start.Add(period/2)).expectExit(t, 0, "")
	hold, err := l.feed.Consumer(t.Context(), "daily.periods")
	if must(t, err); hold.TS <= client.LastBefore(start) {
		t.Fatalf("no piece of the period from %s has been audited: its hold is at %s", start, hold.TS)
	}
	l.forceHorizonTo(t, hold.TS)
	must(t, l.feed.DeleteConsumer(t.Context(), "daily"))

	gate := t.connect(t)
	_, err = gate.Exec(t.Context(), t.named(`BEGIN; LOCK @_invoices IN SHARE MODE`))
	must(t, err)
	s := runTo(start.Add(period), "--resend", t.invoices)
	t.waitsForALock(t.invoices)
	time.Sleep(3 * time.Second) // The sink looks at its periods once a second.
	must(t, gate.Close(t.Context()))
	s.expectExit(t, 0, "")
	t.expectAnswer("1", `SELECT count(*) FROM @_closed_periods WHERE period_end = $1`, start.Add(period))
}
