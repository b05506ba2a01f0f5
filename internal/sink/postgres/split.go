package postgres

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// Only the progress is by partition. The sums of periods and states are added up over all partitions, and the lanes are worked out again.

// splitTimeout is how long a split may be silent while it has the progress locked.
const splitTimeout = time.Minute

// splitting gives a job a writer that has found the sink's tables and read its partitions, if it has any.
func (d *Destination) splitting(ctx context.Context, name string, job func(*writer) error) error {
	conn, err := d.connectToCheck(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	w := &writer{d: d, conn: conn, session: sink.Session{Name: name, Schema: d.schema}}
	if err := w.locate(ctx); err != nil {
		return err
	}
	if started, err := w.hasStarted(ctx); !started || err != nil {
		return err
	}
	return withCause(conn, job(w))
}

func progressOf(partitions []partitionRow) (all []sink.Progress) {
	for _, p := range partitions {
		all = append(all, p.Progress)
	}
	return all
}

// Partitions implements sink.Splitter.
func (d *Destination) Partitions(ctx context.Context, name string) (all []sink.Progress, of int, err error) {
	err = d.splitting(ctx, name, func(w *writer) error {
		partitions, err := d.readPartitions(ctx, w.conn)
		if all = progressOf(partitions); len(all) > 0 {
			of = int(partitions[0].Of)
		}
		return err
	})
	return all, of, err
}

// Split implements sink.Splitter.
func (d *Destination) Split(ctx context.Context, name string, divide func([]sink.Progress) ([]sink.Progress, error), announce func() error) error {
	return d.splitting(ctx, name, func(w *writer) error {
		return pgx.BeginTxFunc(ctx, w.conn, pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, func(pgx.Tx) error {
			if err := w.split(ctx, divide); err != nil {
				return err
			}
			return announce()
		})
	})
}

func (w *writer) split(ctx context.Context, divide func([]sink.Progress) ([]sink.Progress, error)) error {
	// Every commit changes its row, so from here on the tables stay as those rows have them. A command that is paused must not hold the locks for ever.
	_, err := w.conn.Exec(ctx, w.d.sql(fmt.Sprintf(`SET LOCAL idle_in_transaction_session_timeout = %d; SELECT FROM {progress} ORDER BY partition FOR UPDATE`, splitTimeout.Milliseconds())))
	if err != nil {
		return err
	}
	if w.partitions, err = w.d.readPartitions(ctx, w.conn); err != nil {
		return err
	}
	for i, p := range w.partitions { // The slowest says which tables are still kept.
		if i == 0 || p.Progress.Checkpoint < w.stored.Checkpoint {
			w.stored = p.Progress
		}
	}
	if w.partitions, err = w.d.beginLooking(ctx, w.conn, w.tables()); err != nil {
		return err
	}
	children, err := divide(progressOf(w.partitions))
	if err != nil {
		return err
	}
	w.session.Partition.Of = uint32(len(children))
	if err := w.checkConstraints(ctx); err != nil {
		return fmt.Errorf("nothing has been split, since %w", err)
	}
	marks := make([]map[string]tableMarks, len(children))
	for i := range marks {
		marks[i] = map[string]tableMarks{}
		maps.Copy(marks[i], w.partitions[i%len(w.partitions)].Marks)
	}
	for _, t := range w.tables() {
		if err := w.divideMarks(ctx, t, marks); err != nil {
			return err
		}
	}
	var batch pgx.Batch
	for i, p := range children {
		p.Private, _ = json.Marshal(marks[i])
		progress, _ := json.Marshal(p)
		batch.Queue(w.d.sql(`INSERT INTO {progress} VALUES ($1, $2, $3, $4, $5)
			ON CONFLICT (sink, partition) DO UPDATE SET partitions = excluded.partitions, progress = excluded.progress`), w.session.Name, i, len(children), int64(p.Checkpoint), progress)
	}
	if _, err := w.d.resetLanes(ctx, w.conn); err != nil {
		return err
	}
	return w.conn.SendBatch(ctx, &batch).Close()
}

// divideMarks is given a copy of its parent's marks for each child. It leaves a key only to the child that has it, and gives each
// its own tallies. If a parent's rows do not add up to its tallies, its children's are off by as much, so that each finds the damage.
func (w *writer) divideMarks(ctx context.Context, t *table, children []map[string]tableMarks) error {
	childOf := func(key []byte) int { return int(xxhash.Sum64(t.decodeKey(key)) % uint64(len(children))) }
	own, parents := make([]census, len(children)), make([]census, len(w.partitions))
	if !w.d.balances() {
		var key []byte
		var share census
		rows, _ := w.conn.Query(ctx, fmt.Sprintf(`SELECT key, %s FROM %s`, t.sharesSQL(t.typed), t.rows), pgx.QueryExecModeDescribeExec)
		_, err := pgx.ForEachRow(rows, []any{&key, &share.tally, &share.values, &share.typed}, func() error {
			i := childOf(key)
			for _, c := range []*census{&own[i], &parents[i%len(parents)]} {
				c.tally, c.values, c.typed = c.tally+share.tally, c.values+share.values, c.typed+share.typed
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	for i, marks := range children {
		m, parent := marks[t.Name], parents[i%len(parents)]
		for _, key := range []*[]byte{&m.Put, &m.Deleted, &m.Kept} {
			if *key != nil && childOf(*key) != i {
				*key = nil
			}
		}
		if m.Put == nil {
			m.PutAt = 0
		}
		m.Tally, m.Values, m.Typed = m.Tally-parent.tally+own[i].tally, m.Values-parent.values+own[i].values, m.Typed-parent.typed+own[i].typed
		marks[t.Name] = m
	}
	return nil
}
