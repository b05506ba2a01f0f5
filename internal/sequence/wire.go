package sequence

import (
	"encoding/binary"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Append makes m say what next says too. The higher floor then holds for all their votes.
func (m *Up) Append(next *Up) {
	m.Mark, m.Floor, m.Votes = next.Mark, next.Floor, append(m.Votes, next.Votes...)
}

// Proto returns the message as it is sent.
func (m *Up) Proto() *pb.SessionUp {
	p := &pb.SessionUp{Mark: m.Mark, Floor: uint64(m.Floor), Votes: make([]*pb.SessionVote, len(m.Votes))}
	for i, v := range m.Votes {
		p.Votes[i] = &pb.SessionVote{
			Start: uint64(v.Start), DigestHigh: binary.BigEndian.Uint64(v.Digest[:]), DigestLow: binary.BigEndian.Uint64(v.Digest[8:]),
			Index: uint32(v.Index), Count: uint32(v.Count), Against: v.Against, MarksAgo: m.Mark - v.Mark,
		}
	}
	return p
}

// UpOf is the inverse of Up.Proto. Sequencer.Hear refuses what is malformed.
func UpOf(p *pb.SessionUp) *Up {
	m := &Up{Mark: p.Mark, Floor: timestamp.TS(p.Floor), Votes: make([]Vote, len(p.Votes))}
	for i, sent := range p.Votes {
		v := &m.Votes[i]
		v.Start, v.Against, v.Mark = timestamp.TS(sent.Start), sent.Against, p.Mark-sent.MarksAgo
		v.Index, v.Count = uint8(min(sent.Index, MaxParts)), uint8(min(sent.Count, MaxParts+1))
		binary.BigEndian.PutUint64(v.Digest[:], sent.DigestHigh)
		binary.BigEndian.PutUint64(v.Digest[8:], sent.DigestLow)
	}
	return m
}

// Proto returns the message as it is sent.
func (m *Down) Proto() *pb.SessionDown {
	n := len(m.Answers)
	p := &pb.SessionDown{Fence: uint64(m.Fence), Window: uint32(m.Window), Tickets: make([]uint64, n), Commits: make([]uint64, n)}
	for i, a := range m.Answers {
		p.Tickets[i], p.Commits[i] = a.Ticket, uint64(a.Commit)
	}
	return p
}

// DownOf is the inverse of Down.Proto.
func DownOf(p *pb.SessionDown) *Down {
	m := &Down{Fence: timestamp.TS(p.Fence), Window: int(min(p.Window, maxWindow)), Answers: make([]Answer, min(len(p.Tickets), len(p.Commits)))}
	for i := range m.Answers {
		m.Answers[i] = Answer{p.Tickets[i], timestamp.TS(p.Commits[i])}
	}
	return m
}

// Latest returns the highest timestamp in the message.
func (m *Down) Latest() timestamp.TS {
	latest := m.Fence
	for _, a := range m.Answers {
		latest = max(latest, a.Commit)
	}
	return latest
}
