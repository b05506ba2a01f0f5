// Package pending holds the changes that wait for the checkpoint.
//
// Changes are kept as they arrive, in chunks of memory, and are put in order
// only when read. The oldest chunks can be spilled to a sorted run on disk, and
// the oldest runs can be given up. Reads in the feed's order treat the whole as
// a set keyed by (timestamp, key), since a catch-up repeats some changes.
//
// # Invariants
//
//   - Every arrival above both View.Sealed and View.Lost is held.
//   - Runs, then chunks, cover rising intervals of arrival offsets.
//   - Nothing that a View refers to is ever changed. Only a run's file may
//     vanish under it, which its reader learns as a *RunError.
//
// A Set does no I/O and is not safe for concurrent use. A View is, so the slow
// work of sorting, spilling and merging needs no lock.
package pending

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// An Offset counts the bytes that had arrived before some moment.
type Offset uint64

// A chunk is consecutive arrivals.
type chunk struct {
	start   Offset
	changes change.Block
	// index is made on arrival, while the changes are in the processor's cache.
	// A chunk takes part in several seals, which would each have to walk it.
	index          []entry
	oldest, newest timestamp.TS
}

func (c *chunk) end() Offset { return c.start + Offset(len(c.changes)) }

func (c *chunk) bytes() int64 { return int64(cap(c.changes) + cap(c.index)*entryBytes) }

// note indexes the changes from an offset on.
func (c *chunk) note(offset int) {
	known := len(c.index)
	c.index = appendEntries(c.index, c.changes, offset)
	for _, e := range c.index[known:] {
		c.oldest, c.newest = min(c.oldest, e.ts), max(c.newest, e.ts)
	}
}

// A block of at least one part in minAdoptedShare of a chunk's size becomes a
// chunk as it is. Smaller ones are copied together, to keep the list short.
const minAdoptedShare = 16

// A View is the set as it was at one moment.
type View struct {
	// Sealed is the timestamp at and below which changes are no longer needed.
	Sealed timestamp.TS
	// Changes at or below Lost may be missing, if they arrived before LostBefore.
	Lost       timestamp.TS
	LostBefore Offset

	fs         vfs.FS
	dir        string
	blockBytes int
	runs       []*Run
	full       []chunk
	open       chunk
}

// A Set is the changes that have arrived and are not yet sealed.
type Set struct {
	now   View
	usage Usage
}

// Usage is what a Set takes, in bytes.
type Usage struct {
	Chunks int64 // Memory, which a spill frees.
	Index  int64 // Memory that describes the runs.
	Disk   int64
}

// NewSet returns an empty set that spills into dir, which must exist. Chunks
// and the blocks of runs hold blockBytes at most, or a single larger change.
func NewSet(fs vfs.FS, dir string, blockBytes int) *Set {
	return &Set{now: View{fs: fs, dir: dir, blockBytes: blockBytes}}
}

// View returns the set's present state, at no cost.
func (s *Set) View() View { return s.now }

// Usage returns what the set takes.
func (s *Set) Usage() Usage { return s.usage }

// Add takes a block of changes, in any order and with any repeats. It may keep b.
func (s *Set) Add(b change.Block) {
	c := &s.now.open
	if len(b) >= s.now.blockBytes/minAdoptedShare && cap(b) <= min(s.now.blockBytes, 2*len(b)) {
		// The open chunk's spare room goes on as the next one.
		spare := c.changes[len(c.changes):]
		c.changes = slices.Clip(c.changes)
		s.startChunk(b)
		c.note(0)
		s.startChunk(spare)
		return
	}
	for len(b) > 0 {
		if size := b.First().Size(); size > cap(c.changes)-len(c.changes) {
			s.startChunk(make(change.Block, 0, max(size, s.now.blockBytes)))
		}
		room, n := cap(c.changes)-len(c.changes), 0
		for n < len(b) {
			r := b[n:].First()
			if n+r.Size() > room {
				break
			}
			n += r.Size()
		}
		c.changes, b = append(c.changes, b[:n]...), b[n:]
		c.note(len(c.changes) - n)
	}
}

