package directory

import (
	"iter"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Team is the ranges that have their voters on the same stores, and were last led by the same one. There are a hundred times
// fewer teams than ranges in a large cluster. So whatever is asked of all ranges every second is asked of the teams.
type Team struct {
	Leader uint64
	Stores []uint64 // Valid until the next team.
	Ranges int
}

// A trio is a team with three voters.
type trio struct {
	Copyset
	leader uint64
}

func (d *Directory) countTeam(r *Range, sign int) {
	if c, three := r.Copyset(); three {
		add(d.trios, trio{c, r.Leader}, sign)
	} else {
		add(d.irregular, r, sign)
	}
}

// Teams yields teams that have each range once, in no order.
func (d *Directory) Teams() iter.Seq[Team] {
	return func(yield func(Team) bool) {
		var stores []uint64
		for t, ranges := range d.trios {
			if stores = append(stores[:0], t.Copyset[:]...); !yield(Team{t.leader, stores, ranges}) {
				return
			}
		}
		for r := range d.irregular {
			stores = stores[:0]
			for _, voter := range r.Voters {
				stores = append(stores, pb.StoreOf(voter))
			}
			if !yield(Team{r.Leader, stores, 1}) {
				return
			}
		}
	}
}

// UnderReplicated counts the ranges with a voter on a store that is down, and those with learners that are not [Range.Replicated].
func (d *Directory) UnderReplicated(up func(store uint64) bool) (n int) {
	for t := range d.Teams() {
		for _, store := range t.Stores {
			if !up(store) {
				n += t.Ranges
				break
			}
		}
	}
	for r := range d.withLearners {
		if r.VotersThat(up) == len(r.Voters) && !r.Replicated(up) {
			n++
		}
	}
	return n
}
