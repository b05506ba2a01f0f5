package replica

import (
	"fmt"

	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A recovered range begins on one disk, and can commit nothing until it has been copied to a second. That takes as long as its data
// needs, so its leader does not make the feed wait. It serves from its election on, and refuses every write until its first entry is committed.
//
// A leader usually waits for that entry to learn what earlier terms have committed. This one is elected with an empty log, so they have committed
// nothing. Nor can they have proposed a write, since no leader of a recovered range does that before it has committed an entry.
//
// It is confirmed like any leader, by its voters' support. They are still empty, and an empty replica gives that only when it is asked.

var errFirstCopy = fmt.Errorf("%w: the range has been recovered, and takes writes once it has been copied to a second store", ErrOverloaded)

// serveBeforeCopy follows the election of a replica that a recovery has made in this process.
func (ro *roles) serveBeforeCopy(r *replica) {
	if r.salvaged && r.log.Last() == firstIndex+1 {
		r.leader.uncopied = true
		ro.takeOver(r)
		ro.askForSupport(r)
	}
}

// refuseUncopied answers a request that would write. A refusal of locks comes at once, so that its writer frees those in other ranges.
func (sch *scheduler) refuseUncopied(req *Request, e *txn.Effects) {
	if e.Locks() {
		sch.refuseLocks(req, txn.BeginAgain(errFirstCopy))
	} else {
		req.Done(nil, errFirstCopy)
	}
}

// askForSupport must be repeated within emptyLife, for as long as the range is uncopied.
func (ro *roles) askForSupport(r *replica) {
	for _, id := range r.desc.Voters {
		ro.peers.Send(&peers.Message{Kind: peers.KindUncopied, Range: r.rangeID, To: id, From: r.id, Term: r.leader.term})
	}
}

// supportUncopied answers that request, and keeps an empty replica in memory.
func (in *inbox) supportUncopied(r *replica, m *peers.Message) {
	if r.desc != nil || in.peers.Local(m.From) {
		return
	}
	r.campaignAt = in.clock.Now + emptyLife
	if in.rejoiner.mayReceive(r, m) && m.Term == r.term && r.grantedTo == 0 {
		in.peers.Activate(m.From)
		in.replicas.awaitingCopy.add(r)
		in.roles.grantTo(r, pb.StoreOf(m.From))
	}
}

// eachSupporter is [registry.each] with the empty replicas that support an uncopied leader.
func (reg *registry) eachSupporter(visit func(*replica)) {
	reg.each(visit)
	for _, r := range reg.awaitingCopy.members {
		if !r.gone && r.desc == nil {
			visit(r)
		}
	}
}
