package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// countLanes is how many spans each store is given at once as a leader.
	countLanes = 4
	// followers is how many a whole range has.
	followers = 2
)

// A period selects the versions above from and at or below until. Those at or below rowsUntil are rows, and the others are changes.
type period struct {
	from, rowsUntil, until timestamp.TS
	// everyReplica must count. Rows do not go through Raft, so nothing else proves that a replica has them.
	everyReplica bool
}

// A tally is what a range's leader holds of some keys.
type tally struct {
	rows, changes *pb.ArchiveSum
	// rowsDiffer says that some follower holds other rows.
	rowsDiffer bool
}

// countPieces calls add, one call at a time, for some parts that tile the pieces. Replicas that are away or far behind are left out, unless every one must count.
// Changes have gone through Raft, so it fails if they differ among replicas.
func (c *Cluster) countPieces(ctx context.Context, pieces []piece, of period, add func(piece, tally)) error {
	var mu sync.Mutex
	return c.spread(ctx, job{countLanes, func(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget, p piece) ([]byte, error) {
		request := func(target *pb.StreamTarget, leader *pb.LeaderPoint) *pb.CountRequest {
			return &pb.CountRequest{
				Target: target, Start: p.span.Start, End: p.span.End, From: uint64(of.from), RowsUntil: uint64(of.rowsUntil), Until: uint64(of.until), Leader: leader,
			}
		}
		resp, err := store.Count(ctx, request(target, nil))
		if err != nil {
			return nil, err
		}
		if of.everyReplica && len(resp.Leader.GetFollowers()) < followers {
			return nil, fmt.Errorf("a replica of %s is away or behind, and must count its rows: start its store, or add one to replace it", p.span)
		}
		var rowsDiffer atomic.Bool
		if err := c.callFollowers(ctx, resp.Leader, func(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget) error {
			switch other, err := store.Count(ctx, request(target, resp.Leader)); {
			case err != nil:
				return err
			case !other.Changes.Matches(resp.Changes):
				return status.Errorf(codes.Aborted, "it holds other changes of %s than its leader: %s", p.span, mismatchAdvice)
			case !other.Rows.Matches(resp.Rows):
				rowsDiffer.Store(true)
			}
			return nil
		}); err != nil {
			return nil, err
		}
		mu.Lock()
		defer mu.Unlock()
		add(p, tally{resp.Rows, resp.Changes, rowsDiffer.Load()})
		return p.span.End, nil
	}}, pieces)
}

// count returns the spans in which some replica does not hold exactly the backup's rows, and the sum of the later changes of the period.
func (r *restore) count(ctx context.Context, what string, of period) (wrong []piece, changes *pb.ArchiveSum, err error) {
	r.meter.Begin(what, r.plan.Manifest.Sum.GetRawBytes())
	rows, differ, changes := make([]pb.ArchiveSum, len(r.plan.Spans)), make([]bool, len(r.plan.Spans)), &pb.ArchiveSum{}
	err = r.countPieces(ctx, r.pieces(), of, func(p piece, t tally) {
		if file := r.plan.Spans[p.item]; bytes.Equal(p.span.End, file.End) {
			r.meter.Add(file.Sum.GetRawBytes())
		}
		rows[p.item].Add(t.rows)
		changes.Add(t.changes)
		differ[p.item] = differ[p.item] || t.rowsDiffer
	})
	return slices.DeleteFunc(r.pieces(), func(p piece) bool { return !differ[p.item] && rows[p.item].Matches(r.plan.Spans[p.item].Sum) }), changes, err
}

// checkRows is count, and fails unless the rows are right.
func (r *restore) checkRows(ctx context.Context, until timestamp.TS) (changes *pb.ArchiveSum, _ error) {
	wrong, changes, err := r.count(ctx, "counting the rows again", period{rowsUntil: r.base(), until: until, everyReplica: true})
	if err == nil && len(wrong) > 0 {
		err = fmt.Errorf("the stores do not hold the backup's rows in %d spans, of which the first is %s: %s", len(wrong), wrong[0].span, mismatchAdvice)
	}
	return changes, err
}
