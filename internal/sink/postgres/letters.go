package postgres

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// With a history, each version is written, is a dead letter, or has been discarded, and nothing is inferred from what is
// missing. The transaction that writes a letter's successor records it in the letter, and one that discards a version adds a row to {discards}.

const discardsTable = `
	CREATE TABLE IF NOT EXISTS {discards} ( -- The versions that were given up on the user's order.
		key          bytea NOT NULL,
		ts           bigint,
		snapshot     boolean NOT NULL, -- Whether it was a row of a snapshot, which is in no period.
		digest       numeric(20),
		value_hash   bigint NOT NULL, -- Of the key and the value.
		corrected_by bigint NOT NULL,
		PRIMARY KEY (ts, digest)
	);`

// A waiting version is one that is neither written nor discarded, as of the open transaction.
type waiting struct{ ts, next client.Timestamp }

// A discard is a row of {discards}.
type discard struct {
	key             string
	ts, correctedBy client.Timestamp
	snapshot        bool
	digest          uint64
	valueHash       int64
}

func valueHash(c client.Change) int64 {
	return int64(client.Change{Key: c.Key, Value: c.Value, Delete: c.Delete}.Sum().Digest)
}

// readLetters is for a connection that has read its progress.
func (w *writer) readLetters(ctx context.Context) error {
	w.waiting = map[string][]waiting{}
	if !w.d.cfg.History {
		return nil
	}
	for _, l := range w.stored.Letters {
		w.waiting[string(l.Key)] = append(w.waiting[string(l.Key)], waiting{l.TS, l.Next})
	}
	if w.stored.Version != sink.ProgressVersion {
		return w.takeOver(ctx)
	}
	_, err := w.conn.Exec(ctx, w.d.sql(`SELECT FROM {discards} LIMIT 0`)) // A backup that lacks it must not pass.
	return err
}

// standingDiscards returns the discarded versions that are their keys' latest in all that has been written. It looks among those that
// were corrected above a timestamp, and if among is not nil, only at the keys that it accepts. The time of a correction is only an upper
// bound, and a later version may have the very bytes of a discarded one. So the history must say whether the key has moved on.
func (w *writer) standingDiscards(ctx context.Context, above client.Timestamp, among func(key string) bool) ([]discard, error) {
	w.mu.Lock()
	all := slices.Clone(w.discards)
	w.mu.Unlock()
	var key []byte
	var d discard
	rows, _ := w.conn.Query(ctx, w.d.sql(`SELECT key, ts, value_hash FROM {discards} WHERE corrected_by > $1`), int64(above))
	_, err := pgx.ForEachRow(rows, []any{&key, &d.ts, &d.valueHash}, func() error { d.key = string(key); all = append(all, d); return nil })
	if err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, func(d discard) bool { return among != nil && !among(d.key) })
	changed := map[string]client.Timestamp{}
	for _, t := range w.d.tables {
		var keys [][]byte
		var ts client.Timestamp
		first := client.Timestamp(math.MaxInt64)
		for _, d := range all {
			if d.ts != 0 && w.d.set.Lookup([]byte(d.key)) == t.Table {
				keys, first = append(keys, t.encodeKey([]byte(d.key))), min(first, d.ts)
			}
		}
		if len(keys) == 0 {
			continue
		}
		rows, _ := w.conn.Query(ctx, fmt.Sprintf(`SELECT key, max(ts) FROM %s WHERE ts > %d AND key IN (SELECT %s FROM unnest($1::bytea[]) k) GROUP BY key`,
			t.changes, first, t.keySQL("k")), pgx.QueryExecModeDescribeExec, keys)
		if _, err := pgx.ForEachRow(rows, []any{&key, &ts}, func() error { changed[string(t.decodeKey(key))] = ts; return nil }); err != nil {
			return nil, err
		}
	}
	// A row that was left out of a resend has no timestamp.
	return slices.DeleteFunc(all, func(d discard) bool { return d.ts != 0 && changed[d.key] > d.ts }), nil
}

// withoutDiscarded takes out of rows that are being sent again those that were given up, and whose corrections lie above the checkpoint.
func (w *writer) withoutDiscarded(ctx context.Context, changes []client.Change) ([]client.Change, error) {
	if w.givenUp == nil {
		if err := w.begin(ctx); err != nil {
			return nil, err
		}
		standing, err := w.standingDiscards(ctx, w.stored.Checkpoint, nil)
		if err != nil {
			return nil, err
		}
		w.givenUp = map[int64]bool{}
		for _, d := range standing {
			w.givenUp[d.valueHash] = true
		}
	}
	if len(w.givenUp) == 0 {
		return changes, nil
	}
	rest := slices.DeleteFunc(slices.Clone(changes), func(c client.Change) bool { return w.givenUp[valueHash(c)] })
	if len(rest) < len(changes) {
		w.leftOut.Store(true)
	}
	return rest, nil
}

