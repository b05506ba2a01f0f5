package sink

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/client"
)

// A recovery of ranges can take commits that a destination has had already. Once the sink has accepted that loss,
// the store's rows are no longer known to be the destination's, however much later it looks at them.
// See journal/outliving-a-loss-of-ranges.md.

// A RangeLoss records where a sink met the last loss of ranges.
type RangeLoss struct {
	Until      client.Timestamp `json:"until"`      // The loss's.
	Checkpoint client.Timestamp `json:"checkpoint"` // The store may lack any change that the destination was given up to here.
	// Corrected is the checkpoint by which the sink had reached the corrections of what it had discarded. It stays
	// behind if an earlier loss has had them made again.
	Corrected client.Timestamp `json:"corrected"`
}

// withPassedLoss records a loss that lies between p's start and its checkpoint. An earlier release went on across it, and stored no word of that.
func (p Progress) withPassedLoss(until client.Timestamp) Progress {
	if until <= p.Start || until > p.Checkpoint || p.LostRanges != nil && p.LostRanges.Until >= until {
		return p
	}
	p.LostRanges, p.Letters = &RangeLoss{Until: until, Checkpoint: until, Corrected: p.Checkpoint}, withFoldsStranded(p.Letters)
	p.Outlived = slices.DeleteFunc(slices.Sorted(maps.Keys(p.Since)), func(table string) bool { return !p.hasRows(table) || p.Since[table] >= until })
	return p
}

// doubtUnrecorded is for a progress that an earlier release has written. If the cluster may have forgotten a loss since the
// sink began, nobody can know whether that release went on across one. So the sink takes it that it did.
func (r *runner) doubtUnrecorded(ctx context.Context, p Progress) (Progress, error) {
	if p.KnowsLosses {
		return p, nil
	}
	unknown, err := r.source.RecoveriesUnknown(ctx)
	if err != nil {
		return p, Fatal(err)
	}
	if p.KnowsLosses = unknown != nil; p.KnowsLosses {
		known := p.LostRanges
		if p = p.withPassedLoss(min(*unknown, p.Checkpoint)); p.LostRanges != known {
			r.cfg.Log.Warn("an earlier release began this destination, and the cluster no longer knows whether it has lost ranges since; the sink goes on as after such a loss")
		}
	}
	return p, nil
}

// noteLostRanges records in p that the sink has gone on across such a loss, or is about to.
func (r *runner) noteLostRanges(ctx context.Context, w Writer, p Progress) (Progress, error) {
	recovered, err := r.source.Recovered(ctx)
	if err != nil {
		return p, Fatal(err)
	}
	if p, err = r.doubtUnrecorded(ctx, p.withPassedLoss(recovered)); err != nil {
		return p, err
	}
	losses, err := r.source.AcceptedLosses(ctx, p.Checkpoint, p.Checkpoint+1, r.cfg.Keys)
	if err != nil && !isBelowHorizon(err, p.Checkpoint) { // The feed will say so.
		return p, Fatal(err)
	}
	met := RangeLoss{Checkpoint: p.Checkpoint, Corrected: p.Checkpoint}
	for _, l := range losses {
		if l.From == 0 { // Only a loss of ranges has no beginning.
			met.Until = max(met.Until, l.Until)
			if p.LoadPlace != nil && !p.Resending() {
				if p.LoadPlace = p.LoadPlace.across(l, r.bearsRepeats(w)); p.LoadPlace != p.LoadPlace.across(l, true) {
					r.cfg.Log.Warn("the feed will refuse this load, since after a loss of ranges it could bring some rows again; if the endpoint replaces rows by their keys, start the sink once with --repeat-rows")
				}
			}
		}
	}
	if met.Until == 0 || p.LostRanges != nil && p.LostRanges.Until >= met.Until {
		return p, nil
	}
	if p.LostRanges != nil && p.CorrectedBy != 0 {
		met.Corrected = p.LostRanges.Corrected
	}
	p.LostRanges, p.Letters = &met, withFoldsStranded(p.Letters)
	p.Outlived = slices.DeleteFunc(slices.Sorted(maps.Keys(p.Since)), func(table string) bool { return !p.hasRows(table) })
	return r.discards.checkCorrectionsKept(ctx, w, p)
}

// lostRanges is in Progress.Requires while there are Outlived tables. A build that ignored them could send them again.
const lostRanges = "lost ranges"

// cannotResend reports whether the destination would take a table's rows in the store for those that it last had, though they may not be.
func (j *job) cannotResend(p Progress, table string) bool {
	return (j.needs.EveryVersion || j.needs.Appends) && slices.Contains(p.Outlived, table)
}

// withoutSwept leaves out the rows of a load's Swept tables.
func (j *job) withoutSwept(w Writer, l Load, rows []client.Change) []client.Change {
	return slices.DeleteFunc(rows, func(row client.Change) bool {
		t := j.needs.Tables.Lookup(row.Key)
		swept := slices.Contains(l.Swept, t.Name) && t.Owns(row.Key)
		if appender, ok := w.(Appender); ok && swept {
			appender.CountRow(row)
		}
		return swept
	})
}

// checkResendsUnderWay is checkResendable for the loads that were stored before the loss.
func (ld *loads) checkResendsUnderWay(p Progress) error {
	for _, l := range p.Loads {
		for _, table := range l.Tables {
			if l.Again && l.sends(table) && ld.cannotResend(p, table) {
				return fmt.Errorf("the table %s was being sent again when the cluster lost some ranges, and the store's rows may now differ from those that the destination has recorded", table)
			}
		}
	}
	return nil
}

// checkResendable refuses to send such a table again to a ledger or a log, which take each row for the one that they last had.
// Other destinations only put the store's row in the place of theirs.
func (ld *loads) checkResendable(p Progress, fills bool) error {
	if !ld.needs.EveryVersion && !ld.needs.Appends {
		return nil
	}
	if err := ld.checkResendsUnderWay(p); err != nil {
		return Fatal(fmt.Errorf("%w. No row has been changed since. Restore the destination from a backup from before the resend, or start a sink with a new --name and destination", err))
	}
	resends := func(p Progress, table string) (n int) {
		for _, l := range p.Loads {
			if l.Again && slices.Contains(l.Tables, table) {
				n++
			}
		}
		return n
	}
	for _, table := range p.Outlived {
		if resends(p.adopt(ld.schema, fills, ld.resends()), table) > resends(p, table) {
			return Fatal(fmt.Errorf("the table %s cannot be sent again, because this sink has accepted a loss of ranges, or an earlier release may have: the store's rows may differ from "+
				"those that the destination has recorded. No row has been changed. Start the sink without --resend and with its earlier tables file, and it goes on. "+
				"`rangefeed sink reload NAME %[1]s` then gives it the store's rows, after which it can be sent again", table))
		}
	}
	return nil
}
