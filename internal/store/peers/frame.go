package peers

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/internal/store/wire"
)

// A Frame is all that one store has for another in one turn. Its grants come
// first, so that nothing is done on the word of its header before they are read.
type Frame struct {
	Header   support.Header
	Grants   []Grant
	Messages []Message
}

// A Grant says which term of a range a replica supports. Term 0 withdraws.
type Grant struct{ Range, From, Term uint64 }

func (g Grant) append(b []byte) []byte { return wire.AppendUints(b, g.Range, g.From, g.Term) }

// A Kind says what a message is for.
type Kind uint64

const (
	KindRaft Kind = iota
	// KindNotLeading tells a supporter that term has no leader here.
	KindNotLeading
	// KindRemoved tells a replica that its range no longer needs it.
	KindRemoved
	// KindFrozen tells the left of a merge that the sender's store is ready. Its
	// term is the left's conf_version.
	KindFrozen
	// KindRejoinAnswer and KindRejoinQuery belong to package rejoin, which encodes their bodies.
	KindRejoinAnswer
	KindRejoinQuery
	// KindThaw tells the right of a merge that the left has called it off. Its index and commit are the right's version and conf_version in that merge.
	KindThaw
	// KindUncopied asks an empty voter to support the leader of a recovered range.
	KindUncopied
)

// hasBody reports whether a message of this kind has bytes of its own after its term.
func (k Kind) hasBody() bool { return k == KindRejoinAnswer || k == KindRejoinQuery }

// hasRaftFields reports whether a message of this kind has all the fields of Raft's after its term.
func (k Kind) hasRaftFields() bool { return k == KindRaft || k == KindThaw }

// A Message is from one replica of a range to another.
type Message struct {
	Kind                  Kind
	Range, To, From, Term uint64
	// Context is Raft's, or the body of a message of package rejoin.
	Context []byte

	// The rest is for Raft's messages and thaws.
	RaftType                     raftpb.MessageType
	LogTerm, Index, Commit, Hint uint64
	Shared                       uint64 // The last entry that every replica is known to have.
	Reject                       bool
	Entries                      []*raftpb.Entry
}

// ToRaft makes out a message of Raft's that points into m.
func (m *Message) ToRaft(out *raftpb.Message) {
	*out = raftpb.Message{
		Type: &m.RaftType, To: &m.To, From: &m.From, Term: &m.Term, LogTerm: &m.LogTerm, Index: &m.Index,
		Commit: &m.Commit, RejectHint: &m.Hint, Reject: &m.Reject, Context: m.Context, Entries: m.Entries,
	}
}

// LogEnd returns the end of the sender's log for a request for a vote, and for an append the entry that it follows.
func (m *Message) LogEnd() logstore.Position {
	return logstore.Position{Term: m.LogTerm, Index: m.Index}
}

func (m *Message) append(b []byte) []byte {
	b = wire.AppendUints(b, uint64(m.Kind), m.Range, m.To, m.From, m.Term)
	if m.Kind.hasBody() {
		return wire.AppendBytes(b, m.Context)
	}
	if !m.Kind.hasRaftFields() {
		return b
	}
	b = wire.AppendUints(b, uint64(m.RaftType), m.LogTerm, m.Index, m.Commit, m.Hint, m.Shared, wire.Flag(m.Reject))
	return logstore.AppendEntries(wire.AppendBytes(b, m.Context), m.Entries)
}

// DecodeFrame reads what Config.Send was given, and keeps none of b. It may be called from any goroutine.
func DecodeFrame(b []byte) (Frame, error) {
	in := wire.NewReader(b)
	f := Frame{Header: support.ReadHeader(&in)}
	f.Grants = make([]Grant, in.Count())
	for i := range f.Grants {
		f.Grants[i] = Grant{in.Uint(), in.Uint(), in.Uint()}
	}
	f.Messages = make([]Message, in.Count())
	for i := range f.Messages {
		m := &f.Messages[i]
		m.Kind, m.Range, m.To, m.From, m.Term = Kind(in.Uint()), in.Uint(), in.Uint(), in.Uint(), in.Uint()
		if m.Kind.hasBody() {
			m.Context = bytes.Clone(in.Bytes())
		}
		if !m.Kind.hasRaftFields() {
			continue
		}
		m.RaftType, m.LogTerm, m.Index, m.Commit = raftpb.MessageType(in.Uint()), in.Uint(), in.Uint(), in.Uint()
		m.Hint, m.Shared, m.Reject = in.Uint(), in.Uint(), in.Flag()
		m.Context = bytes.Clone(in.Bytes())
		m.Entries = logstore.ReadEntries(&in, m.Index)
	}
	if in.More() {
		in.Fail()
	}
	return f, in.Err()
}

// Encode is the inverse of DecodeFrame.
func (f *Frame) Encode() []byte {
	var o outbox
	for _, g := range f.Grants {
		o.addGrant(g)
	}
	for i := range f.Messages {
		o.add(&f.Messages[i])
	}
	return o.seal(&f.Header)
}

// An outbox gathers the next frame for one peer.
type outbox struct {
	grants, messages         []byte
	grantCount, messageCount uint64
	due                      bool // Send a frame in this turn.
	urgent                   bool // Ask for an echo at once.
}

func (o *outbox) addGrant(g Grant) {
	o.grants, o.due = g.append(o.grants), true
	o.grantCount++
}

func (o *outbox) add(m *Message) {
	o.addUnhurried(m)
	o.due = true
}

func (o *outbox) addUnhurried(m *Message) {
	o.messages = m.append(o.messages)
	o.messageCount++
}

// seal returns the frame, and empties the outbox.
func (o *outbox) seal(header *support.Header) []byte {
	const headerRoom = 128
	b := header.Append(make([]byte, 0, headerRoom+len(o.grants)+len(o.messages)))
	b = append(wire.AppendUints(b, o.grantCount), o.grants...)
	b = append(wire.AppendUints(b, o.messageCount), o.messages...)
	if *o = (outbox{grants: o.grants[:0], messages: o.messages[:0]}); cap(o.messages) > wire.MaxKeptBufferBytes {
		o.messages = nil
	}
	return b
}
