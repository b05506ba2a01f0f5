package postgres

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// books are one table's, within the transaction of a close. State.go says how they balance.
type books struct {
	d  *Destination
	tx pgx.Tx
	t  *table

	from, until      client.Timestamp // Of the period.
	opened           client.Timestamp
	opening, closing totals
	// comparable and untimedComparable say that the opening sums of all columns were taken over the present ones.
	comparable, untimedComparable bool
	// signed says that the opening has its signedValues. An earlier release may have made the last close, or loaded some of the rows.
	signed bool
	// restored says that a row has been put back since. Suspect says that the rows must be read, whatever the seals say.
	restored, suspect bool

	lanes    []lane
	readings readings // Of all changes since opened and up to until, and of any later ones that the lanes have read.
}

// checkBooks fails unless a period's changes, and the ones that were given up, are exactly those that the stores have, and every table balances.
func (d *Destination) checkBooks(ctx context.Context, tx pgx.Tx, partitions []partitionRow, from, until client.Timestamp, refused, audit client.Sum) (proofs []tableProof, _ error) {
	var all []*books
	var found client.Sum
	for _, t := range d.tables {
		b := &books{d: d, tx: tx, t: t, from: from, until: until}
		if err := b.open(ctx, partitions); err != nil {
			return nil, err
		}
		if fault := b.period().Mistimed; fault != "" {
			return nil, sink.Fatal(fmt.Errorf("%s; %w", fault, errAltered))
		}
		all, found = append(all, b), found.Plus(b.period().Found)
	}
	if sum := found.Plus(refused); sum != audit {
		return nil, sink.Fatal(fmt.Errorf("the history has %d changes and %d were set aside, with digest %s, but the stores count %d with digest %s; %w",
			found.Count, refused.Count, sink.Hex(sum.Digest), audit.Count, sink.Hex(audit.Digest), errAltered))
	}
	if err := d.countSkipped(ctx, tx, from); err != nil {
		return nil, err
	}
	if err := d.checkDiscards(ctx, tx, partitions, from, until, refused); err != nil {
		return nil, err
	}
	for _, b := range all {
		if err := b.close(ctx, partitions); err != nil {
			return nil, err
		}
		proofs = append(proofs, tableProof{b.t, since(partitions, b.t), b.period(), b.closing})
	}
	return proofs, nil
}

func (b *books) period() reading { return b.readings.between(b.from, b.until) }

// open reads the opening balance and the changes since, as far as no lane has read those.
func (b *books) open(ctx context.Context, partitions []partitionRow) (err error) {
	t, o := b.t, &b.opening
	opening := func(name string) string {
		return fmt.Sprintf(`(SELECT coalesce(max(ts), 0), coalesce(sum(count), 0), coalesce(sum(values_digest), 0), coalesce(sum(columns_digest), 0),
			coalesce(bool_and(columns = %d), true) FROM {states} WHERE name = %s)`, balanceOf(t).fingerprint(), name)
	}
	var closed, signedAt client.Timestamp
	var signedRows wide
	err = b.tx.QueryRow(ctx, b.d.sql(`SELECT *, EXISTS (SELECT FROM {states} WHERE name = $3), EXISTS (SELECT FROM {states} WHERE name = $4 AND ts = 0),
		(SELECT coalesce(max(until_ts), 0) FROM {closed} WHERE until_ts < $5) FROM `+opening("$1")+` timed, `+opening("$2")+` untimed, `+opening("$6")+` signed`),
		t.Name, t.Name+untimedSuffix, t.Name+restoredSuffix, t.Name+unreadSuffix, int64(b.until), t.Name+signedSuffix).
		Scan(&b.opened, &o[rowCount], &o[timedValues], &o[timedColumns], &b.comparable, nil, nil, &o[untimedValues], &o[untimedColumns], &b.untimedComparable,
			&signedAt, &signedRows, &o[signedValues], nil, nil, &b.restored, &b.suspect, &closed)
	if err != nil {
		return err
	}
	b.signed = signedAt == b.opened && signedRows == o[rowCount]
	// The states stay errors until a close has read the rows.
	b.suspect = b.suspect || slices.ContainsFunc(partitions, func(p partitionRow) bool { return p.Marks[t.Name].Doubted >= max(closed, 1) })
	if b.lanes, err = b.d.readLanes(ctx, b.tx.Conn(), t, partitions); err != nil {
		return err
	}
	b.readings = readings{}
	after := min(b.opened, b.from)
	if !slices.ContainsFunc(b.lanes, lane.hasBegun) {
		return b.readBack(ctx, "true", after, b.until)
	}
	for _, l := range b.lanes {
		b.readings.add(l.Periods)
		if err := b.readBack(ctx, l.filter(t), after, min(l.From, b.until)); err != nil {
			return err
		}
		if err := b.readBack(ctx, l.filter(t), max(after, l.Through), b.until); err != nil {
			return err
		}
	}
	return nil
}

