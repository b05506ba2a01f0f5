package serve

import (
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// evidenceFromCursor counts changes of the node's own shard, which costs the stores
// nothing if the log has them.
func (s *Server) evidenceFromCursor(ctx context.Context, r *request, from, until timestamp.TS) (change.Sum, error) {
	sum, _, err := s.sumWhile(ctx, r, from, until, func() bool { return true })
	if _, tooOld := errors.AsType[*timestamp.TooOldError](err); tooOld {
		return s.evidenceFromStores(ctx, r, from, until)
	}
	return sum, err
}

// sumWhile counts from a cursor. It stops short if it has to wait and patient says no.
func (s *Server) sumWhile(ctx context.Context, r *request, from, until timestamp.TS, patient func() bool) (sum change.Sum, reached timestamp.TS, _ error) {
	c := s.cfg.Cursors.Open(cursor.Request{From: from, Until: until, Keys: r.Keys, Partition: r.Partition, Confirmed: r.Confirmed})
	defer c.Close()
	for reached = from; ; {
		// A cursor of a timeline that has ended would wait for ever.
		pulse, cancel := context.WithTimeout(ctx, s.cfg.Heartbeat/pulsesPerHeartbeat)
		b, err := c.Next(pulse)
		idle := ctx.Err() == nil && errors.Is(err, context.DeadlineExceeded)
		cancel()
		if _, ended := s.viewFor(r); ended != nil {
			return change.Sum{}, from, ended
		}
		switch {
		case errors.Is(err, io.EOF), idle && !patient():
			return sum, reached, nil
		case err != nil && !idle:
			return change.Sum{}, from, err
		case b.Checkpoint != 0:
			sum, reached = sum.Plus(b.Sum), b.Checkpoint
		}
	}
}

// auditShard counts the node's own changes in one of the caller's slots. It gives
// that up for as long as the keys' checkpoint is stuck.
func (s *Server) auditShard(ctx context.Context, r *request) (total change.Sum, _ error) {
	r.Confirmed = true // An audit checks the feed, so it must not rest on the join.
	var seen timestamp.TS
	var seenAt time.Time
	advancing := func() bool {
		if now := s.checkpoint(r.Keys); now != seen {
			seen, seenAt = now, time.Now()
		}
		return time.Since(seenAt) < s.cfg.Heartbeat
	}
	for from := r.From; ; {
		release, err := s.scans.acquire(ctx, callerOf(ctx, r.remote, r.consumer), false)
		if err != nil {
			return change.Sum{}, err
		}
		sum, reached, err := s.sumWhile(ctx, r, from, r.Until, advancing)
		release()
		if err != nil {
			return change.Sum{}, err
		}
		if total, from = total.Plus(sum), reached; from == r.Until {
			return total, s.confirm(ctx, r, time.Time{})
		}
		for !advancing() {
			if !sleep.For(ctx, s.cfg.Heartbeat/pulsesPerHeartbeat) {
				return change.Sum{}, ctx.Err()
			}
		}
	}
}

// peerLead is how far ahead another node must be to show that it reaches a store which this one does not.
const peerLead = 2 * time.Second

// leftBehind returns a check that fails while this node's checkpoint of r's keys is stuck, and another's
// is well ahead. A range that is stuck for all nodes is no reason to send the caller elsewhere.
func (s *Server) leftBehind(r *request) func(context.Context) error {
	last, keys := s.checkpoint(r.Keys), r.clientKeys()
	question := &pb.FeedDescribeRequest{Keys: &pb.FeedKeys{Start: keys.Start, End: keys.End, Prefixes: keys.Prefixes}}
	return func(ctx context.Context) error {
		if own := s.checkpoint(r.Keys); own != last {
			last = own
			return nil
		}
		view, _ := s.cfg.Control.View()
		ctx, cancel := context.WithTimeout(ctx, peerLead)
		defer cancel()
		g, ctx := errgroup.WithContext(ctx)
		for _, address := range s.peersIn(view) {
			g.Go(func() error {
				var peer *pb.FeedNode
				if conn, err := s.peers.Get(address); err == nil {
					peer, _ = pb.NewFeedClient(conn).Describe(ctx, question) // One that does not answer is not ahead.
				}
				if peer.GetClusterId() == view.ClusterID && peer.GetTimeline() == view.Timelines.Current() && timestamp.TS(peer.GetCheckpoint()) > last.Add(peerLead) {
					return httpapi.Unavailable("this capture node is cut off from a store, and %s is not; try another capture node", address)
				}
				return nil
			})
		}
		return g.Wait()
	}
}

// evidenceFromStores counts below the horizon too, which may have been forced up to the present.
func (s *Server) evidenceFromStores(ctx context.Context, r *request, from, until timestamp.TS) (change.Sum, error) {
	keys := r.keys()
	keys.Kept = true
	return s.sumFromStores(ctx, r, keys, from, until)
}

func (s *Server) sumFromStores(ctx context.Context, r *request, keys backfill.Keys, from, until timestamp.TS) (sum change.Sum, err error) {
	err = s.scans.during(ctx, callerOf(ctx, r.remote, r.consumer), false, func(ctx context.Context) (err error) {
		sum, err = s.cfg.History.Sum(ctx, keys, from, until)
		return err
	})
	return sum, err
}

// A lookingBack is a cursor that yields no checkpoint until its feed has counted the changes
// below its start. That may take the stores, and so any time. In commit order it reads nothing
// meanwhile, and so holds no batch. In key order the changes go on.
type lookingBack struct {
	cursor.Cursor
	byKey    bool
	withheld cursor.Batch // The checkpoints so far, as one.

	stop    context.CancelFunc
	counted chan struct{} // Closed once err is set. Until then, the tracker is the count's.
	err     error
}

func (f *feed) afterLookingBack(ctx context.Context, c cursor.Cursor) cursor.Cursor {
	ctx, stop := context.WithCancel(ctx)
	l := &lookingBack{Cursor: c, byKey: f.req.Order == cursor.ByKey, stop: stop, counted: make(chan struct{})}
	go func() {
		defer close(l.counted)
		l.err = f.lookBack(ctx, f.evidenceFromCursor)
	}()
	return l
}

func (l *lookingBack) Next(ctx context.Context) (cursor.Batch, error) {
	for l.byKey && !l.done() {
		b, err := l.Cursor.Next(ctx)
		if errors.Is(err, io.EOF) {
			break
		}
		if b.Checkpoint != 0 {
			l.withheld = cursor.Batch{Checkpoint: b.Checkpoint, Sum: l.withheld.Sum.Plus(b.Sum)}
		}
		if err != nil || len(b.Changes) > 0 {
			return cursor.Batch{Changes: b.Changes}, err
		}
	}
	if !l.done() {
		select {
		case <-l.counted:
		case <-ctx.Done():
			return cursor.Batch{}, ctx.Err()
		}
	}
	if b := l.withheld; l.err != nil || b.Checkpoint != 0 {
		l.withheld = cursor.Batch{}
		return b, l.err
	}
	return l.Cursor.Next(ctx)
}

func (l *lookingBack) done() bool {
	select {
	case <-l.counted:
		return true
	default:
		return false
	}
}

func (l *lookingBack) Close() {
	l.stop()
	<-l.counted
	l.Cursor.Close()
}
