package replica

import (
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rangefeed/rangefeed/internal/store/peers"
)

// Raft probes a follower with all the entries that it has not acknowledged. If those are only waiting in a slow follower's
// queue, the copies lengthen that queue, and so draw more probes. So an entry goes a second time only once the first is
// known to have been of no use: because frames were lost, or because the follower has refused what comes after it.

// leaveOutSent takes from an append the entries that the follower has been sent. It may leave none, and still draws an answer.
func (f *follower) leaveOutSent(m *raftpb.Message) {
	n := uint64(len(m.Entries))
	if n == 0 {
		return
	}
	end := m.GetIndex() + n
	if sent := min(f.sent-min(f.sent, m.GetIndex()), n); sent > 0 {
		last := m.Entries[sent-1]
		m.Index, m.LogTerm, m.Entries, f.assumed = last.Index, last.Term, m.Entries[sent:], last.GetIndex()
	}
	f.sent = max(f.sent, end)
}

// forgetSent lets every entry go again.
func (f *follower) forgetSent() { f.sent, f.assumed, f.probedIn = 0, 0, 0 }

// refused comes before Raft's own handling of a refused append. Many were sent before the first refusal came, so only
// those count that Raft will act on, and that of an append which it does not know in its shortened form.
func (rep *replication) refused(r *replica, m *peers.Message) {
	if r.leader == nil || m.Term != r.leader.term {
		return
	}
	f, p := r.leader.follower(m.From), r.progress(m.From)
	switch {
	case p.State == tracker.StateReplicate && m.Index > p.Match, p.State == tracker.StateProbe && m.Index == p.Next-1:
		f.forgetSent()
	case p.State == tracker.StateProbe && p.Match < m.Index && m.Index <= f.assumed:
		f.forgetSent()
		rep.probeFollower(r, m.From)
	}
}