func (b *books) readBack(ctx context.Context, filter string, from, until client.Timestamp) error {
	more, err := (&readBack{d: b.d, conn: b.tx.Conn(), t: b.t, filter: filter}).read(ctx, from, until)
	b.readings.add(more)
	return err
}

// close fails unless the table balances, and then carries the balance forward.
func (b *books) close(ctx context.Context, partitions []partitionRow) error {
	t, period, moved := b.t, b.period(), b.readings.between(b.opened, b.until)
	// The functions count the changes again, for each answer.
	if err := b.store(ctx, t.Name+changesSuffix, 0, wideOf(int64(period.Found.Count)), wide{}, wide{}); err != nil {
		return err
	}
	if since(partitions, t) >= b.until {
		// The table has no state, because some partition has yet to begin it. The others' changes may be pruned before the first close that can check them.
		if moved.Found.Count == 0 {
			return nil
		}
		return b.storeTotals(ctx, moved.Moves)
	}
	closing, unread, err := b.balance(ctx, b.opening.plus(moved.Moves))
	if err != nil {
		return err
	}
	w := &writer{d: b.d, conn: b.tx.Conn(), partitions: partitions}
	// The table may have been replaced since the last commit, and the books miss that in the first period after an edit.
	if err := w.checkUnlessPassed(ctx, t); err != nil {
		return err
	}
	if period.Mistyped != "" {
		return sink.Fatal(fmt.Errorf("%s; %w", period.Mistyped, errAltered))
	}
	b.closing = closing
	if err := b.carryForward(ctx, closing, unread); err != nil {
		return err
	}
	return b.resum(ctx)
}

// balance returns the totals of the state at the period's end, unless they are not the wanted ones. Unread says that only the seals vouch for them.
func (b *books) balance(ctx context.Context, want totals) (closing totals, unread bool, err error) {
	sealed := !slices.ContainsFunc(b.lanes, func(l lane) bool { return !l.Seals.isWhole() || l.Through < b.until })
	var kept sealing // A seal that was set back with its row leaves the lanes' sums as they were, so the seals themselves are summed.
	if sealed {
		if err := b.tx.QueryRow(ctx, `SELECT count(*), coalesce(sum(seal), 0) FROM `+b.d.sealsOf(b.t).String()).Scan(&kept.Count, &kept.Sum); err != nil {
			return closing, false, err
		}
	}
	if sealed && b.comparable && b.untimedComparable && b.signed && !b.restored && !b.suspect && b.sealsAddUpTo(want, kept) {
		return want, slices.ContainsFunc(b.lanes, func(l lane) bool { return l.Seals.Read < b.until }), nil
	}
	if closing, err = b.sumRows(ctx, want); err == nil && sealed && !b.sealsAddUpTo(closing, kept) { // They were made from rows that have been mended since.
		_, err = b.tx.Exec(ctx, `TRUNCATE `+b.d.sealsOf(b.t).String()) // The lanes go by its file.
	}
	return closing, false, err
}

// sumRows is balance by reading every row.
func (b *books) sumRows(ctx context.Context, want totals) (closing totals, err error) {
	t := b.t
	closing, err = t.sumState(ctx, b.tx.Conn(), b.until)
	balances := func(term int) bool { return closing[term] == want[term] }
	var overlaps bool
	if err == nil && b.restored && !balances(timedValues) {
		err = b.tx.QueryRow(ctx, `SELECT `+t.overlapsSQL()).Scan(&overlaps)
	}
	var fault error
	switch {
	case err != nil:
		return closing, err
	case !balances(rowCount):
		fault = fmt.Errorf("there are %s rows at the period's end, and should be %s", closing[rowCount], want[rowCount])
	case b.signed && !balances(signedValues):
		fault = errors.New("a key, a timestamp or a value has been altered")
	case b.restored && balances(untimedValues) && (balances(untimedColumns) || !b.untimedComparable) && !overlaps:
	case !balances(timedValues):
		fault = errors.New("a key, a timestamp or a value has been altered")
	case !balances(timedColumns) && b.comparable:
		fault = errors.New("a typed column has been altered, or a value")
	}
	if fault != nil {
		return closing, sink.Fatal(fmt.Errorf("%s and %s do not add up: %w; %w", t.rows, t.changes, fault, errAltered))
	}
	return closing, nil
}

