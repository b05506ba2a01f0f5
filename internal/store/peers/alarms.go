package peers

import "time"

// Only time tells a stall from a death. But a peer that returns soon after it has lost its leaders shows that it was a stall, and that
// those elections were work for nothing. They make the next stall likelier, so such false alarms have a budget.

const (
	// An alarm is false if the peer is back within falseWithin.
	falseWithin = maxPatience
	// The budget holds freeAlarms, and gains one in each alarmGap. While it is spent, every silence must last for WaryAfter.
	freeAlarms, alarmGap = 3, 5 * time.Second
	WaryAfter            = time.Second
)

// Deposed says that a suspicion of the peer has ended leaderships.
func (s *Set) Deposed(p *Peer) { p.falseUntil = s.clock.Now + falseWithin }

// noteReturn follows the end of a suspicion. Peers that return together count once, since it was probably this store that was away.
func (s *Set) noteReturn(p *Peer) {
	now := s.clock.Now
	if now < p.falseUntil && now >= s.alarmedAt+MinSuspectAfter {
		s.alarmedAt, s.alarmsPaidAt = now, min(max(s.alarmsPaidAt, now)+alarmGap, now+(freeAlarms+2)*alarmGap)
	}
	p.falseUntil = 0
}

// wariness is the least patience that false alarms call for.
func (s *Set) wariness() time.Duration {
	if s.alarmsPaidAt > s.clock.Now+(freeAlarms-1)*alarmGap {
		return WaryAfter
	}
	return 0
}
