//go:build integration

package sinks

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// A halved sink has two partitions, and 20 rows to load for each of the tables loads and stops.
type halved struct {
	*testing.T
	lab lab
	url string
}

func startHalved(t *testing.T) halved {
	h := halved{t, startLab(t), outside.StartPostgres(t).URL}
	var pairs []string
	for i := range 20 {
		pairs = append(pairs, fmt.Sprint("load/", i), `{"n":1}`, fmt.Sprint("stop/", i), `{"n":1}`)
	}
	h.lab.commit(t, pairs...)
	return h
}

func (h halved) load(partition int, flags ...string) {
	h.Helper()
	h.lab.catchUp(h, append([]string{"postgres", "--name=halved", "--url", h.url, fmt.Sprintf("--partition=%d/2", partition)}, flags...)...).exits(0, "")
}

// session runs some statements on a new connection.
func (h halved) session(statements string) *pgx.Conn {
	h.Helper()
	conn := connect(h.T, h.url)
	_, err := conn.Exec(h.Context(), statements)
	must(h, err)
	return conn
}

func (h halved) count(conn *pgx.Conn, table string) (count int, err error) {
	err = conn.QueryRow(h.Context(), `SELECT count(*) FROM `+table).Scan(&count)
	return count, err
}

func (h halved) expectWhole(conn *pgx.Conn, tables ...string) {
	h.Helper()
	for _, table := range tables {
		if count, err := h.count(conn, table); count != 20 {
			h.Errorf("%s counts %d of 20 rows: %v", table, count, err)
		}
	}
}

func (h halved) expectNoAnswer(conn *pgx.Conn, tables ...string) {
	h.Helper()
	for _, table := range tables {
		if count, err := h.count(conn, table); err == nil || !strings.Contains(err.Error(), "has not been loaded") {
			h.Errorf("%s counts %d of 20 rows: %v", table, count, err)
		}
	}
}

// advice returns what matches a pattern in the hint with which a query of a table fails.
func (h halved) advice(conn *pgx.Conn, table, pattern string) string {
	h.Helper()
	_, err := h.count(conn, table)
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || !regexp.MustCompile(pattern).MatchString(refusal.Hint) {
		h.Fatalf("a query of %s is not advised %q: %#v", table, pattern, err)
	}
	return regexp.MustCompile(pattern).FindString(refusal.Hint)
}

