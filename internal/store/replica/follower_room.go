package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A follower stores only the entries that its disk has room for. To Raft the rest are lost messages, which it sends again.
// Its leader says whether the range can do without it, since that decides how far into its reserve it may go.
// If it can, the follower is sent what it would itself take from clients: no values once it is full, and nothing once it is spent.
//
// The deletes that would free its disk are then behind the values in its log. So its leader keeps offering
// a snapshot, and it takes any that is smaller than its replica, however little room it has.

const (
	// entryCopies is how often an entry's bytes are on disk for a while: as an entry, as a group of writes, and in a table.
	entryCopies = 3
	// Raft leaves the hint of an append unused. optionalHint there says that the range can do without the follower. If it cannot,
	// the hint is neededHint plus the size of the committed entries that the follower lacks. It is zero if the leader does not say.
	optionalHint, neededHint = 1, 2
	offerInterval            = 3 * time.Second
	stuckAfter               = 3 * time.Second
	// A backlog is short if it is under one part in shortBacklogShare of the reserve.
	shortBacklogShare = 256
	// What a store takes back may have grown by one part in regrownShare of the reserve.
	regrownShare = 32
)

// diskRoom is what the host knows of its disk. That is measured elsewhere, so it takes off what it has appended since.
type diskRoom struct {
	level engine.Room
	space engine.Space
	// measuredAt is [Host.AppliedBytes] as of before that measurement.
	measuredAt int
	// arrived is the size of the entries that wait for the next drain to append them.
	arrived int
	// wanted is the size of an entry that it has had no room for, until it has.
	wanted int
	// givenUp are the latest spans that it has cleared, because a snapshot had only the first part of its replica.
	givenUp []givenUp
}

// claimed returns the room for the entries that the measurement does not show.
func (st *storage) claimed() int {
	return entryCopies * (st.room.arrived + max(st.replicas.appendedBytes-st.room.measuredAt, 0))
}

// fits reports whether the disk has room for some more bytes of entries.
func (st *storage) fits(bytes int, need engine.Need) bool {
	return uint64(entryCopies*bytes+st.claimed()) <= st.room.space.For(need)
}

// spent reports whether the store has no room for what its ranges can do without.
func (st *storage) spent() bool { return st.room.level == engine.Spent || st.room.wanted > 0 }

// announceRoom sets what the peers hear in every frame.
func (st *storage) announceRoom() {
	level := st.room.level
	if level < engine.Full || st.fits(st.room.wanted, engine.Optional) {
		st.room.wanted = 0
	} else if st.spent() {
		level = engine.Spent
	}
	st.peers.Self.Fullness = fullnessOf(level)
}

// trimToRoom takes from an append the entries that the disk has no room for.
func (st *storage) trimToRoom(r *replica, m *peers.Message) {
	for i, e := range m.Entries {
		// An empty entry is a new leader's first, which may be all that is needed to commit the others.
		if len(e.Data) == 0 || r.log.At(e.GetIndex()).Term == e.GetTerm() {
			continue
		}
		size := logstore.SizeOf(m.Entries[i : i+1])
		if st.takes(r, m, e, size) {
			st.room.arrived += size
			continue
		}
		if m.Entries = m.Entries[:i]; i == 0 { // An answer would only draw the same entries again at once.
			m.RaftType, m.Commit = raftpb.MsgHeartbeat, 0
		}
		st.room.wanted = size
		st.announceRoom()
		return
	}
}

func (st *storage) takes(r *replica, m *peers.Message, e *raftpb.Entry, size int) bool {
	switch {
	case st.fits(size, engine.Optional):
		return true
	case m.Hint == optionalHint:
		return false
	case m.Hint == 0 && st.othersSuffice(r.desc) && hasValues(e):
		return false // Such a leader has yet to hear that this store lacks room. Deletes pass, since they free some.
	}
	need := engine.Awaited
	if short := m.Hint != 0 && m.Hint < st.room.space.Reserve/shortBacklogShare; !short && e.GetIndex() <= m.Commit && hasValues(e) {
		need = engine.Needed
	}
	// A part of a backlog would take room, and give the range no quorum.
	return st.fits(size, need) && m.Hint <= st.room.space.For(need)
}

// othersSuffice is a follower's own view of whether its range can do without it.
func (st *storage) othersSuffice(desc *pb.Range) bool {
	return desc != nil && desc.HasQuorum(func(id uint64) bool { return !st.peers.Local(id) && st.peers.Alive(id) && !st.peers.Full(id) })
}

func hasValues(e *raftpb.Entry) bool {
	var effects txn.Effects
	return e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 && e.Data[0] == entryEffects && effects.Decode(e.Data[1:]) == nil && effects.Puts()
}

