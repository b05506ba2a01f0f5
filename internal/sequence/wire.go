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

// A vote is sent as voteWords words, the last of which has these fields.
const (
	voteWords                            = 4
	countShift, againstShift, marksShift = 8, 16, 24
)

// Proto returns the message as it is sent.
func (m *Up) Proto() *pb.SessionUp {
	p := &pb.SessionUp{Mark: m.Mark, Floor: uint64(m.Floor), Votes: make([]uint64, 0, voteWords*len(m.Votes))}
	for _, v := range m.Votes {
		rest := uint64(v.Index) | uint64(v.Count)<<countShift | (m.Mark-v.Mark)<<marksShift
		if v.Against {
			rest |= 1 << againstShift
		}
		p.Votes = append(p.Votes, uint64(v.Start), binary.BigEndian.Uint64(v.Digest[:]), binary.BigEndian.Uint64(v.Digest[8:]), rest)
	}
	return p
}

// UpOf is the inverse of Up.Proto. Sequencer.Hear refuses what is malformed.
func UpOf(p *pb.SessionUp) *Up {
	m := &Up{Mark: p.Mark, Floor: timestamp.TS(p.Floor), Votes: make([]Vote, len(p.Votes)/voteWords)}
	for i := range m.Votes {
		v, words := &m.Votes[i], p.Votes[voteWords*i:]
		binary.BigEndian.PutUint64(v.Digest[:], words[1])
		binary.BigEndian.PutUint64(v.Digest[8:], words[2])
		rest := words[3]
		v.Start, v.Index, v.Count = timestamp.TS(words[0]), uint8(rest), uint8(rest>>countShift)
		v.Against, v.Mark = uint8(rest>>againstShift) != 0, p.Mark-rest>>marksShift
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
