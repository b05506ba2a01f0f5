// Package log keeps the sealed feed of one shard, in order, for its cursors.
//
// The log is a cache of the stores' history. It may have gaps: before its
// oldest segment, where a capture node was away, and where the disk was torn or
// damaged. A read never skips one silently, but says how far it reaches, so the
// reader can fetch that part from the stores. That is why nothing is synced.
//
// # Invariants
//
//   - The changes above a segment's from are all in it or after it, up to the
//     next gap. The segments' from never falls.
//   - There is no gap between two frames exactly when the second begins at the
//     offset where the first ends.
//   - A frame can be read from the moment it is appended. It stays in memory at
//     least until Flush has written it.
//
// A Log is safe for concurrent use by one appender and any number of flushers
// and readers. It starts no goroutine and reads no clock.
package log

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// maxUnrecordedIdle is how far the head may move, with no changes, before a
// frame records it for the next start.
const maxUnrecordedIdle = 2 * time.Second

// An Offset is a place in the log. No frame has the offset 0.
type Offset uint64

// Config says where a log is kept, and whose it is.
type Config struct {
	FS  vfs.FS
	Dir string
	// Timelines are the cluster's. New segments belong to the current one. Of an
	// earlier one's, only the changes that are trusted are kept, since the
	// cluster may have been restored to a state without the rest.
	Timelines timeline.Chain
	// Segments of another shard are discarded.
	Shard change.Partition
	// SegmentBytes is the unit of deletion, of indexing, and the most that a seek reads.
	SegmentBytes int64
	// TailBytes is how much of the log's end stays in memory once written.
	TailBytes int64
}

// A Log is frames in a row, kept in segment files.
type Log struct {
	cfg  Config
	salt Offset // Of new segments.

	// oversized is held to read a frame that does not fit its reader's buffer. A reader is
	// charged for that memory only once it sends the frame, so hundreds must not take it at once.
	oversized sync.Mutex

	indexing  sync.Mutex    // Held to build an index, which takes some megabytes. Taken before flushMu.
	indexFrom atomic.Uint64 // The Offset from which IndexNext goes on, or 0.

	flushMu  sync.Mutex // Taken before mu.
	budget   int64      // That of the last Flush.
	closed   bool
	file     vfs.File
	fileBase Offset
	scratch  []byte

	mu        sync.RWMutex
	segments  []*segment
	tail      []tailFrame
	written   int // The frames of tail that Flush has written.
	head      timestamp.TS
	recorded  timestamp.TS // The highest Through of a frame.
	reach     timestamp.TS // The head, or the transaction that is partly appended.
	end       Offset
	tailBytes int64
	stats     Stats
}

type tailFrame struct {
	segment *segment
	offset  Offset
	reach   timestamp.TS
	bytes   []byte
}

func (t tailFrame) end() Offset { return t.offset + Offset(len(t.bytes)) }

// Stats describes a log.
type Stats struct {
	// Oldest is where the oldest segment begins.
	Oldest timestamp.TS
	// Bytes is the disk that the log takes once the Unwritten ones are flushed.
	Bytes, Unwritten int64
}

// Head returns the timestamp that the log is complete through, gaps aside. It
// is 0 for a new log.
func (l *Log) Head() timestamp.TS {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.head
}

// Stats returns the log's present figures.
func (l *Log) Stats() Stats {
	l.mu.RLock()
	defer l.mu.RUnlock()
	stats := l.stats
	if len(l.segments) > 0 {
		stats.Oldest = l.segments[0].from
	}
	return stats
}

// Skip leaves a gap, and moves the head to ts or beyond. The next frames must
// hold the changes above the new head. It comes between Open and any Append.
func (l *Log) Skip(ts timestamp.TS) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// A transaction that is partly appended is given up whole.
	ts = max(ts, l.reach)
	l.recordHeadLocked()
	l.end++
	l.head, l.recorded, l.reach = ts, ts, ts
	l.startSegmentLocked()
}

// Append copies a frame to the end of the log, in memory.
func (l *Log) Append(f Frame) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if f.Through != 0 && f.Through <= l.head {
		panic(fmt.Sprintf("log: a frame through %s follows the head %s", f.Through, l.head))
	}
	if len(f.Changes) == 0 && f.Through.Sub(l.recorded) < maxUnrecordedIdle {
		l.head, l.reach = f.Through, f.Through
		return
	}
	l.appendLocked(f)
}

