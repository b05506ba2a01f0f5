package postgres

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

const (
	// A chunk is sent when it reaches either limit. It is all that a
	// transaction of any size costs in memory.
	maxChunkChanges = 20_000
	maxChunkBytes   = 8 << 20

	closeTimeout = time.Second
)

type writer struct {
	d       *Destination
	session sink.Session
	conn    *pgx.Conn
	stored  sink.Progress // What the progress row must still say for a commit to go through.

	chunk      []client.Change
	chunkBytes int
	sums       map[time.Time]*periodSum // Of the open transaction, by the period's start.
}

type periodSum struct {
	client.Sum
	refused int
}

func (w *writer) slot() []any {
	return []any{w.session.Name, w.session.Partition.Index, w.session.Partition.Of}
}

func (w *writer) Write(ctx context.Context, changes []client.Change) error {
	var sum *periodSum
	var summed client.Timestamp
	for _, c := range changes {
		if sum == nil || c.TS != summed {
			sum, summed = w.sumFor(c), c.TS
		}
		sum.Sum = sum.Plus(c.Sum())
		w.chunk = append(w.chunk, c)
		w.chunkBytes += len(c.Key) + len(c.Value)
		if len(w.chunk) >= maxChunkChanges || w.chunkBytes >= maxChunkBytes {
			if err := w.flush(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// sumFor returns the sum that a change belongs to. Rows of a snapshot are
// not changes, so theirs is thrown away.
func (w *writer) sumFor(c client.Change) *periodSum {
	if c.Row || w.d.cfg.Period == 0 {
		return &periodSum{}
	}
	start := periodStart(c.TS, w.d.cfg.Period)
	if w.sums[start] == nil {
		w.sums[start] = &periodSum{}
	}
	return w.sums[start]
}

func (w *writer) begin(ctx context.Context) error {
	if w.conn.PgConn().TxStatus() != 'I' {
		return nil
	}
	_, err := w.conn.Exec(ctx, `BEGIN ISOLATION LEVEL READ COMMITTED`)
	return err
}

func (w *writer) flush(ctx context.Context) error {
	if len(w.chunk) == 0 {
		return nil
	}
	err := w.begin(ctx)
	if err == nil {
		err = w.applyOrSplit(ctx, w.chunk)
	}
	clear(w.chunk)
	w.chunk, w.chunkBytes = w.chunk[:0], 0
	return classify(err)
}

// applyOrSplit halves a chunk that PostgreSQL refuses until the changes at
// fault stand alone. So whatever it objects to, a value, a key too long for
// the index or the user's own constraint, the key can be named.
func (w *writer) applyOrSplit(ctx context.Context, changes []client.Change) error {
	refusal := w.apply(ctx, changes)
	if !inClass(refusal, "22", "23", "54", "P0") { // Bad data, a constraint, a limit, a trigger.
		return refusal
	}
	if _, err := w.conn.Exec(ctx, `ROLLBACK TO chunk; RELEASE chunk`); err != nil {
		return err
	}
	if len(changes) == 1 {
		w.sumFor(changes[0]).refused++
		return w.session.Refuse(changes[0], refusal)
	}
	half := len(changes) / 2
	if err := w.applyOrSplit(ctx, changes[:half]); err != nil {
		return err
	}
	return w.applyOrSplit(ctx, changes[half:])
}

// apply sends a chunk as arrays, in one round trip and under a savepoint.
func (w *writer) apply(ctx context.Context, changes []client.Change) error {
	// On its own, because pgx prepares a batch's statements before it runs the first.
	if _, err := w.conn.Exec(ctx, `SAVEPOINT chunk`); err != nil {
		return err
	}
	puts, deletes, replaced := lastVersions(changes)
	var batch pgx.Batch
	if len(deletes.keys) > 0 {
		batch.Queue(w.d.sql(`DELETE FROM {rows} WHERE key = ANY($1::bytea[])`), deletes.keys)
	}
	if len(puts.keys) > 0 {
		batch.Queue(w.d.sql(`
			INSERT INTO {rows} (ts, key, value) SELECT ts, key, {value} FROM `+unnest+`
			ON CONFLICT (key) DO UPDATE SET value = excluded.value, ts = excluded.ts`), puts.args()...)
	}
	if w.d.cfg.History && !changes[0].Row {
		var all columns
		for _, c := range changes {
			all.add(c)
		}
		batch.Queue(w.d.sql(`INSERT INTO {changes} (ts, key, value) SELECT ts, key, {value} FROM `+unnest), all.args()...)
	} else if w.d.cfg.ValueType != "bytea" && len(replaced.keys) > 0 {
		// Whether a bad value is reported must not depend on where chunks end.
		batch.Queue(w.d.sql(`SELECT count({value}) FROM `+unnest), replaced.args()...)
	}
	batch.Queue(`RELEASE chunk`)
	return w.conn.SendBatch(ctx, &batch).Close()
}

const unnest = `unnest($1::bigint[], $2::bytea[], $3::bytea[]) AS c (ts, key, value)`

type columns struct {
	ts           []int64
	keys, values [][]byte
}

func (cols *columns) add(c client.Change) {
	value := c.Value
	if c.Delete {
		value = nil
	} else if value == nil {
		value = []byte{} // Nil would be sent as NULL.
	}
	cols.ts, cols.keys, cols.values = append(cols.ts, int64(c.TS)), append(cols.keys, c.Key), append(cols.values, value)
}

func (cols *columns) args() []any { return []any{cols.ts, cols.keys, cols.values} }

// lastVersions separates each key's last change from those that it replaces.
// One statement may not touch a row twice, and nobody could see the others.
// Key order also makes the walk through the index short.
func lastVersions(changes []client.Change) (puts, deletes, replaced columns) {
	sorted := slices.Clone(changes)
	slices.SortStableFunc(sorted, func(a, b client.Change) int { return bytes.Compare(a.Key, b.Key) })
	for i, c := range sorted {
		switch {
		case i+1 < len(sorted) && bytes.Equal(c.Key, sorted[i+1].Key):
			replaced.add(c)
		case c.Delete:
			deletes.add(c)
		default:
			puts.add(c)
		}
	}
	return puts, deletes, replaced
}

func (w *writer) Commit(ctx context.Context, p sink.Progress) error {
	if err := w.flush(ctx); err != nil {
		return err
	}
	return classify(w.commit(ctx, p))
}

func (w *writer) commit(ctx context.Context, p sink.Progress) error {
	if err := w.begin(ctx); err != nil {
		return err
	}
	for start, sum := range w.sums {
		_, err := w.conn.Exec(ctx, w.d.sql(`
			INSERT INTO {sums} AS s VALUES ($1, $2, $3, $4, $5::text::numeric, $6)
			ON CONFLICT (sink, period_start, partition) DO UPDATE SET count = s.count + excluded.count,
				digest = (s.digest + excluded.digest) % 18446744073709551616, refused = s.refused + excluded.refused`),
			w.session.Name, start, w.session.Partition.Index, sum.Count, strconv.FormatUint(sum.Digest, 10), sum.refused)
		if err != nil {
			return err
		}
	}
	clear(w.sums)
	next, _ := json.Marshal(p)
	previous, _ := json.Marshal(w.stored)
	var checkpoint *int64
	if !p.Loading {
		checkpoint = new(int64(p.Checkpoint))
	}
	tag, err := w.conn.Exec(ctx, w.d.sql(`
		INSERT INTO {progress} AS p VALUES ($1, $2, $3, $4, $5)
		ON CONFLICT (sink, partition) DO UPDATE SET checkpoint = excluded.checkpoint, progress = excluded.progress
		WHERE p.progress = $6`), append(w.slot(), checkpoint, next, previous)...)
	if err != nil {
		return err
	}
	if tag.RowsAffected() != 1 {
		return errors.New("the progress row has changed")
	}
	if _, err = w.conn.Exec(ctx, `COMMIT`); err == nil {
		w.stored = p
	}
	return err
}

func (w *writer) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = w.conn.Close(ctx) // The server rolls back, however the connection ends.
}
