package postgres

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
)

// A close need not read a row that nobody can have written since the last close added it up. The guard refuses other
// sessions' writes, and each way past the guard leaves a trace. With any such trace, the close scans the table:
//
//   - A second trigger, the witness, leaves a note in {states} for each write that the guard lets through, unless it is the sink's.
//   - Whatever disables, replaces or avoids the triggers changes the seal, which is a hash of the tables' entries in the catalog.
//
// See journal/closing-a-period.md.

// sinkSetting is on only in the sink's own sessions. It counts only for a role that could delete the witness's notes anyway.
const sinkSetting = "rangefeed.sink"

const witnessTrigger = "rangefeed_witness"

// noteWrite is the witness's body. Each transaction has a note of its own, so that a close deletes only notes of writes that it sees.
const noteWrite = `BEGIN
	IF to_regclass({states name}) IS NOT NULL THEN
		INSERT INTO {states} VALUES (TG_ARGV[0], txid_current(), 0, 0, 0, 0, 0) ON CONFLICT DO NOTHING;
	END IF;
	RETURN NULL;
END`

// planWitnesses returns the statements that give each table its witness, or put that back.
func (w *writer) planWitnesses(ctx context.Context, closed name, shown []*table) ([]string, error) {
	if !w.d.balances() {
		return nil, nil
	}
	function, states := w.d.beside(closed, "{witness}"), w.d.beside(closed, "{states}").String()
	statements, err := w.planFunction(ctx, function.String()+"()", "trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp",
		strings.NewReplacer("{states}", states, "{states name}", literal(states)).Replace(noteWrite))
	if err != nil {
		return nil, err
	}
	if len(statements) > 0 {
		statements = append(statements, fmt.Sprintf(`REVOKE EXECUTE ON FUNCTION %s() FROM PUBLIC`, function))
	}
	for _, r := range w.d.relationsOf(shown) {
		var current bool
		err := w.conn.QueryRow(ctx, `SELECT count(*) = cardinality(`+r.treeSQL()+`) FROM pg_trigger WHERE tgrelid = ANY(`+r.treeSQL()+`) AND tgname = $1 AND tgenabled = 'A'`,
			pgx.QueryExecModeExec, witnessTrigger).Scan(&current)
		if err != nil {
			return nil, err
		}
		if !current {
			statements = append(statements, fmt.Sprintf(`CREATE OR REPLACE TRIGGER %[1]s AFTER INSERT OR UPDATE OR DELETE ON %[2]s FOR EACH ROW WHEN (CASE
					WHEN current_setting('%[3]s', true) = 'on' AND pg_trigger_depth() = 0 THEN has_table_privilege(to_regclass(%[4]s), 'DELETE') IS NOT TRUE
					ELSE current_setting('%[5]s', true) = 'on' AND pg_trigger_depth() = 0 OR current_setting('session_replication_role') = 'replica' END)
				EXECUTE FUNCTION %[6]s(%[7]s); ALTER TABLE %[2]s ENABLE ALWAYS TRIGGER %[1]s`,
				witnessTrigger, r.name, sinkSetting, literal(states), writingSetting, function, literal(r.of.Name+writtenSuffix)))
		}
	}
	return statements, nil
}

// treeSQL returns SQL for the oids of a table and its partitions.
func (n name) treeSQL() string {
	return fmt.Sprintf(`ARRAY(SELECT %s::regclass::oid UNION SELECT relid::oid FROM pg_partition_tree(%[1]s))`, literal(n.String()))
}

// askForScan leaves a note as the witness does. A load needs one, since its rows are in no period's changes.
func (d *Destination) askForScan(ctx context.Context, conn *pgx.Conn, t *table) error {
	_, err := conn.Exec(ctx, d.sql(`INSERT INTO {states} VALUES ($1, txid_current(), 0, 0, 0, 0, 0) ON CONFLICT DO NOTHING`), t.Name+writtenSuffix)
	return err
}

// readSeal returns a table's seal, or zero if a write could leave no trace: its triggers are not in force, it has a rule, which
// would write in the sink's name, or a table without those triggers inherits from it. Any change to a row of the catalog gives that another xmin.
func (w *writer) readSeal(ctx context.Context, t *table) (seal int64, _ error) {
	if repairs, err := w.planGuards(ctx, []*table{t}); len(repairs) > 0 || err != nil {
		return 0, err
	}
	err := w.conn.QueryRow(ctx, fmt.Sprintf(`SELECT CASE WHEN EXISTS (SELECT FROM pg_rewrite WHERE ev_class = ANY(tree))
			OR EXISTS (SELECT FROM pg_inherits WHERE inhparent = ANY(tree) AND inhrelid <> ALL(tree)) THEN 0 ELSE hashtextextended(concat(%s,
			ARRAY(SELECT (g.oid, g.xmin, p.xmin)::text FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = ANY(tree) ORDER BY 1),
			ARRAY(SELECT (attrelid, attnum, xmin)::text FROM pg_attribute WHERE attrelid = ANY(tree) ORDER BY 1),
			ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = ANY(tree) ORDER BY 1)), 0) END
		FROM (SELECT %s || %s) t (tree)`, t.filesSQL(), t.rows.treeSQL(), t.changes.treeSQL()), pgx.QueryExecModeExec).Scan(&seal)
	return seal, err
}