func (l *Log) appendLocked(f Frame) {
	if s := l.last(); int64(s.end-s.base) >= l.cfg.SegmentBytes {
		l.startSegmentLocked()
	}
	if f.Through != 0 {
		l.head, l.recorded, l.reach = f.Through, f.Through, f.Through
	} else {
		l.reach = f.Changes.First().TS()
	}
	s, t := l.last(), tailFrame{l.last(), l.end, l.reach, f.encode(l.last().salt + l.end)}
	l.tail = append(l.tail, t)
	l.end, s.end = t.end(), t.end()
	size := int64(len(t.bytes))
	s.bytes += size
	l.stats.Bytes += size
	l.stats.Unwritten += size
	l.tailBytes += size + tailFrameOverhead
}

// tailFrameOverhead keeps tiny frames from taking more memory than they count.
const tailFrameOverhead = 128

func (l *Log) recordHeadLocked() {
	if l.head > l.recorded && l.reach == l.head {
		l.appendLocked(Frame{Through: l.head})
	}
}

func (l *Log) last() *segment { return l.segments[len(l.segments)-1] }

// startSegmentLocked begins a segment, whose file comes with its first frame.
func (l *Log) startSegmentLocked() {
	if len(l.segments) > 0 && l.last().bytes == segmentHeaderBytes {
		l.segments = l.segments[:len(l.segments)-1]
		l.stats.Bytes -= segmentHeaderBytes
	}
	l.segments = append(l.segments, &segment{timeline: l.cfg.Timelines.Current(), base: l.end, end: l.end, from: l.reach, bytes: segmentHeaderBytes, salt: l.salt})
	l.stats.Bytes += segmentHeaderBytes
}

// Flush writes the frames appended so far, and deletes the oldest segments as
// needed to stay within maxBytes. The newest segment is always kept.
func (l *Log) Flush(maxBytes int64) error {
	l.flushMu.Lock()
	defer l.flushMu.Unlock()
	l.budget = maxBytes
	return l.flush(maxBytes)
}

func (l *Log) flush(maxBytes int64) error {
	l.mu.RLock()
	frames := l.tail[l.written:]
	l.mu.RUnlock()
	for _, t := range frames {
		if err := l.shrink(maxBytes); err != nil {
			return err
		}
		if err := l.write(t); err != nil {
			return err
		}
		l.noteWritten(t)
	}
	return l.shrink(maxBytes)
}

func (l *Log) write(t tailFrame) (err error) {
	if l.file == nil || l.fileBase != t.segment.base {
		if err := l.closeFile(); err != nil {
			return err
		}
		if l.file, err = l.create(t.segment); err != nil {
			return err
		}
		l.fileBase = t.segment.base
	}
	// A vfs.File may scribble on what it writes, and readers share these bytes.
	l.scratch = append(l.scratch[:0], t.bytes...)
	_, err = l.file.Write(l.scratch)
	return err
}

// create begins a segment's file.
func (l *Log) create(s *segment) (vfs.File, error) {
	file, err := l.cfg.FS.Create(l.path(s.base), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if _, err := file.Write(l.encodeHeader(s)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (l *Log) noteWritten(t tailFrame) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.written++
	l.stats.Unwritten -= int64(len(t.bytes))
	for l.written > 0 && l.tailBytes > l.cfg.TailBytes {
		l.tailBytes -= int64(len(l.tail[0].bytes)) + tailFrameOverhead
		l.tail[0] = tailFrame{}
		l.tail, l.written = l.tail[1:], l.written-1
	}
}

func (l *Log) shrink(maxBytes int64) error {
	for {
		l.mu.Lock()
		if l.stats.Bytes <= maxBytes || len(l.segments) < 2 ||
			l.written < len(l.tail) && l.tail[l.written].segment == l.segments[0] {
			l.mu.Unlock()
			return nil
		}
		oldest := l.segments[0]
		l.segments = l.segments[1:]
		l.stats.Bytes -= oldest.bytes + oldest.indexBytes()
		l.mu.Unlock()
		if err := l.removeFiles(oldest); err != nil {
			return err
		}
	}
}

func (l *Log) closeFile() (err error) {
	if l.file != nil {
		err, l.file = l.file.Close(), nil
	}
	return err
}

// Close records the head, writes what is left and closes the open file.
func (l *Log) Close() error {
	l.mu.Lock()
	l.recordHeadLocked()
	size := l.stats.Bytes
	l.mu.Unlock()
	err := l.Flush(size)
	l.flushMu.Lock()
	defer l.flushMu.Unlock()
	l.closed = true
	return errors.Join(err, l.closeFile())
}
