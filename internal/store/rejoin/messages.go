package rejoin

import (
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Query asks a recovery peer for its term and the end of its log.
type Query struct {
	Range, To, From uint64
	// Incarnation is that of the asker's process.
	Incarnation uint64
	// Committed is the last entry that the asker knows to be committed.
	Committed logstore.Position
}

// An Answer is a recovery peer's reply to a Query.
type Answer struct {
	Range, To, From uint64
	// Incarnation is the query's. An answer to an earlier process says nothing of what that did afterwards.
	Incarnation uint64
	// Destroyed says that the peer's replica is gone, so that its log could have held anything.
	Destroyed bool

	Term   uint64
	LogEnd logstore.Position
	// These are as in [Replica]. Of the descriptors, only the voters are sent.
	Members, ProposedJoint *pb.Range
	AppliedTerm            uint64
	// Acked, from a leader, is the last entry that the asker has acknowledged to it.
	Acked logstore.Position
}

// Answer returns the answer of a peer that knows nothing of the range.
func (q Query) Answer() Answer {
	return Answer{Range: q.Range, To: q.From, From: q.To, Incarnation: q.Incarnation}
}

// Both travel in the fields that a frame has for Raft's messages. Only the functions below know which.

// Message encodes the query.
func (q Query) Message() *peers.Message {
	return &peers.Message{
		Kind: peers.KindRejoinQuery, Range: q.Range, To: q.To, From: q.From,
		Term: q.Incarnation, Commit: q.Committed.Index, Hint: q.Committed.Term,
	}
}

// ReadQuery decodes a message of the kind KindRejoinQuery.
func ReadQuery(m *peers.Message) Query {
	return Query{Range: m.Range, To: m.To, From: m.From, Incarnation: m.Term, Committed: logstore.Position{Term: m.Hint, Index: m.Commit}}
}

// Message encodes the answer.
func (a Answer) Message() *peers.Message {
	members, err := proto.Marshal(&pb.RangeCommand{Expect: votersOnly(a.Members), Other: votersOnly(a.ProposedJoint)})
	if err != nil {
		panic(err) // Only invalid strings can fail, and this has none.
	}
	return &peers.Message{
		Kind: peers.KindRejoinAnswer, Range: a.Range, To: a.To, From: a.From,
		Shared: a.Incarnation, Reject: a.Destroyed, Term: a.Term, LogTerm: a.LogEnd.Term, Index: a.LogEnd.Index,
		Context: members, AppliedTerm: a.AppliedTerm, Commit: a.Acked.Index, Hint: a.Acked.Term,
	}
}

// ReadAnswer decodes a message of the kind KindRejoinAnswer.
func ReadAnswer(m *peers.Message) (Answer, error) {
	var members pb.RangeCommand
	err := proto.Unmarshal(m.Context, &members)
	return Answer{
		Range: m.Range, To: m.To, From: m.From,
		Incarnation: m.Shared, Destroyed: m.Reject, Term: m.Term, LogEnd: m.LogEnd(),
		Members: members.Expect, ProposedJoint: members.Other, AppliedTerm: m.AppliedTerm, Acked: logstore.Position{Term: m.Hint, Index: m.Commit},
	}, err
}

func votersOnly(d *pb.Range) *pb.Range {
	if d == nil {
		return nil
	}
	return &pb.Range{ConfVersion: d.ConfVersion, Voters: d.Voters, Incoming: d.Incoming, Outgoing: d.Outgoing}
}
