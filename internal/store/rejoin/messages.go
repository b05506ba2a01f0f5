package rejoin

import (
	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/wire"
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
	// Version and Start are those of the peer's descriptor. Version is zero if it has none, or does not say.
	Version uint64
	Start   string
}

// Answer returns the answer of a peer that knows nothing of the range.
func (q Query) Answer() Answer {
	return Answer{Range: q.Range, To: q.From, From: q.To, Incarnation: q.Incarnation}
}

// The readers ignore bytes after the fields that they know, so a later version can add fields at the end.

// Message encodes the query.
func (q Query) Message() *peers.Message {
	body := wire.AppendUints(nil, q.Incarnation, q.Committed.Term, q.Committed.Index)
	return &peers.Message{Kind: peers.KindRejoinQuery, Range: q.Range, To: q.To, From: q.From, Context: body}
}

// ReadQuery decodes a message of the kind KindRejoinQuery.
func ReadQuery(m *peers.Message) (Query, error) {
	in := wire.NewReader(m.Context)
	q := Query{Range: m.Range, To: m.To, From: m.From, Incarnation: in.Uint(), Committed: readPosition(&in)}
	return q, in.Err()
}

// Message encodes the answer.
func (a Answer) Message() *peers.Message {
	body := wire.AppendUints(nil, a.Incarnation, wire.Flag(a.Destroyed), a.Term, a.LogEnd.Term, a.LogEnd.Index, a.AppliedTerm, a.Acked.Term, a.Acked.Index)
	body = appendVoters(appendVoters(body, a.Members), a.ProposedJoint)
	if a.Version != 0 {
		body = wire.AppendBytes(wire.AppendUints(body, a.Version), []byte(a.Start))
	}
	return &peers.Message{Kind: peers.KindRejoinAnswer, Range: a.Range, To: a.To, From: a.From, Context: body}
}

// ReadAnswer decodes a message of the kind KindRejoinAnswer.
func ReadAnswer(m *peers.Message) (Answer, error) {
	in := wire.NewReader(m.Context)
	a := Answer{
		Range: m.Range, To: m.To, From: m.From,
		Incarnation: in.Uint(), Destroyed: in.Flag(), Term: in.Uint(), LogEnd: readPosition(&in), AppliedTerm: in.Uint(), Acked: readPosition(&in),
		Members: readVoters(&in), ProposedJoint: readVoters(&in),
	}
	if in.More() {
		if a.Version = in.Uint(); a.Version != 0 {
			a.Start = string(in.Bytes())
		}
	}
	return a, in.Err()
}

func readPosition(in *wire.Reader) logstore.Position {
	return logstore.Position{Term: in.Uint(), Index: in.Uint()}
}

// appendVoters encodes who votes in a range, which may be nil.
func appendVoters(b []byte, desc *pb.Range) []byte {
	if b = wire.AppendUints(b, wire.Flag(desc != nil)); desc == nil {
		return b
	}
	b = wire.AppendUints(b, desc.ConfVersion)
	for _, ids := range [][]uint64{desc.Voters, desc.Incoming, desc.Outgoing} {
		b = wire.AppendUints(wire.AppendUints(b, uint64(len(ids))), ids...)
	}
	return b
}

func readVoters(in *wire.Reader) *pb.Range {
	if !in.Flag() {
		return nil
	}
	list := func() (ids []uint64) {
		for range in.Count() {
			ids = append(ids, in.Uint())
		}
		return ids
	}
	return &pb.Range{ConfVersion: in.Uint(), Voters: list(), Incoming: list(), Outgoing: list()}
}
