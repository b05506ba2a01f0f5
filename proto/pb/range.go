// Package pb is the wire format between Rangefeed's roles, and to its clients.
package pb

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/span"
)

// ReplicaID names the replica that a range gained on store at confVersion. A
// store that loses a range and gains it again thus has a higher id.
func ReplicaID(confVersion, store uint64) uint64 { return confVersion<<32 | store }

// StoreOf returns the store that holds a replica.
func StoreOf(replica uint64) uint64 { return replica & (1<<32 - 1) }

// Span returns the range's keys.
func (r *Range) Span() span.Span { return span.Span{Start: r.GetStart(), End: r.GetEnd()} }

// Span returns the laggard's keys.
func (l *Laggard) Span() span.Span { return span.Span{Start: l.GetStart(), End: l.GetEnd()} }

// Replicas returns the voters, then the learners.
func (r *Range) Replicas() []uint64 { return slices.Concat(r.GetVoters(), r.GetLearners()) }

// ReplicaOn returns the range's replica on store, or 0 if it has none.
func (r *Range) ReplicaOn(store uint64) uint64 {
	for _, ids := range [][]uint64{r.GetVoters(), r.GetLearners()} {
		for _, id := range ids {
			if StoreOf(id) == store {
				return id
			}
		}
	}
	return 0
}

// SameEpoch reports whether r and o describe one range at the same moment.
func (r *Range) SameEpoch(o *Range) bool {
	return r.GetId() == o.GetId() && r.GetVersion() == o.GetVersion() && r.GetConfVersion() == o.GetConfVersion()
}
