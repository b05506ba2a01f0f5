package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A reshaping is a proposal that changes the range itself. A leader has at most
// one in flight.
type reshaping struct {
	leader *leadership
	then   func(fate) // May be nil.
}

func (p reshaping) settle(_ *Host, f fate) {
	if p.leader.reshaping = false; p.then != nil {
		p.then(f)
	}
}

// reshape follows a proposal that Raft has taken, unless it refused with err.
func (h *Host) reshape(r *replica, err error, then func(fate)) bool {
	r.leader.reshaping = h.propose(r, err, reshaping{r.leader, then})
	r.leader.shapedAt = r.leader.proposed
	return r.leader.reshaping
}

func (r *replica) mayReshape() bool {
	return r.serving() && !r.leader.reshaping && r.leader.transferUntil == 0
}

// command proposes c, for the range as it is now, and reports whether it could.
func (h *Host) command(r *replica, c *pb.RangeCommand, then func(fate)) bool {
	if !r.mayReshape() {
		return false
	}
	c.Expect = r.desc
	return h.reshape(r, r.raft.Propose(marshal([]byte{entryCommand}, c)), then)
}

// applyCommand reports whether the command took effect. It saves what it
// changes at once, so that a restart never applies a command twice.
func (h *Host) applyCommand(r *replica, data []byte) bool {
	var c pb.RangeCommand
	h.must(proto.Unmarshal(data, &c))
	if !r.desc.SameEpoch(c.Expect) {
		return false
	}
	free := !r.frozen && r.merge == nil
	switch c.Kind {
	case pb.RangeCommand_KIND_SPLIT:
		if free {
			h.applySplit(r, c.Split)
		}
		return free
	case pb.RangeCommand_KIND_UNSPECIFIED, pb.RangeCommand_KIND_MEMBERS:
		h.env.Fatal(fmt.Errorf("range %d has a command of kind %s in its log", r.rangeID, c.Kind))
	}
	return h.applyMergeCommand(r, &c)
}

// redescribe gives r a new descriptor with the same start, and saves it.
func (h *Host) redescribe(r *replica, desc *pb.Range) {
	if l := r.leader; l != nil && l.removingFrom != r.desc {
		l.removingFrom = nil // An earlier leader went on, so it had confirmed that removal.
	}
	r.desc = desc
	h.save(r)
	if l := r.leader; r.serving() {
		h.resolver.Watch(&l.resolved)
		l.resolved.Range, l.resolved.Frozen = desc, r.frozen
		h.resolver.SetQuorum(&l.resolved, h.quorum(r))
		h.env.Report(r.state())
	}
}

// successor returns a copy of desc at its next conf_version.
func successor(desc *pb.Range) *pb.Range {
	next := proto.CloneOf(desc)
	next.ConfVersion++
	return next
}

// changeMembers proposes that the range become next, which differs in one replica.
func (h *Host) changeMembers(r *replica, next *pb.Range, kind raftpb.ConfChangeType, id uint64, then func(fate)) bool {
	change := &raftpb.ConfChangeV2{
		Changes: []*raftpb.ConfChangeSingle{{Type: &kind, NodeId: &id}},
		Context: marshal(nil, &pb.RangeCommand{Kind: pb.RangeCommand_KIND_MEMBERS, Expect: r.desc, Other: next}),
	}
	return r.mayReshape() && h.reshape(r, r.raft.ProposeConfChange(change), then)
}

func (h *Host) applyMembers(r *replica, data []byte) bool {
	var change raftpb.ConfChangeV2
	var c pb.RangeCommand
	h.must(proto.Unmarshal(data, &change))
	h.must(proto.Unmarshal(change.Context, &c))
	if !r.desc.SameEpoch(c.Expect) || r.frozen || r.merge != nil {
		return false
	}
	r.raft.ApplyConfChange(&change)
	h.meet(c.Other)
	if r.leader != nil && len(c.Other.Voters) < len(r.desc.Voters) {
		r.leader.removingFrom = r.desc
	}
	h.redescribe(r, c.Other)
	if learner := change.Changes[0]; r.leader != nil && learner.GetType() == raftpb.ConfChangeAddLearnerNode {
		h.poke(r, learner.GetNodeId())
	}
	return true
}

// confirmRemoval follows a removal with one more entry. Until a quorum knows that
// the removal is committed, an election may need the old replica's vote, so nobody
// who could destroy that replica may hear of it. The entry carries that knowledge.
func (h *Host) confirmRemoval(r *replica, then func()) {
	l := r.leader
	confirmed := func(fate) {
		if l.removingFrom = nil; r.leader == l {
			h.env.Report(r.state())
		}
		then()
	}
	if !h.reshape(r, r.raft.Propose(nil), confirmed) {
		h.replicating.add(r) // It is handing over. A tick will try again.
		then()
	}
}
