package postgres

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
)

// withheldSums names the rows of {states} that say how much the stores' sum of an open period exceeds that of what the tables may have.
// Their ts is the last before the period. A close deletes them, since a digest could confirm a guess at a withheld field.
const withheldSums = ".withheld"

// Withheld implements sink.Audited.
func (w *writer) Withheld(ts client.Timestamp, excess client.Sum) {
	w.count(client.Change{TS: ts}, func(s *periodSums) { s.withheld = s.withheld.Plus(excess) })
}

func (w *writer) storeWithheld(ctx context.Context, start time.Time, excess client.Sum) error {
	if excess == (client.Sum{}) {
		return nil
	}
	_, err := w.conn.Exec(ctx, w.d.sql(`INSERT INTO {states} AS s VALUES ($1, $2, $3, 0, $4, $5, 0) ON CONFLICT (name, ts, partition, columns)
		DO UPDATE SET count = s.count + excluded.count, values_digest = (s.values_digest + excluded.values_digest) % 18446744073709551616`),
		withheldSums, int64(client.LastBefore(start)), w.session.Partition.Index, excess.Count, excess.Digest)
	return err
}

// takeWithheld returns the excess of the period from start. It also deletes those of earlier periods, which will never be closed.
func (d *Destination) takeWithheld(ctx context.Context, tx pgx.Tx, start time.Time) (excess client.Sum, err error) {
	err = tx.QueryRow(ctx, d.sql(`WITH taken AS (DELETE FROM {states} WHERE name = $1 AND ts <= $2 RETURNING *)
		SELECT coalesce(sum(count), 0), coalesce(sum(values_digest), 0) % 18446744073709551616 FROM taken WHERE ts = $2`),
		withheldSums, int64(client.LastBefore(start))).Scan(&excess.Count, &excess.Digest)
	return excess, err
}