// takeOver prepares tables that may be of the earlier format. It records the successors that the history still has.
// They are in the table that the letter names, which for a key that fitted none is not the one that will take it.
func (w *writer) takeOver(ctx context.Context) error {
	found, err := exists(ctx, w.conn, w.d.own.plus(ownSuffixes["{discards}"]))
	if err == nil && !found {
		_, err = w.conn.Exec(ctx, lockSchema+";"+w.d.sql(discardsTable))
	}
	if err != nil {
		return err
	}
	for _, t := range w.d.tables {
		var letters []client.Change
		for _, l := range w.stored.Letters {
			if l.Table == t.Name {
				letters = append(letters, client.Change{Key: []byte(l.Key), TS: l.TS})
			}
		}
		successors, err := w.findSuccessors(ctx, t, letters)
		if err != nil {
			return err
		}
		for i, c := range letters {
			w.findWaiting(c).next = successors[i].ts
		}
	}
	return nil
}

// findWaiting returns nil for a version that is not waiting. The caller holds w.mu, or has the writer to itself.
func (w *writer) findWaiting(c client.Change) *waiting {
	versions := w.waiting[string(c.Key)]
	if i := slices.IndexFunc(versions, func(v waiting) bool { return v.ts == c.TS }); i >= 0 {
		return &versions[i]
	}
	return nil
}

func (w *writer) noteRefused(c client.Change) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.d.cfg.History && w.findWaiting(c) == nil {
		w.waiting[string(c.Key)] = append(w.waiting[string(c.Key)], waiting{ts: c.TS})
	}
}

// stopWaitingLocked is for a version that has been written or discarded.
func (w *writer) stopWaitingLocked(c client.Change) {
	rest := slices.DeleteFunc(w.waiting[string(c.Key)], func(v waiting) bool { return v.ts == c.TS })
	if w.waiting[string(c.Key)] = rest; len(rest) == 0 {
		delete(w.waiting, string(c.Key))
	}
}

// noteWritten takes entries that have been applied. A row that is sent again is no version of its own.
func (w *writer) noteWritten(entries []entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := 0; i < len(entries) && len(w.waiting) > 0 && !w.stored.Resending(); i++ {
		c := entries[i].Change
		versions := w.waiting[string(c.Key)]
		for j, v := range versions {
			if !c.Row && v.ts < c.TS && (v.next == 0 || c.TS < v.next) {
				versions[j].next = c.TS
			}
		}
		if len(versions) > 0 {
			w.stopWaitingLocked(c)
		}
	}
}

// WouldTake implements sink.Ledger. Whoever refuses a change while there are orders to discard has the connection.
func (w *writer) WouldTake(ctx context.Context, c client.Change) (bool, error) {
	t := w.tableOf(c.Key)
	e, misfit := new(encoder).encode(t, c)
	if misfit != nil {
		return false, nil
	}
	var batch pgconn.Batch
	w.try(&batch, &e)
	results, err := w.conn.PgConn().ExecBatch(ctx, &batch).ReadAll()
	_, refused := asRefusal(err)
	if err == nil || refused {
		_, err = w.conn.Exec(ctx, `ROLLBACK TO trial; RELEASE trial`)
	}
	return !refused && err == nil && !slices.ContainsFunc(results, isAmiss), err
}

// Discarded implements sink.Ledger.
func (w *writer) Discarded(c client.Change, correctedBy client.Timestamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.stored.Resending() {
		w.stopWaitingLocked(c)
	}
	w.discards = append(w.discards, discard{string(c.Key), c.TS, correctedBy, c.Row, c.Sum().Digest, valueHash(c)})
}

// Discards implements sink.Ledger.
func (w *writer) Discards(ctx context.Context, visit func(client.SinkDiscard)) error {
	var key []byte
	var ts int64
	var snapshot bool
	rows, _ := w.conn.Query(ctx, w.d.sql(`SELECT key, ts, snapshot FROM {discards} WHERE ts > 0`))
	_, err := pgx.ForEachRow(rows, []any{&key, &ts, &snapshot}, func() error {
		if w.session.Partition.Contains(key) {
			visit(client.SinkDiscard{Key: string(key), TS: client.Timestamp(ts), Row: snapshot})
		}
		return nil
	})
	return w.classify(err)
}

// CorrectedAbove implements sink.Ledger.
func (w *writer) CorrectedAbove(ctx context.Context, above client.Timestamp, visit func(sink.Version, func(client.Change) bool) error) error {
	var key []byte
	var ts, hash int64
	var own []discard // Read first, since a visit may take longer than a statement may.
	rows, _ := w.conn.Query(ctx, w.d.sql(`SELECT key, ts, value_hash FROM {discards} WHERE corrected_by > $1 ORDER BY ts, key`), int64(above))
	_, err := pgx.ForEachRow(rows, []any{&key, &ts, &hash}, func() error {
		if w.session.Partition.Contains(key) {
			own = append(own, discard{key: string(key), ts: client.Timestamp(ts), valueHash: hash})
		}
		return nil
	})
	if err != nil {
		return w.classify(err)
	}
	for _, d := range own {
		if err := visit(sink.Version{Key: d.key, TS: d.ts}, func(c client.Change) bool { return valueHash(c) == d.valueHash }); err != nil {
			return err
		}
	}
	return nil
}

