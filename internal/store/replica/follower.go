package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
)

// Nearly all that a follower hears is steady: its own leader adds entries to the very end of its log, or says how far
// they are committed. Raft has nothing to decide about that, so the driver does what Raft would ask for without asking.
// Any other message, and any entry that is not a write, goes to Raft. See journal/raft-path.md.

// steadyCommit reports whether all that has arrived for r is steady, and returns the commit index that follows from it.
func (r *replica) steadyCommit() (commit uint64, steady bool) {
	g := &r.group
	if g.idleUnder == 0 || len(g.arrived) == 0 {
		return 0, false
	}
	commit, end := r.commit, r.log.End()
	for _, m := range g.arrived {
		switch {
		case m.From != g.idleUnder || m.Term != r.term:
			return 0, false
		case m.RaftType == raftpb.MsgApp && m.LogEnd() == end:
			if n := len(m.Entries); n > 0 {
				end = logstore.Position{Term: m.Entries[n-1].GetTerm(), Index: m.Entries[n-1].GetIndex()}
			}
		case m.RaftType != raftpb.MsgHeartbeat || m.Commit > end.Index:
			return 0, false
		}
		commit = max(commit, min(m.Commit, end.Index))
	}
	return commit, true
}

// followSteadily handles what has arrived for r, if that is steady. It reports whether Raft is left with nothing to do.
func (d *driver) followSteadily(r *replica) bool {
	commit, steady := r.steadyCommit()
	if !steady {
		return false
	}
	if commit > r.commit {
		r.commit, r.group.node = commit, nil
		d.roles.followRole(r, r.lead)
	}
	entries := d.entries
	for _, m := range r.group.arrived {
		if m.RaftType == raftpb.MsgApp {
			entries, r.group.node = append(entries, m.Entries...), nil
			d.storage.hold(heldMessage{r: r, ack: ack{to: m.From, term: m.Term, index: m.Index + uint64(len(m.Entries))}})
		}
	}
	r.group.forgetArrived()
	d.append(r, entries)
	clear(entries)
	d.entries = entries[:0]

	for _, e := range r.log.After(r.applied)[:r.commit-r.applied] {
		if !isWrite(e) {
			return false
		}
		d.applier.apply(r, e)
		d.storage.unsaved.add(r)
	}
	d.deliverResults()
	return true
}

func isWrite(e *raftpb.Entry) bool {
	return e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 && e.Data[0] == entryEffects
}

// An ack tells the leader of a term that a follower's disk has its log up to index.
type ack struct{ to, term, index uint64 }

func (a ack) from(r *replica) peers.Message {
	return peers.Message{Range: r.rangeID, To: a.to, From: r.id, Term: a.term, RaftType: raftpb.MsgAppResp, Index: a.index, Shared: r.shared}
}
