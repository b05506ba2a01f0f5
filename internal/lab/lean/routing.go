package lean

import (
	"context"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/rangefeed/rangefeed/internal/span"
)

const (
	maxCallBytes    = 256 << 10 // A larger share of one range is cut into several calls.
	maxRedirects    = 3         // After so many, a call waits like the others.
	maxScoutPause   = 50 * time.Millisecond
	triesPerLookup  = 8
	lookupRanges    = 8
	maxLookups      = 4 // At once. A lost rack puts thousands of routes in doubt.
	loadRanges      = 2048
	maxLoadFailures = 10
)

func (c *call) bytesOf(i int) int {
	if c.txn.obstacle == nil {
		return len(c.txn.keys[i]) + len(c.txn.mutations[i].Value)
	}
	return len(c.txn.keys[i])
}

// dispatch cuts a call at the boundaries of ranges and sends or parks the pieces.
func (c *Client) dispatch(next *call) {
	for next != nil {
		piece, keys := next, next.txn.keys
		r := c.routes.find(keys[piece.from])
		to, size := piece.from+1, piece.bytesOf(piece.from)
		for ; to < piece.to && size < maxCallBytes && r.EndsAfter(keys[to]); to++ {
			size += piece.bytesOf(to)
		}
		next = nil
		if to < piece.to && piece.txn.anchors != nil { // The range has split, and a part cannot.
			piece.cancel()
			to = piece.to
		}
		// Keys cut from the primary's call wait for it, and follow as secondaries.
		if to < piece.to && piece.kind != commitPrimary {
			next = &call{txn: piece.txn, kind: piece.kind, share: share{to, piece.to}, lost: piece.lost}
			piece.txn.pending++
		}
		piece.to, piece.bytes, piece.route, piece.context, piece.scout = to, size, r, r.context, false
		if r.doubted || r.link == nil || !r.link.up() {
			c.doubt(piece)
		} else {
			c.send(r.link, piece)
		}
	}
}

func (c *Client) misrouted(call *call, e *errorpb.Error) {
	r := call.route
	for _, region := range e.GetEpochNotMatch().GetCurrentRegions() {
		c.learn(region, call.context.GetPeer().GetStoreId())
	}
	switch hint := e.GetNotLeader().GetLeader().GetStoreId(); {
	case e.GetNotLeader() == nil:
		r.stale = true
	case hint != 0 && c.linkTo(hint).up() && !c.aim(r, hint):
		r.stale = true
	}
	if call.redirects++; r.context == call.context || r.retired || call.redirects > maxRedirects {
		c.doubt(call)
		return
	}
	if call.scout {
		c.trust(r)
	}
	c.dispatch(call)
}

// doubt parks a call that its route did not serve.
func (c *Client) doubt(call *call) {
	r := call.route
	if r.retired {
		c.dispatch(call)
		return
	}
	r.parked = append(r.parked, call)
	if !r.doubted || call.scout {
		r.doubted = true
		failed := call.context
		c.after(r.pause(), func() { c.mend(r, failed) })
	}
}

// mend takes the next step in finding a doubted route's leader.
func (c *Client) mend(r *route, failed *kvrpcpb.Context) {
	if r.retired {
		return
	}
	r.tries++
	if c.lookups >= maxLookups || r.region != nil && !r.stale && r.tries%triesPerLookup != 0 {
		c.scout(r, failed)
		return
	}
	r.stale = false
	c.lookups++
	key := r.parked[0].txn.keys[r.parked[0].from]
	c.workers.Go(func() {
		_, _ = c.lookUp(c.ctx, key, lookupRanges) // Without control, the replicas that we know must do.
		c.locked(func() {
			c.lookups--
			c.scout(r, failed)
		})
	})
}

func (c *Client) scout(r *route, failed *kvrpcpb.Context) {
	if r.retired {
		return
	}
	if peers := r.region.GetPeers(); len(peers) > 0 && (r.context == failed || !r.link.up()) {
		at := slices.Index(peers, r.context.GetPeer())
		for i := range peers {
			if c.aim(r, peers[(at+1+i)%len(peers)].GetStoreId()); r.link.up() {
				break
			}
		}
	}
	if r.link == nil || !r.link.up() {
		c.after(r.pause(), func() { c.mend(r, failed) })
		return
	}
	first := r.parked[0]
	r.parked = r.parked[1:]
	first.context, first.scout, first.redirects = r.context, true, 0
	c.send(r.link, first)
}

// trust ends the doubt about a route, and sends the calls parked there.
func (c *Client) trust(r *route) {
	parked := r.parked
	r.parked, r.doubted, r.tries = nil, false, 0
	for _, call := range parked {
		c.dispatch(call)
	}
}

// aim points a route at its replica on a store, and reports whether it has one there.
func (c *Client) aim(r *route, store uint64) bool {
	i := slices.IndexFunc(r.region.GetPeers(), func(p *metapb.Peer) bool { return p.GetStoreId() == store })
	if i >= 0 && r.context.GetPeer() != r.region.GetPeers()[i] {
		r.context = &kvrpcpb.Context{RegionId: r.region.GetId(), RegionEpoch: r.region.GetRegionEpoch(), Peer: r.region.GetPeers()[i]}
		r.link = c.linkTo(store)
	}
	return i >= 0
}

// learn adds what is new about a range to the table. It returns the range's end.
func (c *Client) learn(region *metapb.Region, leader uint64) (end []byte) {
	start, okStart := rawKey(region.GetStartKey())
	end, okEnd := rawKey(region.GetEndKey())
	r := &route{Span: span.Span{Start: start, End: end}, region: region}
	if !okStart || !okEnd || r.Empty() || len(region.GetPeers()) == 0 {
		return nil
	}
	if !c.aim(r, leader) {
		c.aim(r, region.GetPeers()[0].GetStoreId())
	}
	for _, old := range c.routes.insert(r) {
		c.trust(old)
	}
	return end
}

func rawKey(encoded []byte) ([]byte, bool) {
	if len(encoded) == 0 {
		return nil, true
	}
	_, key, err := codec.DecodeBytes(encoded, nil)
	return key, err == nil
}

// lookUp learns up to limit ranges from key on, and returns the end of the last.
func (c *Client) lookUp(ctx context.Context, key []byte, limit int32) (end []byte, err error) {
	req := &pdpb.ScanRegionsRequest{Header: c.control.Header(), Limit: limit}
	if len(key) > 0 {
		req.StartKey = codec.EncodeBytes(nil, key)
	}
	var found pdpb.ScanRegionsResponse
	if err := c.control.Invoke(ctx, "/pdpb.PD/ScanRegions", req, &found); err != nil {
		return nil, err
	}
	c.locked(func() {
		for _, r := range found.GetRegions() {
			end = c.learn(r.GetRegion(), r.GetLeader().GetStoreId())
		}
	})
	return end, nil
}

func (c *Client) loadRoutes(ctx context.Context) (err error) {
	var from []byte
	for failures := 0; failures < maxLoadFailures; {
		var end []byte
		if end, err = c.lookUp(ctx, from, loadRanges); err != nil {
			failures++ // Control is busy when many generators start at once.
		} else if from = end; len(end) == 0 {
			return nil
		}
	}
	return err
}
