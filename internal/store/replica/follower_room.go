package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/version"
)

// A follower stores only the entries that its disk has room for. To Raft the rest are lost messages, which it sends again.
// Its leader says whether the range can do without it, since that decides how far into its reserve it may go.
//
// A follower that has no room for its log may still have room for a snapshot, if the range has shrunk meanwhile.
// Nothing else would free its disk, since the deletes are behind the values in that log. So its leader keeps offering one.

const (
	// entryCopies is how often an entry's bytes are on disk for a while: as an entry, as a group of writes, and in a table.
	entryCopies = 3
	// Raft leaves the hint of an append unused. optionalHint there says that the range can do without the follower.
	// Any other is the size of the committed entries that the follower lacks, or zero if the leader does not say.
	optionalHint  = 1
	offerInterval = 3 * time.Second
	stuckAfter    = 3 * time.Second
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
}

// claimed returns the room for the entries that the measurement does not show.
func (st *storage) claimed() int {
	return entryCopies * (st.room.arrived + max(st.replicas.appendedBytes-st.room.measuredAt, 0))
}

// fits reports whether the disk has room for some more bytes of entries.
func (st *storage) fits(bytes int, need engine.Need) bool {
	return uint64(entryCopies*bytes+st.claimed()) <= st.room.space.For(need)
}

// announceRoom sets what the peers hear in every frame.
func (st *storage) announceRoom() {
	level := st.room.level
	if level < engine.Full || st.fits(st.room.wanted, engine.Optional) {
		st.room.wanted = 0
	} else if st.room.wanted > 0 {
		level = engine.Spent
	}
	if !st.speaks(version.Recorded) {
		level = min(level, engine.Full)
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
		need, inVain := engine.Awaited, false
		if m.Hint == optionalHint {
			need = engine.Optional
		} else if e.GetIndex() <= m.Commit { // A part of a backlog would take room, and give the range no quorum.
			need, inVain = engine.Backlog, m.Hint > st.room.space.For(engine.Backlog)
		}
		size := logstore.SizeOf(m.Entries[i : i+1])
		if !inVain && st.fits(size, need) {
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
	case rep.doesWithout(r, m.To):
		return optionalHint
	case full && r.log.Base <= m.Index && m.Index < r.commit:
		return uint64(logstore.SizeOf(r.log.After(m.Index)[:r.commit-m.Index]))
	}
	return 0
}

// withholds reports whether a follower is sent no entries, since it would drop them.
func (rep *replication) withholds(r *replica, id uint64) bool {
	return r.leader != nil && rep.peers.Spent(id) && rep.doesWithout(r, id)
}

// offerSnapshot is for a follower that has stalled for lack of room. Raft takes a snapshot that it has not asked for like one that is late.
func (rep *replication) offerSnapshot(r *replica, id uint64) {
	switch f := r.leader.follower(id); {
	case f.offerAt == 0:
		f.offerAt = rep.clock.Now + offerInterval
	case rep.clock.Now >= f.offerAt:
		rep.sendSnapshot(r, Transfer{Range: r.rangeID, To: id, term: r.term})
	}
}

// sendSnapshot puts off further offers until [snapshots.sent].
func (rep *replication) sendSnapshot(r *replica, t Transfer) {
	if r.leader != nil && r.leader.term == t.term {
		r.leader.follower(t.To).offerAt = math.MaxInt64
	}
	rep.env.SendSnapshot(t)
}
