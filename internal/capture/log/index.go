package log

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// An index lists the changes of a segment that has ended, by key. Its file is a directory, and then the pages that this lists.
// It is scratch: Open deletes it, and it is built again when it is wanted. So its form can change at any time.
//
// A line of the directory has the page's end and checksum, and the length and the first bytes of its first key. A page has its entries, and then
// their keys. An entry is the key's hash, the digest and the timestamp in 8 bytes each, and the offset within the segment and the size in 4.
// A key is two varints, for how much of it is as in the key before and for the length of the rest, and then that rest.
type index struct {
	// end and through are where the segment ended when it was indexed.
	end     Offset
	through change.Position

	entries, perPage, pages int
	checksum                uint32 // Of the directory.
	bytes                   int64
}

const (
	maxPages, minPageEntries = 64, 64
	directoryKeyBytes        = 55
	directoryLineBytes       = 4 + 4 + 1 + directoryKeyBytes
	entryBytes               = 32
	buildReadBytes           = 256 << 10
)

func (l *Log) indexPath(base Offset) string {
	return l.cfg.FS.PathJoin(l.cfg.Dir, fmt.Sprintf("%016x.idx", base))
}

func (s *segment) indexBytes() int64 {
	if s.index == nil {
		return 0
	}
	return s.index.bytes
}

// removeFiles deletes those of a segment that has left the list. The index has keys, so it must not outlive the changes.
func (l *Log) removeFiles(s *segment) error {
	if s.index == nil {
		return l.remove(l.path(s.base))
	}
	return errors.Join(l.remove(l.indexPath(s.base)), l.remove(l.path(s.base)))
}

// WantIndexes has [Log.IndexNext] index each segment that ends from now on.
func (l *Log) WantIndexes() {
	end, _, _ := l.End()
	l.indexFrom.CompareAndSwap(0, uint64(end))
}

// IndexNext indexes the oldest segment that has ended since [Log.WantIndexes] and has not had its turn. It reports whether there was one.
func (l *Log) IndexNext() bool {
	from := Offset(l.indexFrom.Load())
	if from == 0 {
		return false
	}
	l.mu.RLock()
	i, _ := slices.BinarySearchFunc(l.segments, from, func(s *segment, at Offset) int { return int(int64(s.end - at - 1)) })
	var s *segment
	if i < len(l.segments) && l.onDiskLocked(l.segments[i]) {
		s, from = l.segments[i], l.segments[i].end
	}
	l.mu.RUnlock()
	if s != nil {
		l.indexOf(s)
		l.indexFrom.Store(uint64(from))
	}
	return s != nil
}

// onDiskLocked reports whether s has ended, and all of it has been written.
func (l *Log) onDiskLocked(s *segment) bool {
	return s != l.last() && (l.written == len(l.tail) || l.tail[l.written].offset >= s.end)
}

