// Package beat decides when the stores get their fences.
//
// A checkpoint passes a commit only once every store has a later fence, so a fence is of little use
// unless all stores get one. A beat is therefore one timestamp that the oracle's node gives to all
// stores at once. That node also knows when a beat is needed, since every commit takes its timestamp
// there. So beats follow the load, and the first commit after a rest gets its beat at once.
//
// Any timestamp of the oracle's is a safe fence. The schedule decides only lag and cost.
package beat

import (
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// RestGap separates the beats that nobody waits for. They keep an idle cluster's checkpoint
	// moving, and show the stores that their peers are alive.
	RestGap = 250 * time.Millisecond
	// minGap separates any two beats.
	minGap = 5 * time.Millisecond
	// A beat is a message from the oracle to each store, and one from each store to each capture node.
	// So the gap grows by gapPerStore without limit, which keeps those nodes to 8,000 messages a second.
	gapPerStore = 125 * time.Microsecond
	// It is also a frame from each store to each of its peers. In a larger cluster a store has more peers,
	// and a beat buys less, since the checkpoint follows the slowest of more stores. Above 200 stores
	// the light gap grows again, until it is a rest, since most of them then have no part in any commit of a gap.
	busyGapPerStore, maxBusyGap   = 500 * time.Microsecond, 50 * time.Millisecond
	lightGapPerStore, maxLightGap = 2 * time.Millisecond, 100 * time.Millisecond
	// burst is how many beats of the light pace can be saved up. A transaction uses three: after its
	// start timestamp, after its commit timestamp, and the one that begins the next rest.
	burst = 4
)

// Gap returns the time between the beats of a cluster of so many stores.
func Gap(pace pb.Pace, stores int) time.Duration {
	forAll := func(each time.Duration) time.Duration { return time.Duration(stores) * each }
	busy := max(minGap, forAll(gapPerStore), min(forAll(busyGapPerStore), maxBusyGap))
	switch pace {
	case pb.Pace_PACE_RESTING:
		return max(busy, RestGap)
	case pb.Pace_PACE_LIGHT:
		return max(busy, 2*minGap, min(forAll(lightGapPerStore), maxLightGap), min(forAll(busyGapPerStore), RestGap))
	default:
		return busy
	}
}

const (
	// minPatience is well under the time in which another node becomes the oracle. So in a small
	// cluster, the parts that a dead oracle has left in doubt are settled before its successor serves.
	minPatience, maxPatience = 150 * time.Millisecond, time.Second
	patiencePerStore         = 1500 * time.Microsecond
)

// Patience returns how late the oracle's messages may be before a store gives up on them. It grows with
// the cluster, since one of many stores is always late, and it costs more when many give up at once.
func Patience(stores int) time.Duration {
	return min(max(time.Duration(stores)*patiencePerStore, minPatience), maxPatience)
}

// Allowance returns how much more patience a cluster has than a small one.
func Allowance(stores int) time.Duration { return Patience(stores) - minPatience }

// A Schedule says when the next beat is due. Its times count from any fixed moment.
// It reads no clock, and is not safe for concurrent use. The zero value is at rest.
type Schedule struct {
	// Stores is the size of the cluster. The caller keeps it up to date.
	Stores int

	last     time.Duration // Of the latest beat.
	paidAt   time.Duration // When the light pace will have earned all the beats so far.
	promised pb.Pace       // By the latest beat.
	// These are since the latest beat.
	demand int
	stamps int
	hurry  pb.Pace
}

// Demand notes that so many timestamps have been handed out, at which something may commit or read.
func (s *Schedule) Demand(count int) { s.demand += count }

// Stamped is Demand for sequenced commits. They do not add to their own start timestamps, which may have been taken in this gap or long before.
func (s *Schedule) Stamped(count int) {
	s.stamps += count
	s.demand = max(s.demand, s.stamps)
}

// Hurry notes that a store needs the next beat at a pace.
func (s *Schedule) Hurry(pace pb.Pace) { s.hurry = max(s.hurry, pace) }

// loaded reports whether the cost of a beat, which grows with the cluster, is shared by a timestamp for each store.
func (s *Schedule) loaded() bool { return s.demand >= max(s.Stores, 1) }

// Due returns the time of the next beat, which may have passed.
func (s *Schedule) Due() time.Duration {
	pace := max(s.hurry, s.promised)
	if s.loaded() {
		pace = pb.Pace_PACE_BUSY
	}
	due := s.last + Gap(pace, s.Stores)
	if s.demand > 0 {
		saved := s.paidAt - (burst-1)*Gap(pb.Pace_PACE_LIGHT, s.Stores)
		due = min(due, max(saved, s.last+minGap))
	}
	return due
}

// Beat notes a beat, before its timestamp is taken. It returns the pace that the stores need not ask
// for, and the longest time until the next. A rest begins only with a beat that no client needed.
func (s *Schedule) Beat(now time.Duration) (pace pb.Pace, next time.Duration) {
	if s.loaded() {
		pace = pb.Pace_PACE_BUSY
	} else if s.demand > 0 {
		pace = pb.Pace_PACE_LIGHT
	}
	light := Gap(pb.Pace_PACE_LIGHT, s.Stores)
	*s = Schedule{Stores: s.Stores, last: now, paidAt: min(max(s.paidAt, now)+light, now+burst*light), promised: min(pace, pb.Pace_PACE_LIGHT)}
	return pace, Gap(s.promised, s.Stores)
}
