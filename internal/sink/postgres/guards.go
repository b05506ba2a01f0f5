package postgres

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"
)

// writingSetting is on in the sessions that may change the sink's tables: its own, and one that restores a backup.
// What the user's triggers write in such a session is guarded all the same.
const writingSetting = "rangefeed.writing"

// triggerVersion is the guard's last argument. It changes with the guard's condition, so that an earlier one is replaced.
const triggerVersion = "2"

// refuseChange is the body of the trigger on each table. An answer cannot hash all that it reads, so nobody else may
// alter that. Its arguments are a query that compares the sink's columns of two rows, and the kind of the table.
// TRUNCATE needs no trigger, since the marks show it. It must not run with the sink's rights,
// because any role may put it on a table of its own, with any query. It fires in the replica role too, which loaders set.
// A subscriber that has copied the trigger with the schema lets its apply worker through, which has that role and no query.
const refuseChange = `DECLARE
	allowed boolean := false;
BEGIN
	IF current_query() IS NULL AND current_setting('session_replication_role') = 'replica' THEN
		allowed := true;
	ELSIF TG_OP = 'UPDATE' THEN
		-- The rows are compared as text, so the function sets extra_float_digits, with which a session could round them.
		EXECUTE TG_ARGV[0] INTO allowed USING OLD, NEW;
	ELSIF TG_OP = 'DELETE' AND TG_ARGV[1] = 'billed' THEN
		allowed := OLD.ts <= (SELECT min(from_ts) FROM {closed});
	ELSIF TG_OP = 'DELETE' AND TG_ARGV[1] = 'periods' THEN
		allowed := OLD.from_ts < (SELECT min(from_ts) FROM {closed});
	ELSIF TG_OP = 'DELETE' THEN
		allowed := TG_ARGV[1] = 'log';
	END IF;
	IF allowed THEN
		RETURN NULL;
	END IF;
	RAISE EXCEPTION 'only its Rangefeed sink may change this row of %', TG_TABLE_NAME USING ERRCODE = 'insufficient_privilege',
		HINT = 'Change the key in the store. To prune the history or restore a backup, see docs/sinks/postgres.md.';
END`

// The kinds of table, by what may be deleted from them.
const (
	rowsKind    = "rows"    // Nothing.
	billedKind  = "billed"  // The changes from before the first period that is kept.
	periodsKind = "periods" // The oldest, as long as one is left.
	logKind     = "log"     // Anything.
)

// checkSnapshot is the body of a function that fails if its table has a column which the snapshot does not show.
// That column would be null in every row. A query on a plain table runs nothing of the sink's, but the planner
// evaluates the immutable parts of the table's statistics for each plan, and a new column discards all earlier plans.
// The transaction that adds a column makes plans too, before its snapshot shows that column. It holds the table's lock, so
// an alterer that has not ended is the caller, or one of its subtransactions. The shifts give that id of 32 bits its epoch.
// On a standby it also fails if the table has its own name, and had not in the snapshot, which may have only a part of its load.
const checkSnapshot = `DECLARE
	alterer xid := (SELECT xmax FROM pg_class WHERE oid = $1 AND pg_describe_object(tableoid, oid, relnatts + 1) IS NOT NULL);
	own bigint;
BEGIN
	IF pg_is_in_recovery() AND strpos($1::text, '"` + hiddenPrefix + `') = 0 AND NOT EXISTS (SELECT FROM pg_class WHERE oid = $1 AND NOT starts_with(relname, '` + hiddenPrefix + `')) THEN
		RAISE EXCEPTION 'the table % has been loaded since this query or its transaction began', $1 USING ERRCODE = 'serialization_failure', HINT = 'Run it again.';
	ELSIF alterer IS NULL THEN
		RETURN 0;
	END IF;
	own := pg_current_xact_id_if_assigned()::text;
	IF pg_xact_status((own + (alterer::text::bigint - own << 32 >> 32))::text::xid8) = 'in progress' THEN
		RETURN 0;
	END IF;
	RAISE EXCEPTION 'the table % has been altered since this query or its transaction began', $1 USING ERRCODE = 'serialization_failure', HINT = 'Run it again.';
END`

