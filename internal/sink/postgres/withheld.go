package postgres

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// withheldSums names the rows of {states} that say how much the stores' sum of an open period exceeds that of what the tables may have.
// Their ts is the last before the period. Their digests are sealed, since one could confirm a guess at a withheld field.
const withheldSums = ".withheld"

// auditsPartition stands for the partition in the row that queueAudit adds to those.
const auditsPartition = -1

// Withheld implements sink.Audited.
func (w *writer) Withheld(ts client.Timestamp, excess client.Sum) {
	w.count(client.Change{TS: ts}, func(s *periodSums) { s.withheld = s.withheld.Plus(excess) })
}

// Filtered implements sink.Audited.
func (w *writer) Filtered(row client.Change) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if held := w.waiting[string(row.Key)]; len(held) > 0 {
		w.waiting[string(row.Key)] = slices.DeleteFunc(held, func(v waiting) bool { return v.ts == row.TS })
	}
}

// seal returns a digest of whole values as {states} keeps it: in values_digest, with its tag in columns_digest.
func (d *Destination) seal(digest uint64) (sealed, tag uint64) {
	if !d.set.Withholds() {
		return digest, 0
	}
	return d.set.Secret.Seal(digest)
}

// addSealed adds up rows of a count, a digest and a tag.
func (d *Destination) addSealed(rows pgx.Rows) (sum client.Sum, _ error) {
	var count int64 // A reload's changes make it negative.
	var sealed, tag uint64
	_, err := pgx.ForEachRow(rows, []any{&count, &sealed, &tag}, func() error {
		digest, err := d.set.Secret.Open(sealed, tag)
		if err != nil {
			return sink.Fatal(err)
		}
		sum = sum.Plus(client.Sum{Count: uint64(count), Digest: digest})
		return nil
	})
	return sum, err
}

// storeWithheld must be called in the commit's transaction.
func (w *writer) storeWithheld(ctx context.Context, start time.Time, excess client.Sum) error {
	if excess == (client.Sum{}) {
		return nil
	}
	from, partition := int64(client.LastBefore(start)), w.session.Partition.Index
	rows, _ := w.conn.Query(ctx, w.d.sql(`DELETE FROM {states} WHERE name = $1 AND ts = $2 AND partition = $3 RETURNING count, values_digest, columns_digest`), withheldSums, from, partition)
	before, err := w.d.addSealed(rows)
	if err != nil {
		return err
	}
	excess = excess.Plus(before)
	sealed, tag := w.d.seal(excess.Digest)
	_, err = w.conn.Exec(ctx, w.d.sql(`INSERT INTO {states} VALUES ($1, $2, $3, 0, $4, $5, $6)`), withheldSums, from, partition, int64(excess.Count), sealed, tag)
	return err
}

// queueAudit stores what the stores count for the whole period from d.open. {audits} has no room for a tag. So a random number
// is added both to its digest and to the period's excess, which is sealed, and which the close subtracts from it.
func (d *Destination) queueAudit(batch *pgx.Batch, sum client.Sum) {
	const insert = `INSERT INTO {audits} VALUES ($1, $2, $3) ON CONFLICT DO NOTHING`
	if !d.set.Withholds() {
		batch.Queue(d.sql(insert), d.open, sum.Count, sum.Digest)
		return
	}
	var random [8]byte
	rand.Read(random[:])
	blind := binary.BigEndian.Uint64(random[:])
	sealed, tag := d.seal(blind)
	batch.Queue(d.sql(`WITH added AS (`+insert+` RETURNING 1) INSERT INTO {states} SELECT $4, $5, $6, 0, 0, $7, $8 FROM added
		ON CONFLICT (name, ts, partition, columns) DO UPDATE SET values_digest = excluded.values_digest, columns_digest = excluded.columns_digest`),
		d.open, sum.Count, sum.Digest+blind, withheldSums, int64(client.LastBefore(d.open)), auditsPartition, sealed, tag)
}

// takeWithheld returns the excess of the period from start. It also deletes those of earlier periods, which will never be closed.
func (d *Destination) takeWithheld(ctx context.Context, tx pgx.Tx, start time.Time) (client.Sum, error) {
	rows, _ := tx.Query(ctx, d.sql(`WITH taken AS (DELETE FROM {states} WHERE name = $1 AND ts <= $2 RETURNING *)
		SELECT count, values_digest, columns_digest FROM taken WHERE ts = $2`), withheldSums, int64(client.LastBefore(start)))
	return d.addSealed(rows)
}
