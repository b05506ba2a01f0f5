package decisions

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// witnessPatience is how long a new oracle waits for a node without which it cannot be certain of the earlier segments.
// That takes two faults: the oracle was lost within moments of another node's start, or while that lagged and the third was wiped.
const witnessPatience = 5 * time.Second

// recover ends the earlier segments.
func (w *Writer) recover(ctx context.Context) error {
	ends, certain := w.holdInquest(ctx)
	if ctx.Err() != nil {
		return nil
	}
	// A stamp that capture has delivered may be missing. In a new timeline its parts ask each other too, and consumers' positions are checked.
	if timelines := timeline.Chain(w.record().Timelines); !certain && timelines.First() <= w.epoch.Floor {
		w.keeper.cfg.Log.Warn("beginning a new timeline, because too few control nodes are certain to have the whole log of decisions")
		if err := w.epoch.EndTimeline(ctx, timelines.Current()); err != nil {
			return err
		}
	}
	if len(ends) > 0 {
		onMost := func(nodes []Heads) bool {
			return !slices.ContainsFunc(slices.Collect(maps.Keys(ends)), func(segment uint64) bool { return Synced(nodes, segment) < ends[segment] })
		}
		if !w.awaitSynced(ctx, onMost) {
			return nil
		}
		err := w.keeper.cfg.Record.Update(ctx, func(r *pb.OracleRecord) error {
			if r.Epoch != w.epoch.Number {
				return ErrDeposed
			}
			End(r, ends)
			return nil
		})
		if err != nil {
			return err
		}
	}
	close(w.recovered)
	return nil
}

// holdInquest returns the result of Inquest.Ends once that is certain, or once most nodes have answered and no more are worth waiting for.
func (w *Writer) holdInquest(ctx context.Context) (ends Heads, certain bool) {
	patience, cancel := context.WithTimeout(ctx, witnessPatience)
	defer cancel()
	for ctx.Err() == nil {
		w.mu.Lock()
		q, heard := Inquest{Epoch: w.epoch.Number, Nodes: len(w.witnesses), Witnesses: slices.Clone(w.witnesses)}, w.heard.wait()
		w.mu.Unlock()
		q.Witnesses = slices.DeleteFunc(q.Witnesses, func(from uint64) bool { return from == 0 })
		q.Heads = w.keeper.snapshot().Heads() // After the witnesses, whose entries it then has.
		ends, certain = q.Ends(w.record())
		switch {
		case certain, len(q.Witnesses) == q.Nodes, patience.Err() != nil && 2*len(q.Witnesses) > q.Nodes:
			return ends, certain
		case patience.Err() == nil:
			await(patience, heard)
		default:
			await(ctx, heard)
		}
	}
	return nil, false
}
