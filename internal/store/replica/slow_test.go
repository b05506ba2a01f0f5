package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A judged rig has control's judge, and orders each store that it finds slow to evacuate.
type judged struct {
	*rig
	judge placement.Judge
}

func (c *judged) run(d time.Duration) {
	for ; d > 0; d -= TickInterval {
		c.rig.run(TickInterval)
		stats := map[uint64]*pb.StoreStats{}
		for _, n := range c.running() {
			stats[n.id] = &pb.StoreStats{Peers: n.host.Stats().Peers}
		}
		c.judge.Observe(c.oracle.Time(), stats)
		for _, n := range c.running() {
			if c.judge.Accuse(n.id, func(id uint64) *pb.StoreStats { return stats[id] }, c.oracle.Time()) {
				n.host.Evacuate()
			}
		}
	}
}

// stall lets time pass in which some stores do nothing.
func (c *judged) stall(d time.Duration, stores ...uint64) {
	for _, store := range stores {
		c.nodes[store].clockStopped = true
		for _, n := range c.running() {
			c.link(n.id, store).held, c.link(store, n.id).held = true, true
		}
	}
	c.run(d)
	for _, store := range stores {
		c.nodes[store].clockStopped = false
		c.nodes[store].host.Tick(d)
	}
	c.heal()
	c.run(TickInterval)
}

// delay lets time pass while all that some stores are sent arrives only at the end.
func (c *judged) delay(d time.Duration, stores ...uint64) {
	for _, store := range stores {
		for _, n := range c.running() {
			c.link(n.id, store).held = true
		}
	}
	c.run(d)
	c.heal()
	c.turn()
}

func TestOnlyAStoreThatKeepsLosingTimeWhileItsPeersDoNotHandsOver(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct {
		trouble   func(c *judged)
		handsOver bool
	}{
		"one stall":                         {func(c *judged) { c.stall(200*time.Millisecond, 1) }, false},
		"a long sleep that no peer noticed": {func(c *judged) { c.nodes[1].host.Tick(time.Minute) }, false},
		"rare stalls": {func(c *judged) {
			for range 5 {
				c.stall(150*time.Millisecond, 1)
				c.run(2 * time.Second)
			}
		}, false},
		"stalls of every store": {func(c *judged) {
			for range 10 {
				c.stall(150*time.Millisecond, 1, 2, 3)
			}
		}, false},
		"slow links of every store": {func(c *judged) {
			for range 20 {
				c.delay(200*time.Millisecond, 1, 2, 3)
			}
		}, false},
		"the loss of the oracle by all, one after another": {func(c *judged) {
			for _, n := range c.running() {
				n.fenceless = true
				c.run(200 * time.Millisecond)
			}
			c.run(10 * time.Second)
		}, false},
		"being late for a new oracle": {func(c *judged) {
			c.nodes[1].fenceless, c.oracle = true, c.oracle.Add(time.Minute)
			c.run(900 * time.Millisecond)
			c.nodes[1].fenceless = false
		}, false},
		"the loss of the oracle by it alone": {func(c *judged) {
			c.nodes[1].fenceless = true
			c.run(3 * time.Second)
		}, true},
		"a leap of the oracle, and then news of it": {func(c *judged) {
			for range 3 {
				c.nodes[1].host.SetCeiling(c.oracle.Add(3 * time.Second))
				c.run(time.Second)
				c.oracle = c.oracle.Add(time.Minute)
				c.run(2 * time.Second)
			}
		}, false},
		"fences without news from control": {func(c *judged) {
			c.nodes[1].host.SetCeiling(c.oracle)
			c.run(uninformedAfter + 2*time.Second)
		}, true},
		"a stutter": {func(c *judged) {
			for range 3 {
				c.stall(150*time.Millisecond, 1)
				c.run(500 * time.Millisecond)
			}
		}, true},
		"a slow link": {func(c *judged) {
			for range 6 {
				c.delay(200*time.Millisecond, 1)
			}
		}, true},
	} {
		c := &judged{rig: newRig(t, 3)}
		keys, n := c.manyRanges(10), c.nodes[1]
		s.trouble(c)
		c.run(5 * TickInterval)
		if stats := n.host.Stats(); (stats.Leaders == 0) != s.handsOver || (stats.Handovers > 0) != s.handsOver {
			t.Errorf("after %s it leads %d ranges, and has handed over %d", name, stats.Leaders, stats.Handovers)
		}
		if slices.ContainsFunc(keys, func(key string) bool { return c.leader(key) == nil }) {
			t.Errorf("after %s a range has no leader", name)
		}
	}
}

