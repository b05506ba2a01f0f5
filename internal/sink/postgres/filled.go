package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// Filling in a column moves no mark and no tally, and the next close has no earlier sum for it. So a backup from before
// that has them all, if the table has had no change since. The column is then null in every row, or has what an earlier one of its name had.

// noteFilled tells checkWhole which of the columns that have just been filled in have any values.
func (w *writer) noteFilled(ctx context.Context, r relation) error {
	if !w.d.balances() {
		return nil
	}
	place := 1
	if r.isHistory() {
		place = 2
	}
	for _, c := range r.columns {
		_, err := w.conn.Exec(ctx, fmt.Sprintf(`DELETE FROM %[1]s WHERE name = %[2]s AND ts = %[3]d;
			INSERT INTO %[1]s SELECT %[2]s, %[3]d, 0, 0, 0, 0, 0 WHERE EXISTS (SELECT FROM %[4]s WHERE %[5]s IS NOT NULL)`,
			w.d.sql("{states}"), literal(r.of.Name+filledSuffix+c.name), place, r.name, quote(c.name)))
		if err != nil {
			return err
		}
	}
	return nil
}

// checkFilled is for a table that has been replaced.
func (w *writer) checkFilled(ctx context.Context, r relation) error {
	return w.compareDerived(ctx, r, func(fault error) error {
		return sink.Fatal(fmt.Errorf("%s has been replaced, and %w; restore all of the sink's tables from one backup, "+
			"or if only the rows were set back, empty them and start each partition once with --resend %s", r.name, fault, r.of.Name))
	})
}

// compareDerived fails, with what explain says, unless each typed column has what the values give for it. A delete
// that removed no row is left out: it is in no answer, and its key may be one that no column can hold.
func (w *writer) compareDerived(ctx context.Context, r relation, explain func(fault error) error) error {
	filter := "true"
	if r.isHistory() {
		filter = "op = 'put' OR before_ts IS NOT NULL"
	}
	return w.compareDerivedWhere(ctx, r, filter, explain)
}

func (w *writer) compareDerivedWhere(ctx context.Context, r relation, filter string, explain func(fault error) error) error {
	r.columns = slices.DeleteFunc(slices.Clone(r.columns), func(c column) bool { return c.typed == nil })
	if len(r.columns) == 0 {
		return nil
	}
	differing := list(r.columns, func(c column) string {
		return fmt.Sprintf(`CASE WHEN t.%[1]s IS DISTINCT FROM c.%[1]s THEN %s END`, quote(c.name), literal(c.name))
	})
	// The LIMIT keeps the planner from joining by a scan of the table.
	inputs := r.derivedInputs()
	compare := statement{fmt.Sprintf(`SELECT min(coalesce(%s)) FROM %s, LATERAL (SELECT %s FROM %s WHERE ctid = c.op AND key = c.key AND ts = c.ts LIMIT 1) t`,
		differing, input(inputs), names(r.columns), r.name), inputs}
	return w.derive(ctx, r, filter, func(entries, previous []*entry, misfit error) error {
		if misfit != nil {
			return explain(misfit)
		}
		var batch pgconn.Batch
		compare.queue(&batch, entries, previous)
		results, err := w.conn.PgConn().ExecBatch(ctx, &batch).ReadAll()
		if refusal, refused := asRefusal(err); refused {
			return explain(detailed{refusal})
		}
		if err != nil || results[0].Rows[0][0] == nil {
			return err
		}
		return explain(fmt.Errorf("lacks the values of its column %s", results[0].Rows[0][0]))
	})
}

// filesOf returns what a Mark calls the files that a table is in.
func (w *writer) filesOf(ctx context.Context, t *table) (files string, err error) {
	query := t.filesSQL()
	if !w.d.balances() {
		query = `md5(` + t.rows.filesSQL() + `)`
	}
	err = w.conn.QueryRow(ctx, `SELECT `+query+`::text`).Scan(&files)
	return files, err
}

// hasPassed reports whether this partition has found a table sound in the files that it is in.
func (w *writer) hasPassed(ctx context.Context, t *table) (bool, error) {
	if w.storedMarks[t.Name].Files == "" {
		return false, nil
	}
	files, err := w.filesOf(ctx, t)
	return files == w.storedMarks[t.Name].Files, err
}

