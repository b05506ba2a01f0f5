package client

import (
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// An evidenceSource completes the histories of a merged feed's checkpoints. A
// history holds the sum of the feed's latest changes, and no one shard knows that.
type evidenceSource struct {
	merged  source
	conn    *connection
	tracker *timeline.Tracker

	keyOrder bool
	withheld *Checkpoint   // Those that came before counted was closed, as one.
	counted  chan struct{} // Closed once the tracker has looked back.
	countErr error
}

func (conn *connection) withEvidence(merged source, keyOrder bool) (source, error) {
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
	return &evidenceSource{merged: merged, conn: conn, tracker: tracker, keyOrder: keyOrder}, nil
}

var errUnknownHistory = &RefusedError{Message: "the capture nodes write histories in a form that this client cannot merge; run the same release on all of them"}

func (s *evidenceSource) next() (Batch, error) {
	for {
		b, err := s.merged.next()
		ended := errors.Is(err, io.EOF) && s.withheld != nil
		if err != nil && !ended {
			return b, err
		}
		if c := b.Checkpoint; c != nil {
			if s.withheld != nil {
				c.Sum = c.Plus(s.withheld.Sum)
			}
			s.withheld, b.Checkpoint = c, nil
		}
		if s.withheld == nil {
			return b, nil
		}
		// In key order, changes must not wait for the count, which may need a range that is down.
		if s.lookBack(); !s.keyOrder || ended {
			<-s.counted
		}
		select {
		case <-s.counted:
			b.Checkpoint, s.withheld = s.withheld, nil
			return b, s.complete(b.Checkpoint)
		default:
		}
		if !b.empty() {
			return b, nil
		}
	}
}

// lookBack begins to count the changes below the feed's start, unless it has done so.
func (s *evidenceSource) lookBack() {
	if s.counted != nil {
		return
	}
	s.counted = make(chan struct{})
	if s.tracker.Position().Keys != "" {
		close(s.counted)
		return
	}
	s.conn.tasks.Go(func() {
		defer close(s.counted)
		s.countErr = s.tracker.LookBack(s.count)
	})
}

func (s *evidenceSource) complete(c *Checkpoint) error {
	if s.countErr != nil {
		return s.countErr
	}
	at, err := timeline.Parse(c.History)
	if err != nil {
		return errUnknownHistory
	}
	// A relay may have cut its checkpoint below the shard's.
	at.TS, at.Settled, at.Mark = c.TS, min(at.Settled, c.TS), min(at.Mark, c.TS)
	s.tracker.Advance(at, c.Sum)
	at, err = s.tracker.Shorten(s.count)
	c.History = at.String()
	return err
}

// count adds up what the shards have in their logs, or else asks the stores, which keep it below the horizon.
func (s *evidenceSource) count(from, until Timestamp) (Sum, error) {
	nodes := s.conn.nodes()
	sums := make([]*pb.FeedSum, len(nodes))
	g, ctx := errgroup.WithContext(s.conn.ctx)
	for i, node := range nodes {
		req := &pb.FeedAuditRequest{From: uint64(from), Until: uint64(until), Keys: s.conn.keys, Shard: pb.NewFeedPartition(node.shard)}
		g.Go(func() (err error) {
			sums[i], err = callNode(ctx, s.conn.client, node.address, pb.FeedClient.Audit, req)
			return err
		})
	}
	err := g.Wait()
	if _, tooOld := errors.AsType[*ResumeTooOldError](err); tooOld {
		req := &pb.FeedAuditRequest{From: uint64(from), Until: uint64(until), Keys: s.conn.keys, Kept: true}
		sum, err := callNode(s.conn.ctx, s.conn.client, nodes[0].address, pb.FeedClient.Audit, req)
		return sum.Decode(), err
	}
	var total Sum
	for _, sum := range sums {
		total = total.Plus(sum.Decode())
	}
	return total, err
}
