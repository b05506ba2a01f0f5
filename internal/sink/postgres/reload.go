package postgres

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A reload compares each row with the store's. A row that the earlier rules give gets a change, which the history records and a bill has.
// So does any other row after a loss of ranges. Otherwise somebody has altered it, and it is put back with no change, as the books expect it.
// No period closes while any partition has a reload to finish.

// Reloads implements sink.Reconciler.
func (w *writer) Reloads() map[string]sink.Reload { return w.stored.Reloads }

// dueReloads returns the orders that a migration would take.
func (w *writer) dueReloads() (map[string]sink.Reload, error) {
	if w.session.Reloads == nil {
		return nil, nil
	}
	var all []sink.Progress
	for _, p := range w.partitions {
		all = append(all, p.Progress)
	}
	return w.session.Reloads(all)
}

// KeysBetween implements sink.Reconciler.
func (w *writer) KeysBetween(ctx context.Context, of *tables.Table, after, through []byte, visit func(key []byte)) error {
	return w.untimed(ctx, func() error { return w.keysBetween(ctx, w.d.tables[of.Position], after, through, visit) })
}

// untimed does a step of a reload after all that has been written. That may search the whole history, which no smaller slice would make quicker.
func (w *writer) untimed(ctx context.Context, step func() error) error {
	if err := w.Flush(ctx); err != nil {
		return err
	}
	var timeout string
	err := w.conn.QueryRow(ctx, `SHOW `+timeoutSetting).Scan(&timeout)
	if err == nil && timeout != "0" {
		_, err = w.conn.Exec(ctx, limitOnlyLockWaits)
	}
	if err == nil {
		err = step()
	}
	if err == nil && timeout != "0" {
		_, err = w.conn.Exec(ctx, `SET LOCAL `+timeoutSetting+` = `+literal(timeout))
	}
	return w.classify(err)
}

func (w *writer) keysBetween(ctx context.Context, t *table, after, through []byte, visit func(key []byte)) error {
	key := "key"
	spans := [][2][]byte{{after, through}}
	if t.key.sqlType == textType { // The bounds must be texts, and the keys that are none lie elsewhere.
		key = `key COLLATE "C"`
		inHex := func(key []byte) []byte { return hex.AppendEncode(slices.Clone(hexMark), key) }
		spans = [][2][]byte{{textAtMost(after), nil}, {inHex(after), append(slices.Clone(hexMark), 'g')}}
		if through != nil {
			if spans[0][1], spans[1][1] = textAtMost(through), inHex(through); len(spans[0][1]) < len(through) {
				spans[0][1] = utf8.AppendRune(spans[0][1], utf8.MaxRune)
			}
		}
	}
	for _, span := range spans {
		bound := func(b []byte) string { return t.keySQL(fmt.Sprintf(`decode('%x', 'hex')`, b)) }
		within := fmt.Sprintf(`%s >= %s`, key, bound(span[0]))
		if span[1] != nil {
			within += fmt.Sprintf(` AND %s <= %s`, key, bound(span[1]))
		}
		var stored []byte
		rows, _ := w.conn.Query(ctx, fmt.Sprintf(`SELECT key FROM %s WHERE %s`, t.rows, within), pgx.QueryExecModeDescribeExec)
		if _, err := pgx.ForEachRow(rows, []any{&stored}, func() error { visit(t.decodeKey(stored)); return nil }); err != nil {
			return err
		}
	}
	return nil
}

// textAtMost returns the longest beginning of a key that every database can hold as text, unless all of it is UTF-8.
func textAtMost(key []byte) []byte {
	if utf8.Valid(key) && bytes.IndexByte(key, 0) < 0 {
		return key
	}
	return slices.Clone(key[:slices.IndexFunc(key, func(b byte) bool { return b == 0 || b >= utf8.RuneSelf })])
}

// Reconcile implements sink.Reconciler.
func (w *writer) Reconcile(ctx context.Context, of *tables.Table, asOf client.Timestamp, rows []sink.Expected) error {
	return w.untimed(ctx, func() error { return w.reconcile(ctx, w.d.tables[of.Position], asOf, rows) })
}

