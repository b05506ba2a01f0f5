// Package rejoin decides when a replica of a restarted store may take part in its range again.
//
// A store that has restarted cannot tell a power cut from an old copy of its disk. It may have
// forgotten entries, terms, votes, changes of members and whole ranges. Counts of synced writes
// mostly give that away, but only to those who have heard them.
//
// So each of its replicas stays out of Raft: it casts no vote, acknowledges no entry and supports
// no leader. It asks its recovery peers, which are the range's other voters, for their terms and
// the ends of their logs. It rejoins once it has heard from some other member of every quorum that
// it could have been in. For one of three voters, that is both others. It then takes the highest
// term, casts no vote in it, and until it has caught up, votes as if its log were as long as theirs.
//
// The quorums include those of a move that is in its own log or a recovery peer's, since either
// may have forgotten, or never heard, that the move was committed.
//
// Only a recovery peer's answer ends the wait, or control's word that the peer's disk is lost
// or that this store had parted from it (parting.go).
// Every replica answers, rejoined or not, so none waits for one that is waiting.
//
// Holding back only the vote would not do. A leader that has been deposed unawares needs
// no vote, and an old disk that has forgotten the successor would go on supporting it.
//
// The package never calls Raft, does no I/O, and is not safe for concurrent use.
package rejoin

