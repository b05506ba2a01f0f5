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

// Space measures the disk, and takes off what has been claimed. It may be called from any goroutine, as may the two below.
func (e *Pebble) Space() Space {
	e.unclaimed()
	return e.measured.Load().Space
}

// A measurement is a Space, with the mark that Expect had been given before it.
type measurement struct {
	Space
	mark int
}

// LastSpace returns the latest measurement and its mark. Whoever writes much measures the disk as it goes, so that is never far off.
func (e *Pebble) LastSpace() (_ Space, mark int) {
	m := e.measured.Load()
	return m.Space, m.mark
}

// Claim says how much of that the writer has used, so that no stage or compaction counts on it too.
func (e *Pebble) Claim(bytes int) { e.claimedByWriter.Store(uint64(bytes)) }

// For returns how many bytes writes of some need may take.
func (s Space) For(need Need) uint64 {
	if s.Reserve == 0 {
		return math.MaxInt64
	}
	floor := s.Reserve * floorPercents[need] / 100
	return s.Free - min(s.Free, floor)
}
