package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/peers"
)

// followAtRandom gives a follower appends and heartbeats, some with gaps, overlaps, other terms or other
// senders. It returns what the follower knew and said after each turn, and how many turns it took without Raft.
func followAtRandom(t *testing.T, seed uint64, alwaysAskRaft bool) (history []string, steadyTurns int) {
	c, random := newRig(t, 3), rand.New(rand.NewPCG(seed, 0))
	for _, l := range c.links {
		l.held = true
	}
	leader, n := c.nodes[1], c.nodes[2]
	r := n.replica("")
	first := r.log.Last()
	for i := range 300 {
		leader.submit(c.client().prewrite(fmt.Sprint(i)))
		c.settle()
	}
	writes := leader.replica("").log.After(first)
	rarely := func() bool { return random.IntN(12) == 0 }
	from, term, end := r.lead, r.term, r.log.End()
	rival := func() uint64 { return r.desc.Voters[0] + r.desc.Voters[2] - from }
	for range 30 {
		known := r.commit
		for range 1 + random.IntN(3) {
			if random.IntN(100) == 0 {
				from, term = rival(), term+1
			}
			m := &peers.Message{Range: r.rangeID, To: r.id, From: from, Term: term, RaftType: raftpb.MsgApp, Index: end.Index, LogTerm: end.Term, Shared: known}
			switch {
			case rarely():
				m.Term--
			case rarely():
				m.From = rival()
			case rarely():
				m.LogTerm--
			case rarely():
				m.Index += 2*random.Uint64N(2) - 1
			}
			m.Commit = m.Index - 2 + random.Uint64N(6)
			for i := range random.Uint64N(3) {
				e := &raftpb.Entry{Term: new(m.Term), Index: new(m.Index + 1 + i)}
				if !rarely() && e.GetIndex() > first {
					e.Data = writes[e.GetIndex()-first-1].Data
				}
				m.Entries, end.Index, end.Term = append(m.Entries, e), e.GetIndex(), m.Term
			}
			n.host.inbox.receive(m)
		}
		for _, heartbeat := range []bool{true, false} {
			if alwaysAskRaft {
				r.raft()
			}
			c.settle()
			if end = r.log.End(); heartbeat {
				n.host.inbox.receive(&peers.Message{Range: r.rangeID, To: r.id, From: from, Term: term, RaftType: raftpb.MsgHeartbeat, Commit: end.Index - random.Uint64N(4)})
			}
		}
		if r.group.node == nil {
			steadyTurns++
		}
		history = append(history, fmt.Sprint(r.term, r.lead, r.commit, r.applied, r.log.Base, end, r.table.Size(), c.link(2, 1).frames, c.link(2, 3).frames))
		c.link(2, 1).frames, c.link(2, 3).frames = nil, nil
	}
	return history, steadyTurns
}

func TestASteadyFollowerDoesJustWhatRaftWould(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		got, steadyTurns := followAtRandom(t, seed, false)
		want, none := followAtRandom(t, seed, true)
		if steadyTurns == 0 || none != 0 {
			t.Fatalf("seed %d: the follower went without Raft for %d turns, and the one that must not for %d", seed, steadyTurns, none)
		}
		for i := range want {
			if got[i] != want[i] {
				t.Fatalf("seed %d, turn %d:\n got %s\nwant %s", seed, i, got[i], want[i])
			}
		}
	}
}

func TestAFollowerKeepsItsLeaderAndVoteWhenRaftStartsAgain(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	r := c.nodes[2].replica("")
	before := r.raft().BasicStatus()
	c.put("a")
	c.put("b")
	if r.group.node != nil {
		t.Fatal("plain writes went through the follower's Raft")
	}
	after := r.raft().BasicStatus()
	if after.Lead != before.Lead || after.GetTerm() != before.GetTerm() || after.GetVote() != before.GetVote() || after.GetCommit() != r.commit || after.Applied != r.applied {
		t.Fatalf("Raft had %v, and has %v at commit %d", before, after, r.commit)
	}
}

func TestTheWritesOfOneTurnReachAFollowerInOneMessage(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.link(1, 2).held = true
	for i := range 5 {
		c.nodes[1].submit(c.client().prewrite(fmt.Sprint(i)))
	}
	c.turn()
	frame, err := peers.DecodeFrame(c.link(1, 2).frames[0])
	c.must(err)
	appends := slices.DeleteFunc(frame.Messages, func(m peers.Message) bool { return m.RaftType != raftpb.MsgApp })
	if len(appends) != 1 || len(appends[0].Entries) != 5 {
		t.Fatalf("five writes were sent as %+v", appends)
	}
}
