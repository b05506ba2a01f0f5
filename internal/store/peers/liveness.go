package peers

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// probeInterval keeps liveness going when no fences come.
	probeInterval = 100 * time.Millisecond
	// A peer's followers campaign after a silence of MinSuspectAfter plus twice the longest
	// that it has lately come back from, but of SuspectAfter at the most. So a steady peer
	// is missed soon, and one that has just stalled is given time.
	MinSuspectAfter = 200 * time.Millisecond
	SuspectAfter    = 500 * time.Millisecond
	// When even the quicker peers are slow, an election would only add to the load. So a silence
	// must also last patienceFactor times as long as their echoes take, up to maxPatience.
	patienceFactor = 6
	maxPatience    = 3 * time.Second
	// A silence is remembered for one to two times SilenceMemory.
	SilenceMemory = 5 * time.Second
)

// patience is how long a peer may be silent before it is suspected.
func (s *Set) patience(p *Peer) time.Duration {
	return max(min(MinSuspectAfter+2*p.silences.get(), SuspectAfter), min(patienceFactor*s.usualEcho, maxPatience))
}

// Alive reports whether a replica's store is this one, or is not suspected.
func (s *Set) Alive(replica uint64) bool { return s.Local(replica) || !s.Of(replica).Suspected }

// Quiet reports whether we expect to suspect a replica's store soon, or do already.
func (s *Set) Quiet(replica uint64) bool {
	if s.Local(replica) {
		return false
	}
	p := s.Of(replica)
	return s.clock.Now-p.HeardAt >= s.patience(p)/2
}

// MayLead reports whether a replica's store is worth following.
func (s *Set) MayLead(replica uint64) bool {
	return s.Local(replica) || s.Alive(replica) && !s.Of(replica).OutOfReach
}

// HasEchoed reports whether a replica's store has read all that we had sent it before a round
// of probes began. A store that is not probed is taken to have.
func (s *Set) HasEchoed(replica, round uint64) bool {
	if s.Local(replica) {
		return true
	}
	p := s.Of(replica)
	return !p.Active || p.Echoed.Round >= round
}

// NextRound returns the first round of probes that will follow all that has been queued so far.
func (s *Set) NextRound() uint64 { return s.Probe.Round + 1 }

// ProbeFence begins a round of probes for a new fence.
func (s *Set) ProbeFence(fence timestamp.TS) {
	s.Probe = support.Probe{Round: s.NextRound(), Fence: fence}
	s.probeAll()
}

// ProbeVoters asks a range's other voters to echo the next round at once.
func (s *Set) ProbeVoters(desc *pb.Range) {
	s.roundWanted = true
	for _, id := range desc.Voters {
		if !s.Local(id) {
			s.Of(id).out.urgent = true
		}
	}
}

func (s *Set) probeAll() {
	s.roundWanted, s.probedAll, s.probeAt = true, s.NextRound(), s.clock.Now+probeInterval
	for _, p := range s.all {
		p.out.urgent = p.out.urgent || p.Active
	}
}

// Watch must be called at every tick. It probes if that is due, and then
// visits each peer, saying whether it has been silent for long enough to be suspected.
func (s *Set) Watch(visit func(p *Peer, silent bool)) {
	now := s.clock.Now
	if now >= s.probeAt {
		s.probeAll()
	}
	forget := now >= s.forgetSilencesAt
	if forget {
		s.forgetSilencesAt = now + SilenceMemory
	}
	for _, p := range slices.Clone(s.all) {
		if forget {
			p.silences.nextPeriod()
			p.echoes.nextPeriod()
		}
		visit(p, now-p.HeardAt >= s.patience(p))
	}
}

// Suspect gives up on a peer until it is revived, and reports whether that is a change.
func (s *Set) Suspect(p *Peer) bool {
	if !p.Active || p.Suspected {
		return false
	}
	p.Suspected, p.HeardAt = true, min(p.HeardAt, s.clock.Now-maxPatience)
	s.Suspicions++
	return true
}

// Revive ends the suspicion of a peer whose link has just worked both ways, and reports whether that is a change.
func (s *Set) Revive(p *Peer) bool {
	revived := p.Suspected && p.HeardAt == s.clock.Now
	p.Suspected = p.Suspected && !revived
	return revived
}