const setBackAlone = "the sink's progress has been set back without it; restore all of the sink's tables from one backup"

// checkNotAhead fails if the closed periods or a table's history are newer than this partition's progress. Those have all of its marks.
func (w *writer) checkNotAhead(ctx context.Context, t *table) error {
	checkpoint := fmt.Sprintf(w.d.sql(`(SELECT (progress->>'checkpoint')::bigint FROM {progress} WHERE partition = %d)`), w.session.Partition.Index)
	var closedLater bool
	if err := w.conn.QueryRow(ctx, w.d.sql(`SELECT EXISTS (SELECT FROM {closed} WHERE until_ts > `)+checkpoint+`)`).Scan(&closedLater); err != nil {
		return err
	}
	if closedLater {
		return sink.Fatal(errors.New(w.d.sql("{closed} has a period that ends after the checkpoint, so " + setBackAlone)))
	}
	if !w.d.cfg.History {
		return nil
	}
	var key []byte
	rows, _ := w.conn.Query(ctx, fmt.Sprintf(`SELECT key FROM %s WHERE ts > %d AND ts > %s`, t.changes, w.stored.Checkpoint, checkpoint), pgx.QueryExecModeDescribeExec)
	_, err := pgx.ForEachRow(rows, []any{&key}, func() error {
		if w.session.Partition.Contains(t.decodeKey(key)) {
			return sink.Fatal(fmt.Errorf("%s has a change of %q above the checkpoint, so %s", t.changes, key, setBackAlone))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return w.checkLettersWait(ctx, t)
}

// checkLettersWait fails if the progress is from before a replay, which does not move the checkpoint. Its letters would be written twice, or into a closed period.
func (w *writer) checkLettersWait(ctx context.Context, t *table) error {
	var times []int64
	for _, l := range w.stored.Letters {
		if !l.Row {
			times = append(times, int64(l.TS))
		}
	}
	if len(times) == 0 {
		return nil
	}
	var closed bool
	if err := w.conn.QueryRow(ctx, w.d.sql(`SELECT EXISTS (SELECT FROM {closed} WHERE until_ts >= $1)`), slices.Min(times)).Scan(&closed); err != nil {
		return err
	}
	if closed {
		return sink.Fatal(errors.New(w.d.sql("{closed} has a period that ends after a dead letter, so " + setBackAlone)))
	}
	var key []byte
	var ts int64
	rows, _ := w.conn.Query(ctx, fmt.Sprintf(`SELECT key, ts FROM %s WHERE ts = ANY($1)`, t.changes), pgx.QueryExecModeDescribeExec, times)
	_, err := pgx.ForEachRow(rows, []any{&key, &ts}, func() error {
		isThis := func(l sink.DeadLetter) bool {
			return int64(l.TS) == ts && !l.Row && string(l.Key) == string(t.decodeKey(key))
		}
		if slices.ContainsFunc(w.stored.Letters, isThis) {
			return sink.Fatal(fmt.Errorf("%s has the change of %q at %d, which is still a dead letter, so %s", t.changes, key, ts, setBackAlone))
		}
		return nil
	})
	return err
}

// checkContents looks at all of a table, and then notes the files that it was in.
func (w *writer) checkContents(ctx context.Context, t *table) error {
	m := &w.marks[t.Position]
	watched := w.d.relationsOf([]*table{t})
	if !w.d.balances() { // Anybody may empty its history.
		watched = watched[:1]
	}
	files, err := w.filesOf(ctx, t)
	if err = cmp.Or(err, w.checkNotAhead(ctx, t)); err != nil {
		return err
	}
	replaced := m.Files != "" && m.Files != files
	for _, r := range watched {
		// The progress of an earlier release names no files.
		if (replaced || m.Files == "" && !w.stored.Unanswered(t.Name)) && err == nil {
			err = w.checkFilled(ctx, r)
		}
	}
	if err == nil && replaced && w.d.balances() {
		err = w.checkBills(ctx, t, "replaced")
	}
	if err == nil && !w.d.balances() {
		err = w.checkTallySoon(ctx, t, replaced)
	}
	if err == nil {
		m.Files = files
	}
	return err
}