func (w *writer) reconcile(ctx context.Context, t *table, asOf client.Timestamp, rows []sink.Expected) error {
	reload := w.stored.Reloads[t.Name]
	known, err := w.withoutUnknown(ctx, rows, reload)
	if err != nil {
		return err
	}
	is, was := func(e *sink.Expected) []byte { return e.Is }, func(e *sink.Expected) []byte { return e.Was }
	differing, err := w.unlike(ctx, t, known, is)
	if err != nil {
		return err
	}
	var odd, reshaped []*sink.Expected
	for _, e := range differing {
		if e.Stale = isReshaped(e); e.Stale {
			reshaped = append(reshaped, e)
		} else {
			odd = append(odd, e)
		}
	}
	more, err := w.unlike(ctx, t, reshaped, was)
	if odd = append(odd, more...); len(odd) == 0 || err != nil {
		return err
	}
	changed := map[int]bool{}
	if w.d.cfg.History && reload.Alters() {
		query := statement{fmt.Sprintf(`SELECT c.ts FROM %s WHERE c.key IN (SELECT key FROM %s WHERE ts > %d)`, input([]column{tsColumn, t.key}), t.changes, reload.At), []column{tsColumn, t.key}}
		if changed, err = w.askAbout(ctx, query, w.numbered(t, odd, func(*sink.Expected) []byte { return nil })); err != nil {
			return err
		}
	}
	var mends []entry
	for i, e := range odd {
		value := e.Is
		switch isOwn := w.d.set.Lookup(e.Key) == t.Table && t.Owns(e.Key); {
		case isOwn && reload.Loss != 0 && !changed[i]:
			e.Stale = true
			continue
		case isOwn && w.d.cfg.History && slices.Contains(w.stored.Outlived, t.Name): // The books may count this row. Another reload replaces it.
			e.Stale, e.Unknown = false, true
			continue
		case w.d.cfg.History && !changed[i]:
			value = e.Was
		default:
			e.Stale = false
		}
		if mend, misfit := w.encoder.encode(t, client.Change{Key: e.Key, Value: value, Delete: value == nil, Row: true, TS: asOf}); misfit == nil || value == nil {
			mends = append(mends, w.orKeyOnly(t, mend, e.Key))
		} else if !w.d.cfg.History {
			e.Stale = true // So that it is refused.
		}
	}
	return w.mend(ctx, t, mends)
}

func isReshaped(e *sink.Expected) bool {
	return (e.Was == nil) != (e.Is == nil) || !bytes.Equal(e.Was, e.Is)
}

// withoutUnknown leaves out the keys whose versions in the store are dead letters, or have been discarded.
func (w *writer) withoutUnknown(ctx context.Context, rows []sink.Expected, reload sink.Reload) (known []*sink.Expected, _ error) {
	discarded := map[int64]client.Timestamp{} // The latest with each hash.
	if w.d.cfg.History {
		keys := make(map[string]bool, len(rows))
		for _, e := range rows {
			keys[string(e.Key)] = true
		}
		standing, err := w.standingDiscards(ctx, reload.At, func(key string) bool { return keys[key] })
		if err != nil {
			return nil, err
		}
		for _, d := range standing {
			discarded[d.valueHash] = max(discarded[d.valueHash], d.ts)
		}
	}
	for i := range rows {
		e := &rows[i]
		var at client.Timestamp
		for _, value := range [][]byte{e.Was, e.Is} {
			if len(discarded) > 0 {
				at = max(at, discarded[valueHash(client.Change{Key: e.Key, Value: value, Delete: value == nil})])
			}
		}
		e.Early = at != 0 && at <= reload.At && reload.Alters()
		if e.Stale, e.Unknown = false, at != 0 || w.session.HasLetter(e.Key); !e.Unknown {
			known = append(known, e)
		}
	}
	return known, nil
}

// orKeyOnly returns an entry, or if it is empty one that deletes a key.
func (w *writer) orKeyOnly(t *table, e entry, key []byte) entry {
	if e.cells == nil {
		e = entry{Change: client.Change{Key: key, Delete: true, Row: true}, table: t, cells: w.encoder.newCells(t)}
		e.cells[keyCell], e.cells[opCell] = t.encodeKey(key), deleteCell
	}
	return e
}

