package replica

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A reshaping is a proposal that changes the range itself. A leader has at most
// one in flight.
type reshaping struct {
	leader *leadership
	then   func(fate) // May be nil.
}

func (p *reshaping) finish(f fate) {
	if p.leader.reshaping = false; p.then != nil {
		p.then(f)
	}
}

// reshape follows a proposal that Raft has taken, unless it refused with err.
func (h *Host) reshape(r *replica, err error, then func(fate)) bool {
	r.leader.reshaping = h.propose(r, err, proposal{admin: &reshaping{r.leader, then}})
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
	r.desc = desc
	h.save(r)
	if l := r.leader; r.serving() {
		h.resolver.Watch(&l.resolved)
		l.resolved.Range, l.resolved.Frozen = desc, r.frozen
		h.resolver.SetQuorum(&l.resolved, h.quorum(r))
		h.report(r)
	}
}

// successor returns a copy of desc at its next conf_version.
func successor(desc *pb.Range) *pb.Range {
	next := proto.CloneOf(desc)
	next.ConfVersion++
	return next
}
