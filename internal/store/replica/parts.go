package replica

import (
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/admission"
	"github.com/rangefeed/rangefeed/internal/store/clock"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file connects the host to package parts, which keeps the state of sequenced commits.

const (
	// sharers is the owner of the latch that all blind parts hold together while their locks are in flight.
	sharers = timestamp.Max
	// maxDrainTime is how long a transfer or a merge waits for the range's parts to end.
	maxDrainTime = 300 * time.Millisecond
	// maxRecoveryTime is how long a new leader may keep a range for the sake of the parts that it has inherited.
	maxRecoveryTime = 800 * time.Millisecond
)

// OpenSession begins a session with the oracle, in place of any other.
func (h *Host) OpenSession(link sequence.Link) { h.parts.Open(link) }

// Sequenced takes the next message of a session.
func (h *Host) Sequenced(link sequence.Link, m *sequence.Down) { h.parts.Receive(link, m) }

// CloseSession says that nothing more will come of a session.
func (h *Host) CloseSession(link sequence.Link) { h.parts.Close(link) }

// SetDecisionLog takes the cluster's setting, which says which parts are logged. It may be nil.
func (h *Host) SetDecisionLog(setting *pb.DecisionLog) { h.parts.SetDecisionLog(setting) }

// concludeParts queues the commit or rollback of each part whose outcome has become known.
func (sch *scheduler) concludeParts() {
	sch.parts.TakeEndings(func(rangeID uint64, c txn.Command, done func(any, error)) {
		sch.enqueue(&Request{Command: c, Done: done, class: admission.Feed, counted: true, likelyRange: rangeID})
	})
}

// refuseLocks answers a prewrite or a part that takes no locks.
func (sch *scheduler) refuseLocks(req *Request, refusal *kvrpcpb.PrewriteResponse) {
	sch.parts.Answered(&req.Command, refusal)
	req.Done(refusal, nil)
}

// drainParts reports whether r may now lose its leader. That would leave its open
// parts in doubt, and abort most of them. So new parts wait for a moment while those end.
//
// Each new leader begins the recovery of a part afresh, so a range that kept moving would hold the checkpoint for ever.
func (r *replica) drainParts(c *clock.Clock) bool {
	l, now := r.leader, c.Now
	inherited := func(h *txn.Holder) bool {
		return h.Anchor() != nil && h.Anchor().Sealed() && h.Since() <= l.servingSince
	}
	if now < l.servingSince+maxRecoveryTime && slices.ContainsFunc(r.table.Holders(), inherited) {
		return false
	}
	open := func(h *txn.Holder) bool { return h.Anchor() != nil && !h.Anchor().Sealed() }
	locking := func(p proposal) bool { return p.request != nil && p.request.Command.Part != nil }
	if !slices.ContainsFunc(r.table.Holders(), open) && !slices.ContainsFunc(r.proposals, locking) {
		return true
	}
	if now > l.drain.until {
		l.drain = drain{since: now, fence: c.HighestFence}
	}
	l.drain.until = now + maxTick
	return now-l.drain.since >= maxDrainTime
}

// A drain keeps new parts out of a range. It still takes those that began by its fence. Their other
// parts may be open in another range that is draining, and the two ranges would wait for each other.
type drain struct {
	since, until time.Duration
	fence        timestamp.TS
}

func (d drain) keepsOut(e *txn.Effects, now time.Duration) bool {
	return e.Sequenced() && now < d.until && e.Start() > d.fence
}
