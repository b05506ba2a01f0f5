package rejoin

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// beyondAll stands for the log of a recovery peer that has been destroyed, and could have held anything.
var beyondAll = logstore.Position{Term: math.MaxUint64, Index: math.MaxUint64}

// A State bounds all that one replica may have done before this process began.
type State struct {
	// Rejoined says that enough recovery peers have answered, and CaughtUp that the replica's log has since reached Through.
	Rejoined, CaughtUp bool
	// CaughtUpIn is the last incarnation in which the replica had caught up. It alone is kept on disk. See parting.go.
	CaughtUpIn uint64
	// The replica has voted in no term above Term, and helped to commit nothing beyond Through.
	Term    uint64
	Through logstore.Position
	// Members are the latest that another replica has applied, or nil.
	Members *pb.Range

	appliedTerm uint64 // The highest of any recovery peer.
	logs        []peerLog
	// The replica asks again at AskAt, if its recovery peers have echoed the round askedIn by then.
	AskAt   time.Duration
	askedIn uint64
	// Deferred is the last of Raft's messages that had to wait for an answer.
	Deferred *peers.Message
}

// A peerLog is what a recovery peer has said of its log.
type peerLog struct {
	peer uint64
	end  logstore.Position
	// proposedJoint is the joint state that it had yet to apply, or nil. Its log then ended in lastTerm.
	proposedJoint *pb.Range
	lastTerm      uint64
}

// NoPast returns the state of a replica that cannot have existed before this process.
func NoPast() State { return State{Rejoined: true, CaughtUp: true} }

// Admits reports whether the replica may take one of Raft's messages. A leader from before
// it rejoined must itself have answered, since that leader trusts what the replica has acknowledged.
func (s *State) Admits(m *peers.Message) bool {
	fromLeader := m.RaftType == raftpb.MsgApp || m.RaftType == raftpb.MsgHeartbeat
	return s.Rejoined && (!fromLeader || m.Term > s.Term || s.HeardFrom(m.From))
}

// Defer keeps a message that was not admitted, in place of any earlier one.
func (s *State) Defer(m *peers.Message) {
	s.Deferred = new(*m)
	s.Deferred.Entries = nil // The wait may be long, and the leader sends them again.
}

// TakeDeferred removes and returns what Defer has kept, or nil.
func (s *State) TakeDeferred() (m *peers.Message) {
	m, s.Deferred = s.Deferred, nil
	return m
}

// NoteProgress leaves elections to Raft alone, once the replica's log is as long as any recovery peer's was.
func (s *State) NoteProgress(l *logstore.Log) {
	if s.Rejoined && !s.CaughtUp && !l.End().Before(s.Through) {
		s.CaughtUp, s.Members = true, nil
	}
}

// HeardFrom reports whether a replica has answered.
func (s *State) HeardFrom(peer uint64) bool { return s.logOf(peer) != nil }

func (s *State) logOf(peer uint64) *peerLog {
	if i := slices.IndexFunc(s.logs, func(l peerLog) bool { return l.peer == peer }); i >= 0 {
		return &s.logs[i]
	}
	return nil
}

// noteLog keeps a peer's shortest log. Any of its answers will do, and that one waits for least.
func (s *State) noteLog(peer uint64, end logstore.Position) *peerLog {
	if !s.HeardFrom(peer) {
		s.logs = append(s.logs, peerLog{peer: peer, end: end})
	}
	l := s.logOf(peer)
	if end.Before(l.end) {
		l.end = end
	}
	return l
}

func (s *State) destroyed(peer uint64) bool {
	l := s.logOf(peer)
	return l != nil && l.end == beyondAll
}

// LearnMembers takes a descriptor that another replica has applied.
func (r Replica) LearnMembers(desc *pb.Range) {
	if s := r.State; !s.CaughtUp && desc.GetConfVersion() > r.latestMembers().GetConfVersion() {
		s.Members, s.AskAt, s.askedIn = desc, 0, 0
	}
}

func (r Replica) latestMembers() *pb.Range {
	if r.State.Members.GetConfVersion() > r.Desc.GetConfVersion() {
		return r.State.Members
	}
	return r.Desc
}

func (r Replica) voter() bool { return slices.Contains(r.latestMembers().GetVoters(), r.ID) }
