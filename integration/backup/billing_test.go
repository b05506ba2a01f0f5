//go:build integration

package backup

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestThePeriodOfTheLastBackupClosesAfterARestoreFromAnOlderOne(t *testing.T) {
	t.Parallel()
	closeThePeriodOfTheLastBackup(t, func(older client.Timestamp) []string { return []string{"--backup", older.String()} })
}

func TestThePeriodOfTheLastBackupClosesAfterADefaultRestore(t *testing.T) {
	t.Parallel()
	closeThePeriodOfTheLastBackup(t, func(client.Timestamp) []string { return nil })
}

func closeThePeriodOfTheLastBackup(t *testing.T, restoreFlags func(older client.Timestamp) []string) {
	const period = time.Second
	s, dir, postgres := start(t, cluster.Config{}), t.TempDir(), outside.StartPostgres(t)
	begin := func(from *site, until client.Timestamp, more ...string) *command {
		return from.begin(append([]string{"sink", "postgres", "--name", "billing", "--url", postgres.URL, "--table", "invoices", "--prefix", "invoice/",
			"--history", "--period", period.String(), "--until", until.String()}, more...)...)
	}
	bill := func(from *site, until client.Timestamp, more ...string) { begin(from, until, more...).succeeds() }
	bill(s, s.now())
	older := s.begin("backup", "--to", dir, "--json").succeeds().TS
	bill(s, older.Add(period))
	s.begin("kv", "put", "invoice/1", "1").succeeds()
	bill(s, s.begin("backup", "--to", dir, "--json").succeeds().TS)
	s.logUpToNow("log", dir, "--from", older.String()).succeeds()
	s.Stop()

	r := start(t, cluster.Config{})
	restored := r.begin(append(append([]string{"restore", "--from", dir}, restoreFlags(older)...), "--json")...).succeeds()
	if restored.Backup != older {
		t.Errorf("the restore began at %s, so a sink that had not audited up to there could not close its period", restored.Backup)
	}
	loss := restored.Losses[0]
	r.begin("kv", "put", "invoice/2", "1").succeeds()
	refused := begin(r, r.now(), "--accept-loss", loss.ID)
	refused.fails(1, "--discards-repeated")
	bill(r, r.now().Add(period), "--accept-loss", loss.ID, "--discards-repeated", lastDiscard.FindStringSubmatch(refused.stderr())[1])
	conn, err := pgx.Connect(t.Context(), postgres.URL)
	must(t, err)
	var billed int
	must(t, conn.QueryRow(t.Context(), `SELECT sum(count) FROM billing_closed_periods`).Scan(&billed), conn.Close(t.Context()))
	if billed != 2 {
		t.Errorf("the closed periods have %d invoices, want 2", billed)
	}
}
