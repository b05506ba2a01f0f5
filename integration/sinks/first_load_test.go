//go:build integration

package sinks

import (
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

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

func (h halved) args(partition int, flags ...string) []string {
	if len(flags) == 0 {
		flags = []string{"--table=loads", "--prefix=load/"}
	}
	return append([]string{"postgres", "--name=halved", "--url", h.url, fmt.Sprintf("--partition=%d/2", partition)}, flags...)
}

func (h halved) start(partition int, flags ...string) process {
	return h.lab.catchUp(h, h.args(partition, flags...)...)
}

func (h halved) load(partition int, flags ...string) {
	h.Helper()
	h.start(partition, flags...).exits(0, "")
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

// expectNoAnswer tries a COPY of each table, and one of a query.
func (h halved) expectNoAnswer(conn *pgx.Conn, tables ...string) {
	h.Helper()
	for _, table := range tables {
		for _, source := range []string{table, "(TABLE " + table + ")"} {
			copied, err := conn.PgConn().CopyTo(h.Context(), io.Discard, `COPY `+source+` TO STDOUT`)
			if !strings.Contains(fmt.Sprint(err), "does not exist") {
				h.Errorf("COPY %s gives %d of 20 rows: %v", source, copied.RowsAffected(), err)
			}
		}
	}
}

// waitFor waits until a condition holds in the database.
func (h halved) waitFor(condition string) {
	h.Helper()
	conn := h.session(``)
	eventually(h, func() error { return conn.QueryRow(h.Context(), `SELECT WHERE `+condition).Scan() })
}

func (h halved) newDatabase(name string) halved {
	h.session(`CREATE DATABASE ` + name)
	return halved{h.T, h.lab, strings.TrimSuffix(h.url, "postgres") + name}
}

func (h halved) as(role string) halved {
	return halved{h.T, h.lab, strings.Replace(h.url, "//postgres@", "//"+role+"@", 1)}
}

const (
	ownColumns = `key text COLLATE "C" PRIMARY KEY, value json, value_bytes bytea, ts bigint, committed_at timestamptz`
	loadsEnded = `(SELECT count(*) FROM halved_progress WHERE NOT progress ? 'loading') = 2`
)

func TestAPlainTableGivesNoAnswerDuringItsFirstLoad(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	const loads = "loads: {prefix: load/, columns: {n: bigint}}"
	ledger := func(tables string) []string {
		return []string{"--tables=" + tablesFile(t, "tables: {"+tables+"}"), "--history", "--period=1s"}
	}
	h.load(0, ledger(loads)...)
	h.session(`ANALYZE "unready:loads"; CREATE INDEX by_n ON "unready:loads" (n); CREATE ROLE reader; GRANT SELECT ON "unready:loads" TO reader`)
	reader := h.session(`SET ROLE reader`)
	h.expectNoAnswer(reader, "loads")
	if count, err := h.count(reader, `"unready:loads"`); count == 0 || count == 20 {
		t.Errorf("a reader that asks for the rows so far gets %d: %v", count, err)
	}
	h.load(1, ledger(loads)...)
	h.expectWhole(reader, "loads")
	h.session(`DROP INDEX by_n; REINDEX INDEX loads_pkey`)

	// One partition runs on while the other ends the load of an added table, and gives that its name.
	grown := ledger(loads + ", stops: {prefix: stop/}")
	running := h.lab.start(t, h.args(0, grown...)...)
	h.waitFor(`EXISTS (SELECT FROM halved_progress WHERE partition = 0 AND checkpoint IS NOT NULL AND progress->'since' ? 'stops')`)
	owner := h.session(``)
	h.expectWhole(reader, "loads")
	h.expectNoAnswer(owner, "stops")
	h.lab.start(t, h.args(1, grown...)...)
	h.waitFor(`(SELECT count(checkpoint) FROM halved_progress WHERE progress->'since' ? 'stops') = 2`)
	h.expectWhole(owner, "stops")
	for i := range 20 {
		h.lab.commit(t, fmt.Sprint("stop/", i), `{"n":2}`)
	}
	h.waitFor(fmt.Sprintf(`(SELECT max(from_ts) FROM halved_closed_periods) > %d`, h.lab.now(t)))
	h.expectWhole(owner, `stops_as_of((SELECT max(period_end) FROM halved_closed_periods)) WHERE value->>'n' = '2'`)
	if strings.Contains(running.output(), "does not exist") {
		t.Errorf("the running partition was taken by surprise: %s", running.output())
	}
}

// The sink is also killed between its last commit and the rename, and the other partition finishes the work.
func TestALoadedTableWaitsForTheSnapshotsThatHaveOnlyAPart(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	h.load(0)
	early := h.session(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	last := h.start(1)
	h.waitFor(loadsEnded)
	last.says("the loaded tables wait for the transactions")
	h.waitFor(`(SELECT count(checkpoint) FROM halved_progress) = 1`)
	must(t, last.Process.Kill())
	other := h.start(0)
	other.says("the loaded tables wait for the transactions")
	if copied, err := early.PgConn().CopyTo(t.Context(), io.Discard, `COPY loads TO STDOUT`); err == nil {
		t.Errorf("COPY gives %d of 20 rows to an old snapshot", copied.RowsAffected())
	}
	must(t, early.Close(t.Context()))
	other.exits(0, "")
	h.expectWhole(h.session(``), "loads")
	h.load(1)
}

func TestTheUsersOwnTableAndItsBackupGiveNoAnswerWhileTheLoadIsStopped(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	reader := h.session(`CREATE TABLE allowed (key text COLLATE "C" PRIMARY KEY); INSERT INTO allowed SELECT 'load/' || generate_series(0, 19);
		CREATE TABLE loads (` + ownColumns + `, FOREIGN KEY (key) REFERENCES allowed) PARTITION BY LIST (key); CREATE TABLE part PARTITION OF loads DEFAULT;
		CREATE TABLE due (key text REFERENCES loads); CREATE VIEW seen AS TABLE loads; CREATE SCHEMA reports; CREATE VIEW reports.again AS TABLE seen;
		CREATE MATERIALIZED VIEW kept AS SELECT key FROM seen; CREATE ROLE reader; GRANT SELECT ON loads, seen TO reader`)
	_, err := h.count(reader, "seen") // That leaves a plan.
	must(t, err)
	h.load(0)
	h.session(`ALTER TABLE "unready:loads" ADD CONSTRAINT stop CHECK (false) NOT VALID`)
	h.start(1).exits(1, `constraint "stop"`)
	all := []string{"loads", "part", "seen", "reports.again", "kept"}
	h.expectNoAnswer(reader, all...)
	if count, err := h.count(reader, "seen"); err == nil {
		t.Errorf("a prepared query counts %d of 20 rows", count)
	}
	for _, chore := range []string{`ALTER TABLE "unready:loads" DROP CONSTRAINT stop`, `VACUUM (FULL, ANALYZE) "unready:loads"`, `REINDEX TABLE "unready:loads"`} {
		h.session(chore)
	}

	for name, script := range map[string]string{
		"archived": `pg_dump --format=custom "$0" | pg_restore -1 --dbname="$1"`,
		"scripted": `pg_dump --inserts "$0" | psql -1 --set ON_ERROR_STOP=1 --file=- "$1"`,
	} {
		restored := h.newDatabase(name)
		if out, err := exec.CommandContext(t.Context(), "bash", "-o", "pipefail", "-c", script, h.url, restored.url).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", script, err, out)
		}
		reader = restored.session(``)
		restored.expectNoAnswer(reader, all...)
		restored.load(1)
		if count, err := restored.count(reader, "kept"); err == nil {
			t.Errorf("the materialized view counts %d rows before it is refreshed", count)
		}
		restored.expectWhole(restored.session(`REFRESH MATERIALIZED VIEW kept`), all...)
		restored.expectWhole(restored.session(`SET ROLE reader`), "loads", "seen")
		must(t, h.lab.feed.DeleteConsumer(t.Context(), "halved.1"))
	}
}

func TestAViewOfTwoTablesWaitsForBoth(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	reader := h.session(`CREATE TABLE loads (` + ownColumns + `); CREATE TABLE stops (` + ownColumns + `);
		CREATE VIEW joined AS SELECT l.key FROM loads l JOIN stops s ON substr(l.key, 5) = substr(s.key, 5)`)
	loadStops := func(partition string) {
		h.lab.catchUp(t, "postgres", "--name=other", "--url", h.url, "--partition", partition, "--table=stops", "--prefix=stop/").exits(0, "")
	}
	h.load(0)
	loadStops("0/2")
	h.load(1)
	h.expectWhole(reader, "loads")
	h.expectNoAnswer(reader, "stops", "joined")
	loadStops("1/2")
	h.expectWhole(reader, "stops", "joined")
}

func TestATableThatCannotBeHiddenIsRefusedWithAWayForward(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	long := strings.Repeat("v", 56)
	reader := h.session(`CREATE ROLE first LOGIN; GRANT ALL ON SCHEMA public TO first; CREATE TABLE loads (` + ownColumns + `, note text); ALTER TABLE loads OWNER TO first;
		CREATE PUBLICATION shared FOR TABLE loads; CREATE VIEW ` + long + ` AS TABLE loads;
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE loads SET note = 'seen' WHERE key = NEW.key; RETURN NULL; END$$;
		CREATE TRIGGER noting AFTER INSERT ON loads FOR EACH ROW EXECUTE FUNCTION note()`)
	for _, step := range [][2]string{
		{"take the table out of the publication", `ALTER PUBLICATION shared DROP TABLE loads`},
		{"make the role its owner", `ALTER VIEW ` + long + ` OWNER TO first`},
		{"give it a name of at most 55 bytes", `ALTER VIEW ` + long + ` RENAME TO ` + long[1:]},
		{"have your trigger go by TG_RELID", `CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			EXECUTE format('UPDATE %s SET note = ''seen'' WHERE key = $1', TG_RELID::regclass) USING NEW.key; RETURN NULL; END$$; CREATE TABLE loads ()`},
		{"drop or rename the one that the sink is not to write", `DROP TABLE loads`},
	} {
		h.as("first").start(0).exits(1, step[0])
		h.session(step[1])
	}
	h.as("first").load(0)
	h.as("first").load(1)
	h.expectWhole(reader, "loads WHERE note = 'seen'", long[1:])
}

func TestALoadThatEndsWhileTheDatabaseRefusesDDLGetsItsNameLater(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	h.load(0)
	reader := h.session(`CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'no changes today'; END$$;
		CREATE EVENT TRIGGER frozen ON ddl_command_start EXECUTE FUNCTION refuse()`)
	h.start(1).exits(1, "which the next start tries again")
	h.expectNoAnswer(reader, "loads")
	h.session(`DROP EVENT TRIGGER frozen`)
	h.load(1)
	h.expectWhole(reader, "loads")
}

func TestATableThatIsGivenUpAmidItsLoadStaysHidden(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	file := func(more string) string {
		return "--tables=" + tablesFile(t, "tables: {loads: {prefix: load/}"+more+"}")
	}
	h.load(0, file(""))
	h.session(`CREATE TABLE reused (key text COLLATE "C" PRIMARY KEY, value jsonb, ts bigint, committed_at timestamptz, CONSTRAINT stop CHECK (false)) PARTITION BY LIST (key);
		CREATE TABLE part PARTITION OF reused DEFAULT`)
	h.start(0, file(", reused: {prefix: stop/}, gone: {prefix: gone/}")).exits(1, `constraint "stop"`)
	h.load(0, file(""), "--drop=reused", "--drop=gone")

	reader := h.session(`ALTER TABLE "unready:reused" DROP CONSTRAINT stop`)
	anew := file(", stops: {prefix: stop/, table: reused}")
	h.load(0, anew)
	h.expectNoAnswer(reader, "reused", "part")
	h.load(1, anew)
	h.expectWhole(reader, "loads", "reused", "part")
	h.expectNoAnswer(reader, "gone")
	h.session(`DROP TABLE "unready:gone"`)
}

// Earlier releases loaded a table under its own name.
func TestALoadThatAnEarlierReleaseBeganIsHidden(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	h.load(0)
	reader := h.session(`ALTER TABLE "unready:loads" RENAME TO loads; CREATE VIEW seen AS TABLE loads`)
	h.load(0)
	h.expectNoAnswer(reader, "loads", "seen")
	h.load(1)
	h.expectWhole(reader, "loads", "seen")
}

func TestAFunctionOrAParentThatWouldShowAPartIsRefusedWithAWayForward(t *testing.T) {
	t.Parallel()
	h := startHalved(t)
	reader := h.session(`CREATE TABLE everything (` + ownColumns + `) PARTITION BY LIST (key); CREATE TABLE loads PARTITION OF everything DEFAULT; CREATE VIEW seen AS TABLE loads;
		CREATE FUNCTION keys() RETURNS SETOF text BEGIN ATOMIC SELECT key FROM loads; END; CREATE FUNCTION total() RETURNS bigint RETURN (SELECT count(*) FROM seen)`)
	for _, step := range [][2]string{
		{"detach it from that parent", `ALTER TABLE everything DETACH PARTITION loads`},
		{"the function keys() would go on reading", `CREATE OR REPLACE FUNCTION keys() RETURNS SETOF text LANGUAGE sql AS 'SELECT key FROM loads'`},
		{"the function total() would go on reading", `DROP FUNCTION total`},
	} {
		h.start(0).exits(1, step[0])
		h.session(step[1])
	}
	h.load(0)
	if count, err := h.count(reader, "keys()"); err == nil {
		t.Errorf("the function gives %d of 20 rows", count)
	}
	h.load(1)
	h.session(`ALTER TABLE everything ATTACH PARTITION loads DEFAULT; CREATE FUNCTION later() RETURNS SETOF text BEGIN ATOMIC SELECT key FROM seen; END`)
	h.load(0)
	h.expectWhole(reader, "everything", "keys()", "later()")
}

func TestAStandbyThatTheServerCannotSeeShowsNoOldSnapshotAnUnloadedTable(t *testing.T) {
	t.Parallel()
	for name, beside := range map[string]string{"alone": ``, "beside a long writer": longWriter} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loadUnseenByAStandby(t, beside, map[bool]string{true: "loads", false: "(TABLE loads)"}[beside == ""])
		})
	}
}

