package log

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// maxFrameBytes is far above any frame's size. It keeps a damaged length from
// being allocated.
const maxFrameBytes = 16 << 20

// A Read is what a reader finds at its place in the log.
type Read struct {
	// Frame may begin, or lie wholly, at or below the reader's timestamp. At the
	// log's end it has no changes, and Through is the head.
	Frame Frame
	// Next is the offset to read next.
	Next Offset
	// AtEnd says that there is nothing more for now.
	AtEnd bool
	// GapEnd, if not 0, says that the log lacks the reader's next changes, up to
	// and including this timestamp. The other fields are then empty.
	GapEnd timestamp.TS
}

// Read serves a reader that has every change at or below after. It passes the
// Next of its previous read as at, or 0. Changes from disk are returned in buf,
// as many frames in one as fit, and those in memory are shared with others.
//
// An error reports damage that has just been found. It is a gap from then on,
// so the reader should simply read again.
func (l *Log) Read(after timestamp.TS, at Offset, buf []byte) (Read, error) {
	for {
		r, s, end := l.readMemory(after, at)
		if s == nil {
			return r, nil
		}
		f, next, err := l.readFrames(s, r.Next, end, buf)
		if err == nil {
			return Read{Frame: f, Next: next}, nil
		}
		if l.cutOff(s, r.Next) {
			return Read{}, fmt.Errorf("%s at byte %d: %w", l.path(s.base), r.Next-s.base+segmentHeaderBytes, err)
		}
	}
}

// readMemory answers a read, or else returns the segment that must be read from
// disk, from the offset in Read.Next to the one returned.
func (l *Log) readMemory(after timestamp.TS, at Offset) (Read, *segment, Offset) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	at, s, gapEnd := l.locate(after, at)
	if gapEnd != 0 {
		return Read{GapEnd: gapEnd}, nil, 0
	}
	if at == l.end {
		return Read{Frame: Frame{Through: l.head}, Next: at, AtEnd: true}, nil, 0
	}
	if len(l.tail) == 0 {
		return Read{Next: at}, s, s.end
	}
	if at < l.tail[0].offset {
		return Read{Next: at}, s, min(s.end, l.tail[0].offset)
	}
	t := l.tail[sort.Search(len(l.tail), func(i int) bool { return l.tail[i].offset >= at })]
	return Read{Frame: trustFrame(t.bytes), Next: t.end()}, nil, 0
}

// locate returns where a reader goes on, or else the end of the gap that it is in.
func (l *Log) locate(after timestamp.TS, at Offset) (_ Offset, _ *segment, gapEnd timestamp.TS) {
	if s := l.segmentAt(at); s != nil {
		return at, s, 0
	}
	at, gapEnd = l.seek(after, at)
	return at, l.segmentAt(at), gapEnd
}

// segmentAt returns the segment in which a reader at an offset goes on, or nil
// if there is a gap.
func (l *Log) segmentAt(at Offset) *segment {
	i := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].base > at }) - 1
	if i < 0 || at >= l.segments[i].end && at != l.end {
		return nil
	}
	return l.segments[i]
}

// seek finds a place for a reader that has none, or whose last read ended at a
// gap. It returns an offset with no change above after before it, or else the
// timestamp at which the log resumes.
func (l *Log) seek(after timestamp.TS, stopped Offset) (at Offset, gapEnd timestamp.TS) {
	if after >= l.reach {
		return l.end, 0
	}
	i := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].from > after }) - 1
	if i < 0 {
		return 0, l.segments[0].from
	}
	s := l.segments[i]
	at = s.base
	if j := sort.Search(len(l.tail), func(j int) bool { return l.tail[j].reach > after }) - 1; j >= 0 && l.tail[j].segment == s {
		at = l.tail[j].end()
	}
	if stopped < at && l.segmentAt(at) != nil {
		return at, 0
	}
	// The reader has had all that this stretch of the log holds.
	at = max(at, stopped)
	i = sort.Search(len(l.segments), func(i int) bool { return l.segments[i].base >= at && l.segments[i].from > after })
	return 0, l.segments[i].from
}

// BytesAbove estimates how much of the feed lies above ts. It takes changes to
// be spread evenly within a segment, and before the log as they are in it.
func (l *Log) BytesAbove(ts timestamp.TS) uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if ts >= l.reach {
		return 0
	}
	i := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].from > ts })
	start, end, until := l.segments[max(i-1, 0)], l.end, l.reach
	if 0 < i && i < len(l.segments) {
		end, until = l.segments[i].base, l.segments[i].from
	}
	share := float64(until-ts) / float64(max(until-start.from, 1))
	return uint64(l.end-end) + uint64(min(share*float64(end-start.base), 1<<62))
}

// readFrames reads the frames at an offset that fit in buf, or a single larger
// one, and joins them. It fails only if the first is damaged.
func (l *Log) readFrames(s *segment, at, end Offset, buf []byte) (joined Frame, next Offset, err error) {
	path, offset := l.path(s.base), int64(at-s.base)+segmentHeaderBytes
	buf = buf[:min(Offset(cap(buf)), end-at)]
	if err := l.readFile(path, buf, offset); err != nil {
		return Frame{}, 0, err
	}
	joined, err = decodeFrame(buf, s.salt+at)
	if errors.Is(err, errShortFrame) && len(buf) >= FrameHeaderBytes && frameSize(buf) <= int(min(end-at, maxFrameBytes)) {
		l.oversized.Lock()
		defer l.oversized.Unlock()
		buf = make([]byte, frameSize(buf))
		if err := l.readFile(path, buf, offset); err != nil {
			return Frame{}, 0, err
		}
		joined, err = decodeFrame(buf, s.salt+at)
	}
	if err != nil {
		return Frame{}, 0, err
	}
	used := frameSize(buf)
	for {
		f, err := decodeFrame(buf[used:], s.salt+at+Offset(used))
		if err != nil || f.Through == 0 {
			return joined, at + Offset(used), nil
		}
		used += FrameHeaderBytes + len(f.Changes)
		// This moves the changes down over the header, within buf.
		joined = Frame{append(joined.Changes, f.Changes...), joined.Sum.Plus(f.Sum), f.Through}
	}
}

// cutOff turns the rest of a segment into a gap. It reports false if that was
// done before, or if the segment has been deleted.
func (l *Log) cutOff(s *segment, at Offset) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at >= s.end || !slices.Contains(l.segments, s) {
		return false
	}
	s.end = at
	if s == l.last() {
		l.startSegmentLocked()
	}
	return true
}
