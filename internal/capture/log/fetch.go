package log

import (
	"encoding/binary"
	"sort"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// maxGapBytes between two changes cost less to read than a second call does.
const maxGapBytes = 4 << 10

// A Ref says where one change lies in the log. It keeps no memory alive.
type Ref struct {
	At     Offset
	TS     timestamp.TS
	Digest uint64 // It vouches for the change in place of the frame's checksum.
	Bytes  uint32
}

// RefTo returns the Ref of a change that lies at an offset.
func RefTo(r change.Record, at Offset) Ref {
	return Ref{at, r.TS(), xxhash.Sum64(r), uint32(r.Size())}
}

func (r Ref) end() Offset { return r.At + Offset(r.Bytes) }

// End returns the offset of the next frame, the head, and the highest timestamp that any change so far can have.
func (l *Log) End() (next Offset, head, reach timestamp.TS) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.end, l.head, l.reach
}

// Fetch reads the changes of the first refs, which must ascend: as many as fit in buf, or a single larger one.
// It returns none if the first is damaged or has been deleted. [Log.Read] then says what has become of it.
func (l *Log) Fetch(refs []Ref, buf []byte) (changes change.Block, sum change.Sum) {
	if int(refs[0].Bytes) > cap(buf) {
		l.oversized.Lock()
		defer l.oversized.Unlock()
		buf = make([]byte, refs[0].Bytes)
	}
	changes = buf[:0]
	for n := 0; n < len(refs) && len(changes)+int(refs[n].Bytes) <= cap(changes); {
		var got int
		if changes, got = l.fetchSome(changes, refs[n:]); got == 0 {
			break
		}
		for _, ref := range refs[n : n+got] {
			sum = sum.Plus(change.Sum{Count: 1, Digest: ref.Digest})
		}
		n += got
	}
	return changes, sum
}

// fetchSome appends changes from the tail or from one segment, within the capacity of out, and returns how many.
func (l *Log) fetchSome(out change.Block, refs []Ref) (_ change.Block, n int) {
	l.mu.RLock()
	s := l.segmentAt(refs[0].At)
	if s == nil || len(l.tail) > 0 && refs[0].At >= l.tail[0].offset {
		defer l.mu.RUnlock()
		for tail := l.tail; s != nil && n < len(refs) && len(out)+int(refs[n].Bytes) <= cap(out); n++ {
			ref := refs[n]
			if ref.At >= tail[0].end() {
				tail = tail[sort.Search(len(tail), func(i int) bool { return tail[i].end() > ref.At }):]
			}
			out = append(out, tail[0].bytes[ref.At-tail[0].offset:][:ref.Bytes]...)
		}
		return out, n
	}
	base, end := s.base, s.end
	if len(l.tail) > 0 {
		end = min(end, l.tail[0].offset)
	}
	l.mu.RUnlock()
	file, err := l.cfg.FS.Open(l.path(base))
	if err != nil {
		return out, 0
	}
	defer file.Close()
	return fetchFrom(file, base, out, refs[:sort.Search(len(refs), func(i int) bool { return refs[i].At >= end })])
}

func fetchFrom(file vfs.File, base Offset, out change.Block, refs []Ref) (_ change.Block, n int) {
	for n < len(refs) && len(out)+int(refs[n].Bytes) <= cap(out) {
		first, room, last := refs[n].At, out[len(out):cap(out)], n
		for last+1 < len(refs) && refs[last+1].At-refs[last].end() <= maxGapBytes && int(refs[last+1].end()-first) <= len(room) {
			last++
		}
		room = room[:refs[last].end()-first]
		if got, _ := file.ReadAt(room, int64(first-base)+segmentHeaderBytes); got < len(room) {
			break
		}
		for ; n <= last; n++ {
			stored := room[refs[n].At-first:][:refs[n].Bytes]
			if len(stored) < 4 || binary.BigEndian.Uint32(stored) != refs[n].Bytes-4 || xxhash.Sum64(stored.First()) != refs[n].Digest {
				return out, n
			}
			out = append(out, stored...) // This moves it down over the gaps, within room.
		}
	}
	return out, n
}
