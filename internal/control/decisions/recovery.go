package decisions

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// An inquest usually takes a round trip and two syncs. For briefInquest, questions about earlier transactions wait for it,
	// and hold up those behind them. After that the stores are told to ask again.
	briefInquest = 500 * time.Millisecond
	// After longInquest, the operator is told which nodes are missing. That takes two faults: the oracle was lost
	// within moments of another node's start, or while that lagged and the third was wiped.
	longInquest = 5 * time.Second
)

// recover ends each earlier segment as soon as its end is certain, however long that takes. Capture may have delivered any durable batch.
func (w *Writer) recover(ctx context.Context) error {
	for began := time.Now(); ctx.Err() == nil; {
		q, unheard, heard := w.inquest()
		r, long := w.record(), time.Since(began) > longInquest
		f := q.Findings(r)
		// A node that the operator has given up comes back empty. If that was a second lost disk, a stamp that capture has delivered
		// may be missing. In a new timeline its parts ask each other too, and consumers' positions are checked.
		if timelines := timeline.Chain(r.Timelines); (f.Lost || long && f.Unvouched) && timelines.First() <= w.epoch.Floor {
			w.keeper.cfg.Log.Warn("beginning a new timeline, because too few control nodes are certain to have the whole log of decisions")
			if err := w.epoch.EndTimeline(ctx, timelines.Current()); err != nil {
				return err
			}
		}
		if err := w.end(ctx, f.Ends); err != nil {
			return err
		}
		if !f.Open {
			close(w.recovered)
			return w.recordAwaited(ctx, nil)
		}
		if long {
			if err := w.recordAwaited(ctx, unheard); err != nil {
				return err
			}
		}
		select {
		case <-heard:
		case <-time.After(lookInterval): // The segment may have become settled.
		case <-ctx.Done():
		}
	}
	return nil
}

// inquest returns what the nodes have said so far, the addresses of the others, and a channel that closes when there may be more.
func (w *Writer) inquest() (q Inquest, unheard []string, heard <-chan struct{}) {
	w.mu.Lock()
	witnesses, heard := slices.Clone(w.witnesses), w.heard.wait()
	w.mu.Unlock()
	q = Inquest{Epoch: w.epoch.Number, Nodes: len(witnesses), Heads: w.keeper.snapshot().Heads()} // After the witnesses, whose entries it then has.
	for node, from := range witnesses {
		if from != 0 {
			q.Witnesses = append(q.Witnesses, from)
		} else if node < len(witnesses)-1 {
			unheard = append(unheard, cmp.Or(w.keeper.cfg.Members.PeerAddress(node), "its new address"))
		}
	}
	return q, unheard, heard
}

// end records the ends of some segments, once most nodes have synced them.
func (w *Writer) end(ctx context.Context, ends Heads) error {
	onMost := func(nodes []Heads) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(ends)), func(segment uint64) bool { return Synced(nodes, segment) < ends[segment] })
	}
	if len(ends) == 0 {
		return nil
	}
	if !w.awaitSynced(ctx, onMost) {
		return ctx.Err()
	}
	return w.update(ctx, func(r *pb.OracleRecord) { End(r, ends) })
}

// recordAwaited records the nodes that the inquest waits for, so that any node's status can name them.
func (w *Writer) recordAwaited(ctx context.Context, nodes []string) error {
	if slices.Equal(Awaited(w.record()), nodes) {
		return nil
	}
	if len(nodes) > 0 {
		w.keeper.cfg.Log.Warn("some commits of an earlier oracle may be in doubt until these control nodes answer: start them, on empty directories if theirs are lost", "nodes", nodes)
	}
	return w.update(ctx, func(r *pb.OracleRecord) { r.LogAwaits, r.LogAwaitsIn = nodes, r.Epoch })
}

func (w *Writer) update(ctx context.Context, edit func(*pb.OracleRecord)) error {
	return w.keeper.cfg.Record.Update(ctx, func(r *pb.OracleRecord) error {
		if r.Epoch != w.epoch.Number {
			return ErrDeposed
		}
		edit(r)
		return nil
	})
}

// hasRecovered reports whether the inquest is over. It waits for that only until the inquest is so old.
func (w *Writer) hasRecovered(ctx context.Context, patience time.Duration) bool {
	ctx, cancel := context.WithDeadline(ctx, w.began.Add(patience))
	defer cancel()
	await(ctx, w.recovered)
	return isClosed(w.recovered)
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
