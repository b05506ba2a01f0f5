package peers

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/store/clock"
	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// All stores usually get the same fence at the same time. Each then sends one frame to each peer,
// which is both its probe and its answer to the peer's. Until the next fence is due, a peer that
// has answered owes nothing, and its silence does not count. So a rest between fences costs no frames, and
// yet a commit never waits longer for a dead store to be missed: its timestamp brings a fence at once.

const (
	// restingSilence is how long a peer that owes nothing counts as silent. It is the usual silence
	// that patience allows for, so such a peer has MinSuspectAfter plus restingSilence to answer a fence.
	restingSilence = 2 * clock.TickInterval
)

// probeInterval is how long a peer may be silent, or a fence overdue, before an echo is asked for. That is half of
// the least patience, so it grows when all peers are slow. More probes would then only make them slower.
func (s *Set) probeInterval() time.Duration { return s.leastPatience() / 2 }

// A debt is what a peer has been asked to show.
type debt struct {
	// owed is answered once the peer has vouched for the fence, and echoed the round. Frames
	// that cross cannot echo each other, so for a fence that is the round of the fence before.
	owed support.Probe
	// sentRound is the latest round that the peer has been sent, and fenceRound what that was at the latest fence.
	sentRound, fenceRound uint64
	// awaited says that somebody waits for an echo.
	awaited bool
	// askedRound is the latest whose echo was asked for at once, and askAgainAt is when to repeat that.
	askedRound uint64
	askAgainAt time.Duration
}

// HasEchoed reports whether a replica's store has read all that we had sent it before a round
// of probes began. A store that is not probed is taken to have.
func (s *Set) HasEchoed(replica, round uint64) bool {
	return s.Local(replica) || !s.Of(replica).Active || s.Of(replica).HasEchoed(round)
}

// HasEchoed reports whether the peer has echoed a round. If not, it is asked to at the next tick.
func (p *Peer) HasEchoed(round uint64) bool {
	p.awaited = p.awaited || p.Echoed.Round < round
	return p.Echoed.Round >= round
}

// answered reports whether the peer has shown all that a probe asks for.
func (p *Peer) answered(probe support.Probe) bool {
	return p.Vouched >= probe.Fence && p.Echoed.Round >= probe.Round
}

// NextRound returns the first round of probes that will follow all that has been queued so far.
func (s *Set) NextRound() uint64 { return s.Probe.Round + 1 }

// ProbeFence begins a round of probes for a new fence. It leaves out the peers with which
// this store has exchanged that fence already.
func (s *Set) ProbeFence(fence timestamp.TS) {
	s.Probe = support.Probe{Round: s.NextRound(), Fence: fence}
	s.fenceDue, s.probeAt = 0, s.clock.Now+s.probeInterval()
	if rest := s.clock.FenceGap - restingSilence; rest > 0 {
		s.fenceDue, s.probeAt = s.clock.Now+s.clock.FenceGap, s.probeAt+rest
	}
	for _, p := range s.all {
		if !p.Active {
			continue
		}
		p.owed = support.Probe{Round: max(p.owed.Round, p.fenceRound), Fence: fence}
		if p.fenceRound = p.sentRound; !p.Exchanged(fence) {
			p.fenceRound, p.out.due = s.Probe.Round, true
		}
	}
}

// ProbeVoters asks a range's other voters to echo the next round at once.
func (s *Set) ProbeVoters(desc *pb.Range) {
	s.roundWanted = true
	for _, id := range desc.Voters {
		if !s.Local(id) {
			s.ask(s.Of(id))
		}
	}
}

// ask has a peer echo the next round at once.
func (s *Set) ask(p *Peer) {
	s.roundWanted, p.out.urgent = true, true
	p.askedRound, p.askAgainAt = s.NextRound(), s.clock.Now+s.probeInterval()
}

// RestUntil returns when the next fence is due, if no peer needs watching until then, and otherwise 0.
func (s *Set) RestUntil() time.Duration {
	for _, p := range s.all {
		if p.Active && (p.awaited || !p.answered(p.owed) || s.clock.Now-p.HeardAt > restingSilence) {
			return 0
		}
	}
	return s.fenceDue
}

// probeIfDue excuses the silence of the peers that owe nothing, and asks for the echoes that fences have not brought.
func (s *Set) probeIfDue() {
	now := s.clock.Now
	fenceless := now >= s.probeAt
	if fenceless {
		s.roundWanted, s.probeAt = true, now+s.probeInterval()
	}
	for _, p := range s.all {
		if !p.Active {
			continue
		}
		answered := p.answered(p.owed)
		if answered && !p.Suspected {
			p.Excuse(min(now, s.fenceDue) - restingSilence)
		}
		silent := now-p.HeardAt >= s.probeInterval()
		lacksEcho := p.awaited || !answered && p.Vouched >= p.owed.Fence
		switch {
		case fenceless:
			s.ask(p)
			p.owed.Round = p.askedRound
		case lacksEcho && p.Echoed.Round >= p.askedRound, (silent || lacksEcho) && now >= p.askAgainAt:
			s.ask(p)
		}
		p.awaited = false
	}
}
