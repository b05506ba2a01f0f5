package postgres

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// The functions cannot work out a typed column from the values, so they cannot tell by themselves whether a table that has been
// replaced has the right ones. Nor could they see an edit. So each closed period has a sum of its bill and one of its state, under the
// fingerprint of the columns. Those are taken only from tables that the sink has passed. Every bill must have its sum, and so must a state from other tables.

// billSumSQL returns a query for the sum of the changes after one timestamp and up to another.
func (t *table) billSumSQL(from, until string) string {
	return fmt.Sprintf(`SELECT coalesce(sum(%s), 0) FROM %s WHERE ts > %s AND ts <= %s`, hashOf(sortedByName(t.changeColumns()), ownName), t.changes, from, until)
}

// stateSumSQL returns a query for the sum of the state at $2, which is the last of balance.sums.
func (t *table) stateSumSQL() string {
	b := balanceOf(t)
	return fmt.Sprintf(`SELECT coalesce(sum(%s), 0) FROM (%s) state`, b.untimedHash(ownName), t.stateAt(b.columns(), "$2"))
}

const boundsSQL = `ARRAY(SELECT from_ts FROM {closed} UNION SELECT until_ts FROM {closed} ORDER BY 1)`

// sumAnswers gives each closed period its sums for these tables' columns, unless it has them. Their count is 1 if the rows were in doubt.
func (w *writer) sumAnswers(ctx context.Context, some []*table) error {
	if !w.d.balances() {
		return nil
	}
	for _, t := range some {
		b := balanceOf(t)
		var due bool
		err := w.conn.QueryRow(ctx, w.d.sql(`SELECT EXISTS (SELECT until_ts FROM {closed} EXCEPT SELECT ts FROM {states} WHERE name = $1 AND columns = $2)`),
			t.Name+answersSuffix, b.fingerprint()).Scan(&due)
		if err != nil {
			return err
		}
		if !due {
			continue
		}
		if err := w.checkUnlessPassed(ctx, t); err != nil {
			return err
		}
		inDoubt, err := w.isInDoubt(ctx, t)
		if err != nil {
			return err
		}
		// One pass serves all periods: a version joins the states at its own timestamp, and leaves them at the next one's.
		// The bounds of the periods cut time into slices, and each slice has the number of the bound that ends it.
		_, err = w.conn.Exec(ctx, fmt.Sprintf(`INSERT INTO %[1]s
			SELECT $1::text, bound, 0, $2::bigint, $3::boolean::int, bill, state FROM (
				SELECT bound, coalesce(bill, 0) AS bill, coalesce(sum(state) OVER (ORDER BY slice), 0) AS state
				FROM unnest(%[3]s) WITH ORDINALITY b (bound, slice) LEFT JOIN (
					SELECT width_bucket(ts - 1, %[3]s) + 1 AS slice, sum(bill) AS bill, sum(state::numeric * sign) AS state FROM (
						SELECT ts, 0::bigint, %[4]s, 1 FROM %[5]s
						UNION ALL SELECT ts, %[6]s, 0, 0 FROM %[7]s
						UNION ALL SELECT v.ts, 0, h.hash, v.sign FROM (SELECT ts, before_ts, %[8]s AS hash FROM %[7]s WHERE before_ts IS NOT NULL OFFSET 0) h,
							LATERAL (VALUES (h.before_ts, 1), (h.ts, -1)) v (ts, sign)
					) moves (ts, bill, state, sign) GROUP BY 1
				) slices USING (slice)
			) sums WHERE bound IN (SELECT until_ts FROM %[2]s) ON CONFLICT DO NOTHING`,
			w.d.sql("{states}"), w.d.sql("{closed}"), w.d.sql(boundsSQL),
			b.untimedHash(ownName), t.rows, hashOf(sortedByName(t.changeColumns()), ownName), t.changes, b.untimedHash(beforeName)),
			pgx.QueryExecModeDescribeExec, t.Name+answersSuffix, b.fingerprint(), inDoubt)
		if err != nil {
			return err
		}
	}
	return nil
}

// isInDoubt reports whether a table's rows are being mended, or await a close that finds them sound.
func (w *writer) isInDoubt(ctx context.Context, t *table) (bool, error) {
	var closed int64
	err := w.conn.QueryRow(ctx, w.d.sql(`SELECT coalesce(max(until_ts), 0) FROM {closed}`)).Scan(&closed)
	return slices.Contains(w.mending, t.Name) || since(w.partitions, t) >= client.Timestamp(closed) || slices.ContainsFunc(w.partitions, func(p partitionRow) bool {
		return loadsOf(p.Progress, t) > 0 || p.Marks[t.Name].Doubted >= client.Timestamp(closed)
	}), err
}

