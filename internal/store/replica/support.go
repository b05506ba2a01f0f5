package replica

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A follower grants its support to a leader once for each term. One echo from a peer then
// confirms every range that the peer supports. Package support says why that is safe.

// receiveSupport takes what a frame from p says of its support for the leaders here.
func (ro *roles) receiveSupport(p *peers.Peer, news support.News, grants []peers.Grant) {
	ro.echoed = ro.echoed || news.Echoed
	if news.Lost {
		ro.replicas.eachSupporter(func(r *replica) {
			if ro.setSupport(r, p.Store, 0); r.grantedTo == p.Store {
				// What was lost may have said that it no longer leads, or wants us.
				p.AddGrant(r.grant(r.grantedTerm))
			}
		})
	}
	if p.Trusted() {
		for _, g := range grants {
			ro.receiveGrant(g)
		}
	}
}

// takeEchoed reports whether some leader may have been confirmed further since the last call.
func (ro *roles) takeEchoed() (echoed bool) {
	echoed, ro.echoed = ro.echoed, false
	return echoed
}

// updateGrant makes r's support follow its term. It runs before the turn's
// frames are sealed, and before any vote in a later term can leave.
func (ro *roles) updateGrant(r *replica) {
	if r.grantedTo != 0 && (r.gone || r.grantedTerm != r.term) {
		ro.peers.Get(r.grantedTo).AddGrant(r.grant(0))
		r.grantedTo = 0
	}
	if r.grantedTo == 0 && !r.gone && r.desc != nil && r.lead != 0 && r.lead != r.id {
		ro.grantTo(r, pb.StoreOf(r.lead))
	}
}

func (ro *roles) grantTo(r *replica, store uint64) {
	r.grantedTo, r.grantedTerm = store, r.term
	ro.peers.Get(store).AddGrant(r.grant(r.term))
}

func (ro *roles) receiveGrant(g peers.Grant) {
	r := ro.replicas.byID[g.Range]
	switch {
	case r != nil && r.leader != nil && r.leader.term == g.Term:
		ro.setSupport(r, pb.StoreOf(g.From), g.From)
		ro.tellIfRemoved(r, g.From)
	case g.Term != 0:
		ro.peers.Send(&peers.Message{Kind: peers.KindNotLeading, Range: g.Range, To: g.From, Term: g.Term})
	case r != nil:
		ro.setSupport(r, pb.StoreOf(g.From), 0)
	}
}

// setSupport records which replica on a store supports r's leader, if any.
func (ro *roles) setSupport(r *replica, store, supporter uint64) {
	l := r.leader
	if l == nil {
		return
	}
	l.supporters = slices.DeleteFunc(l.supporters, func(id uint64) bool { return pb.StoreOf(id) == store })
	if supporter != 0 {
		l.supporters = append(l.supporters, supporter)
	}
	if l.serving {
		ro.resolver.SetQuorum(&l.resolved, ro.quorum(r))
		ro.echoed = true // A new grant makes use of an echo that we already have.
	}
}

// quorum returns the support that r's leader has, and how much of it a round of probes needs.
func (ro *roles) quorum(r *replica) support.Quorum {
	q := support.Quorum{ro.majority(r, r.desc.OldVoters())}
	if r.desc.Joint() {
		q[1] = ro.majority(r, r.desc.NewVoters())
	}
	return q
}

func (ro *roles) majority(r *replica, voters []uint64) support.Majority {
	links, needs := make([]*support.Link, 0, support.MaxVoters), len(voters)/2+1
	for _, id := range voters {
		if id == r.id {
			needs--
		} else if slices.Contains(r.leader.supporters, id) {
			links = append(links, &ro.peers.Of(id).Link)
		}
	}
	return support.NewMajority(links, needs)
}

func (r *replica) grant(term uint64) peers.Grant {
	return peers.Grant{Range: r.rangeID, From: r.id, Term: term}
}
