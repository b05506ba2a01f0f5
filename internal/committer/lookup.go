package committer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc/metadata"

	"github.com/rangefeed/rangefeed/internal/region"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	maxLookUps = 4 // At once.
	// A look-up asks for twice as many ranges as the last has brought news of, within these bounds.
	firstScanRanges, maxScanRanges = 16, 2048
	// futilePerSecond bounds the look-ups that searches make for ranges which are known. A lost rack puts thousands of routes in doubt.
	futilePerSecond = 20
	// A look-up that finds nothing keeps its turn for failurePause, and has those of the next holeMemory ask for one range.
	failurePause, holeMemory = 10 * time.Millisecond, time.Second
	maxWarmFailures          = 10
	connectGrace             = 3 * time.Second
)

var errUnreported = errors.New("no store has reported the key's range to control yet")

// AwaitRoutes returns once an attempt is worth making that was Unrouted, or with an error that names the obstacle.
func (c *Client) AwaitRoutes(ctx context.Context, mutations []*kvrpcpb.Mutation) error {
	ctx, cancel := context.WithTimeoutCause(ctx, Patience, errTooLong)
	defer cancel()
	var obstacle string
	for failures := 0; ctx.Err() == nil; {
		var r *route
		var key []byte
		var found chan struct{}
		c.await(func() {
			for len(mutations) > 0 && found == nil {
				if key, mutations = mutations[0].Key, mutations[1:]; r != nil && r.EndsAfter(key) {
					continue
				}
				if r = c.routes.find(key); !c.usable(r, key) {
					found, obstacle = r.found, cmp.Or(r.obstacle, obstacle)
				}
			}
		})
		if found == nil {
			return nil
		}
		mutations = append([]*kvrpcpb.Mutation{{Key: key}}, mutations...)
		if r.region == nil {
			if err := c.lookUp(ctx, key, r); err != nil && ctx.Err() == nil {
				obstacle, failures = err.Error(), failures+1
				sleep.For(ctx, backOff(failures, latePause))
			}
		} else {
			brief, cancel := context.WithTimeout(ctx, wantedFor/2)
			_ = c.wait(brief, found) // However that ends, it looks again.
			cancel()
		}
		if c.ctx.Err() != nil {
			return errClosed
		}
	}
	if errors.Is(context.Cause(ctx), errTooLong) {
		return withObstacle(errTooLong, obstacle)
	}
	return withObstacle(ctx.Err(), obstacle)
}

// lookUp asks control for the range of a key and for those that follow, unless another look-up has replaced the key's route by its turn.
func (c *Client) lookUp(ctx context.Context, key []byte, old *route) error {
	select {
	case c.lookUpTurns <- struct{}{}:
		defer func() { <-c.lookUpTurns }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var limit int
	c.await(func() {
		if limit = c.scanRanges; old.retired {
			limit = 0
		} else if c.now.Before(c.scanAgainAt) {
			limit = 1
		}
	})
	if limit == 0 {
		return nil
	}
	_, err := c.ask(ctx, key, limit)
	if err != nil && ctx.Err() == nil {
		c.do(func() { c.scanAgainAt = c.now.Add(holeMemory) })
		sleep.For(ctx, failurePause)
	}
	return err
}

// ask learns up to limit ranges from key on, and returns the end of the last.
func (c *Client) ask(ctx context.Context, key []byte, limit int) (end []byte, err error) {
	control := c.cfg.Control
	var encoded []byte
	if len(key) > 0 {
		encoded = codec.EncodeBytes(nil, key)
	}
	var found pdpb.ScanRegionsResponse
	if limit > 1 { // This fails if any of them is unreported.
		err = control.Invoke(ctx, "/pdpb.PD/ScanRegions", &pdpb.ScanRegionsRequest{Header: control.Header(), StartKey: encoded, Limit: int32(limit)}, &found)
	} else {
		var one pdpb.GetRegionResponse
		err = control.Invoke(metadata.AppendToOutgoingContext(ctx, pb.AtOnceHeader, pb.AtOnce), "/pdpb.PD/GetRegion", &pdpb.GetRegionRequest{Header: control.Header(), RegionKey: encoded}, &one)
		found.Regions = []*pdpb.Region{{Region: one.Region, Leader: one.Leader}}
	}
	if err != nil {
		return nil, err
	}
	c.await(func() {
		news := 0
		for _, r := range found.GetRegions() {
			if c.learn(r.GetRegion(), r.GetLeader().GetStoreId()) {
				news++
			}
			end, _ = region.Key(r.GetRegion().GetEndKey())
		}
		if c.scanRanges = min(max(2*news, firstScanRanges), maxScanRanges); 2*news > len(found.GetRegions()) {
			c.futile.ReserveN(c.now, -1) // After a restart of the cluster all routes need this.
		}
		if c.routes.find(key).region == nil {
			err = errUnreported
		}
	})
	return end, err
}

// learn adds a range to the table, and reports whether that was news.
func (c *Client) learn(meta *metapb.Region, leader uint64) bool {
	start, startErr := region.Key(meta.GetStartKey())
	end, endErr := region.Key(meta.GetEndKey())
	r := &route{Span: span.Span{Start: start, End: end}, region: meta}
	if startErr != nil || endErr != nil || r.Empty() || len(meta.GetPeers()) == 0 {
		return false
	}
	r.peer = cmp.Or(peerOn(meta, leader), meta.GetPeers()[0])
	retired := c.routes.insert(r)
	for _, old := range retired {
		c.trust(old)
	}
	return len(retired) > 0
}

// Warm loads all routes, and connects to the stores that lead them. It waits only briefly for stores that may be down.
func (c *Client) Warm(ctx context.Context) error {
	var from []byte
	for failures := 0; ; {
		end, err := c.ask(ctx, from, maxScanRanges)
		if err == nil && len(end) == 0 {
			break
		} else if err == nil {
			from = end
		} else if failures++; failures == maxWarmFailures { // Control is busy when many writers start at once.
			return err
		}
	}
	c.await(func() {
		for _, r := range c.routes.cache.Overlapping(span.Span{}) {
			if r.Target.region != nil {
				c.linkTo(r.Target.peer.GetStoreId()).usable()
			}
		}
	})
	grace, cancel := context.WithTimeout(ctx, connectGrace)
	defer cancel()
	for dialling := true; dialling && sleep.For(grace, 5*time.Millisecond); {
		c.await(func() {
			dialling = false
			for _, l := range c.links {
				dialling = dialling || l.dialling
			}
		})
	}
	return ctx.Err()
}
