package replica

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The checkpoint follows the worst leader, and a store that stutters or is behind a slow link
// is never silent for long enough to be replaced. Each store times its peers' echoes, and tells
// control of a peer that is much slower than its others. When all are slow, none stands out.
// Whether it is to hand its ranges over is control's decision alone. See [Host.Evacuate].

const (
	// An echo is late after lateAfter, and after lateFactor times as long as the quicker peers' take.
	lateAfter  = 100 * time.Millisecond
	lateFactor = 4
	// A peer's slow score is the time spent waiting for its late echoes, less a scoreDrain-th
	// of all time. From slowScore on it is slow. One short stall does not make it so.
	scoreDrain          = 10
	slowScore, maxScore = 250 * time.Millisecond, 500 * time.Millisecond
	// A peer is out of reach once its echoes are outOfReachAfter old, and lateFactor times as
	// old as the quicker peers'. It could not hand its ranges over in any useful time.
	outOfReachAfter = time.Second
	// echoJitter is how much echoes may vary in a cluster that is busy but not overloaded.
	echoJitter = 100 * time.Millisecond
	// evacuationTime is how long one order from control lasts.
	evacuationTime = 2 * time.Second
	// sparingTime is how long a series of orders spares large commits. A pause as long ends the series.
	sparingTime = 10 * time.Second
	// A store has lost the oracle once its own fence has been fencelessAfter behind its peers'
	// for as long again. The second wait is for a leap of the oracle's clock.
	fencelessAfter = time.Second
)

// An echoTimer times one probe of a peer after another.
type echoTimer struct {
	round uint64
	// waited is for this probe so far, and scored is how much of that the slow score has.
	waited, scored time.Duration
	// These are of the waits that have ended. shortest is since the last period of silenceMemory began.
	longest                          recentMax
	last, shortest, shortestInPeriod time.Duration
	score                            time.Duration
}

func (t *echoTimer) end() {
	t.longest.add(t.waited)
	t.last, t.shortest, t.shortestInPeriod = t.waited, min(t.shortest, t.waited), min(t.shortestInPeriod, t.waited)
}

func (t *echoTimer) nextPeriod() {
	t.longest.nextPeriod()
	t.shortest, t.shortestInPeriod = t.shortestInPeriod, t.last
}

func (t *echoTimer) slow() bool { return t.score >= slowScore }

// A recentMax is the longest of some times, in this period of silenceMemory and in the last.
type recentMax [2]time.Duration

func (m *recentMax) add(d time.Duration) { m[0] = max(m[0], d) }
func (m *recentMax) get() time.Duration  { return max(m[0], m[1]) }
func (m *recentMax) nextPeriod()         { *m = recentMax{0, m[0]} }

// ofQuickerPeers returns the lower quartile of some time over the peers. That is still
// a healthy peer's when a whole rack has failed.
func (h *Host) ofQuickerPeers(of func(*peer) time.Duration) time.Duration {
	var all []time.Duration
	for _, p := range h.peers {
		if p.active && !p.suspected {
			all = append(all, of(p))
		}
	}
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return all[(len(all)-1)/4]
}

// timeEchoes brings the peers' slow scores up to date.
func (h *Host) timeEchoes(elapsed time.Duration) {
	for _, p := range h.peers {
		t := &p.echoes
		if p.Echoed.Round >= t.round {
			t.end()
		}
		if p.suspected { // An outage is not slowness, and has cost the peer its leaders already.
			t.score = max(t.score-t.scored, 0)
		}
		if p.Echoed.Round >= t.round || p.suspected || !p.active {
			t.round, t.waited, t.scored = h.probedAll, 0, 0
		} else {
			t.waited += elapsed
		}
	}
	h.usualEcho = h.ofQuickerPeers(func(p *peer) time.Duration { return p.echoes.longest.get() })
	late := max(lateAfter, lateFactor*h.ofQuickerPeers(func(p *peer) time.Duration { return max(p.echoes.longest.get(), p.echoes.waited) }))
	for _, p := range h.peers {
		t := &p.echoes
		was := t.slow()
		t.score = max(t.score-elapsed/scoreDrain, 0)
		if t.waited >= late {
			lost := t.waited + TickInterval // The count began at the tick after the probe.
			t.score, t.scored = min(t.score+lost-t.scored, maxScore), lost
		}
		if t.slow() && !was {
			h.env.SlowPeer()
		}
	}
}

// echoDelay returns how much longer than their best the quicker peers now take to echo, beyond
// echoJitter. It sees what a queue in the store does not: a wait for a core, or in the network.
func (h *Host) echoDelay() time.Duration {
	excess := h.ofQuickerPeers(func(p *peer) time.Duration { return max(p.echoes.last, p.echoes.waited) - p.echoes.shortest })
	return max(excess-echoJitter, 0)
}

// findOutOfReach gives up on the leaders of a peer whose frames keep coming, but far too late.
// Its followers elect as if it were dead. It is not suspected, since a range may need its vote.
func (h *Host) findOutOfReach() {
	age := func(p *peer) time.Duration { return h.probe.Fence.Sub(p.Echoed.Fence) }
	limit := max(outOfReachAfter, lateFactor*h.ofQuickerPeers(age))
	for _, p := range slices.Clone(h.peers) {
		// A leap of the oracle's clock ages every echo for a moment, so it must be slow by ours too.
		was := p.outOfReach
		p.outOfReach = p.echoes.slow() && age(p) >= limit
		if p.outOfReach && !was {
			h.abandonLeadersOn(p)
		}
	}
}

// mayLead reports whether a replica's store is worth following.
func (h *Host) mayLead(replica uint64) bool {
	return h.local(replica) || h.alive(replica) && !h.peerOf(replica).outOfReach
}

// Evacuate takes control's order to hand over every range that is led here.
//
// At first it spares those in which a large transaction is committing. That may be all that
// makes the store slow, and a new leader would hold the checkpoint for longer still.
func (h *Host) Evacuate() {
	if h.evacuateUntil == 0 || h.now >= h.evacuateUntil+sparingTime {
		h.sparedUntil = h.now + sparingTime
	}
	h.evacuateUntil = h.now + evacuationTime
}

// fenceless reports whether a store whose own latest fence is this one cannot reach the oracle.
func (h *Host) fenceless(fence timestamp.TS) bool { return h.stamp.Sub(fence) >= fencelessAfter }

// mustShed reports whether the store should lead nothing. One that alone cannot reach
// control resolves nothing, and could not hear an order, so it needs none.
func (h *Host) mustShed() bool {
	if !h.fenceless(h.nextFence) {
		h.fencedAt = h.now
	}
	return h.mustLeave() || h.now < h.evacuateUntil
}

// mustLeave is mustShed for the reasons that cannot wait.
func (h *Host) mustLeave() bool { return h.stopping || h.now-h.fencedAt >= fencelessAfter }