// numbered returns an entry for a value of each row, with the row's index in place of a timestamp. That of a misfit is nil.
func (w *writer) numbered(t *table, rows []*sink.Expected, valueOf func(*sink.Expected) []byte) []*entry {
	entries := make([]*entry, len(rows))
	for i, row := range rows {
		var e entry
		if value := valueOf(row); value != nil {
			var misfit error
			if e, misfit = w.encoder.encode(t, client.Change{Key: row.Key, Value: value}); misfit != nil {
				continue
			}
		}
		entries[i] = new(w.orKeyOnly(t, e, row.Key))
		entries[i].TS, entries[i].cells[tsCell] = client.Timestamp(i), w.encoder.integer(int64(i))
	}
	return entries
}

// askAbout returns the numbers of the entries that a query selects, and of those that PostgreSQL refuses to read.
func (w *writer) askAbout(ctx context.Context, query statement, entries []*entry) (map[int]bool, error) {
	selected := map[int]bool{}
	if len(entries) == 0 {
		return selected, nil
	}
	var batch pgconn.Batch
	batch.ExecParams(`SAVEPOINT asking`, nil, nil, nil, nil)
	query.queue(&batch, entries, nil)
	batch.ExecParams(`RELEASE asking`, nil, nil, nil, nil)
	results, err := w.conn.PgConn().ExecBatch(ctx, &batch).ReadAll()
	if err == nil {
		for _, row := range results[1].Rows {
			number, _ := strconv.Atoi(string(row[0]))
			selected[number] = true
		}
		return selected, nil
	}
	if _, refused := asRefusal(err); !refused {
		return nil, err
	}
	if _, err := w.conn.Exec(ctx, `ROLLBACK TO asking; RELEASE asking`); err != nil || len(entries) == 1 {
		return map[int]bool{int(entries[0].TS): true}, err
	}
	for half := range slices.Chunk(entries, (len(entries)+1)/2) {
		more, err := w.askAbout(ctx, query, half)
		if err != nil {
			return nil, err
		}
		for number := range more {
			selected[number] = true
		}
	}
	return selected, nil
}

// unlike returns the rows for which the table has something other than a value of theirs.
func (w *writer) unlike(ctx context.Context, t *table, rows []*sink.Expected, valueOf func(*sink.Expected) []byte) (differing []*sink.Expected, _ error) {
	contents := slices.Concat(t.values, t.typed)
	columns := slices.Concat([]column{tsColumn, {name: "op", sqlType: textType, cell: opCell}, t.key}, contents)
	query := statement{fmt.Sprintf(`SELECT c.ts FROM %s WHERE (SELECT %s FROM %s r WHERE r.key = c.key) IS DISTINCT FROM CASE c.op WHEN 'put' THEN %s END`,
		input(columns), rowText("r", contents), t.rows, rowText("c", contents)), columns}
	entries := w.numbered(t, rows, valueOf)
	differs, err := w.askAbout(ctx, query, slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return e == nil }))
	for i, row := range rows {
		if entries[i] == nil || differs[i] {
			differing = append(differing, row)
		}
	}
	return differing, err
}

