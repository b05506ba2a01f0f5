package publisher

import (
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/recent"
)

// Recall serves new subscriptions from the store's memory of recent changes, those
// furthest behind first, and leaves the ones that it cannot serve for a scan.
//
// Call it once in each turn. It stops after about Limits.StepBytes of work, and
// then reports that it should soon be called again.
func (c *Core) Recall() (more bool) {
	for work, idle := 0, 0; idle < len(c.sessions); {
		if work >= c.limits.StepBytes {
			return true
		}
		c.recallTurn = (c.recallTurn + 1) % len(c.sessions)
		s := c.sessions[c.recallTurn]
		if s.fresh.Len() == 0 || !s.hasRoom(recalled) {
			idle++
			continue
		}
		sub, _ := s.fresh.DeleteMin()
		work, idle = work+sub.recall(), 0
	}
	return false
}

// recall sends all that sub has missed and makes it live, or else sends nothing.
// No commit can come in between, so there is no hand-over to get right. It
// returns the work that it has done.
func (sub *subscription) recall() (bytes int) {
	s, c := sub.session, sub.session.core
	changes, bytes, complete := c.source.Recent(sub.r.id, recent.Query{
		Span: sub.r.span.Intersect(s.span), From: sub.from, MaxBytes: c.limits.RecallBytes,
	})
	if !complete {
		sub.needsScan = true
		sub.queue().ReplaceOrInsert(sub)
		return bytes + eventBytes
	}
	var b change.Block
	for _, r := range changes {
		if s.partition.Contains(r.Key()) {
			b = b.AppendRecord(r)
		}
		if len(b) >= c.limits.FrameBytes {
			s.outbox.caughtUp(b, recalled)
			b = nil
		}
	}
	s.outbox.caughtUp(b, recalled)
	c.counts.Recalled++
	sub.goLive()
	return bytes + eventBytes
}
