package replica

import "go.etcd.io/raft/v3/raftpb"

// results are what applying entries, and losing a leadership or a replica, mean to the requests and
// operator steps that wait. The code that finds these out never answers anyone. It adds them here,
// and [driver.deliverResults] hands them on once Raft's Ready has been handled.
type results struct {
	decided []decision // In log order.
	// woken requests must be evaluated again.
	woken []*Request
	// orphans are replicas that have gone in the middle of an operator step.
	orphans []*replica
	// followerBytes were written for ranges that are led elsewhere.
	followerBytes int
}

// A decision says what became of a proposal.
type decision struct {
	proposal
	outcome outcome
}

// decide takes from r the proposals whose outcome an applied entry shows. One of an
// earlier term can no longer be committed, wherever it stood.
func (rs *results) decide(r *replica, e *raftpb.Entry, tookEffect bool) {
	for len(r.proposals) > 0 && (r.proposals[0].index <= e.GetIndex() || r.proposals[0].term < e.GetTerm()) {
		d := decision{r.proposals[0], outcomeDropped}
		r.proposals[0] = proposal{}
		if r.proposals = r.proposals[1:]; len(r.proposals) == 0 {
			r.proposals = nil
		}
		if tookEffect && d.index == e.GetIndex() && d.term == e.GetTerm() {
			d.outcome = outcomeApplied
			// This cannot wait for delivery: the next entry may move the locks, or begin a term that must forget their writer.
			if req := d.request; req != nil && req.evaluated.Effects.Locks() {
				r.table.Credit(req.evaluated.Effects, req.Command.Writer)
				if req.Command.Part != nil && r.leader == req.leader {
					req.anchor = r.table.Lift(req.evaluated.Effects)
				}
			}
		}
		rs.decided = append(rs.decided, d)
	}
}

// decideAll takes all of r's proposals.
func (rs *results) decideAll(r *replica, o outcome) {
	for _, p := range r.proposals {
		rs.decided = append(rs.decided, decision{p, o})
	}
	r.proposals = nil
}

// wake empties one of a replica's lists of waiting requests.
func (rs *results) wake(list *[]*Request) { rs.woken, *list = append(rs.woken, *list...), nil }

// reset keeps the one list that every turn needs.
func (rs *results) reset() {
	clear(rs.decided)
	*rs = results{decided: rs.decided[:0]}
}
