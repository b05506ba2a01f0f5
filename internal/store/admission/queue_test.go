package admission

import (
	"slices"
	"testing"
	"time"
)

const tickInterval = 20 * time.Millisecond

// A rig's requests are their own classes.
type rig struct {
	*Queue[Class]
	refused int
}

func newRig() *rig {
	r := &rig{}
	limits := Limits{TurnWork: 100, Window: 10, MaxWait: time.Hour, BytesPerTick: 1000}
	r.Queue = NewQueue(limits, func(Class) { r.refused++ })
	return r
}

func (r *rig) add(n int, class Class) {
	for range n {
		r.Add(class, class)
	}
}

func (r *rig) tick() { r.Tick(r.now+tickInterval, 0) }

// turn calls run for each request that is let through, and counts them by class.
func (r *rig) turn(run func(Class)) (ran [Classes]int) {
	for class, ok := r.Next(); ok; class, ok = r.Next() {
		ran[class]++
		run(class)
	}
	r.EndTurn()
	return ran
}

func TestEarlierClassesGoFirst(t *testing.T) {
	r := newRig()
	for class := range Classes {
		r.add(2, Classes-1-class)
	}
	var order []Class
	r.turn(func(class Class) { order = append(order, class) })
	if len(order) != 2*int(Classes) || !slices.IsSorted(order) {
		t.Fatalf("they ran in the order %v", order)
	}
}

func TestEachClassHasItsShareOfATurn(t *testing.T) {
	for class, want := range map[Class]int{Feed: 100, Ending: 100, BulkFeed: 100, BulkEnding: 100, Cleanup: 100 / backgroundShare, Beginning: 100, BulkBeginning: 100 / backgroundShare, Needless: 100} {
		r := newRig()
		r.add(500, class)
		if ran := r.turn(func(Class) { r.Spend(1) }); ran[class] != want || !r.EndTurn() {
			t.Errorf("a turn ran %d of class %d, want %d and then another turn", ran[class], class, want)
		}
	}
}

func TestALargeCommitLeavesBeginningsAShareOfEachTurn(t *testing.T) {
	r := newRig()
	r.add(500, BulkEnding)
	r.add(500, Beginning)
	if ran := r.turn(func(Class) { r.Spend(1) }); ran[Beginning] != 100 {
		t.Errorf("a turn ran %v", ran)
	}
}

func TestAFloodOfEndingsStarvesNoClassForGood(t *testing.T) {
	for class := Ending + 1; class < Classes; class++ {
		r, ran := newRig(), 0
		r.add(1, class)
		for range starveTicks + 1 {
			r.add(500, Ending)
			ran += r.turn(func(Class) { r.Spend(1) })[class]
			r.tick()
		}
		if ran != 1 {
			t.Errorf("class %d never ran", class)
		}
	}
}

func TestAFullWindowStopsOnlyBeginningsAndNotForEver(t *testing.T) {
	r := newRig()
	var tickets []Ticket
	propose := func(class Class) { tickets = append(tickets, r.Proposed(class, 0)) }
	r.add(100, Beginning)
	if ran := r.turn(propose); ran[Beginning] != 10 || r.EndTurn() {
		t.Fatalf("an empty window let in %v", ran)
	}
	r.add(1, Ending)
	if ran := r.turn(propose); ran != [Classes]int{Ending: 1} {
		t.Fatalf("a full window let in %v", ran)
	}
	for _, ticket := range tickets[:3] {
		r.Settled(ticket)
	}
	if ran := r.turn(propose); ran[Beginning] != 2 {
		t.Fatalf("room for two let in %v", ran)
	}

	// The rest are in a range that has lost its quorum. Once they settle they make no room twice.
	for range windowTicks {
		r.tick()
	}
	for _, ticket := range tickets[3:] {
		r.Settled(ticket)
	}
	if ran := r.turn(propose); ran[Beginning] != 10 {
		t.Fatalf("a window of old entries let in %v", ran)
	}
	r.Tick(r.now+tickInterval, 25*time.Millisecond)
	if ran := r.turn(propose); ran[Beginning] == 0 {
		t.Fatal("a slow disk did not widen the window")
	}
}

