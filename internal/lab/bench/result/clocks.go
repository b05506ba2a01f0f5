package result

import (
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// maxDrift is how far two clocks may part in a second: each quartz is within 50 parts in a million.
const maxDrift = Second / 10_000

// A skew has, for each second of a run, a number s such that the true distance of two events
// in it is at most (later's time on one clock) - (earlier's time on another) + s. It is empty for a single clock.
type skew []Micros

func (s skew) at(t Micros) Micros {
	if len(s) == 0 {
		return 0
	}
	return s[min(int(max(t, 0)/Second), len(s)-1)]
}

// skewOf compares the clock of the earlier events, with its probes a, and that of the later, with b.
//
// It trusts no clock's setting, not even the oracle's, only the order of timestamps: if
// b got a lower timestamp than a, then b had asked before a was answered. Each second takes the
// tightest bound that any such pair gives, after adding what the clocks may have drifted since.
// So an overload, in which all probes are slow, costs the rest of the run nothing.
func skewOf(a, b []Probe, seconds int) (skew, error) {
	const unknown = math.MaxInt64 / 2
	s := slices.Repeat(skew{unknown}, seconds)
	for _, p := range a {
		i := sort.Search(len(b), func(i int) bool { return b[i].TS >= p.TS })
		if i == 0 {
			continue
		}
		second := min(max(p.Sent, 0)/Second, Micros(seconds-1))
		apart := max(second*Second-p.Sent, p.Sent-second*Second)/Second + 1 // It may lie outside the run.
		s[second] = min(s[second], p.Received-b[i-1].Sent+apart*maxDrift)
	}
	for i := 1; i < seconds; i++ {
		s[i] = min(s[i], s[i-1]+maxDrift)
	}
	for i := seconds - 2; i >= 0; i-- {
		s[i] = min(s[i], s[i+1]+maxDrift)
	}
	if s[0] == unknown {
		return nil, errors.New("two of the processes never ran at the same time, so their clocks cannot be compared")
	}
	return s, nil
}

// issued estimates when the oracle handed ts out, on the clock of the probes,
// erring early. Between probes it goes by the physical part.
func issued(probes []Probe, ts timestamp.TS) Micros {
	i := sort.Search(len(probes), func(i int) bool { return probes[i].TS > ts })
	before := probes[max(i-1, 0)]
	at := before.Sent + Micros(ts.Sub(before.TS).Microseconds())
	if i < len(probes) {
		at = min(at, probes[i].Sent) // The physical part may leap when the oracle changes.
	}
	return at
}