import (
	"iter"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/clock"
	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// askAgainAfter is for a query or an answer that was lost.
const askAgainAfter = 200 * time.Millisecond

// Config is what a Tracker needs.
type Config struct {
	Peers *peers.Set
	Clock *clock.Clock
	// First says that the store has never run before, and so can have forgotten nothing.
	First bool
	// RecordStarts asks control to record incarnations, by store. The answer goes to
	// [Tracker.StartsRecorded]. If it is nil, every start counts as recorded.
	RecordStarts func(map[uint64]uint64)
	// Partings are those that control has handed to this start.
	Partings []*pb.Parting
	// States yields at least the states of all the replicas that have not rejoined.
	States iter.Seq[*State]
}

// A Tracker applies the rules of this package to the replicas of one store.
type Tracker struct {
	// Lost reports whether control has declared a store's disk lost. With one of those and an old
	// disk, a range is beyond the fault model, so no replica waits to hear from that store.
	Lost func(store uint64) bool

	cfg    Config
	peers  *peers.Set
	stores map[uint64]*storeState
	kept   map[[2]uint64]State // Of empty replicas that have left memory, by range and id.
	starts starts
	marks  []mark
	// tookPart says that some replica has rejoined.
	tookPart bool
}

// NewTracker returns the Tracker of a process that has just begun.
func NewTracker(cfg Config) *Tracker {
	return &Tracker{
		Lost: func(uint64) bool { return false },
		cfg:  cfg, peers: cfg.Peers, stores: map[uint64]*storeState{}, kept: map[[2]uint64]State{},
	}
}

// A Replica is what the rules need to know of one. It is valid until Raft next changes the replica.
type Replica struct {
	State     *State
	Range, ID uint64
	// Desc is nil for a replica that has yet to receive its range.
	Desc *pb.Range
	// ProposedJoint is the joint state that is in its log and not yet applied, or nil.
	ProposedJoint *pb.Range
	Log           *logstore.Log
	Term, Commit  uint64
	// AppliedTerm is the term of an entry up to which Desc has every change of members, or zero.
	AppliedTerm uint64
}

// NewState returns the state of a replica that has heard nothing in this process.
func (t *Tracker) NewState() State {
	if t.cfg.First {
		return NoPast()
	}
	return State{}
}

// Keep is for an empty replica that leaves memory. Its snapshot may be on the way, and
// if it had to rejoin afresh it would refuse that, and each one after it.
func (t *Tracker) Keep(rangeID, id uint64, s State) {
	if s.Rejoined && !t.cfg.First {
		t.kept[[2]uint64{rangeID, id}] = s
	}
}

// Restore returns the state for a replica that is not in memory.
func (t *Tracker) Restore(rangeID, id uint64) State {
	key := [2]uint64{rangeID, id}
	if s, kept := t.kept[key]; kept {
		delete(t.kept, key)
		return s
	}
	return t.NewState()
}

// AfterSplit is Restore for a range that the entry at split has just made. If none of the parent's
// recovery peers had that entry, it was committed after this process began, and there is nothing to forget.
func (t *Tracker) AfterSplit(parent *State, split logstore.Position, rangeID, id uint64) State {
	s := t.Restore(rangeID, id)
	if parent.Rejoined && parent.Through.Before(split) {
		return NoPast()
	}
	s.CaughtUpIn = parent.CaughtUpIn // The disk does not have the range yet, so it did not exist when the store parted.
	return s
}

// Ask queries the recovery peers that do not vouch for end, and the sender of a deferred message.
func (t *Tracker) Ask(r Replica, end logstore.Position) {
	s, now := r.State, t.cfg.Clock.Now
	if now < s.AskAt {
		return
	}
	s.AskAt = now + askAgainAfter
	ids := slices.DeleteFunc(t.recoveryPeers(r), func(id uint64) bool {
		return t.vouches(r, id, end) || s.destroyed(id) || t.peers.Of(id).Active && !t.peers.Alive(id)
	})
	// A store with many replicas asks a great deal at once. To repeat that before it has been read would only lengthen the queue.
	if slices.ContainsFunc(ids, func(id uint64) bool { return !t.peers.HasEchoed(id, s.askedIn) }) {
		return
	}
	if m := s.Deferred; m != nil && !t.peers.Local(m.From) && (!s.Rejoined || !s.HeardFrom(m.From)) && !slices.Contains(ids, m.From) {
		ids = append(ids, m.From) // It may know of members that we do not.
	}
	for _, id := range ids {
		s.askedIn = t.peers.NextRound()
		t.peers.Send(Query{Range: r.Range, To: id, From: r.ID, Incarnation: t.peers.Self.Incarnation, Committed: r.Log.At(r.Commit)}.Message())
	}
}

// Hear takes an answer to a query of this process. It reports whether the answer shows that r
// has lost an entry that it had acknowledged. Raft cannot take that back, so the store must then stop.
func (t *Tracker) Hear(r Replica, a Answer) (oldDisk bool) {
	s := r.State
	if !s.Rejoined && !t.peers.Local(a.From) {
		t.relyOn(pb.StoreOf(a.From))
	}
	// A heartbeat's commit index trusts what r has acknowledged, so it holds only as far as its sender can still have that checked.
	if m := s.Deferred; m != nil && m.From == a.From && m.RaftType == raftpb.MsgHeartbeat && (a.Acked.Term == 0 || a.Acked.Index < m.Commit) {
		m.Commit = 0
	}
	if a.Destroyed {
		s.noteLog(a.From, beyondAll)
		return false
	}
	if r.lacks(a.Acked, a.Term) {
		return true
	}
	r.LearnMembers(a.Members)
	t.inheritMark(r, a)
	l := s.noteLog(a.From, a.LogEnd)
	l.proposedJoint, l.lastTerm, s.appliedTerm = a.ProposedJoint, a.LogEnd.Term, max(s.appliedTerm, a.AppliedTerm)
	if !s.Rejoined {
		if s.Term = max(s.Term, a.Term); s.Through.Before(a.LogEnd) {
			s.Through = a.LogEnd
		}
	}
	return false
}

// lacks reports whether r is without an entry that it has acknowledged to the leader of a term.
// That leader may have forgotten the entry's own term.
func (r Replica) lacks(acked logstore.Position, term uint64) bool {
	if acked.Index == 0 || r.Term > term {
		return false
	}
	ours, err := r.Log.Term(acked.Index)
	return r.Term < term || r.Log.Last() < acked.Index || err == nil && acked.Term != 0 && ours != acked.Term
}

// TryRejoin marks r as rejoined if it has heard enough, and reports whether it did.
// The caller must then raise Raft's term to that of the state.
func (t *Tracker) TryRejoin(r Replica) bool {
	s := r.State
	if !t.coversEveryQuorum(r, func(id uint64) bool { return t.vouches(r, id, s.Through) }) || !t.startsOnRecord(r) {
		return false
	}
	s.Rejoined, t.tookPart = true, true
	s.NoteProgress(r.Log)
	return true
}

// MayElect reports whether r may help to elect a candidate, perhaps itself, whose log ends at end.
func (t *Tracker) MayElect(r Replica, candidate uint64, end logstore.Position) bool {
	vouches := func(id uint64) bool { return id == candidate || t.vouches(r, id, end) }
	if s := r.State; s.Rejoined && (s.CaughtUp || !end.Before(s.Through) || t.coversEveryQuorum(r, vouches)) {
		return true
	}
	t.Ask(r, end) // The peer with the longer log may since have lost what it had not yet synced.
	return false
}

// Awaited returns the recovery peers for want of whose answers r, which has no leader, is kept out of its range.
func (t *Tracker) Awaited(r Replica) []uint64 {
	s := r.State
	// An empty voter refuses its snapshot until it has rejoined. After that it waits only for the snapshot.
	if s.CaughtUp || r.Desc == nil && (s.Rejoined || !r.voter()) {
		return nil
	}
	return slices.DeleteFunc(t.unexcusedPeers(r), func(id uint64) bool {
		if s.Rejoined {
			return s.destroyed(id) || t.peers.Alive(id) || t.vouches(r, id, r.Log.End())
		}
		return s.destroyed(id) || t.vouches(r, id, s.Through)
	})
}

// ReliedOn returns the recovery peers that may have the only copy of something that r has forgotten.
func (t *Tracker) ReliedOn(r Replica) []uint64 {
	if s := r.State; s.CaughtUp || s.Rejoined && !r.voter() {
		return nil
	}
	return slices.DeleteFunc(t.recoveryPeers(r), func(id uint64) bool { return t.vouches(r, id, r.Log.End()) })
}