// hasVersionsAhead reports whether a version later than until comes from no change. A scan as of until leaves such
// a version out, and no period's changes lead to its key. So the closes must scan until they have passed it.
func (t *table) hasVersionsAhead(ctx context.Context, tx pgx.Tx, until client.Timestamp) (found bool, err error) {
	err = tx.QueryRow(ctx, fmt.Sprintf(`SELECT EXISTS (SELECT key, ts FROM %[1]s WHERE ts > %[3]d
		UNION ALL SELECT key, before_ts FROM %[2]s WHERE ts > %[3]d AND before_ts > %[3]d
		EXCEPT SELECT key, ts FROM %[2]s WHERE ts > %[3]d)`, t.rows, t.changes, until), pgx.QueryExecModeExec).Scan(&found)
	return found, err
}

// planClose decides whether a close scans a table whose balance is as of opened, and returns the seal for it to store.
func (d *Destination) planClose(ctx context.Context, tx pgx.Tx, t *table, opened, until client.Timestamp) (scan bool, seal int64, err error) {
	if seal, err = (&writer{d: d, conn: tx.Conn()}).readSeal(ctx, t); err != nil {
		return false, 0, err
	}
	if scan, err = d.needsScan(ctx, tx, t, seal, int64(opened), int64(until)); err != nil {
		return false, 0, err
	}
	scanned, err := d.lastScan(ctx, tx, t)
	if err != nil {
		return false, 0, err
	}
	if !scan && opened.Sub(scanned) < 2*scrubAge { // A sink that runs only briefly may finish no scrub.
		if until.Sub(scanned) >= scrubAge {
			d.scrubWanted = true
		}
		return false, seal, nil
	}
	ahead, err := t.hasVersionsAhead(ctx, tx, until)
	if err != nil {
		return false, 0, err
	}
	if ahead {
		seal = 0
	}
	return true, seal, d.noteScan(ctx, tx.Conn(), t, int64(until)) // The note counts only if the close commits.
}

// rowsPerLookup is about how many rows a scan adds up in the time that it takes to look up one changed key.
const rowsPerLookup = 4

// needsScan reports whether a close must read all of a table whose balance is as of opened, or would be quicker if it did.
func (d *Destination) needsScan(ctx context.Context, tx pgx.Tx, t *table, seal, opened, until int64) (scan bool, err error) {
	err = tx.QueryRow(ctx, d.sql(`SELECT NOT EXISTS (SELECT FROM {states} WHERE name = $1 AND ts = $2 AND count = $3 AND count <> 0 AND columns = $4)
		OR EXISTS (SELECT FROM {states} WHERE name IN ($5, $6) OR name = $7 AND ts <> $2)
		OR (SELECT sum(count) FROM {states} WHERE name = $8 AND ts = $9) * $10 > (SELECT coalesce(sum(count), -1) FROM {states} WHERE name = $7)`),
		t.Name+sealSuffix, opened, seal, balanceOf(t).fingerprint(), t.Name+writtenSuffix, t.Name+restoredSuffix, t.Name,
		t.Name+changesSuffix, until, rowsPerLookup).Scan(&scan)
	return scan, err
}

// closingByChanges returns a query for the sums of the state at until, which reads only the keys that have changed since opened. It takes
// their versions of that time off the relations opening and untimed, and adds their versions at until. The LIMIT keeps the planner from scanning the rows.
func (b balance) closingByChanges(opened, until int64) string {
	at := func(ts int64) []string {
		return b.sums(ownName, fmt.Sprintf(`ts <= %d AND ("replaced at" <= %[1]d) IS NOT TRUE`, ts))
	}
	sums, was, is := []string{"opening.count", "opening.vals", "opening.cols", "untimed.vals", "untimed.cols"}, at(opened), at(until)
	for i := range sums {
		sums[i] += " - " + was[i] + " + " + is[i]
	}
	return fmt.Sprintf(`WITH "changed keys" AS (SELECT DISTINCT key FROM %[1]s WHERE ts > %[2]d AND ts <= %[3]d)
		SELECT %[4]s FROM (
			SELECT r.* FROM "changed keys" k, LATERAL (SELECT %[5]s, NULL::bigint AS "replaced at" FROM %[6]s WHERE key = k.key LIMIT 1) r
			UNION ALL SELECT %[7]s, ts FROM %[1]s WHERE ts > %[2]d AND before_ts <= %[3]d AND key IN (TABLE "changed keys")
		) versions`,
		b.changes, opened, until, strings.Join(sums, ", "), names(b.columns()), b.rows, list(b.columns(), func(c column) string { return quote(beforeName(c)) }))
}
