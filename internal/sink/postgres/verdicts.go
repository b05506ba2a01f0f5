package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// The user's constraints and triggers have a say in what a table takes. So that their verdict on a version does not depend on
// where a chunk ends, such a table is offered every version. And since a trigger need not raise to have its way, what it took is read back.

// A scrutiny says what the user has put on one of the sink's tables.
type scrutiny struct {
	// judges says that something may refuse a row.
	judges bool
	// rowsMeddled and changesMeddled say that something may skip or alter a write.
	rowsMeddled, changesMeddled bool
}

// alwaysIndexedBytes is the length up to which every key fits the primary key's index.
const alwaysIndexedBytes = 1300

// witnessTrigger is on the tables of ledgers that d2c6d7c4 has written. It alters no row, and is not the user's.
const witnessTrigger = "rangefeed_witness"

// witnessSetting keeps that trigger from running for each row that the sink writes.
const witnessSetting = "rangefeed.sink"

// findScrutiny is for a transaction that has locked the tables.
func (w *writer) findScrutiny(ctx context.Context) error {
	var names []string
	for _, r := range w.relations() {
		names = append(names, r.String())
	}
	rows, _ := w.conn.Query(ctx, `
		SELECT bool_or(c.relchecks > 0 OR c.relkind <> 'r' OR c.relhastriggers AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname NOT IN ('rangefeed', $2))
		           OR EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND NOT indisprimary)
		           OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
		               AND (attgenerated <> '' OR atthasdef OR attnotnull AND attname NOT IN ('key', 'value', 'ts', 'committed_at')))),
		       bool_or(c.relhasrules OR c.relrowsecurity OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname NOT IN ('rangefeed', $2) AND NOT tgisinternal))
		FROM unnest($1::text[]::regclass[]) WITH ORDINALITY t (id, n),
		     LATERAL (SELECT * FROM pg_class WHERE oid = ANY(t.id::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(t.id)))) c
		GROUP BY n ORDER BY n`, names, witnessTrigger)
	found, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ Judges, Meddles bool }])
	if err != nil {
		return err
	}
	w.scrutiny = make([]scrutiny, len(w.d.tables))
	for i, r := range w.relations() {
		s := &w.scrutiny[r.of.Position]
		if r.isHistory() { // That is offered every version as it is.
			s.changesMeddled = found[i].Meddles
		} else {
			s.judges, s.rowsMeddled = found[i].Judges, found[i].Meddles
		}
	}
	return nil
}

func (w *writer) scrutinyOf(t *table) scrutiny {
	if w.scrutiny == nil {
		return scrutiny{}
	}
	return w.scrutiny[t.Position]
}

// inRounds parts the versions of each key that may be refused, so that no round has two.
func (w *writer) inRounds(entries []entry) (rounds [][]entry) {
	judged := func(e entry) bool {
		return w.scrutinyOf(e.table) != scrutiny{} || len(e.Key) > alwaysIndexedBytes
	}
	if !slices.ContainsFunc(entries, judged) {
		return nil
	}
	seen := map[string]int{}
	for _, e := range entries {
		n := seen[string(e.Key)]
		if judged(e) {
			seen[string(e.Key)]++
		}
		if n == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[n] = append(rounds[n], e)
	}
	return rounds
}

// errMeddled refuses a change that a table did not take as it was sent.
var errMeddled = errors.New("a trigger, a rule or a policy has skipped or altered the write")

// amissField names the only column of a result that counts the entries which a table did not take as they were sent.
const amissField = "amiss"

// readBack adds to a round's batch the statements that compare it with the tables, and reports whether there are any.
func (w *writer) readBack(batch *pgconn.Batch, round []entry) (reads bool) {
	for _, t := range w.d.tables {
		s := w.scrutinyOf(t)
		if !s.rowsMeddled && !s.changesMeddled {
			continue
		}
		var puts, deletes, changes, spliced []*entry
		for i := range round {
			e := &round[i]
			switch {
			case e.table != t:
				continue
			case e.next != 0:
				spliced = append(spliced, e)
			case e.Delete:
				deletes = append(deletes, e)
			default:
				puts = append(puts, e)
			}
			if reads = true; !e.Row && s.changesMeddled {
				changes = append(changes, e)
			}
		}
		t.notPut(!w.stored.Resending()).queue(batch, puts, nil) // A row that is sent again keeps its timestamp.
		t.notDeleted().queue(batch, deletes, nil)
		own := slices.DeleteFunc(t.changeColumns(), func(c column) bool { return c.previous != "" })
		if len(changes) > 0 { // The history has no index on its keys.
			first, last := slices.MinFunc(changes, byTS).TS, slices.MaxFunc(changes, byTS).TS
			statement{fmt.Sprintf(`SELECT count(*) AS %s FROM (SELECT %s FROM %s EXCEPT SELECT %s FROM %s r WHERE ts BETWEEN %d AND %d) lacking`,
				amissField, rowText("c", own), input(own), rowText("r", own), t.changes, first, last), own}.queue(batch, changes, nil)
		}
		for _, e := range spliced {
			amiss(own, fmt.Sprintf(`NOT EXISTS (SELECT FROM %s n WHERE n.ts = %d AND n.key = c.key AND n.before_ts IS NOT DISTINCT FROM CASE WHEN c.op = 'put' THEN c.ts END)`,
				t.changes, e.next)).queue(batch, []*entry{e}, nil)
		}
	}
	return reads
}

