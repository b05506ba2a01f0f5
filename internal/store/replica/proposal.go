package replica

import "github.com/rangefeed/rangefeed/internal/timestamp"

// A fate is what became of a proposal.
type fate int

const (
	took    fate = iota
	void         // It never will take effect.
	unknown      // Its place in the log was skipped.
)

// A proposal is an entry that this replica has proposed, and has yet to see applied or lost.
type proposal struct {
	index, term uint64
	// One of these made it.
	request *Request
	admin   *reshaping
}

// propose follows an entry that Raft has just taken, unless it refused with err.
func (h *Host) propose(r *replica, err error, p proposal) bool {
	if err != nil {
		return false
	}
	r.leader.proposed++
	p.index, p.term = r.leader.proposed, r.leader.term
	r.proposals = append(r.proposals, p)
	h.counts.Proposals++
	h.dirty.add(r)
	return true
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
