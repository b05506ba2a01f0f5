//go:build integration

package backup

import (
	"os"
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

func TestADefaultRestorePassesOverDamageThatOnlyBillingWouldMeet(t *testing.T) {
	t.Parallel()
	s, sound := start(t, cluster.Config{}), t.TempDir()
	var backups []client.Timestamp
	for _, value := range []string{"1", "2", "3"} {
		s.begin("consumer", "ack", "billing.periods", s.now().String()).succeeds()
		s.begin("kv", "put", "invoice", value).succeeds()
		backups = append(backups, s.begin("backup", "--to", sound, "--json").succeeds().TS)
	}
	s.logUpToNow("log", sound, "--from", backups[0].String()).succeeds()
	s.Stop()
	for name, c := range map[string]struct {
		damaged string
		want    client.Timestamp
	}{
		"backup": {"full/*" + backups[1].String() + "*/data/*/*", backups[0]},
		"log":    {"log/*/*/*-*", backups[2]},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, dir := start(t, cluster.Config{}), t.TempDir()
			must(t, os.CopyFS(dir, os.DirFS(sound)))
			for _, file := range glob(t, dir, c.damaged) {
				data, err := os.ReadFile(file)
				must(t, err, os.WriteFile(file, make([]byte, len(data)), 0o600))
			}
			if got := r.begin("restore", "--from", dir, "--json").succeeds().Backup; got != c.want {
				t.Errorf("the restore began at %s, want %s", got, c.want)
			}
			r.wantRows(r.now(), map[string]string{"invoice": "3"})
		})
	}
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
	bill(r, r.now().Add(period), acceptBoth(loss))
	conn, err := pgx.Connect(t.Context(), postgres.URL)
	must(t, err)
	var billed int
	must(t, conn.QueryRow(t.Context(), `SELECT sum(count) FROM billing_closed_periods`).Scan(&billed), conn.Close(t.Context()))
	if billed != 2 {
		t.Errorf("the closed periods have %d invoices, want 2", billed)
	}
}
