package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A disk that has been set back is mostly given away by its count of synced writes.
// But a leader counts its own sync towards a commit before any peer has heard of it,
// and a peer that has restarted has forgotten the latest counts.
//
// In both cases the peer still has the entries. So it tells a store that has started
// where its logs end, and that store votes as if its own were as long.

// tailLife is how long a witness's log is waited for once it has stopped standing for
// election. It outlasts the longest pause between two campaigns.
const tailLife = 3 * time.Second

// A position is the end of a log.
type position struct{ term, index uint64 }

func (p position) before(other position) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

func (l *raftLog) end() position {
	term, _ := l.Term(l.last())
	return position{term, l.last()}
}

// logEnd is for a tail, or a request for a vote.
func (m *message) logEnd() position { return position{m.logTerm, m.index} }

// A testimony is what a peer has told this process of its logs.
type testimony struct {
	awaited bool
	tails   map[uint64]tail // By range.
}

type tail struct {
	position
	until time.Duration
}

// Witness reports whether a starting peer has every write that we have seen of
// it. If so, its earlier processes are ignored from now on.
func (h *Host) Witness(p support.Process) bool { return !h.gone(p.Store) && h.peer(p.Store).Admit(p) }

// testify tells p where r's log ends. Most ranges are idle, and can be left out: what
// they have applied came with counts that we still know.
func (r *replica) testify(p *peer) {
	if to := r.desc.ReplicaOn(p.Store); to != 0 && (len(r.log.entries) > 0 || r.replayed) && r.voter() {
		end := r.log.end()
		p.add(&message{kind: kindTail, rangeID: r.rangeID, to: to, from: r.id, logTerm: end.term, index: end.index})
	}
}

// hearWitness takes the tails from the frame that first brings a peer's grants.
func (h *Host) hearWitness(p *peer, f *Frame) {
	p.awaited, p.tails = false, map[uint64]tail{}
	for i := range f.messages {
		if m := &f.messages[i]; m.kind == kindTail {
			p.tails[m.rangeID] = tail{m.logEnd(), h.now + tailLife}
		}
	}
}

// renewTail keeps waiting for a witness that stands for election.
func (h *Host) renewTail(m *message) {
	if tails := h.peerOf(m.from).tails; m.raftType == raftpb.MsgPreVote && h.now < tails[m.rangeID].until {
		tails[m.rangeID] = tail{m.logEnd(), h.now + tailLife}
	}
}

func (t *testimony) forgetTails(now time.Duration) {
	if maps.DeleteFunc(t.tails, func(_ uint64, t tail) bool { return now >= t.until }); len(t.tails) == 0 {
		t.tails = nil
	}
}

// mayElect reports whether r may help to elect a candidate, perhaps itself, whose log
// ends at end. Not if a witness has a longer one, or is alive and has yet to say.
func (h *Host) mayElect(r *replica, candidate uint64, end position) bool {
	return !slices.ContainsFunc(h.peers, func(p *peer) bool {
		if p.Store == pb.StoreOf(candidate) {
			return false
		}
		if p.awaited {
			return p.active && !p.suspected && (r.desc == nil || r.desc.ReplicaOn(p.Store) != 0)
		}
		t := p.tails[r.rangeID]
		return h.now < t.until && end.before(t.position)
	})
}