// SnapshotNeed returns how far into the reserve a snapshot may go, and whether it would fit once the old replica was gone.
func (h *Host) SnapshotNeed(header *pb.SnapshotHeader) (need engine.Need, fitsInPlace bool, err error) {
	st, image, held := h.storage, header.Image, uint64(0)
	r := h.replicas.byID[image.Range.Id]
	empty := r == nil || r.desc == nil
	if !empty {
		held = r.table.Bytes
	}
	switch g := st.room.givenUpAt(image.Range.Start); {
	case image.Bytes < held:
		return engine.Freeing, true, nil
	case empty && (header.Need == pb.SnapshotHeader_NEED_QUORUM || g != nil && image.Bytes <= g.bytes+st.room.space.Reserve/regrownShare):
		return engine.Awaited, false, nil
	case header.Need == pb.SnapshotHeader_NEED_OFFERED:
		return 0, false, engine.ErrNoRoom
	case held > 0 && !st.spent() && image.Bytes <= held+st.room.space.For(engine.Optional):
		return engine.Needed, true, nil
	case header.Need == pb.SnapshotHeader_NEED_QUORUM:
		return engine.Needed, false, nil
	case st.spent():
		return 0, false, engine.ErrNoRoom
	}
	return engine.Optional, false, nil
}

// doesWithout reports whether r can go on without one follower, and without any other that has no room.
func (rep *replication) doesWithout(r *replica, id uint64) bool {
	if r.merge != nil || r.frozen || r.leader.transferUntil != 0 && r.leader.successor == id {
		return false
	}
	return r.desc.HasQuorum(func(voter uint64) bool {
		return voter == r.id || voter != id && rep.peers.Alive(voter) && !rep.peers.Spent(voter) && !rep.stuck(r, voter)
	})
}

// stuck reports whether a follower has long lacked entries and taken none. One that is only slow for a moment must not cost another its reserve.
func (rep *replication) stuck(r *replica, id uint64) bool {
	since := r.leader.follower(id).stuckSince
	return since != 0 && rep.clock.Now-since >= stuckAfter
}

// roomHint returns the hint for an append.
func (rep *replication) roomHint(r *replica, m *peers.Message) uint64 {
	switch full := rep.peers.Full(m.To); {
	case r.group.steady && !full:
		return 0
	case rep.doesWithout(r, m.To):
		return optionalHint
	case full && r.log.Base <= m.Index && m.Index < r.commit:
		return neededHint + uint64(logstore.SizeOf(r.log.After(m.Index)[:r.commit-m.Index]))
	}
	return neededHint
}

// snapshotNeed is roomHint for a snapshot.
func (rep *replication) snapshotNeed(r *replica, to uint64) pb.SnapshotHeader_Need {
	switch {
	case !rep.doesWithout(r, to):
		return pb.SnapshotHeader_NEED_QUORUM
	case r.progress(to).State == tracker.StateSnapshot:
		return pb.SnapshotHeader_NEED_OPTIONAL
	}
	return pb.SnapshotHeader_NEED_OFFERED
}

// withholds reports whether a follower is sent no entries, since it would drop them.
func (rep *replication) withholds(r *replica, id uint64) bool {
	return r.leader != nil && rep.peers.Spent(id) && rep.doesWithout(r, id)
}

// withholdsAny reports whether a follower is not sent one of some entries. A leader that is short of room
// itself takes no more values beside a full follower, and so lets it have those that were under way.
func (rep *replication) withholdsAny(r *replica, id uint64, entries []*raftpb.Entry) bool {
	if r.leader == nil || !rep.peers.Full(id) {
		return false
	} else if rep.withholds(r, id) {
		return slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return len(e.Data) > 0 })
	}
	return rep.storage.room.level == engine.Ample && rep.peers.HasRoom(r.desc, support.Full) && rep.doesWithout(r, id) && slices.ContainsFunc(entries, hasValues)
}

// offerSnapshot is for a follower that has stalled for lack of room. Raft takes a snapshot that it has not asked for like one that is late.
func (rep *replication) offerSnapshot(r *replica, id uint64) {
	switch f := r.leader.follower(id); {
	case f.copying:
	case f.offerAt == 0:
		f.offerAt = rep.clock.Now + offerInterval
	case rep.clock.Now >= f.offerAt:
		rep.sendSnapshot(r, Transfer{Range: r.rangeID, To: id, term: r.term})
	}
}

// sendSnapshot puts off further offers until [snapshots.sent].
func (rep *replication) sendSnapshot(r *replica, t Transfer) {
	if r.leader != nil && r.leader.term == t.term {
		r.leader.follower(t.To).copying = true
	}
	rep.env.SendSnapshot(t)
}
