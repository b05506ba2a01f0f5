package sink

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/client"
)

// A restored destination must give up again each version that it had, or a closed bill could change. The cluster has their
// count and digest, and the progress keeps the orders for them until it has passed their versions.

// String gives KEY@TS, as versionNamed reads it.
func (v Version) String() string {
	key, _ := Escaped(v.Key).MarshalText() // It never fails.
	return fmt.Sprintf("%s@%d", key, uint64(v.TS))
}

func (v Version) hash() []byte {
	sum := sha256.Sum256([]byte(v.String()))
	return sum[:]
}

// giveUp adds a version to the count and the digest.
func (p *Progress) giveUp(v Version) {
	digest := v.hash()
	subtle.XORBytes(digest, digest, p.GivenUpDigest)
	p.GivenUp, p.GivenUpDigest = p.GivenUp+1, digest
}

// takeBack undoes giveUp. A hash that is added twice leaves the digest.
func (p *Progress) takeBack(v Version) {
	p.giveUp(v)
	p.GivenUp -= 2
}

// discards returns nil if p has recorded none.
func (p Progress) discards() *client.SinkDiscards {
	if p.GivenUpDigest == nil {
		return nil
	}
	return &client.SinkDiscards{By: p.Discarded, Digest: p.GivenUpDigest}
}

// storedDiscards returns the versions that the destination lists as given up.
func storedDiscards(ctx context.Context, w Writer) (stored map[Version]bool, err error) {
	stored = map[Version]bool{}
	if ledger, ok := w.(Ledger); ok {
		err = ledger.CorrectedAbove(ctx, 0, func(v Version, _ func(client.Change) bool) error {
			if v.TS != 0 {
				stored[v] = true
			}
			return nil
		})
	}
	return stored, err
}

// withEarlierDiscards records the discards of an earlier release, which left them only in the destination's list.
func withEarlierDiscards(ctx context.Context, w Writer, p Progress) (Progress, error) {
	if p.Discarded == 0 || p.GivenUpDigest != nil {
		return p, nil
	}
	all, err := storedDiscards(ctx, w)
	for _, order := range p.Repeating {
		v, _ := versionNamed(order)
		all[v] = true
	}
	p.GivenUp = 0
	for v := range all {
		p.giveUp(v)
	}
	return p, err
}

// liesAhead reports whether a version may still be offered to the destination.
func (d *discards) liesAhead(p Progress, v Version) bool {
	t := d.needs.Tables.Lookup([]byte(v.Key))
	return v.TS > p.Checkpoint || t != nil && p.Unanswered(t.Name) || slices.ContainsFunc(p.Letters, func(l DeadLetter) bool { return l.version() == v })
}

// checkRepeats records the orders of a destination that has only the discards up to kept, and fails if they leave a later one out.
func (d *discards) checkRepeats(ctx context.Context, w Writer, p Progress, kept client.Timestamp) (Progress, error) {
	stored, err := storedDiscards(ctx, w)
	if err != nil {
		return p, err
	}
	var orders [][]byte
	lastRow := d.orders.lastRows()
	for v := range d.orders.named {
		if !d.cfg.Keys.Partition.Contains([]byte(v.Key)) {
			continue
		}
		orders = append(orders, v.hash())
		if t := d.needs.Tables.Lookup([]byte(v.Key)); t != nil && slices.Contains(p.Readded, t.Name) && v.TS < lastRow[v.Key] {
			continue // An earlier restore has logged it for the row, which counts once.
		}
		if !stored[v] && d.liesAhead(p, v) && !slices.Contains(p.Repeating, v.String()) {
			p.giveUp(v)
			p.Repeating = append(slices.Clip(p.Repeating), v.String())
		}
	}
	question := questionOf(d.cfg.Consumer(), p)
	question.GivenUp, question.Owned = new(p.GivenUp+d.cfg.DiscardsOmitted), p.owned()
	if d.cfg.DiscardsOmitted == 0 { // Nothing has the hashes of the others.
		question.Discards = &client.SinkDiscards{By: kept, Digest: p.GivenUpDigest, Orders: orders}
	}
	if err := d.source.ReportSink(ctx, question); hasCode(err, client.SinkDiscardsLost) {
		d.keepHistory(ctx, w, p, question)
		return p, fmt.Errorf("%w, so a closed bill could change; nothing has been changed: give --discard KEY@TS for each line since the backup "+
			"in which this partition's log says \"discarding\", and leave new orders for a later start; only if the others are to count, give their number as --discards-omitted", err)
	}
	return p, ctx.Err()
}

// checkStillOrdered fails if the command line has lost an order too soon.
func (d *discards) checkStillOrdered(p Progress) (Progress, error) {
	missing := slices.DeleteFunc(slices.Clone(p.Repeating), func(order string) bool {
		v, _ := versionNamed(order)
		return d.cfg.DiscardsRepeated != nil && d.orders.named[v]
	})
	if uint64(len(missing)) > d.cfg.DiscardsOmitted {
		return p, fmt.Errorf("the destination has been restored, and has yet to pass %d versions that it must give up again, such as %s; nothing has been changed: "+
			"keep --discards-repeated and those orders on the command line; only if the versions are to count, give their number as --discards-omitted", len(missing), missing[0])
	}
	for _, order := range missing {
		v, _ := versionNamed(order)
		p.takeBack(v)
	}
	p.Repeating = except(p.Repeating, missing)
	return p, nil
}

// count returns p as it is once it has given up some versions.
func (d *discards) count(p Progress, givenUp []DeadLetter) Progress {
	for _, l := range givenUp {
		if _, standsForRow := d.orders.rows[l.version()]; !standsForRow && !slices.Contains(p.Repeating, l.version().String()) {
			p.giveUp(l.version())
		}
	}
	p.Repeating = slices.DeleteFunc(slices.Clone(p.Repeating), func(order string) bool {
		v, _ := versionNamed(order)
		return !d.liesAhead(p, v)
	})
	return p
}
