package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// countLanes is how many spans each store is given at once as a leader.
const countLanes = 4

// countReplicas returns, for each of the backup's spans, the sum of what the leaders hold above from and at or
// below until, and whether some follower holds anything else. Followers that are away or far behind are not asked.
func (r *restore) countReplicas(ctx context.Context, what string, from, until timestamp.TS) (sums []pb.ArchiveSum, differ []bool, _ error) {
	r.meter.Begin(what, r.plan.Manifest.Sum.GetRawBytes())
	var mu sync.Mutex
	sums, differ = make([]pb.ArchiveSum, len(r.plan.Spans)), make([]bool, len(r.plan.Spans))
	return sums, differ, r.spread(ctx, job{countLanes, func(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget, p piece) ([]byte, error) {
		request := func(target *pb.StreamTarget, leader *pb.LeaderPoint) *pb.CountRequest {
			return &pb.CountRequest{Target: target, Start: p.span.Start, End: p.span.End, From: uint64(from), Until: uint64(until), Leader: leader}
		}
		resp, err := store.Count(ctx, request(target, nil))
		if err != nil {
			return nil, err
		}
		var differs atomic.Bool
		if err := r.callFollowers(ctx, resp.Leader, func(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget) error {
			other, err := store.Count(ctx, request(target, resp.Leader))
			if !other.GetSum().Matches(resp.Sum) {
				differs.Store(true)
			}
			return err
		}); err != nil {
			return nil, err
		}
		if rows := r.plan.Spans[p.item]; bytes.Equal(p.span.End, rows.End) {
			r.meter.Add(rows.Sum.GetRawBytes())
		}
		mu.Lock()
		defer mu.Unlock()
		sums[p.item].Add(resp.Sum)
		differ[p.item] = differ[p.item] || differs.Load()
		return p.span.End, nil
	}}, r.pieces())
}

// count is countReplicas for what has gone through Raft, and so must be the same on all replicas.
func (r *restore) count(ctx context.Context, what string, from, until timestamp.TS) ([]pb.ArchiveSum, error) {
	sums, differ, err := r.countReplicas(ctx, what, from, until)
	if i := slices.Index(differ, true); err == nil && i >= 0 {
		err = fmt.Errorf("the replicas of %s hold different changes: %s", r.plan.Spans[i].Span(), mismatchAdvice)
	}
	return sums, err
}

// countRows returns the spans in which some replica does not hold exactly the backup's rows.
func (r *restore) countRows(ctx context.Context, what string) ([]piece, error) {
	sums, differ, err := r.countReplicas(ctx, what, 0, r.base())
	return slices.DeleteFunc(r.pieces(), func(p piece) bool { return !differ[p.item] && sums[p.item].Matches(r.plan.Spans[p.item].Sum) }), err
}
