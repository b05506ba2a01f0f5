package placement

import (
	"cmp"
	"slices"
	"time"
)

// A broken link can hide stores and capture nodes from the oracle, which then cannot judge them or give them orders.
// It passes its place to a peer that hears more. That may fail, or be put off, so meanwhile that peer stands in for it.

const (
	// outheardFor is how long a peer must hear more before the oracle makes way. It outlasts the moments
	// in which the control nodes learn of one start or death at different times.
	outheardFor = 4 * time.Second
	// A node tries that once in makeWayRetry, and succeeds at most once in makeWayEvery. So links
	// that keep breaking and mending cannot pass the place round and round.
	makeWayRetry, makeWayEvery = 10 * time.Second, 2 * time.Minute
	// standInAfter gives the oracle time to make way, which is cheaper than moving the leaders that it does not hear.
	standInAfter = outheardFor + time.Second
)

// A Hearing counts the nodes that report to one control node.
type Hearing struct{ Stores, Captures int }

// Compare is a total order, so while no link changes, the oracle's place never returns to a node that gave it up.
func (h Hearing) Compare(other Hearing) int {
	return cmp.Or(cmp.Compare(h.Stores, other.Stores), cmp.Compare(h.Captures, other.Captures))
}

// A Succession decides when a control node makes way for a peer that hears more. The zero value is ready to use.
type Succession struct{ outheardSince, notBefore time.Time }

// Due takes whether this node is the oracle and a peer hears more, and reports whether it should now try to make way.
func (s *Succession) Due(now time.Time, outheard bool) bool {
	if s.outheardSince = cmp.Or(s.outheardSince, now); !outheard {
		s.outheardSince = time.Time{}
	}
	if !outheard || now.Sub(s.outheardSince) < outheardFor || now.Before(s.notBefore) {
		return false
	}
	s.notBefore = now.Add(makeWayRetry)
	return true
}

// MadeWay follows a try that has succeeded.
func (s *Succession) MadeWay(now time.Time) { s.notBefore = now.Add(makeWayEvery) }

// A StandIn decides what a control node that is not the oracle orders in its place. The zero value is ready to use.
type StandIn struct{ missedSince time.Time }

// Evacuations returns the stores that should hand over their leaders. It takes the stores as this node sees them,
// those of them that it hears and the oracle does not, and whether it hears more capture nodes than the oracle.
func (in *StandIn) Evacuations(now time.Time, stores []Store, missed []uint64, moreCaptures bool) (due []uint64) {
	if in.missedSince = cmp.Or(in.missedSince, now); len(missed) == 0 {
		in.missedSince = time.Time{}
	}
	if len(missed) == 0 && !moreCaptures {
		return nil
	}
	up := slices.DeleteFunc(slices.Clone(stores), func(s Store) bool { return !s.Up })
	// A leader that the oracle misses is not repaired or split, but holds no feed. That is not worth overloading the other stores.
	relieve := 3*len(missed) <= len(up) && now.Sub(in.missedSince) >= standInAfter
	for _, s := range up {
		if s.Slow && s.Unheard || relieve && slices.Contains(missed, s.Id) {
			due = append(due, s.Id)
		}
	}
	return due
}
