package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rangefeed/rangefeed/internal/store/peers"
)

const (
	// probeAgainAfter is the wait for a follower that refused or ignored a probe.
	probeAgainAfter = 200 * time.Millisecond
	// resendAfter is only a safety net: a lost frame is noticed by its number.
	resendAfter = 2 * time.Second
	// heartbeatInterval paces a busy store's heartbeats for a range that is only being written.
	heartbeatInterval = 100 * time.Millisecond
	// maxLagEntries is how far behind a follower may be and count as caught up.
	maxLagEntries = 256
)

// replication is the leaders' side of keeping followers up to date. Raft is never ticked,
// so this announces commits, probes followers that stall, and truncates the logs.
type replication struct {
	*base
	peers    *peers.Set
	replicas *registry
	storage  *storage
	copies   *copies

	backlogs map[uint64]*backlog // By store.
	// busy says that too many ranges are being written for each to get a heartbeat at every tick.
	busy bool
}

// A follower is what a leader keeps about another replica, besides Raft's own.
type follower struct {
	id uint64
	// told is the commit index of the last heartbeat that it was sent.
	told uint64
	// match has not moved since stalledAt, unless that is zero.
	match     uint64
	stalledAt time.Duration
	// stuckSince is the same, except that a probe does not end it.
	stuckSince time.Duration
	// inBacklog says that it has been away, and awaits its turn. See backlog.go.
	inBacklog bool
	// sent is the last entry that it is not to be sent again, and assumed the last that an append has left out. See resend.go.
	sent, assumed uint64
	// probedIn is the first round of probes to follow the last time that Raft probed it.
	probedIn uint64
	// offerAt is when it is next offered a snapshot, if it has no room for entries. See follower_room.go.
	offerAt time.Duration
	// copying says that a snapshot is on its way to it.
	copying bool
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
	r.raft().WithProgress(func(other uint64, _ raft.ProgressType, p tracker.Progress) {
		if other == id {
			found = p
		}
	})
	return found
}

func (rep *replication) caughtUp(r *replica, id uint64) bool {
	p := r.progress(id)
	return id == r.id || !rep.peers.Quiet(id) && p.State == tracker.StateReplicate && p.Match+maxLagEntries >= r.log.Last()
}

// sendAppend drops the appends that only announce a commit: they would double
// the messages of a write. One heartbeat at a later tick does for them all, and
// draws no answer. A change to the range itself cannot wait for that.
func (rep *replication) sendAppend(r *replica, m *raftpb.Message) {
	if rep.withholdsAny(r, m.GetTo(), m.Entries) {
		rep.nameLeader(r, m.GetTo())
		return
	}
	if len(m.Entries) > 0 || r.leader == nil || r.leader.adminInFlight || !r.group.steady && r.progress(m.GetTo()).State != tracker.StateReplicate {
		if r.leader != nil && m.GetTerm() == r.leader.term {
			r.leader.follower(m.GetTo()).leaveOutSent(m)
		}
		rep.deliver(r, m)
	}
}

// nameLeader tells a follower who leads, and no more.
func (rep *replication) nameLeader(r *replica, id uint64) {
	rep.peers.Send(&peers.Message{Range: r.rangeID, To: id, From: r.id, Term: r.term, RaftType: raftpb.MsgHeartbeat})
}

// probeFollower makes Raft find out afresh what a follower lacks. It stands in for
// heartbeats, which an idle range does not send.
func (rep *replication) probeFollower(r *replica, id uint64) {
	f := r.leader.follower(id)
	f.told, f.inBacklog = 0, false
	if !rep.peers.HasEchoed(id, f.probedIn) {
		rep.replicas.replicating.add(r) // The last probe is still in its queue. A later tick sends another, if that has not done.
		return
	}
	f.probedIn = rep.peers.NextRound()
	r.reportUnreachable(id)
	rep.replicas.stepRaft(r, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, To: &r.id, Term: new(r.leader.term)})
}

// reportUnreachable has Raft stop sending entries to a follower until that answers a probe.
func (r *replica) reportUnreachable(id uint64) {
	r.raft().ReportUnreachable(id)
	r.group.steady = false
}

