package postgres

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A bill takes a null for nothing. So if writers rename a field or leave it out, an amendment is billed as a credit, and a new row
// not at all. A ledger therefore refuses a change that makes a column null where its key had a value, or where every row has one,
// unless the file says "null" for that column. Renamed.go has the rule for all other nulls. See journal/a-field-that-vanishes.md.

// checkNulls comes before some entries are applied. It returns a *tables.MisfitError if any of them must be refused.
func (w *writer) checkNulls(ctx context.Context, entries []entry) error {
	if !w.d.balances() || entries[0].Row {
		return nil
	}
	for _, t := range w.d.tables {
		for _, c := range t.typed {
			if c.typed.KeyPart > 0 || c.typed.NotNull || c.typed.Nullable {
				continue
			}
			if err := w.checkNullsIn(ctx, t, c, entries); err != nil {
				return err
			}
		}
		if err := w.checkRenamed(ctx, t, entries); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) checkNullsIn(ctx context.Context, t *table, c column, entries []entry) error {
	isNull := func(e entry) bool { return e.table == t && !e.Delete && e.cells[c.cell] == nil }
	at := slices.IndexFunc(entries, isNull)
	if at < 0 {
		return nil
	}
	refuse := func(although string) error { // The key is the right one once the entry stands alone.
		return &tables.MisfitError{Table: t.Name, Key: entries[at].Key, Field: c.typed.Source(), Column: c.name,
			Reason: fmt.Errorf(`it is missing or null, although %s, so a bill would lack it; %s; if the field may be absent, write "null" after the column's type`, although, c.typed.BothSources())}
	}
	const hadOne = "the key's previous version had it"
	var first []*entry // Those with a null whose previous version is in the database.
	last := map[string]*entry{}
	for i := range entries {
		e := &entries[i]
		previous := last[string(e.Key)]
		switch last[string(e.Key)] = e; {
		case !isNull(*e):
		case previous == nil:
			first = append(first, e)
		case previous.cells[c.cell] != nil:
			return refuse(hadOne)
		}
	}
	keys := []column{t.key}
	had := fmt.Sprintf(`(SELECT r.%s IS NOT NULL FROM %s r WHERE r.key = c.key)`, quote(c.name), t.rows)
	if next := entries[0].next; next != 0 {
		had = fmt.Sprintf(`EXISTS (SELECT FROM %s n WHERE n.ts = %d AND n.key = c.key AND n.%s IS NOT NULL)`, t.changes, next, quote(beforeName(c)))
	}
	var batch pgconn.Batch
	amiss(keys, had).queue(&batch, first, nil)
	if results, err := w.readWithoutTimeout(ctx, &batch); err != nil {
		return err
	} else if slices.ContainsFunc(results, isAmiss) {
		return refuse(hadOne)
	}
	seen, err := w.findSeen(ctx, t, c)
	if err != nil || seen.null {
		return err
	}
	if seen.value || slices.ContainsFunc(entries[:at], func(e entry) bool { return e.table == t && !e.Delete }) {
		return refuse("every row of the table has it")
	}
	return nil
}

// seen says whether a column has a null in some row, and whether it has or has had a value.
type seen struct{ null, value bool }

// findSeen may scan the table, so each connection keeps the answer, once there is any. After that only a snapshot can bring the first null.
func (w *writer) findSeen(ctx context.Context, t *table, c column) (seen, error) {
	if found := w.seen[c.typed]; found != (seen{}) {
		return found, nil
	}
	var batch pgconn.Batch
	batch.ExecParams(fmt.Sprintf(`SELECT EXISTS (SELECT FROM %[1]s WHERE %[3]s IS NULL), EXISTS (SELECT FROM %[1]s) OR EXISTS (SELECT FROM %[2]s WHERE %[3]s IS NOT NULL OR %[4]s IS NOT NULL)`,
		t.rows, t.changes, quote(c.name), quote(beforeName(c))), nil, nil, nil, nil)
	results, err := w.readWithoutTimeout(ctx, &batch)
	if err != nil {
		return seen{}, err
	}
	row := results[0].Rows[0]
	w.seen[c.typed] = seen{bytes.Equal(row[0], trueCell), bytes.Equal(row[1], trueCell)}
	return w.seen[c.typed], nil
}

// readWithoutTimeout runs queries in the open transaction, and leaves its statement_timeout as it was.
func (w *writer) readWithoutTimeout(ctx context.Context, batch *pgconn.Batch) ([]*pgconn.Result, error) {
	if _, err := w.conn.Exec(ctx, `SAVEPOINT untimed; SET LOCAL `+timeoutSetting+` = 0`); err != nil {
		return nil, err
	}
	batch.ExecParams(`ROLLBACK TO untimed`, nil, nil, nil, nil)
	batch.ExecParams(`RELEASE untimed`, nil, nil, nil, nil)
	return w.conn.PgConn().ExecBatch(ctx, batch).ReadAll()
}

// checkClosedKeepValues comes before a column that has gained a source is filled in again.
func (w *writer) checkClosedKeepValues(ctx context.Context, r relation) error {
	r.columns = slices.DeleteFunc(slices.Clone(r.columns), func(c column) bool {
		return !tables.GainsSource(w.known().Columns[r.of.Name+"."+c.typed.Name], c.typed.Definition())
	})
	if !w.d.balances() || len(r.columns) == 0 || !w.isLoaded(r.of) {
		return nil
	}
	closed := w.d.sql(`(SELECT max(until_ts) FROM {closed})`)
	for _, c := range r.columns {
		filter := "ts <= " + closed
		if c.previous != "" { // A later change has the version that a closed period's state is worked out from.
			filter = "before_ts <= " + closed
		}
		err := w.compareDerivedWhere(ctx, relation{r.name, r.of, []column{c}}, filter, func(error) error {
			return sink.Fatal(fmt.Errorf("with the sources %s, the column %s.%s would have other values in periods that are closed; nothing has been changed: "+
				"put the new source last if some rows have both fields; otherwise add a column with a new name and these sources, bill from that one, and make %[3]s \"null\" or --drop it",
				c.typed.Source(), r.of.Name, c.typed.Name))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
