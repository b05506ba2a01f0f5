package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A link is broken once a store has suspected a peer for brokenAfter, while control has heard both. That is
// remembered for brokenFor, since two stores that share no range any more do not find out that it is mended.
const brokenAfter, brokenFor = 10 * time.Second, 5 * time.Minute

// A link is from one store to a peer that it listens for.
type link struct{ store, peer uint64 }

// Isolated reports whether a store that is up hears none of its peers, though several of those are up and hear others.
// Its replicas are then of no more use than if it were down. Store n is at index n-1.
func Isolated(stores []Store, s Store) bool {
	hears := func(peer *pb.PeerStats) bool { return !peer.Suspected }
	if !s.Up || slices.ContainsFunc(s.Peers, hears) {
		return false
	}
	sound := 0
	for _, peer := range s.Peers {
		if i := peer.StoreId - 1; i < uint64(len(stores)) && stores[i].Up && slices.ContainsFunc(stores[i].Peers, hears) {
			sound++
		}
	}
	return sound >= directory.Replicas-1
}

// observeLinks follows Observe's update of the stores.
func (p *Planner) observeLinks() {
	for id := range p.stores {
		for _, peer := range p.stores[id].Peers {
			l := link{uint64(id), peer.StoreId}
			switch s, known := p.silences[l]; {
			case !peer.Suspected || !p.at(l.store).Up || !p.at(l.peer).Up:
				delete(p.silences, l)
			case known:
				p.silences[l] = spell{s.first, p.now}
			default:
				p.silences[l] = spell{p.now, p.now}
			}
		}
	}
	maps.DeleteFunc(p.silences, func(_ link, s spell) bool {
		return !s.last.Equal(p.now) && (s.last.Sub(s.first) < brokenAfter || p.now.Sub(s.last) >= brokenFor)
	})
}

func (p *Planner) broken(a, b uint64) bool {
	lasted := func(s spell) bool { return s.last.Sub(s.first) >= brokenAfter }
	return lasted(p.silences[link{a, b}]) || lasted(p.silences[link{b, a}])
}

// linked reports whether no link within a copyset is broken.
func (p *Planner) linked(c directory.Copyset) bool {
	return len(p.silences) == 0 || !p.broken(c[0], c[1]) && !p.broken(c[0], c[2]) && !p.broken(c[1], c[2])
}

// canFill reports whether a store that leads r could send it to those of a copyset that lack it.
func (p *Planner) canFill(leader uint64, r *directory.Range, c directory.Copyset) bool {
	return len(p.silences) == 0 || !slices.ContainsFunc(c[:], func(id uint64) bool { return !r.VoterOn(id) && p.broken(leader, id) })
}

// mendTo returns the task that moves r to the nearest copyset whose stores are in touch.
// If there is none, a third replica behind a broken link is better than none, and may need another leader first.
func (p *Planner) mendTo(r *directory.Range, reason Reason) *Task {
	p.searches++
	to, ok := p.nearest(r, reason, func(c directory.Copyset) bool { return p.linked(c) && p.canFill(r.Leader, r, c) })
	if !ok && len(p.silences) > 0 {
		to, ok = p.nearest(r, reason, func(directory.Copyset) bool { return true })
	}
	if !ok {
		return nil
	}
	if p.canFill(r.Leader, r, to) {
		return NewTask(reason, p.goal(r, to), r)
	}
	for _, voter := range r.Voters {
		if id := pb.StoreOf(voter); p.at(id).mayLead() && !p.at(id).Damaged && p.canFill(id, r, to) {
			return NewTask(reason, Goal{Leader: id}, r)
		}
	}
	return nil
}
