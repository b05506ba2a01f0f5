//go:build integration

package integration

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/certs"
)

// TestHostedPostgres has the settings and chores of a database that somebody else runs.
func TestHostedPostgres(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	conn := p.connect(t)
	exec := func(t *testing.T, sql string) {
		_, err := conn.Exec(t.Context(), sql)
		must(t, err)
	}
	sink := func(t *testing.T, name, query string, flags ...string) *process {
		return l.rangefeed(t, append([]string{"sink", "postgres", "--capture", l.CaptureAddrs()[0], "--url", p.URL + query, "--name", name}, flags...)...)
	}
	exec(t, `CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(TG_ARGV[0]::float); RETURN NULL; END $$`)
	hurried := func(t *testing.T, name string) *process {
		return sink(t, name, "?statement_timeout=1000", "--prefix", name+"/", "--until", l.now(t).String())
	}

	t.Run("OneTransactionTakesLongerThanTheStatementTimeout", func(t *testing.T) {
		hurried(t, "long").expectExit(t, 0, "")
		exec(t, `CREATE TRIGGER slow AFTER INSERT ON long FOR EACH ROW EXECUTE FUNCTION slow(0.01)`)
		must(t, l.commit(t.Context(), numbered("long/", 0, 250, 20)))
		hurried(t, "long").expectExit(t, 0, "making requests smaller")
		var rows, transactions int
		must(t, conn.QueryRow(t.Context(), `SELECT count(*), count(DISTINCT ts) FROM long`).Scan(&rows, &transactions))
		if rows != 250 || transactions != 1 {
			t.Errorf("the table has %d rows of %d transactions", rows, transactions)
		}
	})

	t.Run("DeferredTriggersTakeLongerThanTheStatementTimeout", func(t *testing.T) {
		hurried(t, "late").expectExit(t, 0, "")
		exec(t, `CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON late DEFERRABLE FOR EACH ROW EXECUTE FUNCTION slow(0.1)`)
		for i := range 20 {
			must(t, l.commit(t.Context(), numbered("late/", i, 1, 100<<10)))
		}
		hurried(t, "late").expectExit(t, 0, "")
		if got := len(tableRows(t, conn, "late")); got != 20 {
			t.Errorf("the table has %d rows", got)
		}
	})

	t.Run("RowThatIsTooSlowByItselfIsNamedAndTriedAgain", func(t *testing.T) {
		hurried(t, "stuck").expectExit(t, 0, "")
		exec(t, `CREATE TRIGGER slow AFTER INSERT ON stuck FOR EACH ROW WHEN (NEW.key = 'stuck/b') EXECUTE FUNCTION slow(60)`)
		want := map[string]string{"stuck/a": "1", "stuck/b": "2"}
		must(t, l.commit(t.Context(), want))
		s := hurried(t, "stuck")
		l.expectStatus(t, `"stuck/b".*statement_timeout`)
		exec(t, `DROP TRIGGER slow ON stuck`)
		s.expectExit(t, 0, "")
		sameRows(t, tableRows(t, conn, "stuck"), want)
	})

	t.Run("DateInTheYearZero", func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "tables.yaml")
		must(t, os.WriteFile(file, []byte(`tables: {days: {prefix: days/, columns: {day: date}}}`), 0o600))
		for i, day := range []string{"0000-01-01", "0000-02-29", "0000-12-31", "0001-01-01"} {
			must(t, l.commit(t.Context(), map[string]string{fmt.Sprint("days/", i): `{"day":"` + day + `"}`}))
		}
		for range 2 { // The second start checks what the first has written.
			sink(t, "days", "", "--tables", file, "--until", l.now(t).String()).expectExit(t, 0, "")
		}
		var got string
		must(t, conn.QueryRow(t.Context(), `SELECT string_agg(day::text, ', ' ORDER BY day) FROM days`).Scan(&got))
		if want := "0001-01-01 BC, 0001-02-29 BC, 0001-12-31 BC, 0001-01-01"; got != want {
			t.Errorf("the days are %s, want %s", got, want)
		}
	})

	t.Run("AuthorityIsRenewedUnderARunningSink", func(t *testing.T) {
		trusted := filepath.Join(t.TempDir(), "trusted.crt")
		renew := func() {
			dir := t.TempDir()
			authority, err := certs.NewAuthority(filepath.Join(dir, "ca"), time.Hour)
			must(t, err)
			must(t, authority.Issue(filepath.Join(dir, "server"), certs.Identity{Role: certs.Node, Name: "postgres"}, time.Hour, "127.0.0.1"))
			must(t, os.Rename(filepath.Join(dir, "server", "ca.crt"), trusted))
			p.RestartWithTLS(t, filepath.Join(dir, "server"))
		}
		renew()
		s := sink(t, "renewed", "?sslmode=verify-full&sslrootcert="+trusted, "--prefix", "renewed/")
		l.waitForAck(t, "renewed", l.now(t).Add(time.Second), s)
		renew()
		want := map[string]string{"renewed/a": "1"}
		must(t, l.commit(t.Context(), want))
		l.waitForAck(t, "renewed", l.now(t), s)
		sameRows(t, tableRows(t, p.connect(t), "renewed"), want)
	})
}
