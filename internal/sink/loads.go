package sink

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/rangefeed/rangefeed/client"
)

// loads brings the destination's tables in line with this instance's tables file. It fills in new columns, orders the
// snapshots that tables need, and gives up those that can never be read.
type loads struct {
	*job
	source   *source
	reporter *reporter

	adopted   bool // Whether this instance has stored its tables file, with the loads for it.
	abandoned bool // Whether it has given up a resend.
	// mayFollow is adopted, for the goroutine of a Follower, which must not judge a table that is about to be mended.
	mayFollow atomic.Bool
}

// resends returns the tables that the user wants sent again, until their loads are stored.
func (ld *loads) resends() []string {
	if ld.adopted {
		return nil
	}
	return ld.cfg.Resend
}

// begin gives a new destination's progress its tables, and their snapshot if one is wanted.
func (ld *loads) begin(p Progress) Progress {
	p = ld.withPrefixes(p.adopt(ld.schema, true, nil))
	p.Snapshotted = ld.cfg.Snapshot && ld.cfg.Keys.Partition.Of > 1
	if !ld.cfg.Snapshot {
		p.Loading, p.Loads, p.Unloaded = false, nil, slices.Sorted(maps.Keys(p.Since))
	}
	return p
}

// checkOrdered refuses before a takeover the loads and orders that adoptSchema would refuse after it. A load that is under way may have to be given up first.
func (ld *loads) checkOrdered(w Writer, p Progress, siblings []Progress) error {
	_, fills := w.(Backfiller)
	if _, err := ld.planOrders(p, siblings, fills); err != nil || p.Loading {
		return err
	}
	return ld.checkResendable(p, fills)
}

// planOrders returns the orders that p is to take. A Reconciler takes them in its Backfill instead.
func (ld *loads) planOrders(p Progress, siblings []Progress, fills bool) (map[string]Reload, error) {
	if ld.needs.SharedSchema {
		return nil, nil
	}
	pl := planning{job: ld.job, orders: ld.orders, partitions: []Progress{p}, siblings: siblings}
	due, err := pl.due()
	if err == nil && ld.isLog() && !fills {
		err = pl.checkReshapes(due)
	}
	return due, cmp.Or(err, ld.checkResends(p, ld.resends(), due))
}

// takeOrders returns the Reloads that p is to have.
func (ld *loads) takeOrders(ctx context.Context, p Progress, siblings []Progress, fills bool) (map[string]Reload, error) {
	due, err := ld.planOrders(p, siblings, fills)
	if err != nil {
		return nil, err
	}
	for table, r := range due {
		if ld.needs.KeyOrder && r.Was != "" {
			if r.Fenced, err = ld.source.Now(ctx); err != nil {
				return nil, Fatal(err)
			}
		} else if r.Retires && ld.needsLease() {
			at, err := agreeOnRetirement(ctx, ld.source, ld.reporter, r.Order, table)
			if err != nil {
				return nil, err
			}
			r.At = max(r.At, at) // A partition of an earlier release has no lease, and may have passed it.
		}
		due[table] = r
	}
	return laterReloads(p.Reloads, due), nil
}

// endSweeps returns the Sweeps of next. A table that p has yet to begin is loaded with the file's rules, which leaves a reload nothing to do.
func endSweeps(p, next Progress) map[string]Sweep {
	sweeps := map[string]Sweep{}
	maps.Copy(sweeps, next.Sweeps)
	for table, r := range next.Reloads {
		if _, begun := p.Since[table]; !begun && next.Reloading(table) {
			sweeps[table] = Sweep{Order: r.Order, Done: true}
		}
	}
	return sweeps
}