// sumState reads every row. The timestamp is a constant, so that the planner knows how little of the history it needs.
func (t *table) sumState(ctx context.Context, conn *pgx.Conn, ts client.Timestamp) (sums totals, err error) {
	b := balanceOf(t)
	err = conn.QueryRow(ctx, fmt.Sprintf(`SELECT %s FROM (%s) state`, b.sums(), t.stateAt(b.columns(), ts.String())), pgx.QueryExecModeExec).Scan(sums.targets()...)
	return sums, err
}

// sealsAddUpTo reports whether the seals are those of a state at the period's end, once the later changes that the lanes have read are added to that.
func (b *books) sealsAddUpTo(state totals, kept sealing) bool {
	state = state.plus(b.readings.between(b.until, math.MaxUint64).Moves)
	var count, sum wide
	for _, l := range b.lanes {
		count, sum = count.plus(wideOf(l.Seals.Count)), sum.plus(l.Seals.Sum)
	}
	return count == state[rowCount] && sum == state[timedColumns] && count == wideOf(kept.Count) && sum == kept.Sum
}

func (b *books) carryForward(ctx context.Context, closing totals, unread bool) error {
	t, fingerprint := b.t, balanceOf(b.t).fingerprint()
	replaced := []string{t.Name, t.Name + untimedSuffix, t.Name + signedSuffix, t.Name + restoredSuffix, t.Name + filesSuffix}
	replaced = append(replaced, t.Name+".seal", t.Name+".scanned", t.Name+".written") // These are left by d2c6d7c4 and its witnessTrigger.
	if !unread {                                                                      // The earlier states are worked out from this one.
		replaced = append(replaced, t.Name+unreadSuffix)
	}
	_, err := b.tx.Exec(ctx, b.d.sql(`DELETE FROM {states} WHERE name = ANY($1)`), replaced)
	if err == nil {
		_, err = b.tx.Exec(ctx, b.d.sql(`INSERT INTO {states} VALUES ($1, $2, 0, 0, `)+t.filesSQL()+`, 0, 0)`, t.Name+filesSuffix, int64(b.until))
	}
	if err == nil && unread {
		err = b.store(ctx, t.Name+unreadSuffix, 0, wide{}, wide{}, wide{})
	}
	if err == nil {
		err = b.store(ctx, t.Name+answersSuffix, fingerprint, wide{}, b.period().Bill, closing[untimedColumns])
	}
	if err != nil {
		return err
	}
	return b.storeTotals(ctx, closing)
}

func (b *books) storeTotals(ctx context.Context, sums totals) error {
	fingerprint := balanceOf(b.t).fingerprint()
	if err := b.store(ctx, b.t.Name, fingerprint, sums[rowCount], sums[timedValues], sums[timedColumns]); err != nil {
		return err
	}
	if err := b.store(ctx, b.t.Name+signedSuffix, fingerprint, sums[rowCount], sums[signedValues], wide{}); err != nil {
		return err
	}
	return b.store(ctx, b.t.Name+untimedSuffix, fingerprint, sums[rowCount], sums[untimedValues], sums[untimedColumns])
}

// store writes a row of {states} for the period's end.
func (b *books) store(ctx context.Context, name string, columns int64, count, first, second wide) error {
	_, err := b.tx.Exec(ctx, b.d.sql(`INSERT INTO {states} VALUES ($1, $2, 0, $3, $4::text::bigint, $5::text::numeric, $6::text::numeric) ON CONFLICT (name, ts, partition, columns)
		DO UPDATE SET count = excluded.count, values_digest = excluded.values_digest, columns_digest = excluded.columns_digest`),
		name, int64(b.until), columns, count.String(), first.String(), second.String())
	return err
}
