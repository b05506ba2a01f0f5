package uplink

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
)

// A starvedOracle serves one of 400 like stores, each with 1,250 votes a second. Its costs are those of all of them.
type starvedOracle struct {
	perMessage, perVote time.Duration
	// It stands still for the first stall of each second.
	stall time.Duration
	// link is added to each answer, and holds up no other.
	link time.Duration
}

// serve returns the longest wait of a vote, and the highest overload that the store reports, in the second half of a minute.
func (o starvedOracle) serve() (longest, overload time.Duration) {
	const stores, step, oneWay = 400, time.Millisecond, 5 * time.Millisecond
	type message struct {
		lastTicket        uint64
		oldestVote, ready time.Duration
	}
	var (
		pace              votePace
		queue             []message
		unsentSince, free time.Duration
	)
	for now := step; now < time.Minute; now += step {
		if now >= pace.due(sequence.VoteGap(stores)) {
			votes := int((now - unsentSince) * 1250 / time.Second)
			pace.sent(votes, now)
			if free = max(free, now+oneWay); free%time.Second < o.stall {
				free += o.stall - free%time.Second
			}
			free += stores * (o.perMessage + time.Duration(votes)*o.perVote)
			queue, unsentSince = append(queue, message{pace.tickets - 1, unsentSince, free + oneWay + o.link}), now
		}
		for ; len(queue) > 0 && queue[0].ready <= now; queue = queue[1:] {
			pace.answered([]sequence.Answer{{Ticket: queue[0].lastTicket}}, now)
			if now > time.Minute/2 {
				longest = max(longest, now-queue[0].oldestVote)
			}
		}
		if late := pace.overload(now); now > time.Minute/2 {
			overload = max(overload, late)
		}
	}
	return longest, overload
}

func TestAnOracleThatIsShortOfCoresGetsFullerMessagesAndShedsOnlyIfThatDoesNotHelp(t *testing.T) {
	t.Parallel()
	const ms, us = time.Millisecond, time.Microsecond
	for name, c := range map[string]struct {
		oracle starvedOracle
		within time.Duration
		sheds  bool
	}{
		"with cores to spare":        {starvedOracle{perMessage: 20 * us, perVote: us / 5}, 45 * ms, false},
		"half as quick as is needed": {starvedOracle{perMessage: 90 * us, perVote: us / 2}, 250 * ms, false},
		"with long stalls":           {starvedOracle{perMessage: 20 * us, perVote: us / 5, stall: 600 * ms}, 700 * ms, false},
		"behind a slow link":         {starvedOracle{perMessage: 20 * us, perVote: us / 5, link: 600 * ms}, time.Second, false},
		"slow, and behind that link": {starvedOracle{perMessage: 20 * us, perVote: 5 * us / 2, link: 600 * ms}, time.Minute, true},
		"too slow for the votes":     {starvedOracle{perMessage: 20 * us, perVote: 5 * us / 2}, time.Minute, true},
	} {
		if longest, overload := c.oracle.serve(); longest > c.within || (overload > 0) != c.sheds {
			t.Errorf("%s, a vote waits for up to %s, and the store reports an overload of %s", name, longest, overload)
		}
	}
}
