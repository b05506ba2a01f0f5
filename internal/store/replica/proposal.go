package replica

import (
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The proposer keeps track of the entries that leaders give to Raft, until [results.decide] knows their outcome.
type proposer struct {
	*base
	replicas *registry
}

// An outcome is what became of a proposal.
type outcome int

const (
	outcomeApplied outcome = iota
	outcomeDropped         // It never will take effect.
	outcomeUnknown         // Its place in the log was skipped.
)

// A proposal is an entry that this replica has proposed, and has yet to see applied or lost.
type proposal struct {
	index, term uint64
	// One of these made it.
	request *Request
	admin   *adminCommand
}

// proposeWrite proposes req's entry, unless the range has too much in flight. An entry that is over
// the limit by itself is taken when no other write is in flight.
func (pr *proposer) proposeWrite(r *replica, req *Request, data []byte) bool {
	l, size := r.leader, uint64(len(data))
	if l.uncommittedBytes > 0 && l.uncommittedBytes+size > pr.limits.UncommittedBytes {
		return false
	}
	l.uncommittedBytes, req.entryBytes = l.uncommittedBytes+size, size
	r.group.addToBatch(data)
	pr.follow(r, proposal{request: req})
	return true
}

// follow follows an entry that has just been proposed.
func (pr *proposer) follow(r *replica, p proposal) {
	r.leader.proposed++
	p.index, p.term = r.leader.proposed, r.leader.term
	r.proposals = append(r.proposals, p)
	pr.counts.Proposals++
	pr.replicas.dirty.add(r)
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

// An adminCommand is a proposal that changes the range itself. A leader has at most
// one in flight.
type adminCommand struct {
	leader *leadership
	then   func(outcome) // May be nil.
}

func (p *adminCommand) finish(o outcome) {
	if p.leader.adminInFlight = false; p.then != nil {
		p.then(o)
	}
}

// followAdmin follows a proposal that Raft has taken, unless it refused with err.
func (pr *proposer) followAdmin(r *replica, err error, then func(outcome)) bool {
	if r.leader.adminInFlight = err == nil; r.leader.adminInFlight {
		pr.follow(r, proposal{admin: &adminCommand{r.leader, then}})
	}
	r.leader.lastAdminIndex, r.group.steady = r.leader.proposed, false
	return r.leader.adminInFlight
}

func (r *replica) mayProposeAdmin() bool {
	return r.serving() && !r.leader.uncopied && !r.leader.adminInFlight && r.leader.transferUntil == 0
}

// proposeAdmin proposes c, for the range as it is now, and reports whether it could.
func (pr *proposer) proposeAdmin(r *replica, c *pb.RangeCommand, then func(outcome)) bool {
	if !r.mayProposeAdmin() {
		return false
	}
	c.Expect = r.desc
	return pr.followAdmin(r, r.raft().Propose(marshal([]byte{entryCommand}, c)), then)
}