// indexOf returns the index of a segment that is on disk, and builds it if need be. If it returns nil, readers do without.
func (l *Log) indexOf(s *segment) *index {
	l.indexing.Lock()
	defer l.indexing.Unlock()
	l.mu.RLock()
	ix, end, tried := s.index, s.end, s.indexTried
	l.mu.RUnlock()
	if tried {
		return ix
	}
	ix, file := l.buildIndex(s, end)
	l.flushMu.Lock()
	defer l.flushMu.Unlock()
	if ix != nil && !l.writeIndex(s, ix, file) {
		ix = nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s.index, s.indexTried = ix, true
	return ix
}

// writeIndex makes room within the budget. A disk that is failing is reported by the next Flush.
func (l *Log) writeIndex(s *segment, ix *index, contents []byte) bool {
	if l.closed || l.shrink(l.budget-ix.bytes) != nil {
		return false
	}
	l.mu.RLock()
	kept := slices.Contains(l.segments, s)
	l.mu.RUnlock()
	if !kept {
		return false
	}
	file, err := l.cfg.FS.Create(l.indexPath(s.base), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(contents)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		_ = l.remove(l.indexPath(s.base))
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stats.Bytes += ix.bytes
	return true
}

// An indexed change has its key in an arena.
type indexed struct {
	Ref
	keyStart, keyEnd uint32
}

func (l *Log) buildIndex(s *segment, end Offset) (*index, []byte) {
	ix := &index{end: end}
	var entries []indexed
	var keys []byte
	err := l.eachFrame(s, end, func(f Frame, at Offset) {
		var r change.Record
		for rest := f.Changes; len(rest) > 0; at += Offset(r.Size()) {
			r, rest = rest.Cut()
			entries = append(entries, indexed{RefTo(r, at), uint32(len(keys)), uint32(len(keys) + len(r.Key()))})
			keys = append(keys, r.Key()...)
		}
		if ix.through = (change.Position{TS: f.Through}); f.Through == 0 {
			ix.through = r.Position()
		}
	})
	if err != nil || end == s.base {
		return nil, nil
	}
	keyOf := func(e *indexed) []byte { return keys[e.keyStart:e.keyEnd] }
	order := make([]uint32, len(entries))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(a, b uint32) int { return bytes.Compare(keyOf(&entries[a]), keyOf(&entries[b])) })

	perPage := max(minPageEntries, (len(order)+maxPages-1)/maxPages)
	ix.entries, ix.perPage, ix.pages = len(order), perPage, (len(order)+perPage-1)/perPage
	file := make([]byte, ix.pages*directoryLineBytes, ix.pages*directoryLineBytes+(entryBytes+8)*len(order))
	for page := range ix.pages {
		start, members := len(file), order[page*perPage:min((page+1)*perPage, len(order))]
		for _, i := range members {
			e := &entries[i]
			file = binary.LittleEndian.AppendUint64(file, xxhash.Sum64(keyOf(e)))
			file = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(file, e.Digest), uint64(e.TS))
			file = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(file, uint32(e.At-s.base)), e.Bytes)
		}
		var previous []byte
		for _, i := range members {
			key, shared := keyOf(&entries[i]), 0
			for shared < min(len(key), len(previous)) && key[shared] == previous[shared] {
				shared++
			}
			file = binary.AppendUvarint(binary.AppendUvarint(file, uint64(shared)), uint64(len(key)-shared))
			file, previous = append(file, key[shared:]...), key
		}
		line := file[page*directoryLineBytes:][:directoryLineBytes]
		binary.LittleEndian.PutUint32(line, uint32(len(file)))
		binary.LittleEndian.PutUint32(line[4:], crc32.Checksum(file[start:], castagnoli))
		line[8] = byte(copy(line[9:], keyOf(&entries[members[0]])))
	}
	ix.checksum, ix.bytes = crc32.Checksum(file[:ix.pages*directoryLineBytes], castagnoli), int64(len(file))
	return ix, file
}

// eachFrame visits the frames of a segment on disk, each with the offset of its changes.
func (l *Log) eachFrame(s *segment, end Offset, visit func(Frame, Offset)) error {
	buf := make([]byte, min(buildReadBytes, end-s.base))
	for at := s.base; at < end; {
		read := buf[:min(Offset(len(buf)), end-at)]
		if err := l.readFile(l.path(s.base), read, int64(at-s.base)+segmentHeaderBytes); err != nil {
			return err
		}
		rest := read
		for len(rest) >= FrameHeaderBytes && len(rest) >= frameSize(rest) {
			f, err := decodeFrame(rest, s.salt+at)
			if err != nil {
				return err
			}
			visit(f, at+FrameHeaderBytes)
			at, rest = at+Offset(frameSize(rest)), rest[frameSize(rest):]
		}
		if len(rest) == len(read) {
			if len(rest) < FrameHeaderBytes || frameSize(rest) > int(min(end-at, maxFrameBytes)) {
				return errShortFrame
			}
			buf = make([]byte, frameSize(rest))
		}
	}
	return nil
}

// eachEntry visits those of a page's n entries that pass the filter, until visit returns false. It reports whether the page is well formed.
// With a filter of all keys it looks only at their hashes.
func eachEntry(page []byte, n int, base Offset, filter Filter, visit func(Ref) bool) bool {
	if len(page) < n*entryBytes {
		return false
	}
	keys, key, everyKey := page[n*entryBytes:], make([]byte, 0, 64), filter.Keys.Whole()
	for i := range n {
		if !everyKey {
			shared, a := binary.Uvarint(keys)
			rest, b := binary.Uvarint(keys[max(a, 0):])
			if a <= 0 || b <= 0 || shared > uint64(len(key)) || rest > uint64(len(keys)-a-b) {
				return false
			}
			key, keys = append(key[:shared], keys[a+b:][:rest]...), keys[a+b:][rest:]
		}
		e := page[i*entryBytes:][:entryBytes]
		if !filter.Partition.HasHash(binary.LittleEndian.Uint64(e)) || !everyKey && !filter.Keys.Contains(key) {
			continue
		}
		at, ts := base+Offset(binary.LittleEndian.Uint32(e[24:])), timestamp.TS(binary.LittleEndian.Uint64(e[16:]))
		if !visit(Ref{at, ts, binary.LittleEndian.Uint64(e[8:]), binary.LittleEndian.Uint32(e[28:])}) {
			break
		}
	}
	return true
}
