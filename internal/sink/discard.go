package sink

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rangefeed/rangefeed/client"
)

// discards gives up refused changes on the user's orders, in a destination with Needs.EveryVersion. It makes sure that
// the store has corrected each, and that no restore undoes the discard or the correction. Discard_kept.go has the
// cluster keep the discards, and discard_unknown.go is for those that it does not have.
type discards struct {
	*job
	source   *source
	reporter *reporter
	stored   *lastStored
	letters  *letterSet // Only read.

	orders      discardOrders
	asOf        client.Timestamp       // This instance's first timestamp, at which corrections are looked up.
	correctedIn atomic.Pointer[string] // The history of asOf, from before any correction was looked up.

	kept       keptOrders
	givingUp   givingUp
	discarding atomic.Bool // Whether the next commit counts on a correction.
}

// connecting comes before each connection, while no Writer is open.
func (d *discards) connecting() {
	d.kept = keptOrders{}
	d.discarding.Store(false)
	d.givingUp.take()
}

// discard gives a change up, on the user's order, and reports whether it has.
func (d *discards) discard(ctx context.Context, w Writer, l DeadLetter, value []byte) (bool, error) {
	if d.correctedIn.Load() == nil {
		history, err := d.source.historyWithEvidence(ctx, d.asOf, "")
		if err != nil && !isBelowHorizon(err, d.asOf) {
			return false, Fatal(err)
		}
		d.correctedIn.CompareAndSwap(nil, &history)
	}
	ordered, resending := cmp.Or(d.orders.rows[l.version()], l), d.stored.Load().Resending()
	corrected, err := d.isCorrected(ctx, w, ordered)
	if !corrected && err == nil && !resending && d.orders.decided[l.version()] {
		corrected, err = d.wasCorrected(ctx, ordered)
	}
	if corrected {
		d.discarding.Store(true)
		if resending { // Its version has counted, and the row does not have that one's timestamp.
			d.cfg.Log.Warn("leaving a refused row out of the resend; no version is given up, so a restored database does not repeat this", "key", l.Key, "value", Escaped(value))
			l.TS = 0
		} else {
			d.cfg.Log.Warn("a refused change will be given up if the next commit succeeds", "key", l.Key, "ts", l.TS, "row", l.Row, "value", Escaped(value))
			d.givingUp.add(client.SinkDiscard{Key: string(l.Key), TS: l.TS, Row: l.Row})
		}
		w.(Ledger).Discarded(l.change(value), d.asOf)
	} else if err == nil {
		d.cfg.Log.Warn("a refused change is not discarded while the store has it, or another value that is refused; correct or delete the key there first", "key", l.Key)
	}
	return corrected, err
}

// noteDiscards returns p as the next commit must store it. It fails if the cluster has lost the corrections that earlier
// discards count on, since the store would then keep a version that the destination has given up.
func (d *discards) noteDiscards(ctx context.Context, p Progress) (_ Progress, err error) {
	discarding := d.discarding.Swap(false)
	check := func() error {
		err := d.source.checkHistory(ctx, Progress{Checkpoint: p.CorrectedBy, History: p.CorrectedIn})
		if err != nil {
			return fmt.Errorf("check the corrections of what has been discarded: %w", err)
		}
		p.CorrectedBy, p.CorrectedIn = 0, ""
		return nil
	}
	if discarding {
		if p.CorrectedBy != d.asOf {
			if err := check(); err != nil {
				return p, err
			}
		}
		p.CorrectedBy, p.CorrectedIn = d.asOf, *d.correctedIn.Load()
	}
	if p.CorrectedBy <= p.Checkpoint {
		err = check()
	}
	return p, err
}

// isCorrected reports whether the store had deleted the key when this instance started, or had a value that the destination
// would take and that is no dead letter. An order covers nothing else, so that it does no harm by staying on a command line.
func (d *discards) isCorrected(ctx context.Context, w Writer, l DeadLetter) (bool, error) {
	return d.source.isReplaced(ctx, l, d.asOf, func(value []byte) (bool, error) {
		isLetter := func(other DeadLetter) bool { return other.Key == l.Key && other.is(value, false) }
		if slices.ContainsFunc(d.stored.Load().Letters, isLetter) || slices.ContainsFunc(d.letters.of(l.Key), isLetter) {
			return false, nil
		}
		return w.(Ledger).WouldTake(ctx, client.Change{TS: d.asOf, Key: []byte(l.Key), Value: value})
	})
}

// wasCorrected is isCorrected for a discard that is repeated. That has been decided, so any later version of the key will do, whatever the store has now.
func (d *discards) wasCorrected(ctx context.Context, l DeadLetter) (bool, error) {
	from := max(l.TS, d.stored.Load().Checkpoint)
	if replaced, err := d.source.isReplaced(ctx, l, d.asOf, anyValue); replaced || err != nil || from >= d.asOf {
		return replaced, err
	}
	later, err := d.source.changesOf(ctx, string(l.Key), from, d.asOf)
	if err != nil {
		return false, Fatal(fmt.Errorf("look for the correction of the key %q: %w", l.Key, err))
	}
	return len(later) > 0, nil
}

// givingUp has the versions that the next commit gives up. It is safe for concurrent use.
type givingUp struct {
	mu       sync.Mutex
	versions []client.SinkDiscard
}

func (g *givingUp) add(l client.SinkDiscard) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.versions = append(g.versions, l)
}

func (g *givingUp) take() (versions []client.SinkDiscard) {
	g.mu.Lock()
	defer g.mu.Unlock()
	versions, g.versions = g.versions, nil
	return versions
}
