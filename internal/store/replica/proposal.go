package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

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

// An inFlight is a proposal that holds the range's resolved timestamp below minCommit.
type inFlight struct {
	index     uint64
	minCommit timestamp.TS
}

// addInFlight counts the entry just proposed. Proposals settle in order, so an earlier one
// with a timestamp that is no lower will never again be the lowest, and is dropped.
func (l *leadership) addInFlight(minCommit timestamp.TS) {
	n := len(l.inFlight)
	for n > 0 && l.inFlight[n-1].minCommit >= minCommit {
		n--
	}
	l.inFlight = append(l.inFlight[:n], inFlight{l.proposed, minCommit})
	l.resolved.InFlight = l.inFlight[0].minCommit
}

func (l *leadership) removeInFlight(index uint64) {
	if len(l.inFlight) == 0 || l.inFlight[0].index != index {
		return
	}
	if len(l.inFlight) == 1 {
		l.inFlight, l.resolved.InFlight = l.inFlight[:0], timestamp.Max
		return
	}
	l.inFlight = l.inFlight[1:]
	l.resolved.InFlight = l.inFlight[0].minCommit
}
