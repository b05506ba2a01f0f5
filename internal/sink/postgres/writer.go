package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

const (
	// A chunk is sent when it reaches either limit. Two are all that a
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
	sums       map[time.Time]client.Sum // Of the open transaction, by the period's start.

	// While a chunk is being applied, conn, refused and err are its goroutine's.
	applying sync.WaitGroup
	cancel   context.CancelFunc
	refused  map[time.Time]int
	err      error
}

func (w *writer) slot() []any {
	return []any{w.session.Name, w.session.Partition.Index, w.session.Partition.Of}
}

func (w *writer) Write(ctx context.Context, changes []client.Change) error {
	for _, c := range changes {
		if !c.Row && w.d.cfg.Period != 0 {
			start := periodStart(c.TS, w.d.cfg.Period)
			w.sums[start] = w.sums[start].Plus(c.Sum())
		}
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

// begin waits for the connection, and opens a transaction unless one is open.
func (w *writer) begin(ctx context.Context) error {
	w.applying.Wait()
	if w.cancel(); w.err != nil {
		return w.err
	}
	if w.conn.PgConn().TxStatus() != 'I' {
		return nil
	}
	_, err := w.conn.Exec(ctx, `BEGIN ISOLATION LEVEL READ COMMITTED`)
	return err
}

// flush sends the chunk and does not wait for it, so that the next one is read
// and encoded while the server works.
func (w *writer) flush(ctx context.Context) error {
	if len(w.chunk) == 0 {
		return nil
	}
	chunk, statements := w.chunk, w.d.statements(w.chunk)
	w.chunk, w.chunkBytes = make([]client.Change, 0, len(chunk)), 0
	if err := w.begin(ctx); err != nil {
		return classify(err)
	}
	ctx, w.cancel = context.WithCancel(ctx)
	w.applying.Go(func() { w.err = w.applyOrSplit(ctx, chunk, statements) })
	return nil
}

// applyOrSplit halves a chunk that PostgreSQL refuses until the changes at
// fault stand alone. So whatever it objects to, a value, a key too long for
// the index or the user's own constraint, the key can be named.
func (w *writer) applyOrSplit(ctx context.Context, changes []client.Change, statements *pgconn.Batch) error {
	refusal := w.conn.PgConn().ExecBatch(ctx, statements).Close()
	if !inClass(refusal, "22", "23", "54", "P0") { // Bad data, a constraint, a limit, a trigger.
		return refusal
	}
	if _, err := w.conn.Exec(ctx, `ROLLBACK TO chunk; RELEASE chunk`); err != nil {
		return err
	}
	if len(changes) == 1 {
		w.refused[periodStart(changes[0].TS, w.d.cfg.Period)]++
		return w.session.Refuse(changes[0], refusal)
	}
	for half := range slices.Chunk(changes, (len(changes)+1)/2) {
		if err := w.applyOrSplit(ctx, half, w.d.statements(half)); err != nil {
			return err
		}
	}
	return nil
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
			w.session.Name, start, w.session.Partition.Index, sum.Count, strconv.FormatUint(sum.Digest, 10), w.refused[start])
		if err != nil {
			return err
		}
	}
	clear(w.sums)
	clear(w.refused)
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
	w.cancel()
	w.applying.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = w.conn.Close(ctx) // The server rolls back, however the connection ends.
}
