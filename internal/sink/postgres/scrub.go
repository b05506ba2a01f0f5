package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
)

// A row that the disk damages leaves no trace for a close to find. So each table is also added up beside the closes, which do not wait for that.

// scrubAge is how far the closes may move on before a table is scrubbed again.
const scrubAge = 24 * time.Hour

// lastScan returns the end of the last period at which all of a table's rows were found to add up, or zero.
func (d *Destination) lastScan(ctx context.Context, tx pgx.Tx, t *table) (client.Timestamp, error) {
	var ts int64
	err := tx.QueryRow(ctx, d.sql(`SELECT coalesce(max(ts), 0) FROM {states} WHERE name = $1`), t.Name+scannedSuffix).Scan(&ts)
	return client.Timestamp(ts), err
}

func (d *Destination) noteScan(ctx context.Context, conn *pgx.Conn, t *table, ts int64) error {
	_, err := conn.Exec(ctx, d.sql(`WITH earlier AS (DELETE FROM {states} WHERE name = $1 AND ts < $2)
		INSERT INTO {states} VALUES ($1, $2, 0, 0, 0, 0, 0) ON CONFLICT DO NOTHING`), t.Name+scannedSuffix, ts)
	return err
}

// scrubLock marks the session that scrubs, so that an edit of the tables can end it.
func (d *Destination) scrubLock() int64 { return d.lockOf("scrub") }

// Scrub implements sink.Scrubber. If it fails, it waits for the next close to ask again.
func (d *Destination) Scrub(ctx context.Context) error {
	if !d.scrubDue.Swap(false) {
		return nil
	}
	conn, err := d.connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, `SET `+timeoutSetting+` = 0; SET max_parallel_workers_per_gather = 0`); err != nil {
		return err
	}
	var alone bool
	if err := conn.QueryRow(ctx, `SELECT pg_try_advisory_lock($1)`, d.scrubLock()).Scan(&alone); !alone || err != nil {
		return err
	}
	for _, t := range d.tables {
		if err := d.scrubTable(ctx, conn, t); err != nil {
			return fmt.Errorf("add up %s: %w", t.rows, err)
		}
	}
	return nil
}

// scrubTable compares the state at the last close with its sum. If they differ, the next close scans the table, and gives the verdict.
func (d *Destination) scrubTable(ctx context.Context, conn *pgx.Conn, t *table) error {
	var closed int64
	var want, got string
	err := conn.QueryRow(ctx, d.sql(`SELECT coalesce(max(ts), 0), coalesce(sum(columns_digest), 0)::text FROM {states} WHERE name = $1`), t.Name).Scan(&closed, &want)
	if err != nil {
		return err
	}
	columns := balanceOf(t).columns()
	err = conn.QueryRow(ctx, fmt.Sprintf(`SELECT coalesce(sum(%s), 0)::text FROM (%s) state`, hashOf(columns, ownName), t.stateAt(columns, fmt.Sprint(closed)))).Scan(&got)
	if err != nil {
		return err
	}
	if got != want {
		return d.askForScan(ctx, conn, t)
	}
	return d.noteScan(ctx, conn, t, closed)
}