// heartbeatFor returns what a follower has not been told of the commit index, if anything. The caller must send it.
func (r *replica) heartbeatFor(f *follower, match uint64) (heartbeat peers.Message, due bool) {
	// An old disk could have another entry there, and we can check only those whose terms we remember.
	commit := min(r.commit, match)
	if commit <= f.told || commit < r.log.Base {
		return heartbeat, false
	}
	f.told = commit
	return peers.Message{Range: r.rangeID, To: f.id, From: r.id, Term: r.term, RaftType: raftpb.MsgHeartbeat, Commit: commit, Shared: r.shared}, true
}

// announceCommit has the followers apply what the leader is about to, at the same time. Entries that commit
// many locks are small, but slow to apply. If the news went with the next entries, those would be
// acknowledged only after all that work, and the leader and its followers would wait for each other in turn.
func (rep *replication) announceCommit(r *replica) {
	for _, id := range r.desc.Voters {
		if id == r.id {
			continue
		}
		if heartbeat, due := r.heartbeatFor(r.leader.follower(id), r.progress(id).Match); due {
			rep.peers.SendNow(&heartbeat)
		}
	}
}

// tick gives a tick to the leaders whose followers lack something.
func (rep *replication) tick() {
	rep.busy = len(rep.replicas.replicating.members) > rep.limits.PromptRanges
	rep.replicas.replicating.keep(func(r *replica) bool {
		if l := r.leader; rep.busy && l != nil && rep.clock.Now < l.heartbeatAt && r.shared >= l.lastAdminIndex && l.transferUntil == 0 {
			return true
		}
		return rep.tendFollowers(r)
	})
}

// tendFollowers is a leader's tick. It reports whether it needs another.
func (rep *replication) tendFollowers(r *replica) (again bool) {
	l := r.leader
	if l == nil {
		return false
	}
	l.heartbeatAt = rep.clock.Now + heartbeatInterval
	// News of a write can wait for a frame that goes anyway. Probes see to it that one does.
	prompt := r.shared < l.lastAdminIndex || l.transferUntil != 0
	if l.transferUntil != 0 && rep.transferFailed(l) {
		r.raft().TransferLeader(r.id) // Gives up.
		l.transferUntil = 0
	}
	var stalled []uint64
	heartbeats := make([]peers.Message, 0, 4)
	shared, keepingUp, members := uint64(math.MaxUint64), make([]match, 0, len(matches{})), 0
	r.raft().WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if members++; !p.IsLearner && (id == r.id || p.State == tracker.StateReplicate && p.Match >= r.log.Base && p.Next > r.log.Last()) {
			keepingUp = append(keepingUp, match{replica: id, index: p.Match})
		}
		if id == r.id {
			return
		}
		shared = min(shared, p.Match)
		f := l.follower(id)
		if heartbeat, due := r.heartbeatFor(f, p.Match); due {
			heartbeats = append(heartbeats, heartbeat)
		}
		if p.Match != f.match {
			f.match, f.stalledAt, f.stuckSince, f.offerAt = p.Match, 0, 0, 0
		}
		if f.stuckSince == 0 && p.Match < r.log.Last() {
			f.stuckSince = rep.clock.Now
		}
		// A peer that comes back is probed then, and a snapshot's end is reported.
		if !rep.peers.Alive(id) || f.inBacklog || p.State == tracker.StateSnapshot || p.State == tracker.StateReplicate && p.Match == r.log.Last() {
			f.stalledAt = 0
			return
		}
		again = true
		patience := resendAfter
		if p.State == tracker.StateProbe {
			patience = probeAgainAfter
		}
		if f.stalledAt == 0 {
			f.stalledAt = rep.clock.Now
		} else if rep.clock.Now-f.stalledAt >= patience {
			f.stalledAt, stalled = 0, append(stalled, id)
		}
	})
	if shared < r.log.Last() {
		rep.replicas.unshared.add(r)
	}
	r.shared = max(r.shared, min(shared, r.applied))
	rep.replicas.truncate(r, min(r.shared, r.applied))
	settled := r.shared >= l.lastAdminIndex && l.transferUntil == 0 && !r.desc.Joint() && r.merge == nil && !r.frozen
	if r.group.steady = settled && members == len(matches{}) && len(keepingUp) == members; r.group.steady {
		r.group.matches = matches(keepingUp)
	}
	for i := range heartbeats {
		heartbeats[i].Shared = r.shared
		if prompt {
			rep.peers.Send(&heartbeats[i])
		} else {
			rep.peers.Piggyback(&heartbeats[i])
		}
	}
	for _, id := range stalled {
		if rep.peers.Full(id) {
			rep.offerSnapshot(r, id)
		}
		if rep.withholds(r, id) {
			r.reportUnreachable(id)
		} else {
			rep.probeFollower(r, id)
		}
	}
	return again || l.transferUntil != 0
}

