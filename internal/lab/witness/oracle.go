package witness

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// stamp asks for a timestamp as every transaction does.
func (w *Witness) stamp(ctx context.Context, _ *rand.Rand) {
	call := w.Now()
	if ts, err := w.timestamp(ctx); err == nil {
		w.recordStamp(call, ts)
	}
}

// pester asks one control node alone. A client that fails over would soon leave
// a deposed oracle; this one has a request waiting when it wakes.
func (w *Witness) pester(node pdpb.PDClient) func(context.Context, *rand.Rand) {
	header := &pdpb.RequestHeader{ClusterId: w.db.GetClusterID()}
	return func(ctx context.Context, _ *rand.Rand) {
		call := w.Now()
		stream, err := node.Tso(ctx)
		if err != nil || stream.Send(&pdpb.TsoRequest{Header: header, Count: 1}) != nil {
			return
		}
		if reply, err := stream.Recv(); err == nil && reply.GetHeader().GetError() == nil {
			w.recordStamp(call, history.TS(reply.GetTimestamp().GetPhysical()<<logicalBits+reply.GetTimestamp().GetLogical()))
		}
	}
}

func (w *Witness) recordStamp(call time.Duration, ts history.TS) {
	stamp := history.Stamp{Interval: w.Since(call), TS: ts}
	w.Update(func(h *history.History) { h.Stamps = append(h.Stamps, stamp) })
}

const logicalBits = 18

// ticks converts a duration to a distance between timestamps.
func ticks(d time.Duration) history.TS { return history.TS(d.Milliseconds()) << logicalBits }
