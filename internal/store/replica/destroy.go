package replica

import (
	"math"
	"time"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// doubtAfter is how long a replica is out of touch before we ask whether its
	// range still wants it, and how long between askings.
	doubtAfter = 3 * time.Second
	maxDoubts  = 256
)

func tombstone(rangeID, goneBelow uint64) engine.Pair {
	return pairOf(replicaKey(rangeID), &pb.ReplicaRecord{GoneBelow: goneBelow})
}

// unload takes r out of memory, and leaves the engine as it is.
func (h *Host) unload(r *replica) {
	if r.leader != nil {
		h.resign(r)
	}
	r.gone = true
	h.updateGrant(r)
	delete(h.replicas, r.rangeID)
	if r.desc != nil {
		h.ordered.Delete(r)
	}
	h.logBytes -= r.log.bytes
	h.dropProposals(r, unknown)
	h.wake(&r.parked)
	if r.step != nil {
		h.finishStep(r, pb.StepResponse_REFUSAL_NOT_LEADER, "the replica is gone")
	}
}

// destroy removes r and its data, and bars the range's replicas below an id.
func (h *Host) destroy(r *replica, goneBelow uint64) {
	h.unload(r)
	h.write(tombstone(r.rangeID, goneBelow))
	if r.desc != nil {
		h.clear(r.desc.Span())
	}
	h.counts.Destroyed++
}

// clear deletes keys that no replica holds any longer. A power cut may leave them,
// which is harmless: a snapshot replaces all that is in its span.
func (h *Host) clear(sp span.Span) {
	for _, b := range boundsOf(sp) {
		engine.Clear(h.disk, b)
	}
	h.disk.Commit() // A store that has nothing else to write would keep them.
}

// boundsOf returns where the engine keeps a span, in ascending order.
func boundsOf(sp span.Span) []engine.Bounds {
	return []engine.Bounds{mvcc.Bounds(engine.LockPrefix, sp), mvcc.Bounds(engine.MarkerPrefix, sp), mvcc.Bounds(engine.VersionPrefix, sp)}
}

// Doubts returns keys of the replicas that may have been left behind by a
// move or a merge. Pass what control knows of each key to Reconcile.
func (h *Host) Doubts() (keys [][]byte) {
	h.each(func(r *replica) {
		// A leader is out of touch if it has had no support since the last call.
		leads := r.serving() && r.leader.resolved.Quorum().Confirmed(h.probe).Round >= h.doubtRound
		follows := r.leader == nil && r.lead != 0 && r.member()
		switch {
		case (leads || follows) && !r.frozen && r.reprieve == nil:
			r.doubtAt = h.now + doubtAfter
		case h.now < r.doubtAt || len(keys) >= maxDoubts:
		case r.reprieve != nil:
			// Its own key too: if the split has been applied meanwhile, the others no longer lead here.
			keys = append(keys, r.reprieve.keys...)
			fallthrough
		default:
			r.doubtAt, keys = h.now+doubtAfter, append(keys, r.desc.Start)
		}
	})
	h.doubtRound = h.probe.Round
	return keys
}

// Reconcile dismisses the replica that holds key, if known, which was true at
// some time, proves that it is no longer wanted.
func (h *Host) Reconcile(key []byte, known *pb.Range) {
	h.drainAll()
	switch r := h.holding(key); {
	case r == nil:
	case r.reprieve != nil:
		h.reviewReprieve(r, known)
	case known.Id == r.rangeID && removedFrom(known, r.id):
		h.dismiss(r, r.id+1)
	case supersedes(known, r.desc) && h.absorber(r) == nil:
		h.dismiss(r, math.MaxUint64)
	}
}

// supersedes reports whether later proves that old has been merged away. A range
// keeps its start key for life.
func supersedes(later, old *pb.Range) bool {
	return later.Id != old.Id && later.Version > old.Version && later.Span().Contains(old.Start)
}
