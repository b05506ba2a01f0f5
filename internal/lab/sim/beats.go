package sim

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/beat"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file is how a host gets its fences and its ticks.

// fenceInterval is for a store that asks for fences of its own.
const fenceInterval = 40 * ms

// beats gives all waiting stores one fence, when the real schedule says so.
type beats struct {
	w        *world
	schedule beat.Schedule
	waiting  []*process
	demanded timestamp.TS // The latest that a client has taken.
	fence    timestamp.TS // Of the latest beat.
	plans    int          // Only the latest counts.
}

// startBeats paces the run's fences as if it had so many stores. Without it, all stores ask for their own.
func (w *world) startBeats(stores int) {
	w.beats = &beats{w: w, schedule: beat.Schedule{Stores: stores}}
	w.beats.plan()
}

// demand notes a client's timestamp. It does nothing in a run without beats.
func (b *beats) demand(ts timestamp.TS) {
	if b != nil {
		b.demanded = ts
		b.change(func() { b.schedule.Demand(1) })
	}
}

func (b *beats) change(f func()) {
	due := b.schedule.Due()
	if f(); b.schedule.Due() < due {
		b.plan()
	}
}

func (b *beats) plan() {
	b.plans++
	plan := b.plans
	b.w.after(max(b.schedule.Due()-b.w.now, 0), func() {
		if plan != b.plans {
			return
		}
		pace, next := b.schedule.Beat(b.w.now)
		b.fence = b.w.control.timestamp()
		if o := b.w.office; b.w.idleStores > 0 && !b.w.control.down {
			o.sequencer.SetBeat(b.fence)
			if o.step(); !b.w.oneIn(16) { // Otherwise the sequencer was late.
				b.fence = o.sequencer.Beat()
			}
		}
		for _, p := range b.waiting {
			if p.fencing = p.hearsOracle(); p.fencing {
				p.sendFence(b.fence, pace, next)
			}
		}
		b.waiting = nil
		b.plan()
	})
}

// A pulse is the state of a process's fences and ticks.
type pulse struct {
	follows bool // It gets beats, and not fences of its own.
	fencing bool // It is waiting for the oracle.
	asked   pb.Pace
	gap     sequence.Gap

	lastTick time.Duration
	ticks    int // Only the latest that was planned counts.
	resting  bool
}

func (p *process) startPulse() {
	p.follows, p.lastTick = p.w.beats != nil && (p.w.healed || !p.w.oneIn(8)), p.w.now
	if p.w.idleStores > 0 {
		p.host.SetClusterSize(p.w.idleStores)
	}
	p.planTick(0)
	p.keepAsking()
}

// keepAsking does not disturb a process that is waiting for its fence.
func (p *process) keepAsking() {
	p.w.after(fenceInterval+p.w.upTo(fenceInterval/10), func() {
		if p.fencing && p.follows && p.machine.process == p {
			p.keepAsking()
			return
		}
		p.do(func() {
			p.askForFence()
			p.keepAsking()
		})
	})
}

func (p *process) hearsOracle() bool { return !p.w.control.down && p.blind == 0 }

func (p *process) askForFence() {
	w := p.w
	if !p.hearsOracle() || p.fencing {
		return
	}
	w.control.limiter.Report(p.store, p.host.Delay(), w.now)
	if p.fencing = true; p.follows {
		w.beats.waiting = append(w.beats.waiting, p)
	} else {
		p.sendFence(w.control.timestamp(), pb.Pace_PACE_BUSY, 0)
	}
}

func (p *process) sendFence(fence timestamp.TS, pace pb.Pace, next time.Duration) {
	gap := p.w.latestGap()
	p.after(p.w.latency(), func() {
		p.fencing, p.asked, p.gap = false, pace, p.gap.Later(gap)
		p.host.Fence(fence)
		p.host.SetFenceGap(next + beat.Allowance(p.w.idleStores))
		if p.follows {
			p.askForFence()
		}
	})
}

func (p *process) planTick(rest time.Duration) {
	p.ticks, p.resting = p.ticks+1, rest > 0
	planned, due := p.ticks, p.lastTick+replica.TickInterval+rest
	p.w.after(max(due-p.w.now, 0)+p.w.upTo(replica.TickInterval/10), func() {
		if planned == p.ticks {
			p.resting = false
			p.do(p.tick)
		}
	})
}

func (p *process) tick() {
	p.host.Tick(time.Duration(float64(p.w.now-p.lastTick) * (1 + p.drift)))
	p.w.count("ticks", 1)
	p.lastTick = p.w.now
	p.planTick(0)
}

// endRest comes before each input.
func (p *process) endRest() {
	if p.resting && p.w.now-p.lastTick >= replica.TickInterval {
		p.w.count("rests", 1)
		p.tick()
	}
}

// pace follows each turn.
func (p *process) pace() {
	if !p.follows {
		return
	}
	if need := p.host.FenceNeed(); need > p.asked && p.hearsOracle() {
		p.asked = need
		b := p.w.beats
		p.w.after(p.w.latency(), func() { b.change(func() { b.schedule.Hurry(need) }) })
	}
	if rest := p.host.Rest(); p.resting != (rest > 0) {
		p.planTick(rest)
	}
}
