package replica

import "go.etcd.io/raft/v3/raftpb"

// A fate is what became of a proposal.
type fate int

const (
	took    fate = iota
	void         // It never will take effect.
	unknown      // Its place in the log was skipped.
)

type proposer interface{ settle(*Host, fate) }

type proposal struct {
	index, term uint64
	proposer    proposer
}

// propose follows an entry that Raft has just taken, unless it refused with err.
func (h *Host) propose(r *replica, err error, p proposer) bool {
	if err != nil {
		return false
	}
	r.leader.proposed++
	r.proposals = append(r.proposals, proposal{r.leader.proposed, r.leader.term, p})
	h.counts.Proposals++
	h.dirty.add(r)
	return true
}

// settleProposals tells those whose fate an applied entry decides. One of an
// earlier term can no longer be committed, wherever it stood.
func (h *Host) settleProposals(r *replica, e *raftpb.Entry, tookEffect bool) {
	for len(r.proposals) > 0 && (r.proposals[0].index <= e.GetIndex() || r.proposals[0].term < e.GetTerm()) {
		p := r.proposals[0]
		r.proposals[0] = proposal{}
		if r.proposals = r.proposals[1:]; len(r.proposals) == 0 {
			r.proposals = nil
		}
		if tookEffect && p.index == e.GetIndex() && p.term == e.GetTerm() {
			p.proposer.settle(h, took)
		} else {
			p.proposer.settle(h, void)
		}
	}
}

func (h *Host) dropProposals(r *replica, f fate) {
	dropped := r.proposals
	r.proposals = nil
	for _, p := range dropped {
		p.proposer.settle(h, f)
	}
}
