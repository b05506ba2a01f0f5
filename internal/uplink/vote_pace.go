package uplink

import (
	"math"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/shed"
)

// A message costs the oracle as much as dozens of votes do. If stores kept to their usual pace, an oracle that is short of
// cores would fall further behind with each second, however few the votes were. So the later its answers are, the rarer and
// fuller the messages become. Only if even that does not help is it told to shed. journal/collapses.md has the runs.

const (
	// A store has about messagesInFlight unanswered, unless that puts them over maxGapFactor times as far apart as usual.
	messagesInFlight, maxGapFactor = 3, 10
	// The oracle is overloaded once even its quickest answer has taken longer than overloadedAfter, in two overloadPeriods running.
	overloadedAfter, overloadPeriod = 300 * time.Millisecond, 500 * time.Millisecond
	// Shedding changes a backlog. A delay that has brought shedding, and has yet stayed within steadyWithin for
	// steadyPeriods, comes from a slow link or disk. To go on would take the cluster down to its least rate, for nothing.
	steadyPeriods, steadyWithin = 3, 40 * time.Millisecond
)

// A votePace spaces one session's messages. Its times count from any fixed moment. It is a pure core.
type votePace struct {
	tickets uint64
	sentAt  time.Duration
	// unanswered are the messages since the latest one that has had any answer. The oracle reads them in order.
	unanswered []sentVotes
	// quickest has the quickest answer of this period and of the last few, or noAnswer.
	quickest [1 + steadyPeriods]time.Duration
	// base is the delay that is known to be no backlog.
	base      time.Duration
	periodEnd time.Duration
}

type sentVotes struct {
	firstTicket uint64
	at          time.Duration
}

const noAnswer = time.Duration(math.MaxInt64)

func (p *votePace) sent(votes int, now time.Duration) {
	if p.sentAt = now; votes > 0 {
		p.unanswered, p.tickets = append(p.unanswered, sentVotes{p.tickets, now}), p.tickets+uint64(votes)
	}
}

// answered reports whether the next message may now be due sooner.
func (p *votePace) answered(answers []sequence.Answer, now time.Duration) (sooner bool) {
	p.turnPeriod(now)
	for _, a := range answers {
		for ; len(p.unanswered) > 0 && p.unanswered[0].firstTicket <= a.Ticket; p.unanswered = p.unanswered[1:] {
			p.quickest[0], sooner = min(p.quickest[0], now-p.unanswered[0].at), true
		}
	}
	return sooner
}

func (p *votePace) turnPeriod(now time.Duration) {
	if now < p.periodEnd {
		return
	}
	past := p.quickest[1:]
	if copy(past, p.quickest[:]); now >= p.periodEnd+overloadPeriod {
		past[0] = noAnswer
	}
	p.quickest[0], p.periodEnd = noAnswer, now+overloadPeriod
	least, most := slices.Min(past), slices.Max(past)
	if most != noAnswer && most-least <= steadyWithin && least > p.base+overloadedAfter+shed.Onset {
		p.base = least
	}
	p.base = min(p.base, past[0])
}

// due returns when the next message may be sent, given the least time between two.
func (p *votePace) due(gap time.Duration) time.Duration {
	if len(p.unanswered) == 0 {
		return p.sentAt + gap
	}
	// By then, the oldest will be messagesInFlight gaps old.
	return p.sentAt + min(max((p.sentAt-p.unanswered[0].at)/(messagesInFlight-1), gap), maxGapFactor*gap)
}

// overload returns by how much the oracle's answers keep being too late. A stall does not count, since shedding would not shorten that.
func (p *votePace) overload(now time.Duration) time.Duration {
	if p.turnPeriod(now); p.quickest[1] == noAnswer {
		return 0
	}
	return max(min(p.quickest[0], p.quickest[1])-p.base-overloadedAfter, 0)
}
