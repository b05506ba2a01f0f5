package uplink

import (
	"math"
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
	// That is a last resort, since writers hold back by themselves, and a slow link or disk makes answers late too.
	overloadedAfter, overloadPeriod = 2 * time.Second, 500 * time.Millisecond
	// The oracle learns seconds late what its shedding has done, so it must cut gently.
	maxOverload = shed.Onset + shed.Target
)

// A votePace spaces one session's messages. Its times count from any fixed moment. It is a pure core.
type votePace struct {
	tickets uint64
	sentAt  time.Duration
	// unanswered are the messages since the latest one that has had any answer. The oracle reads them in order.
	unanswered []sentVotes
	// quickest has the quickest answer of this period and of the last, or noAnswer.
	quickest  [2]time.Duration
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
	if p.quickest[1] = p.quickest[0]; now >= p.periodEnd+overloadPeriod {
		p.quickest[1] = noAnswer
	}
	p.quickest[0], p.periodEnd = noAnswer, now+overloadPeriod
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
	return min(max(min(p.quickest[0], p.quickest[1])-overloadedAfter, 0), maxOverload)
}
