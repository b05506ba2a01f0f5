package peers

import "github.com/rangefeed/rangefeed/internal/store/support"

// maxFrameBytes is where a turn's messages spill into a further frame.
const maxFrameBytes = 2 << 20

// Send queues a message for the end of the turn. One that is addressed to this store is dropped.
func (s *Set) Send(m *Message) {
	if s.Local(m.To) {
		return
	}
	p := s.Of(m.To)
	if p.out.add(m); len(p.out.messages) > maxFrameBytes {
		s.sendFrame(p, false)
	}
}

// SendNow sends a message, and all that is queued before it, in the middle of the turn.
func (s *Set) SendNow(m *Message) {
	p := s.Of(m.To)
	p.out.add(m)
	s.sendFrame(p, false)
}

// Piggyback queues a message for the next frame that goes anyway. Probes see to it that one does.
func (s *Set) Piggyback(m *Message) { s.Of(m.To).out.addUnhurried(m) }

// AddGrant queues a grant of support, or its withdrawal, for the end of the turn.
func (p *Peer) AddGrant(g Grant) { p.out.addGrant(g) }

// Flush ends a turn. It sends one frame to each peer for which something is due.
func (s *Set) Flush() {
	if s.roundWanted {
		s.roundWanted = false
		s.Probe.Round++
	}
	for _, p := range s.all {
		if p.out.due || p.out.urgent {
			s.sendFrame(p, true)
		}
	}
}

func (s *Set) sendFrame(p *Peer, endOfTurn bool) {
	header := support.Header{
		From: s.Self.Process, Synced: s.Self.Synced, LastRange: s.Self.LastRange, Fullness: s.Self.Fullness, Returns: s.Self.Returns,
		HighestFence: s.clock.HighestFence, Probe: s.Probe, Urgent: p.out.urgent,
	}
	if p.Stamp(&header, s.clock.Now); header.Regrant != 0 {
		for _, g := range s.cfg.Grants(p.Store) {
			p.AddGrant(g)
		}
	}
	if !endOfTurn { // Our grants may be out of date, so the frame must confirm nothing.
		header.Echo = support.Probe{}
	}
	s.Frames++
	p.sentRound = s.Probe.Round
	s.cfg.Send(p.Store, p.out.seal(&header))
	p.out.due, p.out.urgent = !endOfTurn, !endOfTurn && header.Urgent
}
