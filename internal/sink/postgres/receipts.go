package postgres

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// Whoever may write to the database can edit a closed period's rows and its sums alike. So each close makes a receipt, which the cluster
// keeps. The receipt is stored with the close, and sent afterwards, so a cluster that is away holds up no bill.

// receiptRows names the rows of {states} that have the receipts. They are never pruned, since the cluster proves old ones by their neighbours.
const receiptRows = ".receipt"

// A tableProof is one table's part in a receipt.
type tableProof struct {
	t      *table
	period reading
	state  totals // Zero if the table has no state yet.
}

// A closedPeriod is a row of {closed}.
type closedPeriod struct {
	From, Until    client.Timestamp
	Count, Refused uint64
	Digest         string
}

// receiptFor leaves out empty tables and the timestamps of rows, so that adding a table or sending one again changes no receipt.
func receiptFor(p closedPeriod, proofs []tableProof) client.SinkReceipt {
	values, columns, typed := []string{fmt.Sprint(" ", p.From, p.Until, p.Count, p.Refused, " ", p.Digest)}, []string{}, []string{}
	for _, proof := range proofs {
		if name, found := proof.t.Name, proof.period.Found; found.Count > 0 || proof.state[rowCount] != (wide{}) {
			values = append(values, fmt.Sprintln(name, found.Count, found.Digest, proof.period.Previous, proof.state[rowCount], proof.state[untimedValues]))
			columns = append(columns, fmt.Sprintln(name, balanceOf(proof.t).fingerprint()))
			typed = append(typed, fmt.Sprintln(name, proof.period.Bill, proof.state[untimedColumns]))
		}
	}
	hash := func(lines []string) []byte {
		return new(sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(lines)), "\n"))))[:]
	}
	r := client.SinkReceipt{Until: p.Until, Columns: binary.BigEndian.Uint64(hash(columns)), Typed: binary.BigEndian.Uint64(hash(typed))}
	copy(r.Digest[:], hash(values))
	return r
}

// queueReceipt stores a receipt. One from the cluster replaces the ledger's own, and not the other way round.
func (d *Destination) queueReceipt(batch *pgx.Batch, r client.SinkReceipt) {
	batch.Queue(d.sql(`INSERT INTO {states} VALUES ($1, $2, 0, 0, $3, $4::text::numeric, $5) ON CONFLICT (name, ts, partition, columns)
		DO UPDATE SET (count, values_digest, columns_digest) = (excluded.count, excluded.values_digest, excluded.columns_digest) WHERE $6`),
		receiptRows, int64(r.Until), int64(r.Columns), new(big.Int).SetBytes(r.Digest[:]).String(), r.Typed, r.Kept != 0)
}

// readReceipts returns the first of those from first to last, as many as one request takes.
func (d *Destination) readReceipts(ctx context.Context, conn *pgx.Conn, first, last client.Timestamp) ([]client.SinkReceipt, error) {
	rows, _ := conn.Query(ctx, d.sql(`SELECT ts, count, values_digest::text, columns_digest FROM {states} WHERE name = $1 AND ts BETWEEN $2 AND $3 ORDER BY ts LIMIT $4`),
		receiptRows, int64(first), int64(last), client.MaxSinkReceipts)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (r client.SinkReceipt, _ error) {
		var columns int64
		var digest string
		err := row.Scan(&r.Until, &columns, &digest, &r.Typed)
		if n, ok := new(big.Int).SetString(digest, 10); ok && n.BitLen() <= 8*len(r.Digest) {
			n.FillBytes(r.Digest[:])
		}
		r.Columns = uint64(columns)
		return r, err
	})
}

// sendReceipts gives the cluster the receipts that it lacks, and takes its own for those that it has. Either side may have been restored.
func (d *Destination) sendReceipts(ctx context.Context, conn *pgx.Conn, feed sink.Feed, cfg sink.Config) error {
	var add []client.SinkReceipt
	for {
		kept, err := feed.SinkReceipts(ctx, client.SinkReport{Name: cfg.Consumer()}, d.receipted, add)
		if refused, ok := errors.AsType[*client.RefusedError](err); ok && refused.Code == client.SinkRecordFull {
			slog.Warn("`sink verify` cannot prove the periods that close from now on", "because", err)
			return nil
		} else if errors.Is(err, client.ErrNoSinkOrders) || ok && refused.Code == client.SinkSuperseded { // A later close or a later copy sends them.
			return nil
		} else if err != nil {
			return fmt.Errorf("send the receipts of the closed periods: %w", err)
		}
		var batch pgx.Batch
		for _, r := range kept.Recent {
			d.queueReceipt(&batch, r)
		}
		if err := conn.SendBatch(ctx, &batch).Close(); err != nil {
			return err
		}
		if d.receipted = kept.Latest; len(add) > 0 && kept.Latest < add[0].Until { // A cluster that has been demoted takes none.
			return nil
		}
		if add, err = d.readReceipts(ctx, conn, kept.Latest+1, math.MaxInt64); len(add) == 0 || err != nil {
			return err
		}
	}
}
