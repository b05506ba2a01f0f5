package replica

import (
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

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
	h.logBytes -= r.log.Bytes
	h.results.decideAll(r, unknown)
	h.results.wake(&r.parked)
	if r.step != nil {
		h.results.orphans = append(h.results.orphans, r)
	}
}

// destroy removes r and its data, and bars the range's replicas below an id.
func (h *Host) destroy(r *replica, goneBelow uint64) {
	h.unload(r)
	h.write(tombstone(r.rangeID, goneBelow))
	if r.desc != nil {
		h.write(vacancy(r.desc.Span()))
		h.clear(r.desc.Span())
	}
	h.counts.Destroyed++
}

const vacancyPrefix = string(engine.MetaPrefix) + "v"

// vacancy notes keys that are about to be cleared. It is written in the group that gives them up, since clearing takes more groups.
func vacancy(sp span.Span) engine.Pair {
	return pairOf(append([]byte(vacancyPrefix), sp.Start...), &pb.Range{Start: sp.Start, End: sp.End})
}

// clear deletes keys that no replica holds any longer, and then their vacancy.
func (h *Host) clear(sp span.Span) {
	for _, b := range boundsOf(sp) {
		engine.Clear(h.disk, b)
	}
	h.disk.Delete(vacancy(sp).Key)
	h.disk.Commit() // A store that has nothing else to write would keep them.
}

// clearVacancies finishes what a power cut has interrupted. Nothing else would ever collect those keys.
func (h *Host) clearVacancies() error {
	var spans []span.Span
	it := h.disk.Iter(engine.Bounds{Lower: []byte(vacancyPrefix), Upper: span.Prefix([]byte(vacancyPrefix)).End})
	for ok := it.First(); ok; ok = it.Next() {
		var vacant pb.Range
		if err := proto.Unmarshal(it.Value(), &vacant); err != nil {
			return errors.Join(err, it.Close())
		}
		spans = append(spans, vacant.Span())
	}
	if err := it.Close(); err != nil {
		return err
	}
	for _, sp := range spans {
		held := false // An earlier build may have taken the keys again, and left the note.
		h.ordered.Ascend(func(r *replica) bool {
			held = r.desc.Span().Overlaps(sp)
			return !held
		})
		if held {
			h.disk.Delete(vacancy(sp).Key)
		} else {
			h.clear(sp)
		}
	}
	return nil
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
		leads := r.serving() && r.leader.resolved.Quorum().Confirmed(h.peers.Probe).Round >= h.doubtRound
		follows := r.leader == nil && r.lead != 0 && r.member()
		switch {
		case (leads || follows) && !r.frozen && r.reprieve == nil:
			r.doubtAt = h.clock.Now + doubtAfter
		case h.clock.Now < r.doubtAt || len(keys) >= maxDoubts:
		case r.reprieve != nil:
			// Its own key too: if the split has been applied meanwhile, the others no longer lead here.
			keys = append(keys, r.reprieve.keys...)
			fallthrough
		default:
			r.doubtAt, keys = h.clock.Now+doubtAfter, append(keys, r.desc.Start)
		}
	})
	h.doubtRound = h.peers.Probe.Round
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