func TestBulkKeepsToItsPaceAndEndingsGetItFirst(t *testing.T) {
	const ticks, bytes = 100, 250 // Four for each tick.
	for _, c := range []struct {
		endings, followed            int
		wantEndings, atLeast, atMost int
	}{
		{atLeast: 4 * ticks, atMost: 4 * ticks},
		{followed: 500, atLeast: 2 * ticks, atMost: 2 * ticks},
		{followed: 5000, atLeast: 1, atMost: ticks / maxDebtTicks},
		{endings: 1000, wantEndings: 4 * ticks, atLeast: 1, atMost: ticks / maxDebtTicks},
	} {
		r, ended, begun := newRig(), 0, 0
		r.add(1000, BulkBeginning)
		r.add(c.endings, BulkEnding)
		for range ticks {
			r.Wrote(c.followed)
			ran := r.turn(func(class Class) { r.Settled(r.Proposed(class, bytes)) })
			ended, begun = ended+ran[BulkEnding], begun+ran[BulkBeginning]
			r.tick()
		}
		if ended != c.wantEndings || begun < c.atLeast || begun > c.atMost {
			t.Errorf("%+v: %d endings and %d beginnings ran", c, ended, begun)
		}
	}
}

func TestOnlyBeginningsThatHaveWaitedTooLongAreRefused(t *testing.T) {
	r := newRig()
	r.limits.MaxWait = 2 * tickInterval
	r.add(3, Beginning)
	r.add(2000, Ending)
	r.tick()
	r.add(1, Beginning)
	r.tick()
	if r.refused != 0 || r.Wait(Beginning) != 2*tickInterval {
		t.Fatalf("%d were refused after %s", r.refused, r.Wait(Beginning))
	}
	r.tick()
	if r.refused != 3 || r.Waiting() != 2001 {
		t.Fatalf("%d were refused, and %d wait", r.refused, r.Waiting())
	}
}

func TestNeedlessRollbacksYieldToBeginningsAndDoNotPileUp(t *testing.T) {
	r := newRig()
	r.limits.MaxWait = tickInterval
	r.add(100, Needless)
	r.add(100, Beginning)
	if ran := r.turn(func(class Class) { r.Proposed(class, 0) }); ran != [Classes]int{Beginning: 10} {
		t.Fatalf("a turn ran %v", ran)
	}
	r.tick()
	r.tick()
	if r.Waiting() > 0 {
		t.Fatalf("%d still wait", r.Waiting())
	}
}

func TestABacklogOfEndingsGetsMoreOfATurnThanBeginningsDo(t *testing.T) {
	r := newRig()
	r.add(500, Ending)
	r.add(500, Beginning)
	if ran := r.turn(func(Class) { r.Spend(1) }); ran[Ending] != 100 || ran[Beginning] != 100/backgroundShare {
		t.Errorf("a turn ran %v", ran)
	}
}

// Otherwise each round of Raft would take as long as the store needs for a whole window, and the checkpoint needs several.
func TestNoMoreEntriesAreInFlightThanSettleInAShortTime(t *testing.T) {
	for _, class := range []Class{Ending, Beginning, Needless} {
		const perTick = 8
		r := newRig()
		r.Queue = NewQueue(DefaultLimits(), func(Class) {})
		var tickets []Ticket
		for range 200 {
			r.add(100, class)
			r.turn(func(class Class) { tickets = append(tickets, r.Proposed(class, 0)) })
			for _, ticket := range tickets[:perTick] {
				r.Settled(ticket)
			}
			tickets = tickets[perTick:]
			r.Elapse(tickInterval)
			r.Tick(r.now+tickInterval, 100*time.Millisecond) // A store that waits for a core finds its disk slow.
		}
		if round := time.Duration(len(tickets)/perTick) * tickInterval; round > 400*time.Millisecond {
			t.Errorf("class %d: %d entries are in flight, and will take %s", class, len(tickets), round)
		}
	}
}

func TestAStoreWhoseTicksAreLateKeepsItsRoundsShorter(t *testing.T) {
	const perSecond = 2000
	roomWith := func(tick time.Duration) int {
		q := NewQueue(DefaultLimits(), func(Class) {})
		for range 100 {
			for range perSecond * tick / time.Second {
				q.Settled(q.Proposed(Beginning, 0))
			}
			q.Elapse(tick)
		}
		return q.room()
	}
	if onTime, late := roomWith(tickInterval), roomWith(3*tickInterval); onTime < perSecond/7 || late > perSecond/20 {
		t.Errorf("at %d entries a second, %d may be in flight while ticks are on time, and %d while they are late", perSecond, onTime, late)
	}
}

