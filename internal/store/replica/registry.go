package replica

import (
	"bytes"
	"slices"

	"github.com/google/btree"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/rejoin"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The registry finds the store's replicas. Its sets are how one part leaves work for another,
// and let a turn or a tick visit only the replicas that need it.
type registry struct {
	byID     map[uint64]*replica
	byKey    *btree.BTreeG[*replica] // Those that have data, by start key.
	logBytes int                     // Of all their logs.
	// longestLog is the greatest size that one of those has grown to since they were last truncated.
	longestLog int
	// appendedBytes counts the entries that have come into those logs. unappliedBytes of them have yet to be applied.
	appendedBytes, unappliedBytes int

	dirty        set  // Raft has news.
	replicating  set  // A leader whose followers do not have everything.
	unshared     set  // A leader that may have a commit which some voter lacks, even one that is being sent nothing.
	leaderless   set  // Knows of no leader that serves.
	catchingUp   set  // Has not caught up since the store began.
	merging      set  // Is the left of a merge.
	awaitingCopy set  // Is empty, and supports the leader of a recovered range.
	mergeNews    bool // Some merge can go on without waiting for a tick.
}

func newRegistry(newSet func() set) *registry {
	return &registry{
		byID:  map[uint64]*replica{},
		byKey: btree.NewG(16, func(a, b *replica) bool { return bytes.Compare(a.desc.Start, b.desc.Start) < 0 }),
		dirty: newSet(), replicating: newSet(), unshared: newSet(), leaderless: newSet(), catchingUp: newSet(), merging: newSet(), awaitingCopy: newSet(),
	}
}

// add registers r. An empty replica must be added again once it has data.
func (reg *registry) add(r *replica) {
	reg.byID[r.rangeID] = r
	if r.desc != nil {
		reg.byKey.ReplaceOrInsert(r)
	}
}

func (reg *registry) remove(r *replica) {
	delete(reg.byID, r.rangeID)
	if r.desc != nil {
		reg.byKey.Delete(r)
	}
	reg.dropLog(r)
}

// dropLog takes r's log out of the totals.
func (reg *registry) dropLog(r *replica) {
	reg.logBytes -= r.log.Bytes
	reg.unappliedBytes -= logstore.SizeOf(r.log.After(r.applied))
}

// floor returns the last replica with data that starts at or below key.
func (reg *registry) floor(key []byte) (found *replica) {
	reg.byKey.DescendLessOrEqual(&replica{desc: &pb.Range{Start: key}}, func(r *replica) bool {
		found = r
		return false
	})
	return found
}

// holding returns the replica whose span has key, or nil.
func (reg *registry) holding(key []byte) *replica {
	if r := reg.floor(key); r != nil && r.desc.Span().Contains(key) {
		return r
	}
	return nil
}

// overlapping returns up to limit replicas that have keys of sp, in order.
func (reg *registry) overlapping(sp span.Span, limit int) (found []*replica) {
	first := reg.holding(sp.Start)
	if first == nil {
		first = &replica{desc: &pb.Range{Start: sp.Start}}
	}
	reg.byKey.AscendGreaterOrEqual(first, func(r *replica) bool {
		if !sp.EndsAfter(r.desc.Start) {
			return false
		}
		found = append(found, r)
		return len(found) < limit
	})
	return found
}

// each visits the replicas that have data. It must not add or remove any.
func (reg *registry) each(visit func(*replica)) {
	reg.byKey.Ascend(func(r *replica) bool {
		visit(r)
		return true
	})
}

// stepRaft hands Raft a message. Raft refuses only responses from replicas that
// have left, which are of no use.
func (reg *registry) stepRaft(r *replica, m *raftpb.Message) {
	_ = r.raft().Step(m)
	reg.dirty.add(r)
}

// Table implements lockquota.Tables.
func (reg *registry) Table(rangeID uint64) *txn.Table {
	if r := reg.byID[rangeID]; r != nil {
		return r.table
	}
	return nil
}

// Holders implements lockquota.Tables.
func (reg *registry) Holders() (all []*txn.Holder) {
	reg.each(func(r *replica) { all = append(all, r.table.Holders()...) })
	return all
}

// locked reports whether any replica has a lock of the transaction that began at start.
func (reg *registry) locked(start timestamp.TS) (locked bool) {
	reg.each(func(r *replica) { locked = locked || r.table.Holds(start) })
	return locked
}

// unused reports whether ids are distinct, and name no range that is known here.
func (reg *registry) unused(ids []uint64) bool {
	distinct := slices.Compact(slices.Sorted(slices.Values(ids)))
	return len(distinct) == len(ids) && !slices.ContainsFunc(ids, func(id uint64) bool { return id == 0 || reg.byID[id] != nil })
}

// absorber returns the replica that may yet need r's data for a merge, or nil.
func (reg *registry) absorber(r *replica) *replica {
	for _, left := range reg.merging.members {
		if !left.gone && left.merge.GetRight().GetId() == r.rangeID {
			return left
		}
	}
	return nil
}

// grantsTo returns the support that replicas here give to leaders on a store.
func (reg *registry) grantsTo(store uint64) (grants []peers.Grant) {
	reg.eachSupporter(func(r *replica) {
		if r.grantedTo == store {
			grants = append(grants, r.grant(r.grantedTerm))
		}
	})
	return grants
}

// rejoinStates yields those of the replicas that have not caught up.
func (reg *registry) rejoinStates(yield func(*rejoin.State) bool) {
	for _, r := range reg.catchingUp.members {
		if !yield(&r.rejoin) {
			return
		}
	}
}

// extend adds entries to r's log in memory.
func (reg *registry) extend(r *replica, entries []*raftpb.Entry) {
	grown := r.log.Append(entries)
	reg.logBytes, reg.appendedBytes, reg.unappliedBytes = reg.logBytes+grown, reg.appendedBytes+grown, reg.unappliedBytes+grown
	reg.longestLog = max(reg.longestLog, r.log.Bytes)
}

// truncate drops r's entries up to index from memory.
func (reg *registry) truncate(r *replica, index uint64) {
	reg.logBytes -= r.log.Forget(index)
	if index > r.shared { // Some follower may now need a snapshot.
		r.group.steady = false
	}
}
