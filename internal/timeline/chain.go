// Package timeline decides whether a cluster still holds everything up to a
// consumer's position, which is a timestamp and the string that the API calls
// its history.
//
// # Timelines
//
// As in PostgreSQL, a timeline is a stretch of a cluster's life with a random
// id, and the cluster keeps the chain of those that led to its present one. A
// new one begins whenever control starts with no process left alive from
// before, because that is when its disks may have been swapped for older ones.
// A position names its timeline. One that is not in the chain is of another
// cluster, or of a future that a restore has abandoned.
//
// # Evidence
//
// That settles copies of a stopped cluster, but not of a running one. Such a
// copy is, byte for byte, what a power cut at that moment would have left, so
// the cluster cannot know whether its last timeline went on for a while after
// its disks' last write. Only the position can tell it.
//
// Control records a timestamp, a few seconds old, up to which the timeline is
// settled: any set of disks that it will accept holds every change at or below
// it. A position carries the count and digest of its feed's changes since a
// settled timestamp. If its timeline has ended and it lies above what was
// settled, the stores count those changes again, and the two must agree.
//
// The package does no I/O and reads no clock.
package timeline

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// MaxTimelines bounds a chain. A position in a timeline that has been dropped
// from it is judged by its evidence alone.
const MaxTimelines = 64

// A Chain is a cluster's timelines, oldest first. The last is the current one.
// No method changes a chain or its entries.
type Chain []*pb.Timeline

// Current returns the id of the current timeline, or 0 if the chain is empty.
func (c Chain) Current() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].Id
}

// Has reports whether the timeline is in the chain.
func (c Chain) Has(id uint64) bool { return c.index(id) >= 0 }

func (c Chain) index(id uint64) int {
	return slices.IndexFunc(c, func(t *pb.Timeline) bool { return t.Id == id })
}

// Begin ends the current timeline and begins another. No timestamp above after
// may have been handed out.
func (c Chain) Begin(id uint64, after timestamp.TS) Chain {
	next := &pb.Timeline{Id: id, Began: uint64(after), Settled: uint64(after)}
	if len(c) > 0 {
		next.Settled = c[len(c)-1].Settled
	}
	return slices.Concat(c[max(len(c)+1-MaxTimelines, 0):], Chain{next})
}

// Settle raises the current timeline's settled timestamp to at least ts.
func (c Chain) Settle(ts timestamp.TS) Chain {
	last := len(c) - 1
	if last < 0 || uint64(ts) <= c[last].Settled {
		return c
	}
	return slices.Concat(c[:last], Chain{{Id: c[last].Id, Began: c[last].Began, Settled: uint64(ts)}})
}

// Trusted returns the timestamp through which changes that were read during a
// timeline are sure to be this cluster's still.
func (c Chain) Trusted(id uint64) timestamp.TS {
	switch i := c.index(id); {
	case i < 0:
		return 0
	case i == len(c)-1:
		return timestamp.Max
	default:
		return timestamp.TS(c[i].Settled)
	}
}

// At returns the position at ts, with no evidence. It names the timeline in
// which ts fell and not the current one, so that what is read from the past stays
// good after a restore that keeps that past. The chain must not be empty.
func (c Chain) At(cluster uint64, ts timestamp.TS) Position {
	i := len(c) - 1
	for i > 0 && uint64(ts) <= c[i].Began {
		i--
	}
	return Position{Cluster: cluster, Timeline: c[i].Id, TS: ts, Settled: min(ts, timestamp.TS(c[i].Settled))}
}

// evidenceReach is how far below a timeline's settled timestamp the evidence of a
// position above it may begin: two spans of minEvidenceAge, and some slack.
const evidenceReach = 2*minEvidenceAge + 2*time.Second

// Spare lowers a horizon that would cut into the end of a past timeline. A
// position there would be above the horizon, but its evidence partly below, so
// it could be served and not checked. A named consumer's hold leads to just that.
func (c Chain) Spare(horizon timestamp.TS) timestamp.TS {
	for i := len(c) - 1; i > 0; i-- {
		if uint64(horizon) <= c[i].Began {
			horizon = min(horizon, timestamp.TS(c[i-1].Settled).Add(-evidenceReach))
		}
	}
	return horizon
}
