// Package pb is the wire format between Rangefeed's roles, and to its clients.
package pb

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/span"
)

// ReplicaID names the replica that a range gained on store at confVersion. A
// store that loses a range and gains it again thus has a higher id.
func ReplicaID(confVersion, store uint64) uint64 { return confVersion<<32 | store }

// StoreOf returns the store that holds a replica.
func StoreOf(replica uint64) uint64 { return replica & (1<<32 - 1) }

// Span returns the range's keys.
func (r *Range) Span() span.Span { return span.Span{Start: r.GetStart(), End: r.GetEnd()} }

// Span returns the laggard's keys.
func (l *Laggard) Span() span.Span { return span.Span{Start: l.GetStart(), End: l.GetEnd()} }

// Replicas returns the voters, then the learners.
func (r *Range) Replicas() []uint64 { return slices.Concat(r.GetVoters(), r.GetLearners()) }

// ReplicaOn returns the range's replica on store, or 0 if it has none.
func (r *Range) ReplicaOn(store uint64) uint64 {
	for _, ids := range [][]uint64{r.GetVoters(), r.GetLearners()} {
		for _, id := range ids {
			if StoreOf(id) == store {
				return id
			}
		}
	}
	return 0
}

// SameEpoch reports whether r and o describe one range at the same moment.
func (r *Range) SameEpoch(o *Range) bool {
	return r.GetId() == o.GetId() && r.GetVersion() == o.GetVersion() && r.GetConfVersion() == o.GetConfVersion()
}

// Joint reports whether the range is in joint consensus.
func (r *Range) Joint() bool { return len(r.GetOutgoing()) > 0 }

// Retired reports whether a replica is a learner from before the newest voter, as one is that a move has replaced. It never
// becomes a voter. So a replica that has restarted can tell, by their ids alone, which voters may have replaced it.
func (r *Range) Retired(replica uint64) bool {
	return slices.Contains(r.Learners, replica) && slices.ContainsFunc(r.Voters, func(voter uint64) bool { return voter > replica })
}

// OldVoters returns the voters from before joint consensus began, if it has.
func (r *Range) OldVoters() []uint64 { return without(r.GetVoters(), r.GetIncoming()) }

// NewVoters returns the voters that remain once any joint consensus has ended.
func (r *Range) NewVoters() []uint64 { return without(r.GetVoters(), r.GetOutgoing()) }

// HasQuorum reports whether the replicas that pass a test can elect a leader and commit.
// In joint consensus that takes a majority of both the old and the new voters.
func (r *Range) HasQuorum(test func(replica uint64) bool) bool {
	return isMajority(r.OldVoters(), test) && (!r.Joint() || isMajority(r.NewVoters(), test))
}

func isMajority(voters []uint64, test func(uint64) bool) bool {
	passed := 0
	for _, id := range voters {
		if test(id) {
			passed++
		}
	}
	return passed > len(voters)/2
}

// without returns ids itself if there is nothing to leave out.
func without(ids, unwanted []uint64) []uint64 {
	if len(unwanted) == 0 {
		return ids
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return slices.Contains(unwanted, id) })
}

// AfterStep returns the range as a step that changes its replicas would leave it. It
// returns nil for any other step, and for one that does not fit the range.
func (r *Range) AfterStep(step *StepRequest) *Range {
	next := proto.CloneOf(r)
	next.ConfVersion++
	switch s := step.GetStep().(type) {
	case *StepRequest_AddLearner:
		if r.Joint() || s.AddLearner == 0 || s.AddLearner != StoreOf(s.AddLearner) || r.ReplicaOn(s.AddLearner) != 0 {
			return nil
		}
		next.Learners = append(next.Learners, ReplicaID(next.ConfVersion, s.AddLearner))
	case *StepRequest_EnterJoint:
		var wanted []uint64
		for _, store := range s.EnterJoint.GetIds() {
			id := r.ReplicaOn(store)
			if id == 0 || r.Retired(id) || slices.Contains(wanted, id) {
				return nil
			}
			wanted = append(wanted, id)
		}
		next.Incoming, next.Outgoing = without(wanted, r.Voters), without(r.Voters, wanted)
		if r.Joint() || len(wanted) != len(r.Voters) || !next.Joint() {
			return nil
		}
		next.Voters, next.Learners = slices.Concat(r.Voters, next.Incoming), without(r.Learners, wanted)
	case *StepRequest_LeaveJoint:
		if !r.Joint() {
			return nil
		}
		next.Voters, next.Learners = r.NewVoters(), slices.Concat(r.Learners, r.Outgoing)
		next.Incoming, next.Outgoing = nil, nil
	case *StepRequest_RemoveLearner:
		id := r.ReplicaOn(s.RemoveLearner)
		if r.Joint() || !slices.Contains(r.Learners, id) {
			return nil
		}
		next.Learners = without(r.Learners, []uint64{id})
	default:
		return nil
	}
	return next
}

// Bounded returns a watermark with at most n laggards, those furthest behind. It is
// lowered to cover the others.
func (w *Watermark) Bounded(n int) *Watermark {
	if len(w.Laggards) <= n {
		return w
	}
	all := slices.SortedFunc(slices.Values(w.Laggards), func(a, b *Laggard) int { return cmp.Compare(a.Resolved, b.Resolved) })
	bounded := &Watermark{Ts: min(w.Ts, all[n].Resolved), Laggards: all[:n]}
	for _, l := range all[n:] {
		if l.Cause == Cause_CAUSE_NO_QUORUM {
			bounded.CoveredWithoutQuorum++
		}
	}
	return bounded
}
