package postgres

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// Whoever may write to the database can edit a closed period's rows and its sums alike, and a restored database has forgotten
// its last closes. So each close makes a receipt, which the cluster has before the close commits. The first receipt of a
// period stands, and a period that may have been closed before does not close unchecked. See journal/receipts-for-closed-periods.md.

// BillsLoss begins the ids by which an operator lets periods close that differ from their receipts, or whose receipts are lost.
const BillsLoss = "bills-"

// receiptTimeout bounds a close's wait for the cluster, since an edit of the tables would wait behind it.
const receiptTimeout = 5 * time.Second

// receiptRows names the rows of {states} that have the receipts. They are never pruned, since the cluster proves old ones by their neighbours.
const receiptRows = ".receipt"

// A tableProof is one table's part in a receipt.
type tableProof struct {
	t      *table
	since  client.Timestamp
	period reading
	state  totals // Zero if the table has no state yet.
}

// A closedPeriod is a row of {closed}.
type closedPeriod struct {
	From, Until    client.Timestamp
	Count, Refused uint64
	Digest         string
}

func (p tableProof) isEmpty() bool { return p.period.Found.Count == 0 && p.state[rowCount] == wide{} }

func hashLines(lines []string) []byte {
	return new(sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(lines)), "\n"))))[:]
}

// receiptFor has only what no sound step changes. So it has no typed column and no timestamp of a row, and
// covers a table only from the time that the cluster keeps, since a restored ledger may load that earlier.
func receiptFor(p closedPeriod, proofs []tableProof, covered map[string]client.Timestamp) client.SinkReceipt {
	lines := []string{fmt.Sprint(" ", p.From, p.Until)}
	for _, proof := range proofs {
		since, is := covered[proof.t.Name]
		if since > p.From {
			proof.period = reading{}
		}
		if found := proof.period.Found; is && since < p.Until && !proof.isEmpty() {
			lines = append(lines, fmt.Sprintln(proof.t.Name, found.Count, found.Digest, proof.period.Previous, proof.state[rowCount], proof.state[signedValues]))
		}
	}
	r := client.SinkReceipt{Until: p.Until}
	copy(r.Digest[:], hashLines(lines))
	return r
}

func isEarlierForm(r client.SinkReceipt) bool { return r.Columns != 0 }

// earlierReceiptFor gives the form from before cluster version 5.
func earlierReceiptFor(p closedPeriod, proofs []tableProof) client.SinkReceipt {
	values, columns, typed := []string{fmt.Sprint(" ", p.From, p.Until, p.Count, p.Refused, " ", p.Digest)}, []string{}, []string{}
	for _, proof := range proofs {
		if name, found := proof.t.Name, proof.period.Found; !proof.isEmpty() {
			values = append(values, fmt.Sprintln(name, found.Count, found.Digest, proof.period.Previous, proof.state[rowCount], proof.state[untimedValues]))
			columns = append(columns, fmt.Sprintln(name, balanceOf(proof.t).fingerprint()))
			typed = append(typed, fmt.Sprintln(name, proof.period.Bill, proof.state[untimedColumns]))
		}
	}
	r := client.SinkReceipt{Until: p.Until, Columns: binary.BigEndian.Uint64(hashLines(columns)), Typed: binary.BigEndian.Uint64(hashLines(typed))}
	copy(r.Digest[:], hashLines(values))
	return r
}

// ledgerID returns nil until partition 0 has begun.
func ledgerID(partitions []partitionRow) *client.SinkLedgerID {
	if len(partitions) == 0 || partitions[0].Index != 0 {
		return nil
	}
	return partitions[0].Progress.LedgerID()
}

