package postgres

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A first load takes many transactions, in each partition. Until the last, a query of its table fails as it is
// planned, by the same means as for a new column: see checkSnapshot, and journal/a-table-amid-its-first-load.md.

// partialSetting is on in a reader's session that wants the rows so far.
const partialSetting = "rangefeed.partial"

// loadedSuffix names the statistics after their table.
const loadedSuffix = "_loaded"

// loadedSQL asks the progress whether each partition has had all of the table $1. It gives null if none has begun.
const loadedSQL = `SELECT max(partitions) = count(*) FILTER (WHERE progress->'since' ? $1 AND (checkpoint IS NOT NULL OR NOT EXISTS (
	SELECT FROM jsonb_array_elements(progress->'loads') l WHERE l->'tables' ? $1 AND (l->'again')::boolean IS NOT TRUE))) FROM `

// loadedNote is the comment on a guard whose table is whole. Any role can read it, even one to which the progress is closed.
const loadedNote = "Rangefeed has loaded this table in full."

// guardsSQL joins the statistics s to the functions f that they call.
const guardsSQL = `pg_statistic_ext s JOIN pg_depend ON classid = s.tableoid AND objid = s.oid JOIN pg_proc f ON f.tableoid = refclassid AND f.oid = refobjid`

// checkLoaded is the body of a function that takes a relation and its table's name in the file. It fails unless the caller's
// snapshot has the end of each partition's first load. It finds the progress in its own schema, which may have been renamed.
// A table whose progress has been dropped is no longer that sink's. If the progress is closed to the function's owner, it goes by loadedNote.
//
// ANALYZE and CREATE INDEX evaluate statistics too, and must go on working. They hold none of the locks that a query takes.
// So must the query that checks a foreign key, which a restore makes, that of pg_dump --inserts, and a TRUNCATE of the table with its progress.
const checkLoaded = `DECLARE
	progress regclass;
	own regprocedure;
	readable boolean;
	loaded boolean;
	dropped boolean;
	locks text[];
	callers text;
	hint text := 'Run every partition of its sink, and see rangefeed status. To read the rows so far, first run SET ` + partialSetting + ` = on.';
BEGIN
	IF 'on' IN (current_setting('` + writingSetting + `', true), current_setting('` + partialSetting + `', true)) THEN
		RETURN 0;
	END IF;
	SELECT p.oid, f.oid, has_schema_privilege(pronamespace, 'USAGE') AND has_table_privilege(p.oid, 'SELECT') INTO progress, own, readable
		FROM ` + guardsSQL + ` LEFT JOIN pg_class p ON relnamespace = pronamespace AND relname = {progress}
		WHERE stxrelid = $1 AND proname = {function} AND pg_get_userbyid(proowner) = current_user;
	IF progress IS NULL THEN
		loaded := FOUND; -- Otherwise the snapshot is older than the guard.
	ELSIF readable THEN
		EXECUTE {loaded} || progress INTO loaded USING $2;
	ELSE
		loaded := EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = $1 AND obj_description(oid, 'pg_statistic_ext') = '` + loadedNote + `');
	END IF;
	IF loaded THEN
		RETURN 0;
	END IF;
	GET DIAGNOSTICS callers = PG_CONTEXT;
	locks := ARRAY(SELECT mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation = $1);
	IF NOT locks && '{AccessShareLock, RowShareLock, RowExclusiveLock}' OR callers LIKE '%SELECT fk."% fk LEFT OUTER JOIN % pk ON ( pk."%'
		OR loaded IS NULL AND locks @> '{AccessExclusiveLock, ShareLock}' OR starts_with(current_query(), 'DECLARE _pg_dump_cursor ')
	THEN
		RETURN 0;
	END IF;
	IF progress IS NOT NULL AND NOT readable THEN
		RAISE EXCEPTION 'the table % has not been loaded in full, as far as the role % can tell', $1, current_user
			USING DETAIL = format('That role owns the function which checks the load, and may not read %s.', progress),
			HINT = format('Give the function to the role of the sink: ALTER FUNCTION %s OWNER TO that_role', own);
	ELSIF readable THEN
		EXECUTE 'SELECT bool_or(progress->''dropped'' ? $1) FROM ' || progress INTO dropped USING $2;
	END IF;
	IF dropped THEN
		RAISE EXCEPTION 'the table % was given up with --drop, and has only the rows that had been loaded by then', $1
			USING HINT = 'Drop the table, or to read those rows, first run SET ` + partialSetting + ` = on. To keep it as it is for all readers, run DROP STATISTICS ' || (
				SELECT string_agg(format('%s.%I', stxnamespace::regnamespace, stxname), ', ') FROM ` + guardsSQL + `
				WHERE f.oid = own AND (stxrelid = $1 OR stxrelid IN (SELECT relid FROM pg_partition_tree($1))));
	END IF;
	IF starts_with(current_query(), 'REFRESH MATERIALIZED VIEW ') THEN
		hint := 'Refresh the view once every partition of the sink has loaded the table. A restore that goes on past this error lacks only the rows of the view. ' ||
			'If it has stopped, take out the REFRESH from its script, or give pg_restore -L this list, which leaves all such views to be refreshed: pg_restore -l DUMP | grep -v "MATERIALIZED VIEW DATA"';
	END IF;
	RAISE EXCEPTION 'the table % has not been loaded in full, or had not been when this transaction began', $1
		USING DETAIL = {progress} || ' does not have the end of its first load for every partition.', HINT = hint;
END`

