package replica

import (
	"slices"
	"time"
)

// The checkpoint follows the worst leader. A store that keeps stalling, whose links have
// grown slow, or that has lost the oracle, is never silent for long enough to be replaced.
// But it can tell, and hands its ranges to peers that are doing better. When all are
// overloaded, none is.

const (
	// A tick that takes stallAfter is a stall, and a probe that no peer has echoed for
	// so long is late. A stall of outageAfter has cost the store its leaders already.
	stallAfter  = 100 * time.Millisecond
	outageAfter = time.Second
	// Time is also lost once a store's own fence has been fencelessAfter behind its peers'
	// for as long again. The second wait is for a leap of the oracle's clock.
	fencelessAfter = time.Second
	// Trouble is the time lost so, less a troubleDrain-th of all time.
	troubleDrain = 10
	maxTrouble   = time.Second
	// From ailingTrouble on, a store that loses more time hands over for ailingTime, to
	// peers with at most a wellFactor-th of its trouble.
	ailingTrouble = 250 * time.Millisecond
	ailingTime    = 500 * time.Millisecond
	wellFactor    = 4
	// With any trouble at all, it leaves an election to such peers for yieldTime.
	yieldTime = 2 * time.Second
)

// A health is a store's own, or what a peer has said of its.
type health struct{ trouble, ailingUntil time.Duration }

func (s *health) set(trouble time.Duration, worse bool, now time.Duration) {
	if s.trouble = trouble; worse {
		s.ailingUntil = now + ailingTime
	}
}

// ailsBeside reports whether the other store should lead in this one's place.
func (s *health) ailsBeside(other *health, now time.Duration) bool {
	return now < s.ailingUntil && s.trouble >= ailingTrouble && wellFactor*other.trouble <= s.trouble
}

// hear takes the trouble that a peer has sent. It falls at every tick but those that add to it.
func (s *health) hear(millis uint64, now time.Duration) {
	trouble := time.Duration(min(millis, uint64(maxTrouble.Milliseconds()))) * time.Millisecond
	s.set(trouble, trouble > s.trouble || trouble == maxTrouble, now)
}

// A timedProbe is the one whose first echo is waited for.
type timedProbe struct {
	round  uint64
	sentAt time.Duration
}

func (h *Host) checkHealth(elapsed time.Duration) {
	var lost time.Duration
	awaited := slices.ContainsFunc(h.peers, func(p *peer) bool { return p.active && !p.suspected })
	if !awaited || slices.ContainsFunc(h.peers, func(p *peer) bool { return p.Echoed.Round >= h.timed.round }) {
		h.timed = timedProbe{h.probe.Round, h.now}
	}
	if h.stamp.Sub(h.nextFence) < fencelessAfter {
		h.fencedAt = h.now
	}
	if elapsed >= stallAfter && elapsed < outageAfter {
		lost = elapsed
	} else if h.now-h.timed.sentAt >= stallAfter || h.now-h.fencedAt >= fencelessAfter {
		lost = min(elapsed, maxTick)
	}
	h.health.set(min(max(h.health.trouble-elapsed/troubleDrain, 0)+lost, maxTrouble), lost > 0, h.now)
}

// betterOff reports whether a peer should lead in this store's place.
func (h *Host) betterOff(p *peer) bool { return !p.suspected && h.health.ailsBeside(&p.health, h.now) }

// yields reports whether r should sit out an election that the others can hold alone.
// Over a slow link it would keep them waiting, only to hand over if it won.
func (h *Host) yields(r *replica) bool {
	// A witness must stand: a store that has just started waits only for one that does.
	if r.yielded || r.campaigns > 0 || h.now < h.witnessUntil {
		return false
	}
	return h.health.trouble >= stallAfter && r.desc.HasQuorum(func(id uint64) bool {
		return id != r.id && h.alive(id) && wellFactor*h.peerOf(id).health.trouble <= h.health.trouble
	})
}
