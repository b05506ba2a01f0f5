package sink

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// ErrBehindLetter is a Writer's reason for a delete that must wait, because its key has never fitted and has a dead letter.
var ErrBehindLetter = errors.New("it waits for an earlier dead letter of its key")

// errCrowded ends a connection, so that the next one replays even the dead letters of the tables that are being
// loaded. They may fit by now, which would make room.
var errCrowded = errors.New("a load has no room for another dead letter")

// deadLetters decides what becomes of each change that the destination refuses, and offers the dead letters again on
// each connection. A Writer may call refuse from several goroutines.
type deadLetters struct {
	*job
	source   *source
	reporter *reporter
	stored   *lastStored
	discards *discards
	counter  prometheus.Counter // Of new dead letters.

	letters    *letterSet
	searchedAt atomic.Uint64            // The timestamp at which makeRoom last looked for corrections.
	foldedAt   atomic.Pointer[position] // The last result of positionToFoldAt.

	replaying      atomic.Bool          // Whether the Writer is being given dead letters.
	refusedAgain   sync.Map             // The Versions that the last replay has not written.
	crowded        atomic.Bool          // Whether a load has had no room for a dead letter.
	replaysInLoads bool                 // What crowded was as this connection began.
	cured          atomic.Pointer[room] // This connection's result of roomOfCured.
}

// connecting comes before each connection, while no Writer is open.
func (d *deadLetters) connecting() {
	d.replaysInLoads = d.crowded.Load()
	d.cured.Store(nil)
}

// resume takes up the dead letters of p. It leaves out those above the checkpoint, which the feed will bring
// again. In key order they stay, since one may also stand for an earlier version, which will not come again.
func (d *deadLetters) resume(p Progress) {
	d.letters.reset(slices.DeleteFunc(slices.Clone(p.Letters), func(l DeadLetter) bool { return l.TS > p.Checkpoint && !d.needs.KeyOrder }))
}

// replaysBefore reports whether a replay must come before p's first load, so that dead letters which
// fit by now leave room for the load's. With every version, a resend makes none.
func (d *deadLetters) replaysBefore(p Progress) bool {
	return !p.Resending() || d.replaysInLoads && !d.needs.EveryVersion
}

// refuse is Session.Refuse. A dead letter that is refused again stays one, with or without Config.DeadLetters.
func (d *deadLetters) refuse(ctx context.Context, w Writer, c client.Change, reason error) error {
	l := letterOf(d.needs.Tables.Lookup(c.Key).Name, c, reason)
	if d.replaying.Load() {
		d.refusedAgain.Store(l.version(), nil)
	}
	if d.discards.orders.cover(l) && !errors.Is(reason, ErrBehindLetter) {
		if discarded, err := d.discards.discard(ctx, w, l, c.Value); discarded || err != nil {
			return err
		}
	}
	if isFatal(reason) {
		return reason
	}
	if d.needs.EveryVersion && string(c.Value) == tables.StrayValue { // A table that was added for it could not be filled from such a letter.
		return Fatal(fmt.Errorf("%w; it cannot be a dead letter, since its value may have what a table withholds, "+
			"so if it is to have no table, delete it in the store and give --discard with its key", reason))
	}
	refused := &RefusedError{Key: c.Key, TS: c.TS, Reason: reason, everyVersion: d.needs.EveryVersion}
	replayed := d.replaying.Load() || errors.Is(reason, ErrBehindLetter) || d.isStored(l)
	if !d.cfg.DeadLetters && !replayed {
		return Fatal(refused)
	}
	refused.Full = d.letters.add(l.Table, c, reason)
	if refused.Full != nil && !d.needs.EveryVersion {
		switch folded, err := d.makeRoom(ctx, l); {
		case err != nil:
			return err
		case folded:
			refused.Full = nil
		default:
			refused.Full = d.letters.add(l.Table, c, reason)
		}
	}
	p := d.stored.Load()
	if refused.Full != nil && p != nil && d.isFilling(*p) {
		spare, err := d.roomOfCured(ctx, *p)
		if err != nil {
			return err
		}
		refused.Full = d.letters.addBeyond(spare, l.Table, c, reason)
	}
	if refused.Full != nil && p != nil && p.Loading && len(p.Letters) > 0 && !d.replaysInLoads && !d.replaying.Load() {
		d.crowded.Store(true)
		return errCrowded
	}
	if refused.Full != nil {
		return Fatal(refused)
	}
	if !replayed {
		d.counter.Inc()
		d.reporter.noteDeadLetter()
	}
	d.cfg.Log.Warn("a dead letter: the destination refuses this change", "key", c.Key, "ts", c.TS, "reason", reason)
	return nil
}

// isFilling reports whether p has yet to take up columns of the tables file. Only a Backfiller refuses anything by then.
func (d *deadLetters) isFilling(p Progress) bool {
	return !d.needs.EveryVersion && slices.ContainsFunc(d.needs.Tables.Tables, func(t *tables.Table) bool { return len(t.ChangedSince(p.Columns)) > 0 })
}

