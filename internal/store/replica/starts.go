package replica

import (
	"slices"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// Stores that all start from old copies prove each other, and begin a second history. A later disk of one
// of them then belongs to neither, though it has counted more writes. Only control can keep it out.
//
// So a replica is proven only once control has recorded this start, and the starts of the witnesses
// on whose word it goes. That is asked no sooner than a proof lacks nothing else: a copy that
// its peers refuse has begun nothing, and must not shut out the latest disk.

// starts is the one question to control that is under way, and the next.
type starts struct {
	ask           func(map[uint64]uint64) // See Config.RecordStarts.
	wanted, asked map[uint64]uint64
	own           bool // This start is on record.
}

func (s *starts) want(store, incarnation uint64) {
	if s.wanted == nil {
		s.wanted = map[uint64]uint64{}
	}
	s.wanted[store] = incarnation
}

func (s *starts) waited() bool { return s.wanted != nil || s.asked != nil }

func (s *starts) flush() {
	if s.wanted != nil && s.asked == nil {
		s.asked, s.wanted = s.wanted, nil
		s.ask(s.asked)
	}
}

// takeWord notes that proofs may rest on what the peer has just said. A first start has no earlier disk.
func (p *peer) takeWord() {
	if p.Incarnation > max(p.recorded, 1) {
		p.word = p.Incarnation
	}
}

// forgetWord has a peer asked again, since its start ended before that was known to be on record.
func (h *Host) forgetWord(p *peer) {
	if h.starts.ask == nil {
		return
	}
	p.word, p.met = 0, false
	for _, r := range h.catchingUp.members {
		if !r.proof.proven {
			r.proof.tails = slices.DeleteFunc(r.proof.tails, func(t tail) bool { return pb.StoreOf(t.witness) == p.Store })
		}
	}
}

// startsOnRecord reports whether control has all the starts that r's proof rests on, and otherwise asks for them.
func (h *Host) startsOnRecord(r *replica) bool {
	if h.starts.ask == nil {
		return true
	}
	all := h.starts.own
	if !all {
		h.starts.want(h.self.Store, h.self.Incarnation)
	}
	for _, id := range h.witnesses(r) {
		if p := h.peerOf(id); p.word != 0 {
			h.starts.want(p.Store, p.word)
			all = false
		}
	}
	return all
}

// StartsRecorded takes control's answer: those of the starts that were asked for which are on record.
func (h *Host) StartsRecorded(recorded map[uint64]uint64) {
	asked := h.starts.asked
	h.starts.asked, h.starts.wanted = nil, nil
	h.starts.own = h.starts.own || recorded[h.self.Store] == h.self.Incarnation
	for _, p := range h.peers {
		switch {
		case p.word == 0 || p.word != asked[p.Store]:
		case p.word == recorded[p.Store]:
			p.word, p.recorded = 0, p.word
		default:
			h.forgetWord(p)
		}
	}
	for _, r := range slices.Clone(h.catchingUp.members) {
		if !r.gone && !r.proof.proven {
			h.resume(r)
		}
	}
}