func (s *Set) startChunk(changes change.Block) {
	if len(s.now.open.changes) > 0 {
		s.now.full = append(s.now.full, s.now.open)
		s.usage.Chunks += s.now.open.bytes()
	}
	s.now.open = chunk{start: s.now.open.end(), changes: changes, oldest: timestamp.Max}
}

// Trim notes that changes at or below ts are sealed, and drops what holds no
// others. Like every method that returns runs, it leaves it to the caller to
// remove their files.
func (s *Set) Trim(ts timestamp.TS) (dropped []*Run) {
	s.now.Sealed = max(s.now.Sealed, ts)
	s.dropChunks(func(c chunk) bool { return c.newest <= ts })
	return s.dropRuns(func(r *Run) bool { return r.newest <= ts })
}

// Spilled replaces chunks by the run that View.Spill made of them. Until then,
// no other spill and no Restart may take place.
func (s *Set) Spilled(run *Run) {
	s.dropChunks(func(c chunk) bool { return c.start < run.end })
	s.now.runs = append(s.now.runs, run)
	s.usage.Disk += run.bytes
	s.usage.Index += run.indexBytes
}

// LoseRun gives up a run that cannot be read, if the set still has it.
func (s *Set) LoseRun(run *Run) (dropped []*Run) {
	if !slices.Contains(s.now.runs, run) {
		return nil
	}
	s.noteLoss(run.newest, run.end)
	return s.dropRuns(func(r *Run) bool { return r == run })
}

// LoseRunsFrom gives up every run that begins at or below ts.
func (s *Set) LoseRunsFrom(ts timestamp.TS) (dropped []*Run) {
	for _, run := range s.now.runs {
		if len(run.blocks) > 0 && run.blocks[0].first.TS <= ts {
			dropped = append(dropped, s.LoseRun(run)...)
		}
	}
	return dropped
}

// LoseOldest gives up the oldest run or, without one, the oldest full chunk.
func (s *Set) LoseOldest() (dropped []*Run) {
	if len(s.now.runs) > 0 {
		return s.LoseRun(s.now.runs[0])
	}
	if len(s.now.full) > 0 {
		oldest := s.now.full[0]
		s.noteLoss(oldest.newest, oldest.end())
		s.dropChunks(func(c chunk) bool { return c.start == oldest.start })
	}
	return nil
}

// Restart empties the set for a new subscription to the changes above ts.
//
// All that it drops counts as lost, even above ts. The new subscription will bring those
// changes again, but a caller that still has a resolved timestamp from the old one would
// not wait for that, and would take the empty set for an interval without changes.
func (s *Set) Restart(ts timestamp.TS) (dropped []*Run) {
	lost := max(ts, s.now.open.newest)
	for _, c := range s.now.full {
		lost = max(lost, c.newest)
	}
	for _, r := range s.now.runs {
		lost = max(lost, r.newest)
	}
	// The hole in the offsets tells even a reader that had seen every arrival
	// that it has missed some changes.
	s.now.open = chunk{start: s.now.open.end() + 1}
	s.noteLoss(lost, s.now.open.start)
	s.dropChunks(func(chunk) bool { return true })
	return s.dropRuns(func(*Run) bool { return true })
}

func (s *Set) noteLoss(ts timestamp.TS, before Offset) {
	s.now.Lost, s.now.LostBefore = max(s.now.Lost, ts), max(s.now.LostBefore, before)
}

// dropChunks builds a new list, as dropRuns does, because views share the old.
func (s *Set) dropChunks(drop func(chunk) bool) {
	if !slices.ContainsFunc(s.now.full, drop) {
		return
	}
	kept := make([]chunk, 0, len(s.now.full))
	for _, c := range s.now.full {
		if drop(c) {
			s.usage.Chunks -= c.bytes()
		} else {
			kept = append(kept, c)
		}
	}
	s.now.full = kept
}

func (s *Set) dropRuns(drop func(*Run) bool) (dropped []*Run) {
	var kept []*Run
	for _, r := range s.now.runs {
		if drop(r) {
			s.usage.Disk -= r.bytes
			s.usage.Index -= r.indexBytes
			dropped = append(dropped, r)
		} else {
			kept = append(kept, r)
		}
	}
	s.now.runs = kept
	return dropped
}