func TestAPlainTableGivesNoAnswerDuringItsFirstLoad(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	const loads = "loads: {prefix: load/, columns: {n: bigint}}"
	file := "--tables=" + tablesFile(t, "tables: {"+loads+"}")
	earliest := h.session(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	h.load(0, file)
	owner := h.session(`ANALYZE loads; CREATE INDEX ON loads (n); CREATE VIEW seen AS TABLE loads; CREATE ROLE reader; GRANT SELECT ON loads, seen TO reader`)
	reader := h.session(`SET ROLE reader`)
	h.expectNoAnswer(owner, "loads", "loads WHERE key = 'load/none'", "(TABLE loads FOR SHARE) locked")
	h.expectNoAnswer(reader, "loads", "seen")
	for _, step := range []string{`LOCK loads`, `CREATE TABLE due (key text REFERENCES loads)`, `ALTER TABLE loads ADD note text; CREATE INDEX ON loads (note)`} {
		h.expectNoAnswer(h.session(`BEGIN; `+step), "loads")
	}
	if count, err := h.count(h.session(`SET ROLE reader; SET rangefeed.partial = on`), "loads"); count == 0 || count == 20 {
		t.Errorf("a reader that asks for the rows so far gets %d: %v", count, err)
	}
	early := h.session(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	h.load(1, file)
	h.expectWhole(reader, "loads", "seen")
	h.expectNoAnswer(early, "loads")
	h.expectNoAnswer(earliest, "loads")

	file = "--tables=" + tablesFile(t, "tables: {"+loads+", stops: {prefix: stop/}}")
	h.load(0, file)
	h.expectWhole(h.session(``), "loads")
	h.expectNoAnswer(owner, "stops")
	h.load(1, file)
	h.expectWhole(owner, "stops")
	h.expectWhole(h.session(`DROP TABLE halved_progress CASCADE`), "loads", "stops")
}

func TestTheUsersOwnTableAndItsBackupGiveNoAnswerWhileTheLoadIsStopped(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	reader := h.session(`CREATE TABLE allowed (key text COLLATE "C" PRIMARY KEY); INSERT INTO allowed SELECT 'load/' || generate_series(0, 19);
		CREATE TABLE loads (key text COLLATE "C" PRIMARY KEY REFERENCES allowed, value json, value_bytes bytea, ts bigint, committed_at timestamptz) PARTITION BY LIST (key);
		CREATE TABLE part PARTITION OF loads DEFAULT; CREATE VIEW seen AS TABLE loads`)
	_, err := h.count(reader, "loads") // That leaves a plan.
	must(t, err)
	h.load(0, "--table=loads", "--prefix=load/")
	h.session(`ALTER TABLE loads ADD CONSTRAINT stop CHECK (false) NOT VALID`)
	h.lab.catchUp(t, "postgres", "--name=halved", "--url", h.url, "--partition=1/2", "--table=loads", "--prefix=load/").exits(1, `constraint "stop"`)
	h.expectNoAnswer(reader, "loads", "part", "seen")
	for _, chore := range []string{`ALTER TABLE loads DROP CONSTRAINT stop`, `VACUUM (FULL, ANALYZE) loads`, `REINDEX TABLE loads`, `CREATE DATABASE restored`} {
		h.session(chore)
	}

	restored := halved{t, h.lab, strings.TrimSuffix(h.url, "postgres") + "restored"}
	dump := exec.Command("bash", "-o", "pipefail", "-c", `pg_dump --inserts "$0" >/dev/null && pg_dump "$0" | psql --set ON_ERROR_STOP=1 "$1"`, h.url, restored.url)
	if out, err := dump.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	reader = restored.session(``)
	restored.expectNoAnswer(reader, "loads", "part", "seen")
	restored.load(1, "--table=loads", "--prefix=load/")
	restored.expectWhole(reader, "loads", "part", "seen")
}

func TestTheGuardOfALoadSurvivesNewNamesOwnersAndStarts(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	reader := h.session(`CREATE ROLE first LOGIN; GRANT ALL ON SCHEMA public TO first`)
	load := func(partition int) {
		halved{t, h.lab, strings.Replace(h.url, "//postgres@", "//first@", 1)}.load(partition, "--table=loads", "--prefix=load/")
	}
	startOver := func() {
		must(t, h.lab.feed.DeleteConsumer(t.Context(), "halved.0"), h.lab.feed.DeleteConsumer(t.Context(), "halved.1"))
		load(0)
	}
	load(0)
	h.session(`ALTER SCHEMA public RENAME TO kept`)
	h.expectNoAnswer(reader, "kept.loads")
	h.session(`ALTER SCHEMA kept RENAME TO public`)
	load(1)

	h.session(`TRUNCATE loads; DROP TABLE halved_progress CASCADE`)
	_, err := h.count(reader, "loads") // That leaves a plan.
	must(t, err)
	startOver()
	h.expectNoAnswer(reader, "loads")
	load(1)

	h.session(`ALTER SCHEMA public RENAME TO kept; CREATE SCHEMA public AUTHORIZATION first`)
	startOver()
	h.expectNoAnswer(h.session(``), "loads")
	for _, change := range []string{``, `REVOKE ALL ON SCHEMA kept FROM PUBLIC, first`, `GRANT ALL ON SCHEMA kept TO first; ALTER TABLE kept.halved_progress OWNER TO postgres`} {
		h.expectWhole(h.session(change), "kept.loads")
	}
}

func TestALoadIsGuardedThoughItsFirstRoleHasLostItsRights(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	h.session(`CREATE ROLE first LOGIN; GRANT ALL ON SCHEMA public TO first`)
	const loads = "loads: {prefix: load/}"
	file := "--tables=" + tablesFile(t, "tables: {"+loads+"}")
	halved{t, h.lab, strings.Replace(h.url, "//postgres@", "//first@", 1)}.load(0, file)
	h.expectNoAnswer(h.session(`REVOKE ALL ON SCHEMA public FROM PUBLIC, first`), "loads")
	reader := h.session(`GRANT ALL ON SCHEMA public TO first; ALTER TABLE halved_progress OWNER TO postgres; ALTER VIEW halved_dead_letters OWNER TO postgres`)
	h.expectNoAnswer(reader, "loads")
	early := h.session(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	h.load(1, file)
	h.expectWhole(reader, "loads")
	h.expectNoAnswer(early, "loads")

	file = "--tables=" + tablesFile(t, "tables: {"+loads+", stops: {prefix: stop/}}")
	h.load(0, file)
	h.expectNoAnswer(reader, "stops")
	h.load(1, file)
	h.expectWhole(reader, "loads", "stops")

	// A sink that dies just after its last commit leaves no comment, and nor does one whose role may not write it.
	const noComment = `COMMENT ON STATISTICS loads_loaded IS NULL`
	h.expectNoAnswer(h.session(noComment), "loads")
	h.load(0, file)
	h.expectWhole(h.session(``), "loads")
	advice := h.advice(h.session(noComment), "loads", `ALTER FUNCTION .*`)
	h.expectWhole(h.session(strings.Replace(advice, "that_role", "postgres", 1)), "loads")
}

func TestALoadEndsThoughTheDatabaseHasBegunToRefuseDDL(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	h.load(0, "--table=loads", "--prefix=load/")
	reader := h.session(`CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'no changes today'; END$$;
		CREATE EVENT TRIGGER frozen ON ddl_command_start EXECUTE FUNCTION refuse()`)
	h.load(1, "--table=loads", "--prefix=load/")
	h.load(0, "--table=loads", "--prefix=load/")
	h.expectWhole(reader, "loads")
}

func TestATableThatIsGivenUpAmidItsLoadSaysHowToGoOn(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	file := func(more string) string {
		return "--tables=" + tablesFile(t, "tables: {loads: {prefix: load/}"+more+"}")
	}
	h.load(0, file(""))
	for _, table := range []string{"kept", "reused"} {
		h.session(fmt.Sprintf(`CREATE TABLE %s (key text COLLATE "C" PRIMARY KEY, value jsonb, ts bigint, committed_at timestamptz, CONSTRAINT stop CHECK (false)) PARTITION BY LIST (key);
			CREATE TABLE %[1]s_part PARTITION OF %[1]s DEFAULT`, table))
	}
	h.lab.catchUp(t, "postgres", "--name=halved", "--url", h.url, "--partition=0/2", file(", kept: {prefix: stop/}, reused: {prefix: other/}, gone: {prefix: gone/}")).exits(1, `constraint "stop"`)
	h.load(0, file(""), "--drop=kept", "--drop=reused", "--drop=gone")

	reader := h.session(`ALTER TABLE reused DROP CONSTRAINT stop`)
	h.session(h.advice(reader, "gone", `SET \S+ = on`) + `; TABLE gone; DROP TABLE gone`)
	h.session(h.advice(reader, "kept", `DROP STATISTICS .*`))
	h.session(`TABLE kept; TABLE kept_part`)

	anew := file(", stops: {prefix: stop/, table: reused}")
	h.load(0, anew)
	h.expectNoAnswer(reader, "reused", "reused_part")
	h.load(1, anew)
	h.expectWhole(reader, "loads", "reused", "reused_part")
}

// dumpWithView returns a directory with the file DUMP, from amid the load of a table that has a materialized view.
func (h halved) dumpWithView() string {
	h.session(`CREATE TABLE loads (key text COLLATE "C" PRIMARY KEY, value json, value_bytes bytea, ts bigint, committed_at timestamptz);
		CREATE TABLE due (key text REFERENCES loads); CREATE MATERIALIZED VIEW seen AS SELECT key FROM loads`)
	h.load(0, "--table=loads", "--prefix=load/")
	dir := h.TempDir()
	must(h, h.shell(dir, `pg_dump --format=custom --file=DUMP "$0"`))
	return dir
}

func (h halved) newDatabase(name string) halved {
	h.session(`CREATE DATABASE ` + name)
	return halved{h.T, h.lab, strings.TrimSuffix(h.url, "postgres") + name}
}

// shell runs a script that has the database's URL as $0.
func (h halved) shell(dir, script string) error {
	cmd := exec.CommandContext(h.Context(), "bash", "-o", "pipefail", "-c", script, h.url)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func TestARestoreThatFailsAtAMaterializedViewSaysHowToGoOn(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	dir := h.dumpWithView()
	fails := func(database, script, pattern string) (restored halved, advice string) {
		restored = h.newDatabase(database)
		failure := fmt.Sprint(restored.shell(dir, script))
		if advice = regexp.MustCompile(pattern).FindString(failure); advice == "" {
			t.Fatalf("%s is not advised %q: %s", script, pattern, failure)
		}
		return restored, advice
	}
	wentOn, _ := fails("went_on", `pg_restore --dbname="$0" DUMP`, `lacks only the rows of the view`)
	stopped, list := fails("stopped", `pg_restore -1 --dbname="$0" DUMP`, `pg_restore -l .*DATA"`)
	must(t, stopped.shell(dir, list+` >list && pg_restore -1 -L list --dbname="$0" DUMP`))
	const psql = ` | psql -1 --set ON_ERROR_STOP=1 --file=- "$0"`
	scripted, _ := fails("scripted", `pg_restore --file=- DUMP`+psql, `take out the REFRESH`)
	must(t, scripted.shell(dir, `pg_restore --file=- DUMP | grep -v ^REFRESH`+psql))

	for _, restored := range []halved{wentOn, stopped, scripted} {
		reader := restored.session(``)
		restored.expectNoAnswer(reader, "loads")
		if count, err := restored.count(reader, "seen"); err == nil {
			t.Errorf("the view counts %d of 20 rows", count)
		}
		restored.load(1, "--table=loads", "--prefix=load/")
		restored.expectWhole(restored.session(`REFRESH MATERIALIZED VIEW seen`), "loads", "seen")
		must(t, h.lab.feed.DeleteConsumer(t.Context(), "halved.1"))
	}
}

func TestADumpWithAMaterializedViewIsRestoredAmidAFirstLoad(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A PostgreSQL dump from amid a first load fails to restore a materialized view of that table", "has not been loaded in full") {
		return
	}
	h := startHalved(t)
	must(t, h.newDatabase("restored").shell(h.dumpWithView(), `pg_restore --dbname="$0" DUMP`))
}

func TestCopyGivesNoRowsDuringAFirstLoad(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "In PostgreSQL, `COPY TABLE TO` gives the rows so far during that table's first load", "of 20 rows") {
		return
	}
	h := startHalved(t)
	h.load(0, "--table=loads", "--prefix=load/")
	if copied, err := h.session(``).PgConn().CopyTo(t.Context(), io.Discard, `COPY loads TO STDOUT`); err == nil {
		t.Errorf("COPY gives %d of 20 rows", copied.RowsAffected())
	}
}