// mend writes rows without a change, and moves no tally.
func (w *writer) mend(ctx context.Context, t *table, mends []entry) error {
	if len(mends) == 0 {
		return nil
	}
	var puts, deletes []*entry
	for i := range mends {
		if e := &mends[i]; e.Delete {
			deletes = append(deletes, e)
		} else if puts = append(puts, e); w.d.cfg.History {
			e.TS = w.stored.Since[t.Name] // A row without a change in the history is the first snapshot's.
			w.encoder.setTimes(e.cells, e.TS)
		}
	}
	var batch pgconn.Batch
	s, keys := w.statements[t.Position], []column{t.key}
	if s.delete.queue(&batch, deletes, nil); w.d.cfg.History {
		// A row that was set back gets the timestamp of its last change.
		statement{fmt.Sprintf(`WITH o AS (SELECT r.* FROM %[1]s, LATERAL (SELECT key, ts FROM %[2]s WHERE key = c.key LIMIT 1) r)
			UPDATE %[2]s r SET ts = l.ts, committed_at = l.committed_at FROM (SELECT DISTINCT ON (key) key, h.ts, committed_at FROM %[3]s h JOIN o USING (key)
				WHERE h.ts > o.ts AND h.ts > (SELECT min(ts) FROM o) ORDER BY key, h.ts DESC) l WHERE r.key = ANY(ARRAY[l.key])`, input(keys), t.rows, t.changes), keys}.queue(&batch, puts, nil)
		s.restore.queue(&batch, puts, nil)
		w.doubtRows(t)
	} else {
		s.put.queue(&batch, puts, nil)
	}
	err := w.conn.PgConn().ExecBatch(ctx, &batch).Close()
	if refusal, refused := asRefusal(err); refused {
		return sink.Fatal(fmt.Errorf("%s does not take its rows back: %w; make the table accept them, and start the sink again", t.rows, detailed{refusal}))
	}
	w.mark(mends)
	w.uncommitted += int64(len(mends))
	return err
}

// reloadMends reports whether the reload that is under way will put back every row that a table lacks, as far as its marks and its files show.
// Otherwise a history would take changes with no previous value.
func (w *writer) reloadMends(ctx context.Context, t *table) (bool, error) {
	if !w.stored.Reloading(t.Name) || !w.d.cfg.History {
		return w.stored.Reloading(t.Name), nil
	}
	reload, m := w.stored.Reloads[t.Name], w.storedMarks[t.Name]
	through, err := w.stored.SweptThrough(w.d.set, t.Name)
	if err != nil || through == nil && reload.Prefix == "" {
		return err == nil, err
	}
	if passed, err := w.hasPassed(ctx, t); !passed && m.Files != "" || err != nil { // It has been emptied or replaced.
		return false, err
	}
	var ahead []string
	for mark, key := range map[string][]byte{"put": m.Put, "kept": m.Kept, "deleted": m.Deleted} {
		if key := t.decodeKey(key); bytes.HasPrefix(key, []byte(reload.Prefix)) && bytes.Compare(key, through) > 0 {
			ahead = append(ahead, mark)
		}
	}
	lacks, err := w.findLacks(ctx, t, false, ahead...)
	return !lacks.row && !lacks.laterState, err
}

// doubtRows makes a table's states errors until the next close, which waits for the reload.
func (w *writer) doubtRows(t *table) {
	m := &w.marks[t.Position]
	m.Doubted = max(m.Doubted, w.stored.Checkpoint)
}

// A recount is what a census has found a tally to lack, after the reload of an order.
type recount struct {
	order client.Timestamp
	census
}

// settleTally comes before a commit. A reload has left the tally of a table that it has mended out of date.
func (w *writer) settleTally(ctx context.Context, t *table, p sink.Progress) error {
	m := &w.marks[t.Position]
	switch found, _ := w.d.recounts.LoadAndDelete(t.Name); {
	case w.d.balances() || p.Reloading(t.Name):
	case w.stored.Reloading(t.Name):
		reload := p.Reloads[t.Name]
		m.Recount, m.RecountAll = reload.Order, m.RecountAll || reload.Prefix == ""
		w.stored.Sweeps, w.recountDue = p.Sweeps, true // The connection ends if the commit fails.
		return w.checkTallySoon(ctx, t, false)
	case found != nil && found.(recount).order == m.Recount:
		lacked := found.(recount)
		m.Tally, m.Values, m.Typed, m.Recount, m.RecountAll = m.Tally+lacked.tally, m.Values+lacked.values, m.Typed+lacked.typed, 0, false
	}
	return nil
}

// retiredSQL returns a condition that a table was retired before a timestamp.
func retiredSQL(table, ts string) string {
	return fmt.Sprintf(`EXISTS (SELECT FROM {progress} WHERE progress->'reloads'->%[1]s ? 'retires' AND (progress->'reloads'->%[1]s->>'at')::bigint < %s)`, table, ts)
}