// planGuards returns the statements that give each table its trigger and its statistics, or put them back.
func (w *writer) planGuards(ctx context.Context, shown []*table) ([]string, error) {
	closed, err := qualify(ctx, w.conn, w.d.own.plus(ownSuffixes["{closed}"]))
	if err != nil {
		return nil, err
	}
	refuse, check := w.d.beside(closed, "{refuse}"), w.d.beside(closed, "{is_current}")
	statements, err := w.planFunction(ctx, refuse.String()+"()", "trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET extra_float_digits = 1",
		strings.ReplaceAll(refuseChange, "{closed}", closed.String()))
	if err != nil {
		return nil, err
	}
	more, err := w.planFunction(ctx, check.String()+"(regclass)", "bigint LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp", checkSnapshot)
	if err != nil {
		return nil, err
	}
	if len(more) > 0 { // Every reader calls it, whatever the database's default privileges are.
		statements = append(statements, more[0], fmt.Sprintf(`GRANT EXECUTE ON FUNCTION %s(regclass) TO PUBLIC`, check))
	}
	if more, err = w.planTrigger(ctx, closed, refuse, `SELECT false`, periodsKind); err != nil {
		return nil, err
	}
	statements = append(statements, more...)
	for _, r := range w.d.relationsOf(shown) {
		kind := rowsKind
		if r.isHistory() {
			if kind = billedKind; w.d.cfg.Period == 0 {
				kind = logKind
			}
		}
		row := func(parameter string) string {
			return "ROW(" + list(sortedByName(r.columns), func(c column) string { return "(" + parameter + ")." + quote(c.name) }) + ")::text"
		}
		trigger, err := w.planTrigger(ctx, r.name, refuse, "SELECT "+row("$1")+" = "+row("$2"), kind)
		if err != nil {
			return nil, err
		}
		statistics, err := w.planStatistics(ctx, r.name, r.shown().table+"_guard", check)
		if err != nil {
			return nil, err
		}
		statements = append(append(statements, trigger...), statistics...)
	}
	return statements, nil
}

// beside returns the name of one of the sink's own functions, in the schema of one of its own tables.
func (d *Destination) beside(table name, placeholder string) name {
	return name{table.schema, d.own.table + ownSuffixes[placeholder]}
}

// guardPartitions gives statistics to the partitions that the user has made, for the queries that name one.
// Only those that are there when a column is added have rows that lack it, so other starts need no rights on them.
func (w *writer) guardPartitions(ctx context.Context, table name) error {
	closed, err := qualify(ctx, w.conn, w.d.own.plus(ownSuffixes["{closed}"]))
	if err != nil {
		return err
	}
	var partitions []name
	var p name
	rows, _ := w.conn.Query(ctx, `SELECT nspname::text, relname::text FROM pg_partition_tree($1::text::regclass)
		JOIN pg_class c ON c.oid = relid JOIN pg_namespace n ON n.oid = relnamespace WHERE level > 0`, table.String())
	if _, err := pgx.ForEachRow(rows, []any{&p.schema, &p.table}, func() error { partitions = append(partitions, p); return nil }); err != nil {
		return err
	}
	for _, p := range partitions {
		// Its own name may leave no room for a suffix.
		statements, err := w.planStatistics(ctx, p, fmt.Sprintf("rangefeed_%016x_guard", xxhash.Sum64String(p.shown().table)), w.d.beside(closed, "{is_current}"))
		if err = cmp.Or(err, w.alter(ctx, statements)); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) planTrigger(ctx context.Context, table, function name, unchanged, kind string) ([]string, error) {
	var current bool
	err := w.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = $1::text::regclass AND tgname = 'rangefeed' AND tgenabled = 'A' AND tgargs = $2)`,
		table.String(), []byte(unchanged+"\x00"+kind+"\x00"+triggerVersion+"\x00")).Scan(&current)
	if err != nil {
		return nil, err
	}
	if current { // Each of the user's partitions has a copy, which can be disabled alone.
		rows, _ := w.conn.Query(ctx, `SELECT format('ALTER TABLE %s ENABLE ALWAYS TRIGGER rangefeed', relid) FROM pg_partition_tree($1::text::regclass)
			JOIN pg_trigger ON tgrelid = relid WHERE tgname = 'rangefeed' AND tgenabled <> 'A'`, table.String())
		return pgx.CollectRows(rows, pgx.RowTo[string])
	}
	return []string{fmt.Sprintf(`CREATE OR REPLACE TRIGGER rangefeed AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW
		WHEN (current_setting('%s', true) IS DISTINCT FROM 'on' OR pg_trigger_depth() > 0) EXECUTE FUNCTION %s(%s, '%s', '%s');
		ALTER TABLE %[1]s ENABLE ALWAYS TRIGGER rangefeed`,
		table, writingSetting, function, literal(unchanged), kind, triggerVersion)}, nil
}

func (w *writer) planStatistics(ctx context.Context, table name, called string, function name) ([]string, error) {
	table, err := qualify(ctx, w.conn, table)
	if err != nil {
		return nil, err
	}
	statistics := name{table.schema, called}
	var found bool
	err = w.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = $1::text::regclass AND stxname = $2)`, table.String(), statistics.table).Scan(&found)
	if found || err != nil {
		return nil, err
	}
	// A table that was renamed aside still has statistics of this name.
	return []string{fmt.Sprintf(`DROP STATISTICS IF EXISTS %s; CREATE STATISTICS %[1]s ON (ts + %s(%s::regclass)) FROM %s`, statistics, function, literal(table.String()), table)}, nil
}
