package mvcc

import (
	"cmp"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A sweep reads a block for each version that has been hidden, and so costs less for each if it waits
// until most blocks have several. These say how long it waits. See journal/collection.md.
const (
	// A range that is being written is swept at most sweepsPerRetention times in the time that versions are kept.
	sweepsPerRetention = 10
	// One of over smallRangeBytes also waits until one part in rewrittenShare of it has been written, but no
	// longer than versions are kept, or than leastPatience if that is more.
	smallRangeBytes, rewrittenShare = 16 << 20, 3
	leastPatience                   = 30 * time.Minute
	// deleteBytes is what a delete counts for, since it may hide a large value.
	deleteBytes = 2 << 10
)

// A Debt is the collection that a range is owed.
type Debt struct {
	// Swept is the horizon of the last whole sweep. No version at or below it hides another.
	Swept timestamp.TS
	// Kept is zero, or the oldest delete that a sweep had to leave. See maxBuried.
	Kept timestamp.TS
	// Unswept is about the weight of the versions above Swept.
	Unswept uint64
	// Freed is the bytes that sweeps have deleted, less those written afterwards. Writes make the engine compact by itself.
	Freed uint64

	sweeping timestamp.TS // What Swept will be if the sweep that is under way ends.
}

// weight is about how many bytes of garbage a version of that size makes, at the most.
func weight(kind Kind, bytes int) uint64 {
	if kind == Delete {
		bytes += deleteBytes
	}
	return uint64(bytes)
}

// Wrote takes a new version and its size, and the range's latest timestamp. A replica that lags may apply one below the horizon.
func (d *Debt) Wrote(v Version, bytes int, lastWrite timestamp.TS) {
	if !v.Kind.IsChange() { // Every sweep looks at all markers, so the rollback of an ancient transaction need not widen one.
		v.TS = lastWrite
	}
	d.Swept, d.sweeping = min(d.Swept, v.TS-1), min(d.sweeping, v.TS-1)
	d.Unswept += weight(v.Kind, bytes)
	d.Freed -= min(d.Freed, uint64(bytes))
}

// Owed returns about how much of Unswept lies at or below horizon, taking the writes to be evenly spread in time.
func (d *Debt) Owed(lastWrite, horizon timestamp.TS) uint64 {
	if horizon = min(horizon, lastWrite); horizon <= d.Swept {
		return 0
	}
	return uint64(float64(d.Unswept) * (float64(horizon-d.Swept) / float64(lastWrite-d.Swept)))
}

// Due reports whether a range of so many bytes is worth a sweep.
func (d *Debt) Due(bytes uint64, lastWrite, horizon, now timestamp.TS) bool {
	waited, retention := horizon-d.Swept, max(now, horizon)-horizon
	switch {
	case d.Swept >= min(horizon, lastWrite):
		return false
	case horizon >= lastWrite: // Waiting would add nothing.
		return true
	case waited < retention/sweepsPerRetention:
		return false
	}
	return bytes <= smallRangeBytes || d.Owed(lastWrite, horizon) >= bytes/rewrittenShare || waited >= retention && horizon.Sub(d.Swept) >= leastPatience
}

// BeginSweep returns the timestamp after which a sweep up to horizon must look.
func (d *Debt) BeginSweep(horizon timestamp.TS) (after timestamp.TS) {
	d.sweeping = horizon
	return min(d.Swept, cmp.Or(d.Kept, timestamp.Max)-1)
}

// EndSweep takes the weight that the sweep has dealt with, and its [Sweep.Kept].
func (d *Debt) EndSweep(paid uint64, kept timestamp.TS) {
	d.Swept, d.Kept, d.Unswept = d.sweeping, kept, d.Unswept-min(d.Unswept, paid)
}

// SplitDebt moves so many parts of a whole to a new debt.
func (d *Debt) SplitDebt(parts, whole uint64) Debt {
	share := func(n uint64) uint64 { return min(n, uint64(float64(n)*float64(parts)/float64(max(whole, 1)))) }
	right := Debt{Swept: d.Swept, Kept: d.Kept, Unswept: share(d.Unswept), Freed: share(d.Freed)}
	d.Unswept, d.Freed = d.Unswept-right.Unswept, d.Freed-right.Freed
	return right
}

// AddDebt takes over a neighbour's.
func (d *Debt) AddDebt(right Debt) {
	*d = Debt{Swept: min(d.Swept, right.Swept), Kept: Oldest(d.Kept, right.Kept), Unswept: d.Unswept + right.Unswept, Freed: d.Freed + right.Freed}
}

// Oldest returns the lower of two timestamps, of which zero means none.
func Oldest(a, b timestamp.TS) timestamp.TS { return min(cmp.Or(a, b), cmp.Or(b, a)) }