// isLoaded reports whether every partition has had all of a table.
func (w *writer) isLoaded(t *table) bool {
	return len(w.partitions) == int(w.session.Partition.Of) &&
		!slices.ContainsFunc(w.partitions, func(p partitionRow) bool { return p.Progress.Unanswered(t.Name) })
}

// A loadGuard is the statistics on a table, or on a partition that the user has made of it.
type loadGuard struct{ on, statistics name }

// loadGuardsOf returns those that this role can give a table.
func (w *writer) loadGuardsOf(ctx context.Context, table name) ([]loadGuard, error) {
	table, err := qualify(ctx, w.conn, table)
	if err != nil {
		return nil, err
	}
	partitions, err := w.partitionsOf(ctx, table, `pg_has_role(relowner, 'USAGE') AND has_schema_privilege(n.oid, 'CREATE')`)
	var guards []loadGuard
	for _, p := range partitions {
		guards = append(guards, loadGuard{p, name{p.schema, p.short() + loadedSuffix}})
	}
	return append(guards, loadGuard{table, table.plus(loadedSuffix)}), err
}

// dropLoadGuards is for a table that is to be loaded anew. Making its guards again discards the plans that have passed the earlier ones.
func (w *writer) dropLoadGuards(ctx context.Context, table name) error {
	guards, err := w.loadGuardsOf(ctx, table)
	if err != nil {
		return err
	}
	var statements []string
	for _, g := range guards {
		statements = append(statements, `DROP STATISTICS IF EXISTS `+g.statistics.String())
	}
	return w.alter(ctx, statements)
}

// noteLoads gives loadedNote to the guards of whole tables, and takes it from the others, as after a restore. It runs in no
// transaction, and after the commit that ends a load, so of the partitions that end theirs together at least one sees all.
func (w *writer) noteLoads(ctx context.Context) error {
	for _, t := range w.d.tables {
		rows, _ := w.conn.Query(ctx, `SELECT format('COMMENT ON STATISTICS %s.%I IS %L', stxnamespace::regnamespace, stxname, note)
			FROM `+guardsSQL+`, (SELECT CASE WHEN loaded THEN '`+loadedNote+`' END FROM (`+loadedSQL+w.d.sql(`{progress}`)+`) p (loaded)) n (note)
			WHERE proname = $2 AND (stxrelid = $3::text::regclass OR stxrelid IN (SELECT relid FROM pg_partition_tree($3::text::regclass)))
			AND pg_has_role(stxowner, 'USAGE') AND has_schema_privilege(stxnamespace, 'USAGE') AND obj_description(s.oid, 'pg_statistic_ext') IS DISTINCT FROM note`,
			t.Name, w.d.own.table+ownSuffixes["{is_loaded}"], t.rows.String())
		statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return err
		}
		for _, statement := range statements {
			// An event trigger may refuse it. The sink goes on, since a guard that can read the progress needs no comment.
			if _, err := w.conn.Exec(ctx, statement); err != nil && w.conn.IsClosed() {
				return err
			} else if err != nil {
				slog.Warn("the comment that says whether a table is whole was refused; the next connection tries again", "table", t.Name, "error", err)
			}
		}
	}
	return nil
}

// planLoadGuards returns the statements that guard the tables which are not loaded yet. A guard stays
// afterwards, for the transactions that began sooner. The history needs none, since it is whole up to each checkpoint.
func (w *writer) planLoadGuards(ctx context.Context) ([]string, error) {
	loading := slices.DeleteFunc(slices.Clone(w.d.tables), w.isLoaded)
	if len(loading) == 0 {
		return nil, nil
	}
	progress, err := qualify(ctx, w.conn, w.d.own.plus(ownSuffixes["{progress}"]))
	if err != nil {
		return nil, err
	}
	check := w.d.beside(progress, "{is_loaded}")
	body := strings.NewReplacer("{progress}", literal(progress.table), "{function}", literal(check.table), "{loaded}", literal(loadedSQL)).Replace(checkLoaded)
	// It runs with the sink's rights, so that readers need none on the progress.
	statements, err := w.planReadersCheck(ctx, check.String()+"(regclass, text)", "SECURITY DEFINER SET jit = off", body)
	if err != nil {
		return nil, err
	}
	for _, t := range loading {
		guards, err := w.loadGuardsOf(ctx, t.rows)
		if err != nil {
			return nil, err
		}
		for _, g := range guards {
			more, err := w.planStatistics(ctx, g.on, g.statistics.table, check, literal(t.Name))
			if err != nil {
				return nil, err
			}
			statements = append(statements, more...)
		}
	}
	return statements, nil
}