// secureReceipt comes last in the transaction of a close.
func (d *Destination) secureReceipt(ctx context.Context, conn *pgx.Conn, c closing, id *client.SinkLedgerID, p closedPeriod, proofs []tableProof) error {
	kept, end := c.kept, c.start.Add(d.cfg.Period)
	if kept.Coverage == nil { // Before cluster version 5 it is sent afterwards.
		return d.storeReceipts(ctx, conn, nil, earlierReceiptFor(p, proofs))
	}
	mayDiffer, err := d.hasMark(ctx, conn, end, "true")
	if err != nil {
		return err
	}
	if kept.Latest < p.Until && (kept.UnknownUntil < p.Until || mayDiffer) {
		coverage := d.extendCoverage(kept, p, proofs)
		limited, cancel := context.WithTimeout(ctx, receiptTimeout)
		defer cancel()
		kept, err = c.feed.SinkLedger(limited, client.SinkLedgerRequest{Ledger: id, After: p.From, Add: []client.SinkReceipt{receiptFor(p, proofs, coverage.Tables)}, Coverage: coverage})
		if isSuperseded(err) || err == nil && (kept.Latest < p.Until || kept.Coverage == nil) { // A later copy closes it, or the cluster has been demoted.
			return errChanging
		} else if err != nil {
			return fmt.Errorf("give the cluster the period's receipt: %w", err)
		}
	}
	doubt := client.Loss{ID: fmt.Sprint(BillsLoss, kept.Latest), From: p.From, Until: p.Until, Cause: "it was closed before, with other answers"}
	own := receiptFor(p, proofs, kept.Coverage.Tables)
	first, last, folded := kept.Block(p.Until)
	if folded {
		if since := kept.Coverage.Since; since == 0 || p.Until < since {
			own = earlierReceiptFor(p, proofs)
		}
		if err := d.storeReceipts(ctx, conn, nil, own); err != nil {
			return err
		}
		if doubt.Cause = "it was closed before, and the receipts of its block have not been found to be the same"; p.Until < last {
			return d.markLosses(ctx, conn, end, doubt)
		}
	}
	want, err := kept.Find(p.Until, func(first, last client.Timestamp) ([]client.SinkReceipt, error) {
		return d.readReceipts(ctx, conn, first, last)
	})
	if isEarlierForm(want) {
		own = earlierReceiptFor(p, proofs)
	}
	switch lacks := errors.Is(err, client.ErrNoSinkReceipt); {
	case err != nil && !lacks && !errors.Is(err, client.ErrOtherSinkReceipts):
		return err
	case err == nil && folded:
		if found, err := exists(ctx, conn, d.own.plus(ownSuffixes["{losses}"])); !found || err != nil {
			return err
		}
		_, err = conn.Exec(ctx, d.sql(`DELETE FROM {losses} WHERE starts_with(loss, $1) AND until_ts BETWEEN $2 AND $3`), BillsLoss, int64(first), int64(last))
		return err
	case err == nil && (own.Digest == want.Digest || mayDiffer):
		return d.storeReceipts(ctx, conn, kept.Coverage, want)
	case mayDiffer, lacks && kept.UnknownUntil < p.Until: // The database that made the later receipts has skipped it.
		return nil
	case lacks:
		doubt.ID, doubt.Cause = fmt.Sprint(BillsLoss, kept.UnknownUntil), "it may have been closed before, and the cluster has lost the receipt"
	}
	if !slices.Contains(c.cfg.AcceptLoss, doubt.ID) {
		return sink.Fatal(fmt.Errorf("%s; the period stays open. If this database has been restored, the likely cause is a lost order or discard, or another tables file or "+
			"RANGEFEED_MASK_KEY than the sink last ran with: restore the latest backup, and start the sink with those. To close such periods all the same, add --accept-loss %s; "+
			d.sql("{losses} then lists them, and their queries fail until the reader accepts that too"), doubt.Cause, doubt.ID))
	}
	return d.markLosses(ctx, conn, end, doubt)
}

func isSuperseded(err error) bool {
	refused, ok := errors.AsType[*client.RefusedError](err)
	return ok && refused.Code == client.SinkSuperseded
}

// storeReceipts keeps copies of receipts, and of their coverage unless that is nil. One from the cluster replaces the ledger's own, and not the other way round.
func (d *Destination) storeReceipts(ctx context.Context, conn *pgx.Conn, coverage *client.SinkCoverage, receipts ...client.SinkReceipt) error {
	var batch pgx.Batch
	for _, r := range receipts {
		batch.Queue(d.sql(`INSERT INTO {states} AS s VALUES ($1, $2, 0, 0, $3, $4::text::numeric, $5) ON CONFLICT (name, ts, partition, columns)
			DO UPDATE SET (count, values_digest, columns_digest) = (excluded.count, excluded.values_digest, excluded.columns_digest) WHERE $6 AND s.* <> excluded.*`),
			receiptRows, int64(r.Until), int64(r.Columns), new(big.Int).SetBytes(r.Digest[:]).String(), r.Typed, r.Kept != 0)
	}
	d.queueCoverage(&batch, coverage)
	return conn.SendBatch(ctx, &batch).Close()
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

// sendReceipts gives the cluster the receipts that it lacks, and takes its own for those that it has. Either side may have
// been restored. What it returns has at least the receipts after a timestamp.
func (d *Destination) sendReceipts(ctx context.Context, conn *pgx.Conn, feed sink.Feed, after client.Timestamp) (kept client.SinkReceipts, _ error) {
	partitions, err := d.readPartitions(ctx, conn)
	req := client.SinkLedgerRequest{Ledger: ledgerID(partitions)}
	if !d.cfg.History || req.Ledger == nil || err != nil {
		return kept, err
	}
	for {
		req.After = min(after, d.receipted)
		next, err := feed.SinkLedger(ctx, req)
		if errors.Is(err, client.ErrNoSinkOrders) || isSuperseded(err) { // A later close or a later copy sends them.
			return kept, nil
		} else if err != nil {
			return kept, fmt.Errorf("send the receipts of the closed periods: %w", err)
		}
		kept = next
		uncopied := slices.DeleteFunc(slices.Clone(kept.Recent), func(r client.SinkReceipt) bool { return r.Until <= d.receipted })
		if err := d.storeReceipts(ctx, conn, kept.Coverage, uncopied...); err != nil {
			return kept, err
		}
		sent := req
		if d.receipted = kept.Latest; len(sent.Add) > 0 && kept.Latest < sent.Add[0].Until { // A cluster that has been demoted takes none.
			return kept, nil
		}
		if req.Add, err = d.readReceipts(ctx, conn, kept.Latest+1, math.MaxInt64); err != nil {
			return kept, err
		}
		if req.Coverage = nil; sent.Coverage == nil {
			req.Coverage, err = d.lackingCoverage(ctx, conn, kept, partitions)
		}
		if len(req.Add) == 0 && req.Coverage == nil || err != nil {
			return kept, err
		}
	}
}