func TestTheWindowOpensAgainWithinAFewRounds(t *testing.T) {
	r := newRig()
	r.Queue = NewQueue(DefaultLimits(), func(Class) {})
	r.Elapse(time.Minute)
	r.add(10_000, Beginning)
	var tickets []Ticket
	for range 6 {
		for _, ticket := range tickets {
			r.Settled(ticket)
		}
		r.Elapse(tickInterval)
		tickets = nil
		r.turn(func(class Class) { tickets = append(tickets, r.Proposed(class, 0)) })
	}
	if len(tickets) != r.limits.Window {
		t.Errorf("%d entries are in flight", len(tickets))
	}
}

func TestAFloodOfReadsKeepsNoBeginningWaiting(t *testing.T) {
	r := newRig()
	r.limits.MaxWait = 2 * tickInterval
	for range 10 {
		r.add(1000, Reading)
		r.add(10, Beginning)
		ran := r.turn(func(Class) { r.Spend(1) })
		if r.tick(); ran != [Classes]int{Beginning: 10, Reading: 100} || r.Wait(Beginning) > 0 {
			t.Fatalf("a turn ran %v, and a beginning has waited for %s", ran, r.Wait(Beginning))
		}
	}
	if r.Waiting() > 3000 {
		t.Errorf("%d reads have piled up", r.Waiting())
	}
}

func TestTheEndOfAPartTakesNoRoomInTheWindow(t *testing.T) {
	for _, ticks := range []int{0, 1, windowTicks, 2 * windowTicks} {
		r := newRig()
		ticket := r.ProposedPart(Feed, 0, false)
		for range ticks {
			r.tick()
		}
		r.Settled(ticket)
		for range wholeEntry {
			r.ProposedPart(Feed, 0, false)
		}
		r.add(100, Beginning)
		if ran := r.turn(func(class Class) { r.Proposed(class, 0) }); ran[Beginning] != r.limits.Window {
			t.Errorf("after %d ticks, an empty window let in %v", ticks, ran)
		}
	}
}

// carry offers parts of one size to a store whose ticks take so long, and returns how many it lets in each second in the end,
// and how many are then in flight. A part settles after a round, and no more than capacity do in a second.
func carry(offered, capacity, bytes int, tick, round time.Duration) (rate, inFlight int) {
	r := newRig()
	r.Queue = NewQueue(DefaultLimits(), func(Class) {})
	var flying fifo[Ticket]
	for r.now < 10*time.Second {
		for room := capacity * int(tick) / int(time.Second); room > 0 && len(flying) > 0 && r.now-flying[0].since >= round; room-- {
			r.Settled(flying.pop())
		}
		r.add(offered*int(tick)/int(time.Second), Beginning)
		ran := r.turn(func(class Class) { flying = append(flying, waiting[Ticket]{r.ProposedPart(class, bytes, true), r.now}) })
		if r.now >= 8*time.Second {
			rate += ran[Beginning]
		}
		r.Elapse(tick)
		r.Tick(r.now+tick, 0)
	}
	return rate / 2, len(flying)
}

// A window that such rounds shrink lets fewer entries settle, and so shrinks further.
func TestRoundsThatAreLongAtAnyLoadDoNotCloseTheWindowToParts(t *testing.T) {
	const offered = 2000
	if rate, _ := carry(offered, 100*offered, 500, 50*time.Millisecond, 200*time.Millisecond); rate < offered*95/100 {
		t.Errorf("a starved store with rounds of 200 ms let in %d of %d parts a second", rate, offered)
	}
}

func TestNoMorePartsAreInFlightThanSettleInAShortTime(t *testing.T) {
	for bytes, capacity := range map[int]int{500: 2000, 8000: 200} {
		for _, tick := range []time.Duration{tickInterval, 5 * tickInterval} {
			rate, inFlight := carry(10*capacity, capacity, bytes, tick, 0)
			if round := time.Duration(inFlight) * time.Second / time.Duration(capacity); round > 450*time.Millisecond || rate < capacity*95/100 {
				t.Errorf("parts of %d bytes, ticks of %s: %d of %d a second were let in, and a round takes %s", bytes, tick, rate, capacity, round)
			}
		}
	}
}