// roomOfCured returns the room of p's dead letters that fit their tables' new columns. A fill may use it already. They
// cannot leave before it has ended, since the edit may still be taken back, but the replay that follows it frees that room.
func (d *deadLetters) roomOfCured(ctx context.Context, p Progress) (cured room, _ error) {
	if known := d.cured.Load(); known != nil {
		return *known, nil
	}
	for _, l := range p.Letters {
		c, wanted, err := d.recall(ctx, p, l)
		if err != nil {
			return room{}, fmt.Errorf("look up the dead letter for key %q: %w", l.Key, err)
		}
		if t := d.needs.Tables.Lookup([]byte(l.Key)); wanted && len(t.ChangedSince(p.Columns)) > 0 {
			if _, misfit := t.Row(nil, c.Key, c.Value, c.Delete); misfit == nil {
				cured = room{cured.count + 1, cured.bytes + l.bytes()}
			}
		}
	}
	d.cured.Store(&cured)
	return cured, nil
}

// isStored reports whether the stored progress already has a dead letter for this value of the key.
func (d *deadLetters) isStored(l DeadLetter) bool {
	p := d.stored.Load()
	return p != nil && slices.ContainsFunc(p.Letters, func(s DeadLetter) bool {
		return s.Key == l.Key && s.Table == l.Table && s.Delete == l.Delete && s.ValueHash == l.ValueHash && (l.Row || l.TS <= s.TS)
	})
}

// settle returns the dead letters to store with p. A destination may refuse a change after it has been given the key's
// next one, so that sift could not remove the dead letter. So settle asks the store whether each new one is still
// current, until the checkpoint has passed all that had been written. One for which the store cannot answer stays.
func (d *deadLetters) settle(ctx context.Context, p Progress) []DeadLetter {
	var kept []DeadLetter
	for _, l := range d.letters.list() {
		if l.ReplacedBy != 0 && p.settlesFold(l) {
			continue
		}
		if l.unchecked && l.TS <= p.Checkpoint && !p.mayBeLost(l) {
			value, found, err := d.source.lookUp(ctx, []byte(l.Key), client.Options{From: &p.Checkpoint, History: p.History})
			if err == nil && !l.is(value, !found) {
				continue
			}
			l.unchecked = l.passed > p.Checkpoint
		}
		kept = append(kept, l)
	}
	d.letters.reset(kept)
	return kept
}

// makeRoom is for a dead letter that is one too many. The corrections that would settle the dead letters may lie
// further on in the feed, which a sink that stopped here would never reach. So it folds l, if the store has changed
// its key again, and reports whether it has. Otherwise it folds all the others that it can.
func (d *deadLetters) makeRoom(ctx context.Context, l DeadLetter) (folded bool, err error) {
	fold := func(l DeadLetter, by client.Timestamp) (bool, error) {
		if by <= l.TS {
			return false, nil
		}
		at, err := d.positionToFoldAt(ctx, by)
		if err != nil {
			return false, err
		}
		replaced, err := d.willBeReplaced(ctx, l, by)
		if replaced {
			d.letters.fold(l, at)
		}
		return replaced, err
	}
	// The time of the last search serves as long as it can, since a read of the present has to wait for it.
	if folded, err := fold(l, client.Timestamp(d.searchedAt.Load())); folded || err != nil {
		return folded, err
	}
	now, err := d.source.Now(ctx)
	if err != nil {
		return false, Fatal(err)
	}
	d.searchedAt.Store(uint64(now))
	if folded, err := fold(l, now); folded || err != nil {
		return folded, err
	}
	for _, held := range d.letters.list() {
		if held.ReplacedBy != 0 {
			continue
		}
		if _, err := fold(held, now); err != nil {
			return false, err
		}
	}
	return false, nil
}

// positionToFoldAt returns the position of ts, once it has checked that the cluster still holds the corrections of all
// that has been folded. The new position then covers those too.
func (d *deadLetters) positionToFoldAt(ctx context.Context, ts client.Timestamp) (position, error) {
	if last := d.foldedAt.Load(); last != nil && last.ts == ts {
		return *last, nil
	}
	history, err := d.source.historyWithEvidence(ctx, ts, "")
	at := position{ts, history}
	if isBelowHorizon(err, ts) {
		return at, nil // Nothing can be looked up there, and so nothing is folded.
	} else if err != nil {
		return at, Fatal(err)
	}
	if err := d.checkFolded(ctx, math.MaxUint64); err != nil {
		return at, err
	}
	d.foldedAt.Store(&at)
	return at, nil
}

// checkFolded fails if the cluster has lost corrections that a folded dead letter expects by some time.
func (d *deadLetters) checkFolded(ctx context.Context, by client.Timestamp) error {
	for _, l := range d.letters.list() {
		if l.ReplacedBy == 0 || l.ReplacedBy > by {
			continue
		}
		if err := d.source.checkHistory(ctx, Progress{Checkpoint: l.ReplacedBy, History: l.History}); err != nil {
			return fmt.Errorf("check the corrections of what the table %s has refused: %w", l.Table, err)
		}
	}
	return nil
}
