package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
)

// Of an entry's three acknowledgements, only the second commits it. A steady leader keeps the other two until it
// visits Raft for another reason, or until its next tick. Raft alone still decides what is committed, so a mistake
// here would cost only time. See journal/peak.md.

// maxSteadyLogBytes is a log too short to fill Raft's window of appends.
const maxSteadyLogBytes = maxAppendsInFlight * logstore.EntryOverheadBytes

// leadsSteadily reports whether r has only a few small writes under way, and has sent them all to every follower.
// An acknowledgement can then do nothing but commit.
func (r *replica) leadsSteadily() bool {
	return r.group.steady && r.step == nil && uint64(r.log.Bytes) < min(maxSteadyLogBytes, r.group.limits.AppendBytes)
}

// matches says how far the three voters of a steady leader's range have acknowledged its log.
type matches [3]match

type match struct {
	replica, index uint64
	untold         bool // Raft has yet to hear of it.
}

// keepAck notes that a replica has the log up to index, and reports whether Raft need not be told now.
func (r *replica) keepAck(from, term, index uint64) bool {
	g := &r.group
	if !g.steady || term != r.term {
		return false
	}
	var own *match
	seconded := false
	for i := range g.matches {
		if m := &g.matches[i]; m.replica == from {
			own = m
		} else if m.index > r.commit {
			seconded = true
		}
	}
	if own == nil || index <= own.index {
		return false
	}
	mayCommit := seconded && index > r.commit
	// An earlier one that is still untold can be forgotten, since this one says more.
	own.index, own.untold = index, !mayCommit && len(g.arrived) == 0 && r.leadsSteadily()
	return own.untold
}

var ackType = raftpb.MsgAppResp.Enum()

// tellAcks gives Raft the acknowledgements that were kept.
func (r *replica) tellAcks() {
	g := &r.group
	for i := range g.matches {
		if m := &g.matches[i]; m.untold {
			m.untold = false
			g.scratch.message = raftpb.Message{Type: ackType, From: &m.replica, To: &r.id, Term: &r.term, Index: &m.index}
			_ = g.node.Step(&g.scratch.message) // See [registry.stepRaft].
		}
	}
}
