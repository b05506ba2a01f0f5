package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// A lane may have read a change long before its period ends, and the change may have been altered since. So every change of a
// period is summed once more. A close does that itself if it is quick, and otherwise leaves it to the background, which then stops the sink.

const (
	// resumsPerLarge times Config.Large changes take a close about as long as Config.Large take to read back.
	resumsPerLarge = 10

	// unsummedSuffix names a closed period's row of {states} until its changes have been summed again.
	// That has their number, the timestamp up to which they are done in columns_digest, and their sum so far in values_digest.
	unsummedSuffix = ".unsummed"
)

// resum comes last in a close.
func (b *books) resum(ctx context.Context) error {
	period := b.period()
	count := int64(period.Found.Count)
	switch {
	case !slices.ContainsFunc(b.lanes, lane.hasBegun): // The close has just read them.
		return nil
	case count > resumsPerLarge*b.d.cfg.large():
		return b.store(ctx, b.t.Name+unsummedSuffix, balanceOf(b.t).fingerprint(), wideOf(count), wide{}, wideOf(int64(b.from)))
	}
	sum, err := b.t.sumChanges(ctx, b.tx.Conn(), b.from, b.until)
	if err == nil && sum != period.Bill {
		return sink.Fatal(fmt.Errorf("%s has been altered since the sink read it back; %w", b.t.changes, errAltered))
	}
	return err
}

func (t *table) sumChanges(ctx context.Context, conn *pgx.Conn, from, until client.Timestamp) (sum wide, err error) {
	err = conn.QueryRow(ctx, t.billSumSQL(from.String(), until.String()), pgx.QueryExecModeExec).Scan(&sum)
	return sum, err
}

// resumSlice takes the oldest of a table's unsummed periods one slice further, unless another session is at it. It says how far that is, or nothing if there is none.
func (d *Destination) resumSlice(ctx context.Context, conn *pgx.Conn, t *table) (progress string, _ error) {
	var fault error
	name, fingerprint := t.Name+unsummedSuffix, balanceOf(t).fingerprint()
	err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(pgx.Tx) error {
		if _, err := d.beginLooking(ctx, conn, []*table{t}); err != nil {
			return err
		}
		var end time.Time
		var from, done, until client.Timestamp
		var count int64
		var sum, want wide
		// An edit of the columns has checked all periods itself, and one that is pruned has no bill.
		err := conn.QueryRow(ctx, d.sql(`WITH moot AS (DELETE FROM {states} WHERE name = $1 AND (columns <> $2 OR ts NOT IN (SELECT until_ts FROM {closed})))
			SELECT c.period_end, c.from_ts, s.columns_digest::bigint, s.ts, s.count, s.values_digest, a.values_digest FROM {states} s
			JOIN {closed} c ON c.until_ts = s.ts JOIN {states} a ON (a.name, a.ts, a.columns) = ($3, s.ts, $2)
			WHERE s.name = $1 AND s.columns = $2 ORDER BY s.ts LIMIT 1`), name, fingerprint, t.Name+answersSuffix).Scan(&end, &from, &done, &until, &count, &sum, &want)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		}
		if err == nil {
			err = d.takeLane(ctx, conn, t, 0)
		}
		if err != nil {
			return err
		}
		next := min(until, done+1+client.Timestamp(float64(until-from)*float64(2*d.cfg.large())/float64(count)))
		more, err := t.sumChanges(ctx, conn, done, next)
		if err != nil {
			return err
		}
		ending := end.UTC().Format(time.RFC3339)
		progress = fmt.Sprintf("checking the changes of %s in the period that ends at %s, %.0f%% done", t.Name, ending, 100*float64(next-from)/float64(until-from))
		if sum = sum.plus(more); next == until && sum == want {
			_, err = conn.Exec(ctx, d.sql(`DELETE FROM {states} WHERE name = $1 AND ts = $2`), name, int64(until))
			return err
		} else if next == until { // Each start looks again, until the edit has been undone.
			next, sum = from, wide{}
			fault = sink.Fatal(fmt.Errorf("%s does not have the changes with which the period that ends at %s was closed, so that period's bill is an error: "+
				"undo whatever has altered the table, or restore all of the sink's tables from one backup", t.changes, ending))
		}
		_, err = conn.Exec(ctx, d.sql(`UPDATE {states} SET columns_digest = $3::bigint, values_digest = $4::text::numeric WHERE name = $1 AND ts = $2`), name, int64(until), int64(next), sum.String())
		return err
	})
	if err != nil {
		return "", err
	}
	return progress, fault
}
