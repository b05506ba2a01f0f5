package sink

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/rangefeed/rangefeed/client"
)

// After a loss of ranges, a value that differs from a dead letter's may be an earlier one, and a correction that the
// sink has seen in the store may never come. So only a change that the feed brings settles anything from before the loss.

const (
	lostLetterReason = "the store has another value since a recovery of ranges, which the destination may lack; write or delete the key in the store"
	lostFoldReason   = "too many changes to list, whose corrections a recovery of ranges may have lost; load the table again"

	// neverReplaced is the ReplacedBy of a folded dead letter that only a load of its table can settle.
	neverReplaced client.Timestamp = math.MaxInt64
)

// mayBeLost reports whether the destination was given a dead letter's change before a loss of ranges.
func (p Progress) mayBeLost(l DeadLetter) bool {
	return p.LostRanges != nil && l.TS <= p.LostRanges.Checkpoint
}

// withFoldsStranded returns the dead letters of a sink that meets a loss. A folded one has no keys by which to check its corrections.
func withFoldsStranded(letters []DeadLetter) []DeadLetter {
	letters = slices.Clone(letters)
	for i := range letters {
		if l := &letters[i]; l.ReplacedBy != 0 {
			l.ReplacedBy, l.History, l.Reason = neverReplaced, "", lostFoldReason
		}
	}
	return letters
}

// settlesFold reports whether p has no more need of a folded dead letter.
func (p Progress) settlesFold(l DeadLetter) bool {
	if l.ReplacedBy != neverReplaced {
		return l.ReplacedBy <= p.Checkpoint
	}
	ahead := p.Loads
	if p.LoadBegun() {
		ahead = ahead[1:]
	}
	_, kept := p.Since[l.Table]
	return !kept || slices.ContainsFunc(ahead, func(load Load) bool { return slices.Contains(load.Tables, l.Table) })
}

// keepIfLost puts back a dead letter that a replay has not found in the store, unless a later change must be the cause.
func (d *deadLetters) keepIfLost(p Progress, l DeadLetter) {
	if d.needs.EveryVersion || !p.mayBeLost(l) || l.awaitsFeed(p) || d.needs.Tables.Lookup([]byte(l.Key)) == nil || p.LeavesAlone(l.Table) {
		return
	}
	l.Reason = lostLetterReason
	d.cfg.Log.Warn("a dead letter cannot be replayed", "key", l.Key, "ts", l.TS, "reason", l.Reason)
	d.letters.mu.Lock()
	defer d.letters.mu.Unlock()
	d.letters.put(l)
}

// willBeReplaced reports whether the feed will bring another change of a dead letter's key by some time.
func (d *deadLetters) willBeReplaced(ctx context.Context, l DeadLetter, by client.Timestamp) (bool, error) {
	if p := d.stored.Load(); p != nil && p.mayBeLost(l) { // The store can be compared only with itself.
		value, found, err := d.source.lookUp(ctx, []byte(l.Key), client.Options{From: &p.Checkpoint, History: p.History})
		if err != nil {
			return false, Fatal(fmt.Errorf("look up the refused key %q: %w", l.Key, err))
		}
		l.TS, l.Delete, l.ValueHash = p.Checkpoint, !found, hashValue(value)
	}
	return d.source.isReplaced(ctx, l, by, anyValue)
}

// checkCorrectionsKept comes before a ledger goes on across a loss of ranges. It fails while the store is left with a version that
// was given up. Otherwise it returns p with the corrections that the store has now as those that the ledger has yet to reach.
func (d *discards) checkCorrectionsKept(ctx context.Context, w Writer, p Progress) (Progress, error) {
	ledger, ok := w.(Ledger)
	if !ok || !d.needs.EveryVersion {
		return p, nil
	}
	var awaited int
	var lost []Escaped
	err := ledger.CorrectedAbove(ctx, p.LostRanges.Corrected, func(v Version, is func(client.Change) bool) error {
		if d.needs.Tables.Lookup([]byte(v.Key)) == nil {
			return nil
		}
		awaited++
		kept, err := d.hasCorrection(ctx, p, v, is)
		if err != nil {
			return Fatal(fmt.Errorf("look for the correction of the key %q: %w", v.Key, err))
		}
		if !kept {
			d.cfg.Log.Warn("the correction of a discarded change is lost", "key", Escaped(v.Key), "ts", v.TS)
			lost = append(lost, Escaped(v.Key))
		}
		return nil
	})
	if err != nil || awaited == 0 {
		return p, err
	}
	if len(lost) > 0 {
		return p, Fatal(fmt.Errorf("the recovery of ranges has lost the corrections of %d discarded changes, such as that of the key %q, so the store has versions that would never be billed; "+
			"nothing has been changed: correct or delete those keys in the store again, as the log lists them, and start the sink", len(lost), lost[0]))
	}
	p.CorrectedBy = d.asOf
	if p.CorrectedIn, err = d.source.historyWithEvidence(ctx, d.asOf, ""); err != nil {
		return p, Fatal(err)
	}
	return p, nil
}

// hasCorrection reports whether the store has another value than that of a discarded version, or a later change that the ledger will get.
func (d *discards) hasCorrection(ctx context.Context, p Progress, v Version, is func(client.Change) bool) (bool, error) {
	value, found, err := d.source.lookUp(ctx, []byte(v.Key), client.Options{From: &d.asOf})
	if err != nil || !is(client.Change{Key: []byte(v.Key), Value: value, Delete: !found}) {
		return err == nil, err
	}
	later, err := d.source.changesOf(ctx, v.Key, max(v.TS, p.Checkpoint), d.asOf)
	return len(later) > 0, err
}
