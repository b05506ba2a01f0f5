package clients

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// A client that fails over soon leaves a deposed leader, and so never sees it
	// lie. Those here stay with one node for up to maxLoyalty. They ask again after
	// pesterTimeout, so that a paused node wakes to a request made after its fall.
	maxLoyalty    = 8 * time.Second
	pesterTimeout = 300 * time.Millisecond
	pesterEvery   = 100 * time.Millisecond
)

// stamp asks for a timestamp as every transaction does.
func (w *Workload) stamp(ctx context.Context, _ *rand.Rand) {
	call := w.Now()
	if ts, err := w.timestamp(ctx); err == nil {
		w.recordStamp(call, ts)
	}
}

// pesterOracle asks one control node alone for timestamps.
func (w *Workload) pesterOracle(node pdpb.PDClient) func(context.Context, *rand.Rand) {
	header := &pdpb.RequestHeader{ClusterId: w.db.GetClusterID()}
	return func(ctx context.Context, _ *rand.Rand) {
		ctx, cancel := context.WithTimeout(ctx, pesterTimeout)
		defer cancel()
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

// pesterLeader finds an account's leader, and goes on reading from that store.
func (w *Workload) pesterLeader(ctx context.Context, dice *rand.Rand) {
	key := []byte(w.keys.account(dice.IntN(accounts)))
	place, err := w.db.GetPDClient().GetRegion(ctx, key)
	if err != nil || place == nil || place.Leader.GetStoreId() == 0 {
		return
	}
	store, err := w.db.GetPDClient().GetStore(ctx, place.Leader.StoreId)
	if err != nil {
		return
	}
	conn, err := pdconn.Dial(store.GetAddress(), nil)
	if err != nil {
		return
	}
	defer conn.Close()
	target := &kvrpcpb.Context{RegionId: place.Meta.Id, RegionEpoch: place.Meta.RegionEpoch, Peer: place.Leader}
	for until := w.Now() + upTo(dice, maxLoyalty); w.Now() < until && sleep.For(ctx, pesterEvery); {
		read := history.Read{Interval: w.Since(w.Now())}
		if read.TS, err = w.timestamp(ctx); err != nil {
			return
		}
		call, cancel := context.WithTimeout(ctx, pesterTimeout)
		reply, err := tikvpb.NewTikvClient(conn).KvGet(call, &kvrpcpb.GetRequest{Context: target, Key: key, Version: uint64(read.TS)})
		cancel()
		if reply.GetRegionError() != nil {
			return
		}
		if err == nil && reply.Error == nil {
			read.Rows = []history.Write{mutation{string(key), reply.Value}.write()}
			w.recordRead(read)
		}
	}
}

func (w *Workload) recordStamp(call time.Duration, ts history.TS) {
	stamp := history.Stamp{Interval: w.Since(call), TS: ts}
	w.Update(func(h *history.History) { h.Stamps = append(h.Stamps, stamp) })
}

const logicalBits = 18

// ticks converts a duration to a distance between timestamps.
func ticks(d time.Duration) history.TS { return history.TS(d.Milliseconds()) << logicalBits }
