// Package recent keeps the last few seconds of a store's committed changes in
// memory, so that the feed can follow a range to a new leader without a scan.
//
// All of a store's replicas, followers too, append to one [Log], which forgets its
// oldest part first. Each range's changes form a chain through the log, newest
// first. Every link carries the highest commit timestamp of all the changes that
// lie behind it, whether or not the log still has them or ever did. So a walk that
// reaches a link at or below some timestamp has seen every change above it, and a
// walk that runs out of log before that knows that it has not.
//
// Forgetting therefore touches no range. A split copies a [Tail], a merge appends
// one entry that joins two, and a range that is idle costs only its Tail.
//
// The package does no I/O, and is not safe for concurrent use.
package recent

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Limits bound a Log. With the zero value it keeps nothing.
type Limits struct {
	// The log has at most Segments pieces of SegmentBytes, and forgets one at a time.
	// A change that takes over half a segment is not kept.
	Segments, SegmentBytes int
	// Age is how long a segment is kept after its last change, if there is room.
	Age time.Duration
}

// A Log holds changes of many ranges, in the order in which they were applied.
type Log struct {
	limits   Limits
	segments []segment // Oldest first.
	// forgotten counts the segments that came before. An entry's position is its
	// offset from the start of the very first, plus one.
	forgotten uint64
	now       time.Duration
}

// A segment is entries one after another. They hold no pointers, so the garbage
// collector never looks inside.
type segment struct {
	entries   []byte
	writtenAt time.Duration
}

// An entry is a link, a byte for its kind, and a change as in a change.Block. For a
// merge the change's key is the boundary, and its value is the right range's link.
const (
	linkBytes = 16
	// entryBytes is at least what an entry takes beside its key and value.
	entryBytes = linkBytes + 1 + 20

	kindChange = 0
	kindMerge  = 1
)

// A link leads to an entry, and so to all the earlier ones of the same keys.
type link struct {
	position uint64 // Zero if the log has never had them.
	highest  timestamp.TS
}

func (k link) append(b []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, k.position), uint64(k.highest))
}

func readLink(b []byte) link {
	return link{binary.LittleEndian.Uint64(b), timestamp.TS(binary.LittleEndian.Uint64(b[8:]))}
}

// A Tail stands for all the changes that one replica has had. Each part of a split
// takes a copy of its parent's.
type Tail struct{ newest link }

// Unknown returns the tail of a replica that has come from the disk or from a
// snapshot, with none of its changes above lastWrite.
func Unknown(lastWrite timestamp.TS) Tail { return Tail{link{highest: lastWrite}} }

// NewLog returns an empty log, which takes no memory yet.
func NewLog(limits Limits) *Log { return &Log{limits: limits} }

// Bytes returns the memory that the log takes.
func (l *Log) Bytes() int { return len(l.segments) * l.limits.SegmentBytes }

// Add returns t with c, which it copies, as its newest change.
func (l *Log) Add(t Tail, c change.Change) Tail {
	return Tail{link{l.write(t.newest, kindChange, c), max(t.newest.highest, c.TS)}}
}

// Merge returns the tail of two neighbours that have become one range. The right
// one began at boundary.
func (l *Log) Merge(left, right Tail, boundary []byte) Tail {
	position := l.write(left.newest, kindMerge, change.Change{Key: boundary, Value: right.newest.append(nil)})
	return Tail{link{position, max(left.newest.highest, right.newest.highest)}}
}

// write returns the new entry's position, or zero if it is too large to keep.
func (l *Log) write(previous link, kind byte, c change.Change) uint64 {
	size, segmentBytes := entryBytes+len(c.Key)+len(c.Value), l.limits.SegmentBytes
	if size > segmentBytes/2 {
		return 0
	}
	if len(l.segments) == 0 || len(l.segments[len(l.segments)-1].entries)+size > segmentBytes {
		l.beginSegment()
	}
	last := len(l.segments) - 1
	s := &l.segments[last]
	position := (l.forgotten+uint64(last))*uint64(segmentBytes) + uint64(len(s.entries)) + 1
	s.entries, s.writtenAt = change.Block(append(previous.append(s.entries), kind)).Append(c), l.now
	return position
}

// beginSegment uses the oldest segment's memory again if it can, so that a store
// under steady load allocates nothing.
func (l *Log) beginSegment() {
	var entries []byte
	if len(l.segments) >= l.limits.Segments || l.expired(0) {
		entries = l.forgetOldest()
	} else {
		entries = make([]byte, 0, l.limits.SegmentBytes)
	}
	l.segments = append(l.segments, segment{entries: entries})
}

func (l *Log) expired(grace time.Duration) bool {
	return len(l.segments) > 0 && l.now-l.segments[0].writtenAt > l.limits.Age+grace
}

func (l *Log) forgetOldest() (emptied []byte) {
	emptied = l.segments[0].entries[:0]
	l.segments = slices.Delete(l.segments, 0, 1)
	l.forgotten++
	return emptied
}

// Tick tells the log the time, and frees old segments that no new changes have needed.
func (l *Log) Tick(now time.Duration) {
	l.now = now
	for l.expired(l.limits.Age / 4) {
		l.forgetOldest()
	}
}

// entry returns nil if the log does not have the position.
func (l *Log) entry(position uint64) []byte {
	segmentBytes := uint64(l.limits.SegmentBytes)
	if position <= l.forgotten*segmentBytes {
		return nil
	}
	offset := position - 1 - l.forgotten*segmentBytes
	return l.segments[offset/segmentBytes].entries[offset%segmentBytes:]
}

// A Query asks for the changes of some keys above a timestamp.
type Query struct {
	// Span must lie within the range whose tail is asked.
	Span span.Span
	From timestamp.TS
	// MaxBytes is how much of the log may be read before giving up.
	MaxBytes int
}

// Since returns all the changes that q asks for, with each key's oldest first, or
// else reports that it cannot. The records last until the log is next written. In either
// case it says how many bytes it has read.
func (l *Log) Since(t Tail, q Query) (changes []change.Record, readBytes int, complete bool) {
	// A branch is a chain that is yet to be walked, and the keys for which it counts.
	// The halves of a merge may share the chain of a range that they both came from.
	type branch struct {
		link link
		keys span.Span
	}
	for branches := []branch{{t.newest, q.Span}}; len(branches) > 0; {
		b := branches[len(branches)-1]
		branches = branches[:len(branches)-1]
		for b.link.highest > q.From && !b.keys.Empty() {
			entry := l.entry(b.link.position)
			if entry == nil || readBytes > q.MaxBytes {
				return nil, readBytes, false
			}
			r := change.Block(entry[linkBytes+1:]).First()
			readBytes += linkBytes + r.Size()
			b.link = readLink(entry)
			if entry[linkBytes] == kindMerge {
				branches = append(branches, branch{readLink(r.Change().Value), b.keys.Intersect(span.Span{Start: r.Key()})})
				b.keys = b.keys.Intersect(span.Span{End: r.Key()})
			} else if r.TS() > q.From && b.keys.Contains(r.Key()) {
				changes = append(changes, r)
			}
		}
	}
	slices.Reverse(changes)
	return changes, readBytes, true
}