// readBackPrevious adds to a round's batch the comparison of the history's previous values with the rows as they are now.
func (w *writer) readBackPrevious(ctx context.Context, batch *pgconn.Batch, round []entry) error {
	for _, t := range w.d.tables {
		var changes []*entry
		for i := 0; i < len(round) && w.scrutinyOf(t).changesMeddled; i++ {
			if e := &round[i]; e.table == t && !e.Row && e.next == 0 {
				changes = append(changes, e)
			}
		}
		if len(changes) == 0 {
			continue
		}
		versions := []column{t.key, tsColumn}
		previous := slices.DeleteFunc(t.changeColumns(), func(c column) bool { return c.previous == "" })
		digest := func(columnName func(column) string) string {
			return fmt.Sprintf(`encode(sha256(string_agg(sha256(convert_to(ROW(%s)::text, 'UTF8')), '' ORDER BY c.key)), 'hex')`,
				list(previous, func(c column) string { return "r." + quote(columnName(c)) }))
		}
		var first pgconn.Batch
		first.ExecParams(`SAVEPOINT chunk`, nil, nil, nil, nil)
		statement{fmt.Sprintf(`SELECT %s FROM %s LEFT JOIN LATERAL (SELECT * FROM %s WHERE key = c.key LIMIT 1) r ON true`,
			digest(func(c column) string { return c.previous }), input(versions), t.rows), versions}.queue(&first, changes, nil)
		first.ExecParams(`RELEASE chunk`, nil, nil, nil, nil)
		results, err := w.conn.PgConn().ExecBatch(ctx, &first).ReadAll()
		if err != nil {
			return err
		}
		statement{fmt.Sprintf(`SELECT (%s IS DISTINCT FROM %s)::int AS %s FROM %s JOIN %s r USING (key, ts) WHERE r.ts BETWEEN %d AND %d`,
			digest(ownName), literal(string(results[1].Rows[0][0])), amissField, input(versions), t.changes,
			slices.MinFunc(changes, byTS).TS, slices.MaxFunc(changes, byTS).TS), versions}.queue(batch, changes, nil)
	}
	return nil
}

// notPut counts the entries that differ from their rows.
func (t *table) notPut(timed bool) statement {
	columns := t.rowColumns()
	if !timed {
		columns = slices.Concat([]column{t.key}, t.values, t.typed)
	}
	return amiss(columns, fmt.Sprintf(`(SELECT %s FROM %s r WHERE r.key = c.key) IS DISTINCT FROM %s`, rowText("r", columns), t.rows, rowText("c", columns)))
}

// notDeleted counts the entries that have rows.
func (t *table) notDeleted() statement {
	return amiss([]column{t.key}, fmt.Sprintf(`(SELECT true FROM %s r WHERE r.key = c.key)`, t.rows))
}

// try adds to a batch what asks the table of rows for its verdict on a version, under a savepoint named trial that it leaves
// open. The key's row is another version's, and may be the same but for its timestamp, so that is not compared.
func (w *writer) try(batch *pgconn.Batch, e *entry) {
	t, only := e.table, []*entry{e}
	write, check := w.statements[t.Position].put, t.notPut(false)
	if e.Delete {
		write, check = w.statements[t.Position].delete, t.notDeleted()
	}
	batch.ExecParams(`SAVEPOINT trial`, nil, nil, nil, nil)
	write.queue(batch, only, nil)
	if w.scrutinyOf(t).rowsMeddled {
		check.queue(batch, only, nil)
	}
}

func byTS(a, b *entry) int { return cmp.Compare(a.TS, b.TS) }

func amiss(columns []column, condition string) statement {
	return statement{fmt.Sprintf(`SELECT count(*) AS %s FROM %s WHERE %s`, amissField, input(columns), condition), columns}
}

// rowText is SQL for a text that two rows share only if these columns are equal.
func rowText(alias string, columns []column) string {
	return "ROW(" + list(columns, func(c column) string { return alias + "." + quote(c.name) }) + ")::text"
}

func isAmiss(r *pgconn.Result) bool {
	return len(r.Rows) > 0 && r.FieldDescriptions[0].Name == amissField && string(r.Rows[0][0]) != "0"
}