// checkBills fails unless a history has the sum of each closed period's bill. Suspected says what has befallen it otherwise.
func (w *writer) checkBills(ctx context.Context, t *table, suspected string) error {
	var end *time.Time
	err := w.conn.QueryRow(ctx, fmt.Sprintf(`WITH bills AS (SELECT width_bucket(ts - 1, %[1]s) + 1 AS slice, sum(%[2]s) AS bill FROM %[3]s GROUP BY 1)
		SELECT min(period_end) FROM unnest(%[1]s) WITH ORDINALITY b (bound, slice) LEFT JOIN bills USING (slice)
		JOIN %[4]s c ON c.until_ts = bound JOIN %[5]s s ON s.name = $1 AND s.ts = bound AND s.columns = $2 WHERE s.values_digest <> coalesce(bill, 0)`,
		w.d.sql(boundsSQL), hashOf(sortedByName(t.changeColumns()), ownName), t.changes, w.d.sql("{closed}"), w.d.sql("{states}")),
		pgx.QueryExecModeDescribeExec, t.Name+answersSuffix, balanceOf(t).fingerprint()).Scan(&end)
	if err != nil || end == nil {
		return err
	}
	return sink.Fatal(fmt.Errorf("%s has been %s, and does not have the changes with which the period that ends at %s was closed; "+
		"restore all of the sink's tables from one backup, or if that period is to go, prune it", t.changes, suspected, end.UTC().Format(time.RFC3339)))
}

// countOldPeriods counts each table's changes in the periods that were closed before closes did so. Those must add up to the period's own count.
func (w *writer) countOldPeriods(ctx context.Context) error {
	if !w.d.balances() {
		return nil
	}
	var names, counts []string
	for _, t := range w.d.tables {
		name := literal(t.Name + changesSuffix)
		names = append(names, name)
		counts = append(counts, fmt.Sprintf(`SELECT %s, count(*) FROM %s WHERE ts > c.from_ts AND ts <= c.until_ts`, name, t.changes))
	}
	uncounted := w.d.sql(`SELECT * FROM {closed} WHERE NOT EXISTS (SELECT FROM {states} s WHERE s.ts = until_ts AND s.name IN (`) + strings.Join(names, ", ") + `))`
	var due bool
	if err := w.conn.QueryRow(ctx, `SELECT EXISTS (`+uncounted+`)`).Scan(&due); !due || err != nil {
		return err
	}
	var end *time.Time
	err := w.conn.QueryRow(ctx, fmt.Sprintf(`WITH found AS (SELECT c.*, t.* FROM (%s) c, LATERAL (%s) t (name, changes)),
		stored AS (INSERT INTO %s SELECT name, until_ts, 0, 0, changes, 0, 0 FROM found ON CONFLICT DO NOTHING)
		SELECT min(period_end) FROM (SELECT period_end FROM found GROUP BY period_end HAVING sum(changes) <> min(count - refused)) short`,
		uncounted, strings.Join(counts, " UNION ALL "), w.d.sql("{states}"))).Scan(&end)
	if err != nil || end == nil {
		return err
	}
	return sink.Fatal(fmt.Errorf("the history does not have the changes with which the period that ends at %s was closed; "+
		"restore all of the sink's tables from one backup, or if that period is to go, prune it", end.UTC().Format(time.RFC3339)))
}

// anyHasPassed reports whether some partition has found a table sound in the files that it is in. Nobody can replace it until the caller's transaction ends.
func (w *writer) anyHasPassed(ctx context.Context, t *table) (bool, error) {
	results, err := w.conn.PgConn().Exec(ctx, fmt.Sprintf(`LOCK TABLE %s, %s IN ACCESS SHARE MODE; SELECT %s`, t.rows, t.changes, t.filesSQL())).ReadAll()
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(w.partitions, func(p partitionRow) bool { return p.Marks[t.Name].Files == string(results[1].Rows[0][0]) }), nil
}

// checkUnlessPassed checks a table's typed columns unless anyHasPassed.
func (w *writer) checkUnlessPassed(ctx context.Context, t *table) error {
	if passed, err := w.anyHasPassed(ctx, t); passed || err != nil {
		return err
	}
	for _, r := range w.d.relationsOf([]*table{t}) {
		r.of = w.d.tables[t.Position] // It has the hidden columns too, by which the cells are numbered.
		if err := w.checkFilled(ctx, r); err != nil {
			return err
		}
	}
	return nil
}
