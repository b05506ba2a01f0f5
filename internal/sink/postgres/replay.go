package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/client"
)

// replay applies dead letters, in their order, each under its own timestamp. Its
// period is still open, and will close as if the change had never been refused.
func (w *writer) replay(ctx context.Context, letters []client.Change) error {
	if err := w.begin(ctx); err != nil {
		return err
	}
	next, err := w.nextChanges(ctx, letters)
	if err != nil {
		return err
	}
	for i, c := range letters {
		sum := c.Sum()
		w.count(c, func(s *periodSums) { s.refused = s.refused.Plus(client.Sum{Count: -sum.Count, Digest: -sum.Digest}) })
		e, err := w.encoder.encode(w.tableOf(c.Key), c)
		if err == nil {
			e.cells[replayedCell], e.next = trueCell, next[i]
			err = w.applyOrSplit(ctx, []entry{e}, w.batch([]entry{e}))
		} else {
			err = w.refuse(c, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// nextChanges returns, for each letter, the timestamp of its key's next change in the
// history, or zero. The history has no index on its keys, so one scan serves them all.
func (w *writer) nextChanges(ctx context.Context, letters []client.Change) ([]client.Timestamp, error) {
	next := make([]client.Timestamp, len(letters))
	for _, t := range w.d.tables {
		var places, times []int64
		var keys [][]byte
		for i, c := range letters {
			if w.tableOf(c.Key) == t {
				places, times, keys = append(places, int64(i)), append(times, int64(c.TS)), append(keys, t.encodeKey(c.Key))
			}
		}
		if len(keys) == 0 || !w.d.cfg.History {
			continue
		}
		key := "l.key"
		if t.key.sqlType == textType {
			key = "convert_from(l.key, 'UTF8')"
		}
		var place, ts int64
		rows, _ := w.conn.Query(ctx, fmt.Sprintf(`
			SELECT l.place, min(h.ts) FROM unnest($1::bigint[], $2::bigint[], $3::bytea[]) l (place, ts, key)
			JOIN %s h ON h.key = %s AND h.ts > l.ts WHERE h.ts > %d GROUP BY l.place`, t.changes, key, slices.Min(times)), places, times, keys)
		_, err := pgx.ForEachRow(rows, []any{&place, &ts}, func() error {
			next[place] = client.Timestamp(ts)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return next, nil
}

// splice puts a letter into the history before a later change of its key. It takes
// over that one's previous value, and becomes it. The table of rows has a later version.
func (w *writer) splice(batch *pgconn.Batch, e *entry) {
	t, only := e.table, []*entry{e}
	all := t.changeColumns()
	own := slices.DeleteFunc(slices.Clone(all), func(c column) bool { return c.previous != "" })
	previous := slices.DeleteFunc(slices.Clone(all), func(c column) bool { return c.previous == "" })
	isNext := fmt.Sprintf(`n.ts = %d AND n.key = c.key`, e.next)
	switch {
	case !e.Row:
		statement{fmt.Sprintf(`INSERT INTO %s (%s, %s) SELECT c.*, %s FROM %s, %[1]s n WHERE %[6]s`,
			t.changes, names(own), names(previous), names(previous), input(own), isNext), own}.queue(batch, only, nil)
	case w.d.cfg.Period != 0:
		state := t.stateColumns()
		statement{w.d.summingSnapshot(t, w.session.Partition, "SELECT * FROM "+input(state)), state}.queue(batch, only, nil)
	}
	statement{fmt.Sprintf(`UPDATE %s n SET %s FROM %s WHERE %s`, t.changes, list(previous, func(c column) string {
		return fmt.Sprintf(`%s = CASE WHEN c.op = 'put' THEN c.%s::%s END`, quote(c.name), quote(c.previous), c.sqlType)
	}), input(own), isNext), own}.queue(batch, only, nil)
}
