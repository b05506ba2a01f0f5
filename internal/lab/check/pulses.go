package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// The two checks here are about time, and must not fail because the machine is busy.
// So they take off the time for which it was seen to keep the clients or the nodes waiting, and no other.
// But a flood also makes the nodes wait, and must not be its own excuse. See progressBetween.
const (
	maxPulseTime = 100 * time.Millisecond

	// Promise 12 lets a writer hold the checkpoint for maxHold, and holdPerByte for what it has locked.
	maxHold     = 2 * time.Second
	holdPerByte = time.Second / 100e6

	// CalmPulses is how many pulses in a row must be calm, and how many a baseline needs.
	CalmPulses = 40
	// They are calm if nine in ten commit, and nine in ten find the checkpoint at most
	// calmFactor times as old as in the baseline. The same goes for the time that they
	// take. Less than calmAge and calmLatency is calm whatever the baseline was.
	calmFactor  = 3
	calmAge     = 300 * time.Millisecond
	calmLatency = 300 * time.Millisecond
)

// An age is how old the worst consumer's checkpoint was at some moment.
type age struct {
	history.Glance
	wall, counted time.Duration // The second leaves out what the machine took.
}

// A sample is a pulse with the greatest age since the pulse before.
type sample struct {
	history.Pulse
	age     age
	wallAge time.Duration // The greatest, which may be of another moment.
}

// progressBetween returns the least that the time between the ends of two pulses counts for, whatever
// the nodes waited for. A machine on which the control client commits could have moved the best consumer's checkpoint too.
// A stall, from the first pulse that fails to the end of the first that commits again, is excused only the clients' own waiting.
func progressBetween(previous, p history.Pulse) time.Duration {
	between := p.Return - previous.Return
	if previous.Committed && p.Committed {
		return min(between, maxPulseTime)
	}
	starved := p.Starved
	for _, g := range p.Glances {
		starved += g.Starved
	}
	return max(min(between, maxPulseTime), between-starved)
}

// samplesIn returns the pulses that overlap an interval. A checkpoint dates from the first glance
// that found a later timestamp, or the checkpoint itself, so it ages even while the oracle is silent.
// That compares timestamps only for their order, so the oracle's clock may be wrong or leap.
func samplesIn(h *history.History, within history.Interval) (samples []sample) {
	type moment struct {
		history.Glance
		clients, nodes time.Duration // What the machine had taken from each by then.
	}
	var moments []moment
	var clients time.Duration
	first, nodes := 0, strainUpTo(h.Strains)
	progress, uncovered := make([]time.Duration, len(h.Pulses)), 0 // The first is as of the end of each pulse.
	for i, p := range h.Pulses {
		if i > 0 {
			progress[i] = progress[i-1] + progressBetween(h.Pulses[i-1], p)
		}
		for uncovered < i && h.Pulses[uncovered].TS <= max(p.Checkpoint, p.Highest) {
			uncovered++
		}
		s := sample{Pulse: p}
		last := history.Glance{At: p.Return, Starved: p.Starved, Newest: p.TS, Checkpoint: p.Checkpoint}
		for _, g := range append(slices.Clip(p.Glances), last) {
			clients += g.Starved
			now := moment{g, clients, nodes(g.At)}
			moments = append(moments, now)
			for moments[first].Newest <= g.Checkpoint && moments[first].Checkpoint < g.Checkpoint {
				first++
			}
			if g.At <= within.Call || g.At > within.Return {
				continue
			}
			then := moments[first]
			wall, taken := now.At-then.At, max(now.clients-then.clients, now.nodes-then.nodes)
			counted := max(wall-taken, 0)
			if g == last {
				counted = max(counted, progress[i]-progress[uncovered])
			}
			if counted >= s.age.counted {
				s.age = age{g, wall, counted}
			}
			s.wallAge = max(s.wallAge, wall)
		}
		if s.age.At != 0 {
			samples = append(samples, s)
		}
	}
	return samples
}

// strainUpTo returns a function that sums what the nodes had lost by a time, which must not fall from call to call.
func strainUpTo(strains []history.Strain) func(time.Duration) time.Duration {
	var past time.Duration
	return func(at time.Duration) time.Duration {
		for ; len(strains) > 0 && strains[0].Return <= at; strains = strains[1:] {
			past += strains[0].Lost
		}
		if len(strains) == 0 || at <= strains[0].Call {
			return past
		}
		s := strains[0]
		return past + time.Duration(float64(s.Lost)*float64(at-s.Call)/float64(s.Return-s.Call))
	}
}