// admit returns the entry of a change, or the reason to refuse it. It keeps a delete behind its key's letter if that key has never
// fitted. The key has no row then, and the delete would have no columns, or be in the history of a table that is not the key's.
func (w *writer) admit(t *table, c client.Change) (entry, error) {
	if len(w.session.Unwanted) > 0 && w.session.Unwanted[sink.Version{Key: string(c.Key), TS: c.TS}] && !w.stored.Resending() {
		return entry{}, sink.ErrUnwanted
	}
	if c.Delete && w.isBehindLetter(c) && !t.KeyFits(c.Key) {
		return entry{}, sink.ErrBehindLetter
	}
	e, misfit := w.encoder.encode(t, c)
	if misfit == nil && !c.Delete {
		misfit = t.CheckNulls(w.encoder.row, c.Key, c.Value)
	}
	return e, misfit
}

func (w *writer) isBehindLetter(c client.Change) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.waiting[string(c.Key)], func(v waiting) bool { return v.ts < c.TS })
}

// recordLetters stores the discards, and returns p's letters with their successors. It fails if a stored letter has gone in any other way.
func (w *writer) recordLetters(ctx context.Context, p sink.Progress) ([]sink.DeadLetter, error) {
	if !w.d.cfg.History {
		return p.Letters, nil
	}
	var batch pgx.Batch
	for _, d := range w.discards {
		batch.Queue(w.d.sql(`INSERT INTO {discards} VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT (ts, digest) DO UPDATE SET corrected_by = excluded.corrected_by`),
			[]byte(d.key), int64(d.ts), d.snapshot, d.digest, d.valueHash, int64(d.correctedBy))
	}
	if w.discards, w.givenUp = nil, nil; batch.Len() > 0 {
		if err := w.conn.SendBatch(ctx, &batch).Close(); err != nil {
			return nil, err
		}
	}
	letters, kept := slices.Clone(p.Letters), map[string][]waiting{}
	for i, l := range letters {
		v := waiting{ts: l.TS}
		if found := w.findWaiting(client.Change{Key: []byte(l.Key), TS: l.TS}); found != nil {
			v = *found
		}
		v.next = cmp.Or(v.next, l.Next)
		letters[i].Next, kept[string(l.Key)] = v.next, append(kept[string(l.Key)], v)
	}
	for _, l := range w.stored.Letters {
		c := client.Change{Key: []byte(l.Key), TS: l.TS}
		lost := w.findWaiting(c) != nil && !slices.ContainsFunc(kept[string(l.Key)], func(v waiting) bool { return v.ts == l.TS })
		if lost && w.stored.Version == sink.ProgressVersion && w.d.set.Lookup(c.Key) != nil {
			return nil, sink.Fatal(fmt.Errorf("the dead letter of key %q at %s was about to go, though it is neither written nor discarded; it stays, and this is a bug of the sink's", l.Key, l.TS))
		}
	}
	w.waiting = kept
	return letters, nil
}

// sumDiscards adds up a period's discards, and reports whether all have been recorded.
func (d *Destination) sumDiscards(ctx context.Context, conn *pgx.Conn, partitions []partitionRow, from, until client.Timestamp) (given client.Sum, recorded bool, _ error) {
	if slices.ContainsFunc(partitions, func(p partitionRow) bool { return !p.Progress.RecordsDiscardsAbove(from) }) {
		return given, false, nil
	}
	err := conn.QueryRow(ctx, d.sql(`SELECT count(*), coalesce(sum(digest), 0) % 18446744073709551616 FROM {discards} WHERE NOT snapshot AND ts > $1 AND ts <= $2`),
		int64(from), int64(until)).Scan(&given.Count, &given.Digest)
	return given, err == nil, err
}

// checkDiscards fails unless each change that a period lacks has been given up on the user's order.
func (d *Destination) checkDiscards(ctx context.Context, tx pgx.Tx, partitions []partitionRow, from, until client.Timestamp, refused client.Sum) error {
	given, recorded, err := d.sumDiscards(ctx, tx.Conn(), partitions, from, until)
	if recorded && given != refused {
		return sink.Fatal(fmt.Errorf(d.sql("the history lacks %d changes, and {discards} has %d, which are not the same; the period stays open: "+
			"restore all of the sink's tables from one backup, that one too"), refused.Count, given.Count))
	}
	return err
}
