package rejoin

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// possibleMembers returns the latest that are known to be committed and, until r has rejoined, the later ones that may be.
// If such a move had ended, a majority of its voters would have applied it. So their answers settle that, however
// long their logs are. To wait for those logs would be to wait for a learner, which never campaigns.
//
// A move that a later term's commit has passed over will never be committed. Its learner may have been destroyed since, and could not vouch.
// Nor does a move count that only lost stores have reported, if it has no quorum without the lost. No wait could settle that one, so r
// goes on as if they had been lost before they could answer. A move that still has a quorum counts, since its voters may hold later commits.
func (t *Tracker) possibleMembers(r Replica) []*pb.Range {
	latest, appliedTerm := r.latestMembers(), max(r.State.appliedTerm, r.AppliedTerm)
	possible := []*pb.Range{latest}
	add := func(proposed *pb.Range, lastTerm uint64) {
		if !r.State.Rejoined && proposed.GetConfVersion() > latest.GetConfVersion() && lastTerm >= appliedTerm {
			possible = append(possible, proposed)
		}
	}
	add(r.ProposedJoint, r.Log.End().Term)
	remains := func(id uint64) bool { return !t.Lost(pb.StoreOf(id)) }
	for _, l := range r.State.logs {
		if remains(l.peer) || l.proposedJoint != nil && l.proposedJoint.HasQuorum(remains) {
			add(l.proposedJoint, l.lastTerm)
		}
	}
	return possible
}

// recoveryPeers returns the voters on other stores among all of r's possible members.
func (t *Tracker) recoveryPeers(r Replica) (ids []uint64) {
	for _, members := range t.possibleMembers(r) {
		for _, id := range members.GetVoters() {
			if !t.peers.Local(id) && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// vouches reports whether a recovery peer can have no entry beyond end that r has helped to commit.
// Either it has said so, or its disk is lost, or its store had never had the range.
func (t *Tracker) vouches(r Replica, peer uint64, end logstore.Position) bool {
	l, p := r.State.logOf(peer), t.peers.Of(peer)
	return l != nil && !end.Before(l.end) || t.Lost(p.Store) || t.store(p.Store).neverHad(r.Range)
}

// coversEveryQuorum reports whether r and the voters that do not vouch for it make no majority, old or new.
//
// The range may have left several stores since r's disk was copied, and theirs may be old or lost as well. So among voters that
// have replaced r, one that vouches may itself be an old disk, and counts in r's place. And the lost ones, with those that do not
// vouch, must make no majority either: only a majority is sure to know of a later move. See [pb.Range.Retired] for the ids.
func (t *Tracker) coversEveryQuorum(r Replica, vouches func(peer uint64) bool) bool {
	for _, members := range t.possibleMembers(r) {
		for _, voters := range [][]uint64{members.OldVoters(), members.NewVoters()} {
			var old, silent, lost int
			for _, id := range voters {
				if t.peers.Local(id) || id > r.ID {
					old = 1
				}
				switch {
				case t.peers.Local(id):
				case t.Lost(pb.StoreOf(id)):
					lost++
				case !vouches(id) && !t.excused(r, id, voters, vouches):
					silent++
				}
			}
			if minority := len(voters) / 2; silent > 0 && silent+old > minority || silent+lost > minority {
				return false
			}
		}
	}
	return r.latestMembers() != nil
}
