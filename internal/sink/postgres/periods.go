package postgres

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// standInAfter is how long other partitions leave a period to partition 0. Any
// of them may close it, but each would make the stores audit it again.
const standInAfter = time.Minute

func periodStart(ts client.Timestamp, period time.Duration) time.Time {
	return ts.Time().Truncate(period)
}

// firstWholePeriod returns the start of the first period that has no timestamp at or below ts.
func firstWholePeriod(ts client.Timestamp, period time.Duration) time.Time {
	return periodStart(ts, period).Add(period)
}

// Follow implements sink.Follower: it closes every period that can be closed.
// That needs no fence, since whoever does it writes the same row.
func (d *Destination) Follow(ctx context.Context, feed sink.Feed, cfg sink.Config, checkpoint client.Timestamp) error {
	last := cfg.Until != nil && checkpoint >= *cfg.Until
	end := d.open.Add(d.cfg.Period)
	if cfg.Keys.Partition.Index != 0 {
		end = end.Add(standInAfter)
	}
	if d.cfg.Period == 0 || !last && checkpoint < client.LastBefore(end) {
		return nil
	}
	conn, err := pgx.ConnectConfig(ctx, d.conn)
	if err != nil {
		return classify(err)
	}
	defer conn.Close(ctx)
	if err := d.closePeriods(ctx, conn, feed, cfg); err != nil {
		return classify(fmt.Errorf("close the period from %s: %w", d.open.Format(time.RFC3339), err))
	}
	return nil
}

func (d *Destination) closePeriods(ctx context.Context, conn *pgx.Conn, feed sink.Feed, cfg sink.Config) error {
	var loaded uint32
	var start, checkpoint int64
	var firstSum, lastClosed *time.Time
	err := conn.QueryRow(ctx, d.sql(`
		SELECT count(checkpoint), coalesce(max((progress->>'start')::bigint), 0), coalesce(min(checkpoint), 0),
		       (SELECT min(period_start) FROM {sums} WHERE sink = $1), (SELECT max(period_start) FROM {closed} WHERE sink = $1)
		FROM {progress} WHERE sink = $1`), cfg.Name).Scan(&loaded, &start, &checkpoint, &firstSum, &lastClosed)
	if err != nil {
		return err
	}
	next := firstWholePeriod(client.Timestamp(start), d.cfg.Period)
	switch {
	case lastClosed != nil:
		next = lastClosed.Add(d.cfg.Period)
	case start == 0: // Begin at the first change, rather than close every hour since 1970.
		if firstSum == nil || loaded < cfg.Keys.Partition.Of || client.Timestamp(checkpoint) < client.LastBefore(*firstSum) {
			return nil
		}
		next = *firstSum
	}
	if next.After(d.open) {
		d.open = next.UTC()
	}
	for {
		// The audit needs the period's history, which may outlast the retention.
		// The first whole period may not have begun, and a hold cannot lie in the future.
		err := feed.Ack(ctx, cfg.Name+".periods", min(client.LastBefore(d.open), client.Timestamp(max(start, checkpoint))))
		if err == nil {
			if loaded < cfg.Keys.Partition.Of || client.Timestamp(checkpoint) < client.LastBefore(d.open.Add(d.cfg.Period)) {
				return nil
			}
			err = d.closePeriod(ctx, conn, feed, cfg)
		}
		if tooOld, ok := errors.AsType[*client.ResumeTooOldError](err); ok {
			resume := firstWholePeriod(tooOld.Horizon, d.cfg.Period)
			cfg.Log.Error("periods will never be closed, because the stores no longer have the history to audit them", "from", d.open, "to", resume)
			d.open = resume
			return nil
		}
		if err != nil {
			return err
		}
		d.open = d.open.Add(d.cfg.Period)
	}
}

// closePeriod closes the period that begins at d.open. Every partition has
// passed its end, so its sums are final.
func (d *Destination) closePeriod(ctx context.Context, conn *pgx.Conn, feed sink.Feed, cfg sink.Config) error {
	var applied client.Sum
	var digest string
	var refused int64
	err := conn.QueryRow(ctx, d.sql(`
		SELECT coalesce(sum(count), 0)::bigint, (coalesce(sum(digest), 0) % 18446744073709551616)::text, coalesce(sum(refused), 0)::bigint
		FROM {sums} WHERE sink = $1 AND period_start = $2`), cfg.Name, d.open).Scan(&applied.Count, &digest, &refused)
	if err != nil {
		return err
	}
	if applied.Digest, err = strconv.ParseUint(digest, 10, 64); err != nil {
		return err
	}
	end := d.open.Add(d.cfg.Period)
	from, until := client.LastBefore(d.open), client.LastBefore(end)
	keys := cfg.Keys
	keys.Partition = client.Partition{}
	audit, err := feed.Audit(ctx, from, until, keys)
	if err != nil {
		return err
	}
	if applied != audit {
		return sink.Fatal(fmt.Errorf("the table has had %d changes with digest %s, but the stores count %d with digest %s; "+
			"the period stays open: find what altered the table's sums, or load a new table",
			applied.Count, sink.Hex(applied.Digest), audit.Count, sink.Hex(audit.Digest)))
	}
	_, err = conn.Exec(ctx, d.sql(`INSERT INTO {closed} VALUES ($1, $2, $3, $4, $5, $6, $7, $8) ON CONFLICT DO NOTHING`),
		cfg.Name, d.open, end, int64(from), int64(until), audit.Count, sink.Hex(audit.Digest), refused)
	return err
}
