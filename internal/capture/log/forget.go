package log

import (
	"errors"
	"math"
	"slices"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Forget removes every change at or below horizon from the disk, so that a value which the stores have
// collected does not stay here. What it removes becomes part of the gap before the oldest segment. That
// can include a few later changes: those that share a frame with an earlier one, or a damaged segment.
func (l *Log) Forget(horizon timestamp.TS) error {
	l.flushMu.Lock()
	defer l.flushMu.Unlock()
	l.mu.Lock()
	if len(l.segments) > 0 && l.last().from <= horizon {
		l.startSegmentLocked() // Only a segment that has ended can be cut.
	}
	ended := slices.Clone(l.segments)
	l.mu.Unlock()
	if len(ended) < 2 || ended[0].from > horizon {
		return nil
	}
	if err := l.flush(math.MaxInt64); err != nil {
		return err
	}
	for i, s := range ended[:len(ended)-1] {
		if s.from > horizon {
			break
		}
		if kept, err := l.cutOldest(horizon, ended[i+1].from); kept || err != nil {
			return err
		}
	}
	return nil
}

// cutOldest removes what the oldest segment has at or below horizon, and reports whether any of it is left.
// None of its changes lies above next.
func (l *Log) cutOldest(horizon, next timestamp.TS) (kept bool, err error) {
	l.mu.RLock()
	s := new(*l.segments[0]) // A reader that finds damage moves its end.
	l.mu.RUnlock()
	var rest *segment
	if sound := s.bytes == segmentHeaderBytes+int64(s.end-s.base); sound && next > horizon {
		if rest, err = l.copyAbove(s, horizon); rest == s || err != nil {
			return true, err
		}
	}
	l.replaceOldest(rest)
	if l.fileBase == s.base {
		err = l.closeFile() // An open file would keep its blocks.
	}
	return rest != nil, errors.Join(err, l.removeFiles(s))
}

// replaceOldest puts the rest of the oldest segment in its place, or nothing if that is nil.
// A reader that is at the old file finds it gone, and looks again.
func (l *Log) replaceOldest(rest *segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.segments[0]
	l.stats.Bytes -= old.bytes + old.indexBytes()
	if rest == nil {
		l.segments = l.segments[1:]
		return
	}
	l.segments[0] = rest
	l.stats.Bytes += rest.bytes
	for i := range l.tail[:l.written] {
		if t := &l.tail[i]; t.segment == old && t.offset >= rest.base {
			t.segment = rest
		}
	}
}

// copyAbove writes the frames of s that follow its last change at or below horizon to a file of their own,
// and returns that segment. They keep their offsets, and so their checksums. It returns s itself if that has no such change,
// and nil if nothing is left of it. Open deletes the copy if it finds both, as after a crash.
func (l *Log) copyAbove(s *segment, horizon timestamp.TS) (*segment, error) {
	frames := make([]byte, s.end-s.base)
	if l.readFile(l.path(s.base), frames, segmentHeaderBytes) != nil {
		return nil, nil //nolint:nilerr // As for any other part that cannot be read, the stores make up for it.
	}
	rest := *s
	rest.index, rest.indexTried = nil, false
	for at, passed := s.base, false; !passed; {
		f, err := decodeFrame(frames[at-s.base:], s.salt+at)
		if err != nil {
			return nil, nil //nolint:nilerr // It has ended, or is damaged, with nothing above the horizon.
		}
		at += Offset(FrameHeaderBytes + len(f.Changes))
		if len(f.Changes) == 0 {
			passed = f.Through > horizon
		} else if first := f.Changes.First().TS(); first <= horizon {
			rest.base, rest.from = at, max(f.Through, first)
		} else {
			passed = true
		}
	}
	if rest.base == s.base {
		return s, nil
	}
	rest.bytes = segmentHeaderBytes + int64(rest.end-rest.base)
	file, err := l.create(&rest)
	if err != nil {
		return nil, err
	}
	_, err = file.Write(frames[rest.base-s.base:])
	return &rest, errors.Join(err, file.Close())
}