func TestASlowStoreIsGivenNoLeadUntilItIsWell(t *testing.T) {
	t.Parallel()
	c := &judged{rig: newRig(t, 3)}
	response := c.begin("k", transferTo(1))
	for c.stall(400*time.Millisecond, 2); c.nodes[1].host.clock.Now < 5*time.Second; c.stall(150*time.Millisecond, 2) {
		if *response != nil {
			response = c.begin("k", transferTo(2))
		}
		if c.nodes[1].replica("k").leader == nil {
			t.Fatal("the lead was passed to a store that stalls")
		}
	}
	c.run(peers.ScoreDrain*(peers.MaxScore-peers.SlowScore) + peers.LateAfter)
	c.lead("k", 2)
	if c.run(time.Second); !c.nodes[2].leads("k") {
		t.Fatal("it did not keep the lead")
	}
}

func TestAnEvacuationPassesOverSlowPeersAndEnds(t *testing.T) {
	t.Parallel()
	c := &judged{rig: newRig(t, 3)}
	keys := c.manyRanges(10)
	for range 3 {
		c.stall(150*time.Millisecond, 2)
	}
	c.nodes[1].host.Evacuate()
	if c.run(5 * TickInterval); slices.ContainsFunc(keys, func(key string) bool { return !c.nodes[3].leads(key) }) {
		t.Fatalf("the only healthy peer leads %d ranges", c.nodes[3].host.Stats().Leaders)
	}
	c.run(evacuationTime)
	c.lead(keys[0], 1)
	if c.run(time.Second); !c.nodes[1].leads(keys[0]) {
		t.Fatal("the order outlived its time")
	}
}

// The delays grow until they are far longer than the silence for which a quick store is suspected.
func TestWhenAllStoresAreSlowNoneCampaignsOrHandsOver(t *testing.T) {
	t.Parallel()
	c := &judged{rig: newRig(t, 3)}
	c.manyRanges(10)
	c.run(3 * peers.SilenceMemory)
	upheavals := func() (n uint64) {
		for _, node := range c.running() {
			s := node.host.Stats()
			n += s.Campaigns + s.Handovers + s.Suspicions
		}
		return n
	}
	before := upheavals()
	for d := 60 * time.Millisecond; d < 2*peers.SuspectAfter; d += TickInterval {
		if c.delay(d, 1, 2, 3); upheavals() != before {
			t.Fatalf("delays of %s led to %d suspicions, campaigns and hand-overs", d, upheavals()-before)
		}
	}
}

func TestATransferDoesNotWaitForAcknowledgements(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.link(2, 1).held, c.link(3, 1).held = true, true
	c.nodes[1].submit(c.client().prewrite("k"))
	c.settle()
	c.begin("k", transferTo(2))
	if c.settle(); !c.nodes[2].leads("k") || len(c.nodes[2].replica("k").table.Holders()) != 1 {
		t.Fatal("the successor has not taken over, with the write that was in flight")
	}
}

func TestALeapOfTheOraclesClockDoesNotProlongAFailedTransfer(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.link(2, 1).held = true
	c.run(TickInterval)
	c.oracle = c.oracle.Add(time.Hour)
	c.run(TickInterval)
	c.heal()
	c.settle()
	c.link(1, 2).cut = true
	c.begin("k", transferTo(2))
	c.run(transferTime + time.Second)
	c.put("k")
}

// lagBehind lets time pass while all that a store sends arrives in a steady stream, so many ticks late.
// The delay builds up by degrees, as a queue does, so that the store is never silent for long.
func (c *rig) lagBehind(store uint64, ticks int, d time.Duration) {
	queues := map[uint64][][][]byte{}
	for tick := 0; d > 0; tick, d = tick+1, d-TickInterval {
		for _, n := range c.running() {
			c.link(store, n.id).held = true
		}
		c.run(TickInterval)
		for _, n := range c.running() {
			l := c.link(store, n.id)
			queues[n.id], l.frames = append(queues[n.id], l.frames), nil
			if len(queues[n.id]) > ticks || tick%4 == 0 {
				l.frames, queues[n.id] = queues[n.id][0], queues[n.id][1:]
			}
			l.held = false
		}
		c.turn()
	}
}

