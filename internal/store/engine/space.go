package engine

import "math"

// A Need says how badly a write is needed, and so how far into the reserve it may go.
type Need int

const (
	// Optional is a write that its range can do without. It leaves the room that collecting garbage takes.
	Optional Need = iota
	// Backlog is a committed entry that a replica lacks which its range needs. It leaves room for the snapshots that free more.
	Backlog
	// Needed is a snapshot that its range needs, or that frees about as much as it takes. It leaves room for a compaction.
	Needed
	// Awaited is an entry that cannot be committed without this store. It leaves room for the store's own records.
	Awaited
)

// floorPercents are the parts of the reserve that they leave.
var floorPercents = [...]uint64{Optional: floorPercent, Backlog: 40, Needed: 25, Awaited: 6}

// Space is what a disk will have left once it has all that cannot be refused. The zero value is a disk that cannot tell.
type Space struct{ Free, Reserve uint64 }

// Space may be called from any goroutine.
func (e *Pebble) Space() Space {
	free, reserve := e.space()
	return Space{free, reserve}
}

// For returns how many bytes writes of some need may take.
func (s Space) For(need Need) uint64 {
	if s.Reserve == 0 {
		return math.MaxInt64
	}
	floor := s.Reserve * floorPercents[need] / 100
	return s.Free - min(s.Free, floor)
}
