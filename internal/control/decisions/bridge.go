package decisions

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// predecessor returns the segment of the epoch just before, or nil. An epoch in between may have named a gap and logged nothing.
func (w *Writer) predecessor(r *pb.OracleRecord) *pb.LogSegment {
	if s := own(r, w.epoch.Number-1); s != nil && s.Epoch != 0 && timestamp.TS(s.Limit) == w.epoch.Floor {
		return s
	}
	return nil
}

// FindsComplete reports whether this node's copy of the predecessor's segment ends in a complete batch.
// The copy may be behind, so this is only a guess at whether Bridge will have anything to send.
func (w *Writer) FindsComplete() bool {
	r := w.record()
	run := w.keeper.snapshot().run(w.predecessor(r).GetId())
	return len(run) > 0 && run[len(run)-1].Complete && run[len(run)-1].Timeline == timeline.Chain(r.Timelines).Current()
}

// Bridge serves a capture node with the batches that lead from the last oracle's to this one's.
func (k *Keeper) Bridge(req *pb.BridgeRequest, stream pb.Decisions_BridgeServer) error {
	w := k.writer.Load()
	if w == nil || timestamp.TS(req.Until) != w.epoch.Floor {
		return nil
	}
	if !w.hasRecovered(stream.Context(), longInquest) { // Capture takes the time for a gap.
		return nil
	}
	if err := k.checkCluster(req.ClusterId); err != nil {
		return err
	}
	r := w.record()
	for _, b := range sequence.Bridge(k.snapshot().ended(w.predecessor(r)), timeline.Chain(r.Timelines).Current(), timestamp.TS(req.After), w.epoch.Floor) {
		if err := stream.Send(b.ForCapture(r.DecisionLog.GetMode() == pb.DecisionLog_MODE_ON)); err != nil {
			return err
		}
	}
	return nil
}

// ended returns what the copy has of a segment up to its recorded end, or nil if it lacks that end.
func (c *Copy) ended(s *pb.LogSegment) (batches []*sequence.Batch) {
	run := c.run(s.GetId())
	last := slices.IndexFunc(run, func(e Entry) bool { return s.Ended && e.Number == s.Last })
	for _, e := range run[:last+1] {
		batches = append(batches, e.Batch)
	}
	return batches
}
