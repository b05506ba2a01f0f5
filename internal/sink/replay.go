package sink

import (
	"context"
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/client"
)

// replay offers each dead letter to the destination again, under the checkpoint that it already has.
func (d *deadLetters) replay(ctx context.Context, w Writer, p Progress, commit commitFunc) (Progress, error) {
	waits := func(l DeadLetter) bool { return p.Loading && (l.awaitsFeed(p) || d.awaitsLoad(p, l)) }
	due := slices.DeleteFunc(slices.Clone(p.Letters), waits)
	if len(due) == 0 {
		return p, nil
	}
	d.replaying.Store(true)
	defer d.replaying.Store(false)
	d.refusedAgain.Clear()
	d.letters.reset(slices.DeleteFunc(slices.Clone(p.Letters), func(l DeadLetter) bool { return !l.awaitsFeed(p) && !waits(l) }))
	var changes []client.Change
	var runBytes int
	offered := map[string]bool{}
	for i, l := range due {
		c, wanted, err := d.recall(ctx, p, l)
		if err != nil {
			return p, Fatal(fmt.Errorf("look up the dead letter for key %q: %w", l.Key, err))
		}
		if !wanted && c.Row && d.needs.EveryVersion {
			leaveOut(c, w, d.letters)
		}
		if !wanted {
			d.keepIfLost(p, l)
		} else {
			changes, runBytes = append(changes, c), runBytes+len(c.Value)
			if t := d.needs.Tables.Lookup(c.Key); t.Owns(c.Key) {
				offered[t.Name] = true
			}
		}
		if runBytes > maxLetterBytesWithValues || i == len(due)-1 && len(changes) > 0 {
			if err := d.offer(ctx, w, changes); err != nil {
				return p, err
			}
			changes, runBytes = nil, 0
		}
	}
	if err := d.checkNoneBilledAgainstOrders(ctx, w, due); err != nil {
		return p, err
	}
	p.Blank = slices.DeleteFunc(slices.Clone(p.Blank), func(table string) bool { return offered[table] })
	p.Empty = slices.DeleteFunc(slices.Clone(p.Empty), func(table string) bool { return offered[table] })
	next, err := commit(ctx, w, p)
	if err == nil {
		d.cfg.Log.Info("replayed the dead letters", "settled", len(p.Letters)-len(next.Letters), "outstanding", len(next.Letters))
	}
	return next, err
}

// awaitsLoad reports whether a dead letter must wait for p's loads. Those of a table that has one do, unless their room is needed.
func (d *deadLetters) awaitsLoad(p Progress, l DeadLetter) bool {
	t := d.needs.Tables.Lookup([]byte(l.Key))
	if !p.awaitsLoad(t) || !d.replaysInLoads {
		return p.awaitsLoad(t)
	}
	return slices.ContainsFunc(p.LoadsAhead([]byte(l.Key)), func(load Load) bool {
		// A first snapshot brings the key itself. A history takes its previous values from the rows that a resend has yet to mend.
		return slices.Contains(load.Tables, t.Name) && (!load.Again || d.needs.EveryVersion)
	})
}

func (d *deadLetters) offer(ctx context.Context, w Writer, changes []client.Change) error {
	if !d.needs.KeepsRefused {
		return w.Write(ctx, changes)
	}
	// The destination has these already, and its Backfill has filled in what now fits.
	for _, c := range changes {
		_, mismatch := d.needs.Tables.Lookup(c.Key).Row(nil, c.Key, c.Value, c.Delete)
		if mismatch == nil {
			continue
		}
		if err := d.refuse(ctx, w, c, mismatch); err != nil {
			return err
		}
	}
	return nil
}

// recall returns a dead letter's change, unless the destination is right without it.
func (d *deadLetters) recall(ctx context.Context, p Progress, l DeadLetter) (c client.Change, wanted bool, err error) {
	switch table := d.needs.Tables.Lookup([]byte(l.Key)); {
	case l.awaitsFeed(p):
		return c, false, nil
	case table == nil:
		return c, false, nil // Its table has been dropped, and the sink no longer reads the key.
	case !d.needs.EveryVersion && p.LeavesAlone(table.Name):
		d.cfg.Log.Warn("a dead letter is given up, since its table has been retired", "table", l.Table, "key", l.Key, "ts", l.TS)
		return c, false, nil
	case !d.needs.EveryVersion:
		// Any value but the store's would overwrite a later version, or revive a deleted key.
		value, found, err := d.source.lookUp(ctx, []byte(l.Key), client.Options{From: &p.Checkpoint, History: p.History})
		return l.change(value), l.is(value, !found), err
	case l.Table != table.Name && !l.Delete && table.Owns([]byte(l.Key)):
		// The key has got its table since, so the value has yet to pass that table's rules.
		value := table.View([]byte(l.Key), []byte(l.Value))
		return l.change(value), value != nil, nil
	}
	return l.change([]byte(l.Value)), true, nil
}

// checkNoneBilledAgainstOrders comes before a replay's commit. It fails if the destination has taken a dead letter
// whose key --discard names. The flag may be meant for that version, or be left over from an earlier one, and neither
// guess could be undone.
func (d *deadLetters) checkNoneBilledAgainstOrders(ctx context.Context, w Writer, offered []DeadLetter) error {
	if len(d.discards.orders.keys) == 0 {
		return nil
	}
	if err := w.Flush(ctx); err != nil {
		return err
	}
	for _, l := range offered {
		if _, refused := d.refusedAgain.Load(l.version()); refused || !d.discards.orders.keys[l.Key] || l.Delete || d.needs.Tables.Lookup([]byte(l.Key)) == nil {
			continue
		}
		replaced, err := d.source.isReplaced(ctx, l, d.discards.asOf, anyValue)
		if err != nil {
			return err
		}
		if replaced {
			shown, _ := l.Key.MarshalText()
			return Fatal(fmt.Errorf("--discard names the key %s, whose dead letter at %s fits now; no letter has been replayed or discarded: "+
				"leave that order out to have the version count, or make it --discard %[1]s@%[2]s to give it up all the same", shown, l.TS))
		}
	}
	return nil
}
