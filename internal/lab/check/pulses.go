package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// The two checks here are about time, and must not fail because the machine is
// busy. So they measure the checkpoint's age by the control client's progress. A busy
// machine makes its commits slow, and each then counts for no more than maxPulseTime.
// A stalled cluster makes them fail, and that time counts in full. See countedTime.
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

// A sample is a pulse with the checkpoint's age at its end.
type sample struct {
	history.Pulse
	age, wallAge time.Duration
}

// countedTime returns what the time between the ends of two pulses counts for. A stall
// lasts from the first pulse that fails to the end of the first that commits again. All
// of it counts, except what the client spent waiting for its own machine.
func countedTime(previous, p history.Pulse) time.Duration {
	counted := min(p.Return-previous.Return, maxPulseTime)
	if previous.Committed && p.Committed {
		return counted
	}
	return max(counted, p.Return-previous.Return-p.Starved)
}

// samplesIn returns the pulses that lie within an interval. A checkpoint is as old
// as the first pulse whose timestamp it does not cover. That compares timestamps
// only for their order, so the oracle's clock may be wrong or leap.
func samplesIn(h *history.History, within history.Interval) (samples []sample) {
	pulses := h.Pulses
	clock := make([]time.Duration, len(pulses)) // At the end of each pulse.
	for i, oldest := 0, 0; i < len(pulses) && pulses[i].Return <= within.Return; i++ {
		if i > 0 {
			clock[i] = clock[i-1] + countedTime(pulses[i-1], pulses[i])
		}
		for oldest < i && pulses[oldest].TS <= pulses[i].Checkpoint {
			oldest++
		}
		if pulses[i].Call >= within.Call {
			samples = append(samples, sample{pulses[i], clock[i] - clock[oldest], pulses[i].Return - pulses[oldest].Return})
		}
	}
	return samples
}

// noWriterHolds is a part of promise 12: while no fault is in force, no writer holds
// the checkpoint for more than two seconds, and one for each 100 MB that it has locked.
func noWriterHolds(w *world, r *Result) {
	var longest, longestByWall time.Duration
	for _, h := range w.histories {
		for _, p := range h.Phases {
			if p.Kind != history.Siege {
				continue
			}
			allowed := maxHold + time.Duration(p.LockedBytes)*holdPerByte
			for _, s := range samplesIn(h, p.Interval) {
				longest, longestByWall = max(longest, s.age), max(longestByWall, s.wallAge)
				if !r.expect(s.age <= allowed) {
					r.explain("at %.3fs, with no fault in force, checkpoint %d had been held for %.2fs (%.2fs by the wall clock), and %.2fs is allowed",
						s.Return.Seconds(), s.Checkpoint, s.age.Seconds(), s.wallAge.Seconds(), allowed.Seconds())
				}
			}
		}
	}
	if r.Checked > 0 {
		r.Note = fmt.Sprintf("held for at most %.2fs, or %.2fs by the wall clock", longest.Seconds(), longestByWall.Seconds())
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
		ages, latencies = append(ages, s.age), append(latencies, s.Return-s.Call)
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
	return l.age <= max(calmAge, calmFactor*baseline.age) && l.latency <= max(calmLatency, calmFactor*baseline.latency) &&
		l.failed <= baseline.failed+CalmPulses/10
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
			return samples[0].Call, true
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
				r.explain("%.0fs after %s, the control client still saw %s; before, it saw %s",
					(p.Return - p.Call).Seconds(), p.After, levelOf(samples[max(0, len(samples)-CalmPulses):]), baselineOf(h))
			}
		}
	}
	if r.Checked > 0 && r.Violations == 0 {
		r.Note = fmt.Sprintf("calm again within %.1fs", slowest.Seconds())
	}
}
