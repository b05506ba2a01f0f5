package subscriber

import (
	"context"
	"time"

	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// trustLeaderFor spans several questions, since the control node that answers one may not hear that leader either.
const trustLeaderFor = 5 * time.Second

// A distantLeader is a store that, by control's word, goes on resolving a key which stands still here.
type distantLeader struct {
	key   []byte
	store uint64
	until time.Time
}

// blameLink takes keys that seem to have no quorum, and names the link instead if they have a leader that only this node does not hear.
func (c *Core) blameLink(st frontier.Status, now time.Time) frontier.Status {
	l := c.distant
	s := c.streams[l.store]
	if now.Before(l.until) && (st.Store == l.store || st.Span.Contains(l.key)) && (s == nil || now.Sub(s.heard) > quietAfter) {
		st.Store, st.Cause = l.store, pb.Cause_CAUSE_BROKEN_LINK
	}
	return st
}

// seekLeaders asks control about the keys that are furthest behind, while no leader of theirs is heard.
func (s *Subscriber) seekLeaders(ctx context.Context) {
	for s.cfg.Leader != nil && sleep.For(ctx, quietAfter/2) {
		oldest := s.Oldest(s.cfg.Span)
		if !oldest.Cause.Unled() {
			continue
		}
		// For a moment control takes a dead store for up, but then it has heard no more from it than this node.
		store, resolved, err := s.cfg.Leader(ctx, oldest.Span.Start)
		if err == nil && store != 0 && resolved.Sub(oldest.Resolved) > quietAfter {
			s.mu.Lock()
			s.core.distant = distantLeader{oldest.Span.Start, store, time.Now().Add(trustLeaderFor)}
			s.mu.Unlock()
		}
	}
}
