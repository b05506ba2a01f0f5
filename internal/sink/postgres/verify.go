package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// Verified describes a period that is as it was closed.
type Verified struct {
	Start   time.Time `json:"period_start"`
	End     time.Time `json:"period_end"`
	Changes uint64    `json:"changes"`
	Refused uint64    `json:"refused"`
	Digest  string    `json:"digest"`
	// KeptBy is when the cluster had the receipt, at the latest.
	KeptBy time.Time `json:"receipt_kept_by"`
}

// Verify works a closed period's receipt out again from the tables, and compares it with the cluster's. It only reads, and believes none of the stored sums.
// The destination's Period is taken from the closed period.
func (d *Destination) Verify(ctx context.Context, end time.Time, feed sink.Feed) (v Verified, err error) {
	conn, err := d.connectToCheck(ctx)
	if err != nil {
		return v, err
	}
	defer conn.Close(ctx)
	if err := (&writer{d: d, conn: conn, session: sink.Session{Name: d.cfg.Name}}).locate(ctx); err != nil {
		return v, err
	}
	if found, err := exists(ctx, conn, d.own.plus(ownSuffixes["{closed}"])); !found || err != nil {
		return v, cmp.Or(err, fmt.Errorf("the database has no tables of a sink named %s", d.cfg.Name))
	}
	if err := d.adoptHashes(ctx, conn); err != nil {
		return v, err
	}
	named, err := d.asNamedNow(ctx, conn)
	if err != nil {
		return v, err
	}
	err = pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}, func(pgx.Tx) (err error) {
		v, err = named.verify(ctx, conn, end, feed)
		return err
	})
	if pg, refused := asRefusal(err); refused {
		return v, fmt.Errorf("%s. %s", pg.Message, pg.Hint)
	}
	return v, err
}

// adoptHashes takes the stored settings of each table that differ only in the secret or the form of its hashes. Verify hashes no field, so it needs neither.
func (d *Destination) adoptHashes(ctx context.Context, conn *pgx.Conn) error {
	partitions, err := d.readPartitions(ctx, conn)
	if len(partitions) == 0 || err != nil {
		return err
	}
	plain := func(settings string) string {
		return tables.WithoutRules(settings) + strings.ReplaceAll(tables.RulesOf(settings), "hash_as_written", "hash")
	}
	for name, own := range d.schema.Tables {
		if stored := partitions[0].Progress.Tables[name]; plain(stored) == plain(own) {
			d.schema.Tables[name] = stored
		}
	}
	return nil
}

func (d *Destination) verify(ctx context.Context, conn *pgx.Conn, end time.Time, feed sink.Feed) (v Verified, _ error) {
	partitions, err := d.beginLooking(ctx, conn, d.tables)
	if errors.Is(err, errChanging) {
		return v, errors.New("the tables file is not the one that the sink runs with")
	} else if inClass(err, undefinedTable) {
		return v, fmt.Errorf("%w; give the sink's tables file, and note that only a sink with --history can be verified", err)
	} else if err != nil {
		return v, err
	}
	var p closedPeriod
	err = conn.QueryRow(ctx, d.sql(`SELECT period_start, period_end, from_ts, until_ts, count, refused, digest FROM {closed} WHERE period_end = $1`), end).
		Scan(&v.Start, &v.End, &p.From, &p.Until, &p.Count, &p.Refused, &p.Digest)
	if errors.Is(err, pgx.ErrNoRows) {
		return v, fmt.Errorf(d.sql("no closed period ends at %s; {closed} lists them"), end.UTC().Format(time.RFC3339))
	} else if err != nil {
		return v, err
	}
	if d.cfg.Period = v.End.Sub(v.Start); p.From != client.LastBefore(v.Start) || p.Until != client.LastBefore(v.End) || d.cfg.Period <= 0 {
		return v, errors.New(d.sql("the period's row in {closed} has been altered"))
	}
	kept, err := feed.SinkLedger(ctx, client.SinkLedgerRequest{As: client.SinkReport{Name: d.cfg.Name}, Ledger: ledgerID(partitions), After: p.From})
	if err != nil {
		return v, err
	}
	want, err := kept.Find(p.Until, func(first, last client.Timestamp) ([]client.SinkReceipt, error) {
		return d.readReceipts(ctx, conn, first, last)
	})
	if errors.Is(err, client.ErrNoSinkReceipt) {
		return v, fmt.Errorf("%w: if the cluster has just been restored or upgraded, run the sink, which sends it; a period that an early release closed has none, nor has one that was closed with --accept-loss "+BillsLoss+"ID", err)
	} else if err != nil {
		return v, err
	}
	var proofs []tableProof
	for _, t := range d.tables {
		proof, err := d.prove(ctx, conn, t, p, since(partitions, t) < p.Until)
		if err != nil {
			return v, err
		}
		proofs = append(proofs, proof)
	}
	got, coverage, counted := earlierReceiptFor(p, proofs), cmp.Or(kept.Coverage, &client.SinkCoverage{}), true
	if !isEarlierForm(want) {
		got = receiptFor(p, proofs, coverage.Tables)
		if counted, err = d.hasItsCounts(ctx, conn, partitions, p, proofs); err != nil {
			return v, err
		}
	}
	if got.Digest != want.Digest || !counted {
		return v, errors.New("the period's changes, their previous values or the state at its end are not those that it was closed with; restore the sink's tables from a backup")
	}
	for column, is := range d.schema.Columns {
		if was := coverage.Columns[column]; was != "" && !tables.Widens(was, is) && !tables.Widens(is, was) {
			return v, fmt.Errorf("the column %s is %q, and periods were closed with %q; restore the sink's tables from a backup", column, is, was)
		}
	}
	if got.Columns == want.Columns && got.Typed != want.Typed {
		return v, errors.New("the period's typed columns, or a value in its state, are not those that it was closed with; restore the sink's tables from a backup")
	}
	for i := 0; (!isEarlierForm(want) || got.Columns != want.Columns) && i < len(d.tables); i++ {
		if err := d.checkTypedAt(ctx, conn, d.tables[i], p); err != nil {
			return v, err
		}
	}
	return Verified{v.Start.UTC(), v.End.UTC(), p.Count, p.Refused, p.Digest, want.Kept.Time()}, nil
}