func TestAStandbyThatTheServerCannotSeeCopiesNoUnloadedTableBesideALongWriter(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A standby of PostgreSQL that the server does not know of can copy a part of a new table", "the report has 0 of 20 rows") {
		return
	}
	loadUnseenByAStandby(t, longWriter, "loads")
}

const longWriter = `BEGIN; SELECT pg_current_xact_id()`

// loadUnseenByAStandby runs some statements beside the load, and then has an old transaction on the standby copy a source.
func loadUnseenByAStandby(t *testing.T, beside, source string) {
	primary := outside.StartPostgres(t)
	h := halved{t, startLab(t), primary.URL}
	for i := range 20 {
		h.lab.commit(t, fmt.Sprint("load/", i), `{"n":1}`)
	}
	standby := halved{t, h.lab, primary.StartStandby(t, "max_standby_streaming_delay=0", "wal_retrieve_retry_interval=100ms").URL}
	admin := standby.session(``)
	var link string
	must(t, admin.QueryRow(t.Context(), `SHOW primary_conninfo`).Scan(&link))
	setLink := func(to string) {
		_, err := admin.Exec(t.Context(), `ALTER SYSTEM SET primary_conninfo = $link$`+to+`$link$`)
		must(t, err, admin.QueryRow(t.Context(), `SELECT FROM pg_reload_conf()`).Scan())
	}
	report := standby.session(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	setLink("")
	standby.waitFor(`NOT EXISTS (SELECT FROM pg_stat_wal_receiver)`)
	h.waitFor(`NOT EXISTS (SELECT FROM pg_stat_replication)`)
	h.session(beside)
	h.load(0)
	h.load(1)
	setLink(link)
	eventually(t, func() error {
		fresh, err := pgx.Connect(t.Context(), standby.url) // The standby may end any session that has a snapshot.
		if err != nil {
			return err
		}
		defer fresh.Close(t.Context())
		return fresh.QueryRow(t.Context(), `SELECT FROM loads LIMIT 1`).Scan()
	})
	if copied, err := report.PgConn().CopyTo(t.Context(), io.Discard, `COPY `+source+` TO STDOUT`); err == nil && copied.RowsAffected() != 20 {
		t.Errorf("the report has %d of 20 rows", copied.RowsAffected())
	}
}