// noWriterHolds is a part of promise 12: while no fault is in force, no writer holds
// the checkpoint for more than two seconds, and one for each 100 MB that it has locked.
func noWriterHolds(w *world, r *Result) {
	var oldest, longest time.Duration
	for _, h := range w.histories {
		for _, p := range h.Phases {
			if p.Kind != history.Siege {
				continue
			}
			for _, attack := range p.Missed {
				r.expect(false)
				r.explain("an attack did not happen, so the run says nothing about it: %s", attack)
			}
			allowed := maxHold + time.Duration(p.LockedBytes)*holdPerByte
			for _, s := range samplesIn(h, p.Interval) {
				a := s.age
				oldest, longest = max(oldest, s.wallAge), max(longest, a.counted)
				if !r.expect(a.counted <= allowed) {
					if p.Largest && a.counted <= 2*allowed {
						r.ByLargest++
					}
					r.explain("at %.3fs, with no fault in force, checkpoint %d was %.2fs old, of which a busy machine took %.2fs, and %.2fs is allowed",
						a.At.Seconds(), a.Checkpoint, a.wall.Seconds(), (a.wall - a.counted).Seconds(), allowed.Seconds())
				}
			}
		}
	}
	if r.Checked > 0 {
		r.Note = fmt.Sprintf("at most %.2fs old, or %.2fs without what a busy machine took", oldest.Seconds(), longest.Seconds())
	}
}

// A level sums up some pulses: nine in ten were no worse.
type level struct {
	age, latency time.Duration
	failed       int
}

func levelOf(samples []sample) (l level) {
	var ages, latencies []time.Duration
	for _, s := range samples {
		ages, latencies = append(ages, s.age.counted), append(latencies, s.Return-s.Call)
		if !s.Committed {
			l.failed++
		}
	}
	if n := len(samples); n > 0 {
		slices.Sort(ages)
		slices.Sort(latencies)
		l.age, l.latency = ages[(n-1)*9/10], latencies[(n-1)*9/10]
	}
	return l
}

func (l level) String() string {
	return fmt.Sprintf("a checkpoint age of %s and commits in %s, of which %d failed", l.age.Round(time.Millisecond), l.latency.Round(time.Millisecond), l.failed)
}

func (l level) calmBeside(baseline level) bool {
	return l.freshBeside(baseline) && l.quickBeside(baseline) && l.failed <= baseline.failed+CalmPulses/10
}

func (l level) freshBeside(baseline level) bool {
	return l.age <= max(calmAge, calmFactor*baseline.age)
}

func (l level) quickBeside(baseline level) bool {
	return l.latency <= max(calmLatency, calmFactor*baseline.latency)
}

// MerelySlow ends a violation of returns-to-calm in which the checkpoint is fresh, and most pulses commit within their time limit.
const MerelySlow = "the checkpoint keeps up, but commits are slow"

func (l level) merelySlowBeside(baseline level) bool {
	return l.freshBeside(baseline) && !l.quickBeside(baseline) && l.failed < CalmPulses/2
}

func baselineOf(h *history.History) level {
	i := slices.IndexFunc(h.Phases, func(p history.Phase) bool { return p.Kind == history.Baseline })
	if i < 0 {
		return level{}
	}
	return levelOf(samplesIn(h, h.Phases[i].Interval))
}

// Calm reports whether the pulses within an interval include a calm run. A trial
// keeps up its load until they do, or until its patience ends.
func Calm(h *history.History, within history.Interval) bool {
	_, calm := calmFrom(h, within)
	return calm
}

// calmFrom returns when the first calm run began.
func calmFrom(h *history.History, within history.Interval) (at time.Duration, calm bool) {
	baseline, samples := baselineOf(h), samplesIn(h, within)
	for ; len(samples) >= CalmPulses; samples = samples[1:] {
		if levelOf(samples[:CalmPulses]).calmBeside(baseline) {
			return max(samples[0].Call, within.Call), true
		}
	}
	return 0, false
}

// returnsToCalm checks that trouble does not feed itself. After each disturbance,
// under the same load and with hot keys still being written, the checkpoint must
// not merely advance but be about as fresh as it was before.
func returnsToCalm(w *world, r *Result) {
	var slowest time.Duration
	for _, h := range w.histories {
		for _, p := range h.Phases {
			if p.Kind != history.Aftermath {
				continue
			}
			if at, calm := calmFrom(h, p.Interval); r.expect(calm) {
				slowest = max(slowest, at-p.Call)
			} else {
				samples := samplesIn(h, p.Interval)
				last, baseline, remark := levelOf(samples[max(0, len(samples)-CalmPulses):]), baselineOf(h), ""
				if len(samples) >= CalmPulses && last.merelySlowBeside(baseline) {
					remark = "; " + MerelySlow
				}
				r.explain("%.0fs after %s, the control client still saw %s; before, it saw %s%s", (p.Return - p.Call).Seconds(), p.After, last, baseline, remark)
			}
		}
	}
	if r.Checked > 0 && r.Violations == 0 {
		r.Note = fmt.Sprintf("calm again within %.1fs", slowest.Seconds())
	}
}
