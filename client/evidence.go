package client

import (
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// An evidenceSource completes the histories of a merged feed's checkpoints. A
// history holds the sum of the feed's latest changes, and no one shard knows that.
type evidenceSource struct {
	merged  source
	conn    *connection
	nodes   []captureNode
	tracker *timeline.Tracker
}

func (conn *connection) withEvidence(merged source, nodes []captureNode) (source, error) {
	if conn.history == "" {
		return merged, nil // The nodes are too old to know of histories.
	}
	start, err := timeline.Parse(conn.history)
	if err != nil {
		return nil, errUnknownHistory
	}
	keys, err := conn.keys.Set()
	if err != nil {
		return nil, err
	}
	tracker := timeline.Track(start, timeline.KeysOf(keys, conn.keys.GetPartition().Decode()))
	return &evidenceSource{merged, conn, nodes, tracker}, nil
}

var errUnknownHistory = &RefusedError{Message: "the capture nodes write histories in a form that this client cannot merge; run the same release on all of them"}

func (s *evidenceSource) next() (Batch, error) {
	b, err := s.merged.next()
	if err != nil || b.Checkpoint == nil {
		return b, err
	}
	at, err := timeline.Parse(b.Checkpoint.History)
	if err != nil {
		return Batch{}, errUnknownHistory
	}
	if err := s.tracker.LookBack(s.count); err != nil {
		return Batch{}, err
	}
	b.Checkpoint.History = s.tracker.Advance(at, b.Checkpoint.Sum).String()
	return b, nil
}

// count adds up what the shards have in their logs.
func (s *evidenceSource) count(from, until Timestamp) (Sum, error) {
	sums := make([]*pb.FeedSum, len(s.nodes))
	g, ctx := errgroup.WithContext(s.conn.ctx)
	for i, node := range s.nodes {
		req := &pb.FeedAuditRequest{From: uint64(from), Until: uint64(until), Keys: s.conn.keys, Shard: pb.NewFeedPartition(node.shard)}
		g.Go(func() (err error) {
			sums[i], err = callNode(ctx, s.conn.client, node.address, pb.FeedClient.Audit, req)
			return err
		})
	}
	err := g.Wait()
	if old, ok := errors.AsType[*ResumeTooOldError](err); ok {
		return Sum{}, &timestamp.TooOldError{TS: from, Horizon: old.Horizon}
	}
	var total Sum
	for _, sum := range sums {
		total = total.Plus(sum.Decode())
	}
	return total, err
}