// adoptSchema stores this instance's tables file as the sink's, with the loads that it calls for. A Backfiller first
// gives the rows that it already has the file's new columns.
func (ld *loads) adoptSchema(ctx context.Context, w Writer, p Progress, siblings []Progress, commit commitFunc) (_ Progress, err error) {
	resend := ld.resends()
	b, fills := w.(Backfiller)
	if err := ld.checkResendable(p, fills); err != nil {
		return p, err
	}
	reloads, err := ld.takeOrders(ctx, p, siblings, fills)
	if err != nil {
		return p, err
	}
	if fills {
		var unfilled int
		for _, t := range ld.needs.Tables.Tables {
			if p.hasRows(t.Name) {
				unfilled += len(t.ChangedSince(p.Columns))
			}
		}
		if unfilled > 0 {
			ld.cfg.Log.Info("filling in new columns from the values that the destination holds", "columns", unfilled)
			ld.reporter.setState(client.SinkLoading)
		}
		err = b.Backfill(ctx, p.Columns, func() error {
			_, err := commit(ctx, w, p)
			ld.reporter.setState(client.SinkLoading)
			return err
		})
	}
	next := ld.withPrefixes(ld.reloadAfterDrop(p, ld.inherit(p, p.adopt(ld.schema, fills, resend))))
	if rc, ok := w.(Reconciler); ok {
		reloads = rc.Reloads()
	}
	if next.Reloads = reloads; !ld.needs.SharedSchema {
		next.Sweeps = endSweeps(p, next)
	}
	next.Retired = slices.Concat(p.Retired, p.retiring(ld.dropping(p)...))
	if err == nil && slices.ContainsFunc(next.Loads, func(l Load) bool { return l.Again }) && len(next.Loads) > len(p.Loads) {
		// A load that can never be done must not be stored, since its table has no answers until it is.
		if refusal := ld.source.checkPosition(ctx, p.Checkpoint, p.History); refusal != nil {
			return p, Fatal(refusal)
		}
	}
	// The next connection is not told of resend, so what the destination has excused for it must be stored, even if it adds no load.
	edits := !next.Equal(p.Schema) || next.Fingerprint != p.Fingerprint
	if err == nil && (edits || !maps.Equal(next.Reloads, p.Reloads) || !maps.Equal(next.Since, p.Since) || len(next.Loads) > len(p.Loads) || len(resend) > 0) {
		p, err = commit(ctx, w, next)
	}
	ld.adopted = ld.adopted || err == nil
	if edits && err == nil { // Another partition may have made another edit meanwhile.
		err = w.CheckSiblings(ctx)
	}
	ld.mayFollow.Store(ld.adopted)
	return p, err
}

// gatherEvidence gives p a history that covers all its keys, before a load's first row. The history so far may be that
// of a feed's start, or lack the keys of a table that has been added.
func (ld *loads) gatherEvidence(ctx context.Context, w Writer, p Progress, commit commitFunc) (Progress, error) {
	if p.LoadBegun() {
		return p, nil
	}
	history, err := ld.source.historyWithEvidence(ctx, p.Checkpoint, p.History)
	if err != nil {
		return p, Fatal(err)
	}
	changed := history != p.History
	if p.History = history; changed && ld.needs.KeyOrder { // Such a destination has rows before their commit.
		return commit(ctx, w, p)
	}
	return p, nil
}

// abandonResends gives up loads whose snapshot has been collected or has lost ranges, if their tables were complete without them, so that
// those tables answer queries again. It then ends the sink.
func (ld *loads) abandonResends(ctx context.Context, w Writer, p Progress, commit commitFunc) error {
	ledger, ok := w.(Ledger)
	needed := func(l Load) bool {
		return !l.Spare || slices.ContainsFunc(l.Tables, func(table string) bool { return !ledger.Intact(table) })
	}
	if !ok || !p.Loading || slices.ContainsFunc(p.Loads, needed) {
		return nil
	}
	refusal := ld.source.checkPosition(ctx, p.Checkpoint, p.History)
	if outlived := ld.checkResendsUnderWay(p); refusal == nil && outlived != nil {
		refusal = fmt.Errorf("%w. Start the sink without --resend, and it goes on", outlived)
	} else if !isBelowHorizon(refusal, p.Checkpoint) {
		return nil
	}
	p.Loading, p.Loads, p.LoadPlace, p.LoadedThrough = false, nil, nil, nil
	p.Abandons, ld.abandoned = true, true
	if _, err := commit(ctx, w, p); err != nil {
		ld.cfg.Log.Warn("the resend may not have been given up; start the sink again", "error", err)
		return Fatal(refusal)
	}
	return Fatal(fmt.Errorf("the resend has been given up: %w", refusal))
}
