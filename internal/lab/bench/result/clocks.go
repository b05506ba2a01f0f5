package result

import (
	"errors"
	"math"
	"sort"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Clocks are compared afresh in each stretch of about this length, in case they drift.
const driftSpan = 20 * Second

// skew returns a number s such that, for any two events, their true distance
// is at most (later's time on b's clock) - (earlier's time on a's clock) + s.
//
// It trusts no clock, not even the oracle's, only the order of timestamps: if
// b got a lower timestamp than a, then b had asked before a was answered. Of
// the bounds that such pairs give it takes the tightest in each stretch, and
// of those the loosest. That overstates a lag by about one request to the oracle.
func skew(a, b []Probe, seconds int) (Micros, error) {
	length := Micros(seconds) * Second
	stretches := max(length/driftSpan, 1)
	tightest := map[Micros]Micros{}
	for _, p := range a {
		i := sort.Search(len(b), func(i int) bool { return b[i].TS >= p.TS })
		if i == 0 {
			continue
		}
		stretch, bound := min(max(p.Sent, 0)*stretches/length, stretches-1), p.Received-b[i-1].Sent
		if old, ok := tightest[stretch]; !ok || bound < old {
			tightest[stretch] = bound
		}
	}
	if len(tightest) == 0 {
		return 0, errors.New("two of the processes never ran at the same time, so their clocks cannot be compared")
	}
	loosest := Micros(math.MinInt64)
	for _, bound := range tightest {
		loosest = max(loosest, bound)
	}
	return loosest, nil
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
