package log

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// MaxRefs bounds a [Picked]. A reader that wants more of one segment loses little by reading all of it.
const MaxRefs = 2048

// A Filter is the keys that a reader wants.
type Filter struct {
	Keys      span.Set
	Partition change.Partition
}

// Picked is all that a reader wants of a stretch of the log.
type Picked struct {
	Refs []Ref // In the log's order.
	// The stretch ends at Next, where the feed has come to Through.
	Next    Offset
	Through change.Position
}

// An Outcome says what [Log.Pick] has found.
type Outcome int

const (
	// Extended means that the stretch now reaches the end of the segment.
	Extended Outcome = iota
	// Unindexed means that the segment must be read, up to the offset that is returned.
	Unindexed
	// NearEnd means that the segment has not ended, or has not been written.
	NearEnd
	// InGap means that the log lacks what comes next.
	InGap
)

// Pick extends p by the rest of the segment at p.Next, from its index. It leaves out the changes at or below after. A Next of 0 is
// sought. Unless build is set, it makes do with the indexes that exist. It may write over buf.
func (l *Log) Pick(p *Picked, after timestamp.TS, filter Filter, build bool, buf []byte) (Outcome, Offset) {
	l.mu.RLock()
	at, s, gapEnd := l.locate(after, p.Next)
	if gapEnd != 0 || !l.onDiskLocked(s) {
		l.mu.RUnlock()
		if gapEnd != 0 {
			return InGap, 0
		}
		return NearEnd, 0
	}
	ix, end := s.index, s.end
	l.mu.RUnlock()
	if ix == nil && build {
		ix = l.indexOf(s)
	}
	if ix == nil || ix.end != end {
		return Unindexed, end
	}
	refs, whole := p.Refs, true
	sound := l.search(s, ix, filter, buf, func(ref Ref) bool {
		if ref.At >= at && ref.TS > after {
			if whole = len(refs) < MaxRefs; whole {
				refs = append(refs, ref)
			}
		}
		return whole
	})
	if !sound || !whole {
		return Unindexed, end
	}
	slices.SortFunc(refs[len(p.Refs):], func(a, b Ref) int { return cmp.Compare(a.At, b.At) })
	*p = Picked{refs, end, ix.through}
	return Extended, end
}

// search visits the entries that pass the filter, until visit returns false. It reports whether what it read was sound.
func (l *Log) search(s *segment, ix *index, filter Filter, buf []byte, visit func(Ref) bool) bool {
	file, err := l.cfg.FS.Open(l.indexPath(s.base))
	if err != nil {
		return false
	}
	defer file.Close()
	read := func(into []byte, offset, end, checksum uint32) ([]byte, bool) {
		into = slices.Grow(into[:0], int(end-offset))[:end-offset]
		n, _ := file.ReadAt(into, int64(offset))
		return into, n == len(into) && crc32.Checksum(into, castagnoli) == checksum
	}
	start := uint32(ix.pages * directoryLineBytes)
	directory, sound := read(buf, 0, start, ix.checksum)
	buf = directory[len(directory):]
	firstKey := func(page int) []byte {
		line := directory[page*directoryLineBytes:]
		return line[9:][:line[8]]
	}
	cut := func(bound []byte) []byte { return bound[:min(len(bound), directoryKeyBytes)] }
	spans, more := filter.Keys.Spans(), true
	for page := 0; sound && more && page < ix.pages; page++ {
		line := directory[page*directoryLineBytes:]
		end := binary.LittleEndian.Uint32(line)
		// The directory's keys are cut short, so they compare only with bounds that are cut as short.
		for len(spans) > 0 && !spans[0].EndsAfter(firstKey(page)) {
			spans = spans[1:]
		}
		if len(spans) == 0 {
			break
		}
		sp, last := spans[0], page+1 == ix.pages
		if last || bytes.Compare(cut(sp.Start), firstKey(page+1)) <= 0 {
			within := filter
			if bytes.Compare(sp.Start, firstKey(page)) <= 0 && (len(sp.End) == 0 || !last && bytes.Compare(firstKey(page+1), cut(sp.End)) < 0) {
				within.Keys = span.Set{} // The span has all of the page.
			}
			buf, sound = read(buf, start, end, binary.LittleEndian.Uint32(line[4:]))
			sound = sound && eachEntry(buf, min(ix.perPage, ix.entries-page*ix.perPage), s.base, within, func(ref Ref) bool { more = visit(ref); return more })
		}
		start = end
	}
	return sound
}