// truncateLogs gives up on followers that lag, if the logs are beyond their limits, until they are well within them. Those of
// ranges that are being copied do not count. It frees only about a quarter of Limits.LogBytes at once, since that takes the loop's time.
func (rep *replication) truncateLogs() {
	copied, copyBytes := rep.copies.ranges()
	kept := func() int { return rep.replicas.logBytes - copyBytes }
	one, all := rep.limits.LogBytes, rep.limits.LogBytes+rep.limits.SpareLogBytes
	if kept() <= one || kept() <= all && rep.replicas.longestLog <= one {
		return
	}
	rep.replicas.longestLog = 0
	// A log that has been cut before goes first. Its follower needs a snapshot anyway, so it must not crowd out those that are whole.
	var cut, whole []*replica
	rep.replicas.each(func(r *replica) {
		switch {
		case r.log.Base >= r.applied || slices.Contains(copied, r):
		case r.log.Bytes > one:
			rep.replicas.truncate(r, r.applied)
		case r.shared < r.log.Base:
			cut = append(cut, r)
		default:
			whole = append(whole, r)
		}
	})
	for _, logs := range [][]*replica{cut, whole} {
		slices.SortStableFunc(logs, func(a, b *replica) int { return cmp.Compare(b.log.Bytes, a.log.Bytes) })
		for _, r := range logs {
			if kept() > all-one/4 {
				rep.replicas.truncate(r, r.applied)
			}
		}
	}
}

func fromRaft(r *replica, m *raftpb.Message) peers.Message {
	out := peers.Message{
		Range: r.rangeID, To: m.GetTo(), From: m.GetFrom(), Term: m.GetTerm(),
		RaftType: m.GetType(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(), Hint: m.GetRejectHint(),
		Shared: r.shared, Reject: m.GetReject(), Context: m.Context, Entries: m.Entries,
	}
	if out.RaftType == raftpb.MsgPreVote || out.RaftType == raftpb.MsgPreVoteResp {
		// Raft leaves these two unused. See learnCommit.
		out.Commit = min(r.commit, r.log.Last())
		out.Hint, _ = r.log.Term(out.Commit)
	}
	return out
}

// deliver sends one of r's Raft messages, which may be to r itself.
func (rep *replication) deliver(r *replica, m *raftpb.Message) {
	if m.GetTo() == r.id {
		if m.GetType() == raftpb.MsgAppResp && r.keepAck(r.id, m.GetTerm(), m.GetIndex()) {
			return // It matters only to the next commit, which visits Raft.
		}
		rep.replicas.stepRaft(r, m)
		return
	}
	out := fromRaft(r, m)
	if out.RaftType == raftpb.MsgApp && rep.busy && r.leadsSteadily() {
		// Only heartbeats announce commits then. So a follower applies several entries in a row, and
		// finds the range, and the locks that they release, in the processor's caches. See journal/peak.md.
		out.Commit = min(out.Commit, r.shared)
	}
	if out.RaftType == raftpb.MsgApp && r.leader != nil {
		out.Hint = rep.roomHint(r, &out)
	}
	rep.peers.Send(&out)
}

// transferFailed reports whether to give a transfer up. A successor that has been slow gets longer, but not once it has fallen silent.
func (rep *replication) transferFailed(l *leadership) bool {
	now := rep.clock.Now
	return now >= l.transferUntil || now >= l.transferSince+transferTime && rep.peers.Quiet(l.successor)
}

// transfer hands over to a voter. Requests are parked meanwhile.
func (rep *replication) transfer(r *replica, to uint64) {
	r.raft().TransferLeader(to)
	r.group.steady = false
	r.leader.successor, r.leader.transferSince = to, rep.clock.Now
	r.leader.transferUntil = rep.clock.Now + transferTime + rep.peers.Of(to).LongestEcho()
	// Raft waits until every entry is acknowledged. Frames arrive in order, so sent is enough.
	if p, last := r.progress(to), r.log.Last(); r.leader.proposed == last && p.State == tracker.StateReplicate && p.Match < last && p.Next > last {
		rep.peers.Send(&peers.Message{Range: r.rangeID, To: to, From: r.id, Term: r.term, RaftType: raftpb.MsgTimeoutNow})
	}
	rep.replicas.dirty.add(r)
	rep.replicas.replicating.add(r)
}