func TestALeaderWhoseFramesComeSecondsLateIsReplacedWithoutControl(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	keys := c.manyRanges(10)
	c.nodes[1].clockStopped = true // So it hands nothing over, whatever it is told.
	c.lagBehind(1, 250, 2*peers.OutOfReachAfter)
	for _, key := range keys {
		if !c.nodes[2].leads(key) && !c.nodes[3].leads(key) {
			t.Fatalf("nobody has taken over %s", key)
		}
	}
	if c.nodes[2].host.Stats().Suspicions+c.nodes[3].host.Stats().Suspicions > 0 {
		t.Fatal("it fell silent, so nothing is tested")
	}
}

const lateEchoes = 4 * peers.EchoJitter

// worstDelay returns the most that store 1 reports while all that some peers send it comes late, but steadily.
func worstDelay(c *rig, d time.Duration, queues map[uint64][][][]byte) (worst time.Duration) {
	for tick := 0; d > 0; tick, d = tick+1, d-TickInterval {
		for from := range queues {
			c.link(from, 1).held = true
		}
		c.run(TickInterval)
		for from := range queues {
			l := c.link(from, 1)
			queues[from], l.frames = append(queues[from], l.frames), nil
			// The queue grows by degrees, so that the peer is never silent for long.
			if len(queues[from]) > int(lateEchoes/TickInterval) || tick%2 == 0 {
				l.frames, queues[from] = queues[from][0], queues[from][1:]
			}
			l.held = false
		}
		c.turn()
		worst = max(worst, c.nodes[1].host.Delay())
	}
	return worst
}

func TestAStoresDelayIsWhatMostPeersEchoesTakeBeyondTheirBest(t *testing.T) {
	t.Parallel()
	const late = lateEchoes
	c := newRig(t, 3)
	c.run(time.Second)
	if d := worstDelay(c, 2*time.Second, map[uint64][][][]byte{2: nil}); d > 0 {
		t.Errorf("one late peer made a delay of %s", d)
	}

	c, both := newRig(t, 3), map[uint64][][][]byte{2: nil, 3: nil}
	c.run(time.Second)
	if d := worstDelay(c, 2*time.Second, both); d < late/2 || d > late {
		t.Errorf("echoes that all came %s late made a delay of %s", late, d)
	}
	worstDelay(c, 3*peers.SilenceMemory, both)
	if d := worstDelay(c, peers.SilenceMemory, both); d > 0 {
		t.Errorf("a round trip that has long been the same made a delay of %s", d)
	}
}

func TestLateEchoesHaveNothingShedWhileTheLoadIsParts(t *testing.T) {
	c := newPartsRig(t)
	if c.left != c.nodes[1] {
		t.Fatal("the parts go to another store")
	}
	for i := range 50 {
		tx := c.inParts(string(rune('a' + i%10)))
		call, commit := tx.vote(0), c.now()
		tx.stamp(c.left, 0, commit)
		c.expectOutcome(call, commit)
	}
	both := map[uint64][][][]byte{2: nil, 3: nil}
	if d, echo := worstDelay(c.rig, 2*time.Second, both), c.left.host.Stats().EchoDelay; d > 0 || echo < lateEchoes/2 {
		t.Errorf("echoes that came %s late made a delay of %s", echo, d)
	}
}

func TestALinkThatIsAlwaysSlowStandsOutAmongPeersThatStall(t *testing.T) {
	t.Parallel()
	for name, lagTicks := range map[string]int{"ASlowLink": int(200 * time.Millisecond / TickInterval), "NoSlowLink": 0} {
		t.Run(name, func(t *testing.T) {
			c := newRig(t, 3)
			c.run(time.Second)
			var underWay [][][]byte
			for tick := range int(3 * peers.SilenceMemory / TickInterval) {
				// Store 2 is heard late for a tenth of each second. All that store 3 sends takes lagTicks.
				slow := c.link(3, 1)
				c.link(2, 1).held, slow.held = time.Duration(tick)*TickInterval%time.Second < 100*time.Millisecond, true
				c.run(TickInterval)
				if underWay, slow.frames = append(underWay, slow.frames), nil; len(underWay) > lagTicks || tick%2 == 0 {
					slow.frames, underWay = underWay[0], underWay[1:]
				}
				slow.held = false
				c.turn()
			}
			seen := c.nodes[1].host.peers
			if stalling, slow := seen.Get(2).Slow(), seen.Get(3).Slow(); stalling || slow != (lagTicks > 0) {
				t.Fatalf("store 2 is slow: %t; store 3 is slow: %t", stalling, slow)
			}
		})
	}
}
