package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// probeAgainAfter is the wait for a follower that refused or ignored a probe.
	probeAgainAfter = 200 * time.Millisecond
	// resendAfter is only a safety net: a lost frame is noticed by its number.
	resendAfter = 2 * time.Second
	// maxLagEntries is how far behind a follower may be and count as caught up.
	maxLagEntries = 256
)

// A follower is what a leader keeps about another replica, besides Raft's own.
type follower struct {
	id uint64
	// notice is an append without entries that has not been sent. The next
	// entries usually come within a tick, and carry the commit index anyway.
	notice *raftpb.Message
	// match has not moved since stalledAt, unless that is zero.
	match     uint64
	stalledAt time.Duration
}

func (l *leadership) follower(id uint64) *follower {
	for i := range l.followers {
		if l.followers[i].id == id {
			return &l.followers[i]
		}
	}
	l.followers = append(l.followers, follower{id: id})
	return &l.followers[len(l.followers)-1]
}

func (r *replica) progress(id uint64) (found tracker.Progress) {
	r.raft.WithProgress(func(other uint64, _ raft.ProgressType, p tracker.Progress) {
		if other == id {
			found = p
		}
	})
	return found
}

func (h *Host) caughtUp(r *replica, id uint64) bool {
	p := r.progress(id)
	return id == r.id || !h.quiet(id) && p.State == tracker.StateReplicate && p.Match+maxLagEntries >= r.log.last()
}

func (h *Host) sendAppend(r *replica, m *raftpb.Message) {
	if r.leader != nil {
		f := r.leader.follower(m.GetTo())
		if f.notice = nil; len(m.Entries) == 0 && r.progress(f.id).State == tracker.StateReplicate {
			f.notice = m
			return
		}
	}
	h.deliver(r, m)
}

func (h *Host) sendNotices(r *replica) {
	if r.leader == nil {
		return
	}
	for i := range r.leader.followers {
		if f := &r.leader.followers[i]; f.notice != nil {
			m := fromRaft(r, f.notice)
			m.kind, f.notice = kindNotice, nil
			h.send(&m)
		}
	}
}

// poke makes Raft find out afresh what a follower lacks. It stands in for
// heartbeats, which an idle range does not send.
func (h *Host) poke(r *replica, id uint64) {
	r.raft.ReportUnreachable(id)
	h.stepRaft(r, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, To: &r.id, Term: new(r.leader.term)})
}

// tendFollowers is a leader's tick. It reports whether it needs another.
func (h *Host) tendFollowers(r *replica) (again bool) {
	l := r.leader
	if h.drain(r); l == nil || l != r.leader {
		return false
	}
	if l.transferUntil != 0 && h.now >= l.transferUntil {
		r.raft.TransferLeader(r.id) // Gives up.
		l.transferUntil = 0
	}
	var stalled []uint64
	shared := uint64(math.MaxUint64)
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == r.id {
			return
		}
		shared = min(shared, p.Match)
		f := l.follower(id)
		// A peer that comes back is poked then, and a snapshot's end is reported.
		if !h.alive(id) || p.State == tracker.StateSnapshot || p.State == tracker.StateReplicate && p.Match == r.log.last() {
			f.stalledAt = 0
			return
		}
		again = true
		patience := resendAfter
		if p.State == tracker.StateProbe {
			patience = probeAgainAfter
		}
		if f.stalledAt == 0 || p.Match != f.match {
			f.match, f.stalledAt = p.Match, h.now
		} else if h.now-f.stalledAt >= patience {
			f.stalledAt, stalled = 0, append(stalled, id)
		}
	})
	r.shared = max(r.shared, min(shared, r.applied))
	h.logBytes -= r.log.forget(min(r.shared, r.applied))
	h.sendNotices(r)
	for _, id := range stalled {
		h.poke(r, id)
	}
	return again || l.transferUntil != 0
}

// shortenLogs gives up on the followers that are furthest behind, until the
// logs are well within their limit.
func (h *Host) shortenLogs() {
	h.drainAll()
	var long []*replica
	h.each(func(r *replica) {
		if r.log.base < r.applied {
			long = append(long, r)
		}
	})
	slices.SortStableFunc(long, func(a, b *replica) int { return cmp.Compare(b.log.bytes, a.log.bytes) })
	for _, r := range long {
		if h.logBytes > h.limits.LogBytes*3/4 {
			h.logBytes -= r.log.forget(r.applied)
		}
	}
}
