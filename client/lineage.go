package client

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/rangefeed/rangefeed/internal/change"
)

// A lineage turns the batches of successive connections, each resumed from the
// last checkpoint, into one feed with each change once. It does no I/O.
//
// Digests are checked over what is handed out, not over what arrives, so they
// also vouch for the dropping of duplicates.
type lineage struct {
	tally tally
	// resume is the last checkpoint received. It is above tally.checkpoint while
	// checkpoints are withheld, and withheld is then their sum.
	resume   Timestamp
	withheld Sum
	history  string // Of resume.

	// During a snapshot, every row at or below after has been handed out.
	inSnapshot bool
	after      []byte
	// A rolling snapshot has roll instead, and the node leaves out the rows that it has had.
	roll roll

	// In commit order: the timestamp and key of the last change handed out, and
	// whether the connection has yet to get past it.
	last      Record
	repeating bool
	// What had been handed out beyond tally.checkpoint when the connection began, and what the feed has had of that since.
	carried, repeated Sum
	// In key order: the changes handed out that the connection has yet to repeat.
	repeats map[mark]struct{}
	// lostRanges says that the connection may not repeat them all, because of a loss that has been accepted.
	lostRanges bool
}

func newLineage(from Timestamp, o Options) *lineage {
	return &lineage{
		tally:      tally{keyOrder: o.Order == KeyOrder, checkpoint: from},
		resume:     from,
		history:    o.History,
		inSnapshot: o.Snapshot,
		after:      o.SnapshotAfter,
	}
}

// reconnected prepares for a connection that starts from l.resume.
func (l *lineage) reconnected() {
	l.repeating, l.carried, l.repeated = l.last != nil, l.tally.sum, l.withheld
	l.repeats = make(map[mark]struct{}, len(l.tally.early))
	for _, m := range l.tally.early {
		l.repeats[m] = struct{}{}
	}
}

// accept returns the part of b to hand out.
func (l *lineage) accept(b Batch) (Batch, error) {
	if l.inSnapshot {
		return b, l.acceptRows(b)
	}
	if len(b.Rows) > 0 && !l.roll.active {
		return Batch{}, broken("rows arrived outside a snapshot")
	}
	if l.roll.active {
		l.history = cmp.Or(b.History, l.history)
		l.roll.giveAll(b.Rows)
		l.roll.pass(b)
		if c := b.Checkpoint; !l.roll.active && c.TS == l.resume && c.Count == 0 && len(b.Changes) == 0 {
			l.history = c.History // Like any snapshot, it may end where the feed began.
			return b, nil
		}
	}
	l.repeated, b.Skipped = l.repeated.Plus(b.Skipped), Sum{}
	fresh, err := l.acceptChanges(b.run())
	if err != nil {
		return Batch{}, err
	}
	b.Changes, b.Before = fresh.changes, fresh.before
	if b.Checkpoint != nil {
		b.Checkpoint, err = l.acceptCheckpoint(*b.Checkpoint)
	}
	return b, err
}

func (l *lineage) acceptRows(b Batch) error {
	after := l.after
	for r := range b.Rows.Records() {
		if bytes.Compare(r.Key(), after) <= 0 {
			return broken("row %q followed row %q", r.Key(), after)
		}
		after = r.Key()
	}
	if b.Progress != nil && bytes.Compare(b.Progress.After, after) > 0 {
		after = b.Progress.After
	}
	l.after = bytes.Clone(after)
	if len(b.Changes) > 0 || b.Checkpoint != nil && (b.Checkpoint.TS != l.resume || b.Checkpoint.Sum != Sum{}) {
		return broken("the snapshot at %s did not end with its checkpoint", l.resume)
	}
	l.history = cmp.Or(b.History, l.history)
	if b.Checkpoint != nil {
		l.inSnapshot, l.history = false, b.Checkpoint.History
	}
	return nil
}

func (l *lineage) acceptChanges(in run) (run, error) {
	if l.tally.keyOrder {
		return l.acceptInKeyOrder(in)
	}
	for l.repeating && !in.empty() {
		rest := in
		r, _ := rest.cut()
		if l.repeating = change.Compare(r, l.last) <= 0; l.repeating {
			in = rest
			l.repeated.Add(r)
		} else if l.writeOffLost(r.TS()); l.repeated != l.carried {
			return run{}, errTookBack(r.TS())
		}
	}
	if in.empty() {
		return run{}, nil
	}
	last := l.last
	for r := range in.changes.Records() {
		if last != nil && change.Compare(r, last) <= 0 {
			return run{}, broken("%q at %s followed %q at %s", r.Key(), r.TS(), last.Key(), last.TS())
		}
		if err := l.tally.add(markOf(r)); err != nil {
			return run{}, err
		}
		last = r
	}
	// A copy, because the caller may write over the batch.
	l.last, _ = Block(nil).Append(change.Change{TS: last.TS(), Key: last.Key()}).Cut()
	return in, nil
}

func (l *lineage) acceptInKeyOrder(in run) (run, error) {
	if len(l.repeats) == 0 {
		return in, l.tally.addAll(in.changes)
	}
	var out run
	for !in.empty() {
		r, before := in.cut()
		m := markOf(r)
		if _, repeated := l.repeats[m]; repeated {
			delete(l.repeats, m)
			continue
		}
		if err := l.tally.add(m); err != nil {
			return run{}, err
		}
		out.add(r, before)
	}
	return out, nil
}

func (l *lineage) acceptCheckpoint(c Checkpoint) (*Checkpoint, error) {
	if c.TS <= l.resume {
		return nil, broken("checkpoint %s followed checkpoint %s", c.TS, l.resume)
	}
	l.resume, l.history = c.TS, c.History
	if l.repeating && c.TS < l.last.TS() {
		// Another node may cut its checkpoints elsewhere. This one would follow
		// changes above it, so it is added to the next.
		l.withheld = c.Plus(l.withheld)
		return nil, nil
	}
	l.writeOffLost(c.TS)
	c.Sum, l.withheld = c.Plus(l.withheld), Sum{}
	err := l.tally.check(c)
	if err != nil && l.tookBack(c.TS) {
		err = errTookBack(c.TS)
	}
	return &c, err
}

// writeOffLost has the next checkpoint cover the changes up to a timestamp that were handed out, and then lost with their ranges.
func (l *lineage) writeOffLost(through Timestamp) {
	switch {
	case !l.lostRanges:
	case l.tally.keyOrder:
		for m := range l.repeats {
			if m.ts <= through {
				l.withheld = l.withheld.Plus(Sum{Count: 1, Digest: m.hash})
				delete(l.repeats, m)
			}
		}
	case l.repeated.Count < l.carried.Count:
		lost := Sum{Count: l.carried.Count - l.repeated.Count, Digest: l.carried.Digest - l.repeated.Digest}
		l.withheld, l.repeated = l.withheld.Plus(lost), l.carried
	}
}

func errTookBack(through Timestamp) error {
	return &HistoryDivergedError{Message: fmt.Sprintf("this reader has had changes of another history: the cluster no longer has all that it sent up to %s, "+
		"so it has been restored to an earlier state. Build afresh from a snapshot. If no disk was set back, report this as a bug", through)}
}

// tookBack reports whether the connection has reached a checkpoint without repeating what earlier ones sent
// at or below it. A position does not cover such changes, so only the reader can tell that a restore has lost them.
func (l *lineage) tookBack(checkpoint Timestamp) bool {
	if !l.tally.keyOrder {
		return l.repeated != l.carried
	}
	for m := range l.repeats {
		if m.ts <= checkpoint {
			return true
		}
	}
	return false
}
