package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/rejoin"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The remover finds the replicas that their ranges no longer want, and destroys them when that is safe.
type remover struct {
	*base
	peers     *peers.Set
	rejoin    *rejoin.Tracker
	replicas  *registry
	storage   *storage
	lifecycle *lifecycle
	driver    *driver

	doubtRound uint64 // The round of probes at the last call of doubts.
}

// A pendingRemoval keeps a removed replica whose log has a split that it does not know
// to be committed. If it is, this disk may be one of only two that hold the new
// ranges, and they have dismissed nobody. Control is asked what became of their keys.
type pendingRemoval struct {
	goneBelow uint64
	at        logstore.Position
	rangeIDs  []uint64
	keys      [][]byte // Those not yet accounted for.
}

// remove destroys r, at once unless its log has a split that is still to be applied.
func (rm *remover) remove(r *replica, goneBelow uint64) {
	if r.gone {
		return
	}
	switch at, split := rm.pendingSplit(r); {
	case split == nil:
		rm.lifecycle.destroy(r, goneBelow)
	case r.removal != nil && r.removal.at == at:
		r.removal.goneBelow = max(r.removal.goneBelow, goneBelow)
	default:
		r.removal, r.doubtAt = &pendingRemoval{goneBelow, at, split.RangeIds, split.Keys}, rm.clock.Now
	}
}

// pendingSplit returns the split that r has yet to apply, or nil. If a leader has
// one, only a successor can have committed it, and that took two other disks.
func (b *base) pendingSplit(r *replica) (logstore.Position, *pb.Split) {
	for _, e := range r.log.After(r.applied) {
		if r.leader == nil && e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 && e.Data[0] == entryCommand {
			var c pb.RangeCommand
			if b.must(proto.Unmarshal(e.Data[1:], &c)); len(c.Split.GetKeys()) > 0 {
				return logstore.Position{Term: e.GetTerm(), Index: e.GetIndex()}, c.Split
			}
		}
	}
	return logstore.Position{}, nil
}

// reviewRemoval takes a range that once existed. No two proposals share a range id,
// so a new range proves the split. Any other successor shows that its keys are safe.
func (rm *remover) reviewRemoval(r *replica, known *pb.Range) {
	stay := r.removal
	if slices.Contains(stay.rangeIDs, known.Id) {
		rm.driver.learnCommit(r, stay.at.Index, stay.at.Term)
	} else if known.Version > r.desc.Version || known.Id == r.rangeID && known.ConfVersion > r.desc.ConfVersion {
		stay.keys = slices.DeleteFunc(stay.keys, known.Span().Contains)
	}
	if rm.remove(r, stay.goneBelow); !r.gone && len(r.removal.keys) == 0 {
		rm.lifecycle.destroy(r, stay.goneBelow)
	}
}

const (
	// doubtAfter is how long a replica is out of touch before we ask whether its
	// range still wants it, and how long between askings.
	doubtAfter = 3 * time.Second
	maxDoubts  = 256
)

// findOrCreate returns the replica that a peer has named, making an empty one if need
// be. It returns nil if that replica is gone for good, or must wait for its predecessor to go.
func (rm *remover) findOrCreate(rangeID, id uint64) *replica {
	r := rm.replicas.byID[rangeID]
	if r != nil && r.id >= id {
		return r
	}
	if r != nil { // It was removed without our noticing, and has been added again.
		if rm.remove(r, id); !r.gone {
			return nil
		}
	}
	record := rm.storage.recordOf(rangeID)
	if id < max(record.GoneBelow, record.Replica) || !rm.peers.Local(id) {
		return nil
	}
	r = &replica{rangeID: rangeID, id: id, rejoin: rm.rejoin.Restore(rangeID, id)}
	if record.Replica == id {
		r.term, r.vote = record.Term, record.Vote
	}
	rm.lifecycle.start(r)
	return r
}

// doubts implements [Host.Doubts].
func (rm *remover) doubts() (keys [][]byte) {
	rm.replicas.each(func(r *replica) {
		// A leader is out of touch if it has had no support since the last call.
		leads := r.serving() && r.leader.resolved.Quorum().Confirmed(rm.peers.Probe).Round >= rm.doubtRound
		follows := r.leader == nil && r.lead != 0 && r.member()
		switch {
		case (leads || follows) && !r.frozen && r.removal == nil:
			r.doubtAt = rm.clock.Now + doubtAfter
		case rm.clock.Now < r.doubtAt || len(keys) >= maxDoubts:
		case r.removal != nil:
			// Its own key too: if the split has been applied meanwhile, the others no longer lead here.
			keys = append(keys, r.removal.keys...)
			fallthrough
		default:
			r.doubtAt, keys = rm.clock.Now+doubtAfter, append(keys, r.desc.Start)
		}
	})
	rm.doubtRound = rm.peers.Probe.Round
	return keys
}

// reconcile implements [Host.Reconcile].
func (rm *remover) reconcile(key []byte, known *pb.Range) {
	switch r := rm.replicas.holding(key); {
	case r == nil:
	case r.removal != nil:
		rm.reviewRemoval(r, known)
	case known.Id == r.rangeID && removedFrom(known, r.id):
		rm.remove(r, r.id+1)
	case supersedes(known, r.desc) && rm.replicas.absorber(r) == nil:
		rm.remove(r, math.MaxUint64)
	}
}

// supersedes reports whether later proves that old has been merged away. A range
// keeps its start key for life.
func supersedes(later, old *pb.Range) bool {
	return later.Id != old.Id && later.Version > old.Version && later.Span().Contains(old.Start)
}

// removedFrom reports whether desc shows that a replica has left its range.
func removedFrom(desc *pb.Range, id uint64) bool {
	return id < pb.ReplicaID(desc.ConfVersion, 0) && desc.ReplicaOn(pb.StoreOf(id)) != id
}
