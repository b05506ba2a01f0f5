//go:build integration

package integration

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/integration/outside"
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

	typed := func(t *testing.T, name, query, columns string, flags ...string) *process {
		file := filepath.Join(t.TempDir(), "tables.yaml")
		must(t, os.WriteFile(file, []byte(outside.Sparse(fmt.Sprintf(`tables: {%s: {prefix: %[1]s/, columns: {%s}}}`, name, columns))), 0o600))
		return sink(t, name, query, append(flags, "--tables", file, "--until", l.now(t).String())...)
	}
	expectCount := func(t *testing.T, from string, want int) {
		var got int
		if must(t, conn.QueryRow(t.Context(), `SELECT count(*) FROM `+from).Scan(&got)); got != want {
			t.Errorf("%s has %d rows, want %d", from, got, want)
		}
	}

	t.Run("NewColumnTakesLongerThanTheStatementTimeoutButWaitsNoLongerForALock", func(t *testing.T) {
		must(t, l.commit(t.Context(), map[string]string{"grown/1": `{"a":1,"b":2}`, "grown/2": `{"a":1,"b":2}`}))
		typed(t, "grown", "", "a: bigint").expectExit(t, 0, "")
		exec(t, `CREATE TRIGGER slow AFTER UPDATE ON grown FOR EACH ROW EXECUTE FUNCTION slow(0.6)`)
		exec(t, `BEGIN; SELECT FROM grown`)
		s := typed(t, "grown", "?statement_timeout=1000", "a: bigint, b: bigint")
		l.expectStatus(t, `lock timeout`)
		exec(t, `COMMIT`)
		s.expectExit(t, 0, "")
		expectCount(t, `grown WHERE b = 2`, 2)
	})

	t.Run("RowThatIsTooWideFitsOnceColumnsAreDropped", func(t *testing.T) {
		const kept = 300
		var columns, fields, drops []string
		for i := range 400 {
			columns, fields = append(columns, fmt.Sprintf("c%d: text", i)), append(fields, fmt.Sprintf(`"c%d":"Los Banos, California X"`, i))
			drops = append(drops, fmt.Sprint("--drop=wide.c", i))
		}
		must(t, l.commit(t.Context(), map[string]string{"wide/1": `{"c0":"Reno"}`}))
		typed(t, "wide", "", strings.Join(columns, ", ")).expectExit(t, 0, "")
		must(t, l.commit(t.Context(), map[string]string{"wide/1": "{" + strings.Join(fields, ",") + "}"}))
		typed(t, "wide", "", strings.Join(columns, ", ")).expectExit(t, 1, "give --drop TABLE.COLUMN for each")
		typed(t, "wide", "", strings.Join(columns[:kept], ", "), drops[kept:]...).expectExit(t, 0, "")
		expectCount(t, `wide WHERE c0 LIKE 'Los Banos%' AND c299 = c0`, 1)
	})

	t.Run("DateInTheYearZero", func(t *testing.T) {
		for i, day := range []string{"0000-01-01", "0000-02-29", "0000-12-31", "0001-01-01"} {
			must(t, l.commit(t.Context(), map[string]string{fmt.Sprint("days/", i): `{"day":"` + day + `"}`}))
		}
		for range 2 { // The second start checks what the first has written.
			typed(t, "days", "", "day: date").expectExit(t, 0, "")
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
		conn = p.connect(t)
		sink(t, "renewed", "", "--prefix", "renewed/", "--until", l.now(t).String()).expectExit(t, 0, "") // A new sink acknowledges before it stores anything.
		s := sink(t, "renewed", "?sslmode=verify-full&sslrootcert="+trusted, "--prefix", "renewed/")
		l.waitForAck(t, "renewed", l.now(t).Add(time.Second), s)
		must(t, os.Truncate(trusted, 100)) // As a file is while it is being written.
		exec(t, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'rangefeed sink'`)
		l.expectStatus(t, `renewed.*unable to add CA`)
		renew()
		want := map[string]string{"renewed/a": "1"}
		must(t, l.commit(t.Context(), want))
		l.waitForAck(t, "renewed", l.now(t), s)
		sameRows(t, tableRows(t, p.connect(t), "renewed"), want)
	})
}