// hasItsCounts reports whether a period's row agrees with its changes and its discards. No receipt has those counts, which are over all tables.
func (d *Destination) hasItsCounts(ctx context.Context, conn *pgx.Conn, partitions []partitionRow, p closedPeriod, proofs []tableProof) (bool, error) {
	digest, malformed := strconv.ParseUint(p.Digest, 16, 64)
	refused := client.Sum{Count: p.Count, Digest: digest}
	for _, proof := range proofs {
		refused = sink.Minus(refused, proof.period.Found)
	}
	given, recorded, err := d.sumDiscards(ctx, conn, partitions, p.From, p.Until)
	return malformed == nil && refused.Count == p.Refused && (given == refused || !recorded), err
}

// prove reads a table's changes in a period, and its state at the end if it has one.
func (d *Destination) prove(ctx context.Context, conn *pgx.Conn, t *table, p closedPeriod, hasState bool) (proof tableProof, _ error) {
	read, err := (&readBack{d: d, conn: conn, t: t, filter: "true"}).read(ctx, p.From, p.Until)
	if err != nil {
		return proof, err
	}
	proof = tableProof{t: t, period: read.between(p.From, p.Until)}
	if fault := cmp.Or(proof.period.Mistimed, proof.period.Mistyped); fault != "" {
		return proof, errors.New(fault)
	}
	if hasState {
		// This gives the reason for which the period has no answers, such as an accepted loss.
		_, err = conn.Exec(ctx, d.sql(`SELECT {is_closed}(period_end, $2, false) FROM {closed} WHERE until_ts = $1 AND NOT `+retiredSQL("$2", "until_ts")), int64(p.Until), t.Name)
		if err == nil {
			proof.state, err = t.sumState(ctx, conn, p.Until)
		}
	}
	return proof, err
}

// checkTypedAt works out from the values the typed columns of a period's state, of its changes and of their previous values.
func (d *Destination) checkTypedAt(ctx context.Context, conn *pgx.Conn, t *table, p closedPeriod) error {
	for _, r := range d.relationsOf([]*table{t}) {
		filter := fmt.Sprintf("ts <= %d", p.Until)
		if r.isHistory() {
			filter = fmt.Sprintf("ts > %d AND (ts <= %d OR before_ts <= %[2]d)", p.From, p.Until)
		}
		err := (&writer{d: d, conn: conn}).compareDerivedWhere(ctx, r, filter, func(fault error) error {
			if errors.As(fault, new(*tables.MisfitError)) {
				return fmt.Errorf("in %s, %w", r.name, fault)
			}
			return fmt.Errorf("%s and the values do not add up: it %w", r.name, fault)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
