package iceberg

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"math"
	"os"
	"slices"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
)

// A buffer holds one table's changes until they are committed. What exceeds the memory for that is sorted and spilled to local files.
//
// In both places an entry is a header, its key and its value. The header has their two lengths, the timestamp and the flags.
type buffer struct {
	data   []byte
	places []place    // Of each entry in data.
	spills []*os.File // Oldest first.
}

type place struct {
	start int
	// rank is the first eight bytes in which the buffer's keys differ. It spares a sort most of its cache misses.
	rank uint64
}

const headerBytes = 4 + 4 + 8 + 1

var le = binary.LittleEndian

// add returns the bytes that the entry takes.
func (b *buffer) add(e entry) int {
	size := headerBytes + len(e.key) + len(e.value)
	if len(b.data)+size > cap(b.data) {
		b.data = slices.Grow(b.data, max(size, len(b.data))) // Append would copy a large buffer five times over.
	}
	b.places = append(b.places, place{start: len(b.data)})
	b.data = le.AppendUint64(le.AppendUint32(le.AppendUint32(b.data, uint32(len(e.key))), uint32(len(e.value))), uint64(e.ts))
	b.data = append(append(append(b.data, byte(e.flags)), e.key...), e.value...)
	return size
}

func sizeAt(data []byte) int   { return headerBytes + int(le.Uint32(data)+le.Uint32(data[4:])) }
func keyAt(data []byte) []byte { return data[headerBytes:][:le.Uint32(data)] }

func entryAt(data []byte) entry {
	key := keyAt(data)
	return entry{key, data[headerBytes+len(key) : sizeAt(data)], client.Timestamp(le.Uint64(data[8:])), flags(data[16]), nil}
}

// sort puts the entries in memory in key order, and leaves only the last of each key.
func (b *buffer) sort() {
	key := func(p place) []byte { return keyAt(b.data[p.start:]) }
	common := key(b.places[0])
	for _, p := range b.places {
		for !bytes.HasPrefix(key(p), common) {
			common = common[:len(common)-1]
		}
	}
	for i, p := range b.places {
		var next [8]byte
		copy(next[:], key(p)[len(common):])
		b.places[i].rank = binary.BigEndian.Uint64(next[:])
	}
	slices.SortFunc(b.places, func(x, y place) int {
		if x.rank != y.rank {
			return cmp.Compare(x.rank, y.rank)
		}
		return cmp.Or(bytes.Compare(key(x), key(y)), y.start-x.start)
	})
	b.places = slices.CompactFunc(b.places, func(x, y place) bool { return x.rank == y.rank && bytes.Equal(key(x), key(y)) })
}

// spill moves what is in memory to a file, which the buffer then owns.
func (b *buffer) spill(to *os.File) error {
	b.sort()
	w := bufio.NewWriterSize(to, 256<<10)
	for _, p := range b.places {
		_, _ = w.Write(b.data[p.start:][:sizeAt(b.data[p.start:])]) // Flush returns any error.
	}
	b.data, b.places, b.spills = b.data[:0], b.places[:0], append(b.spills, to)
	return w.Flush()
}

// sources returns all that the buffer has, newest first.
func (b *buffer) sources() (all []source) {
	if len(b.places) > 0 {
		all = append(all, b.inMemory)
	}
	for _, file := range slices.Backward(b.spills) {
		all = append(all, spilled(file))
	}
	return all
}

func (b *buffer) inMemory(yield func([]entry, error) bool) {
	b.sort()
	entries := make([]entry, batchEntries)
	for places := range slices.Chunk(b.places, batchEntries) {
		for i, p := range places {
			entries[i] = entryAt(b.data[p.start:])
		}
		if !yield(entries[:len(places)], nil) {
			return
		}
	}
}

func spilled(file *os.File) source {
	return func(yield func([]entry, error) bool) {
		scanner := bufio.NewScanner(io.NewSectionReader(file, 0, math.MaxInt64))
		scanner.Buffer(make([]byte, batchBytes), math.MaxInt)
		var entries []entry
		scanner.Split(func(data []byte, atEOF bool) (used int, _ []byte, _ error) {
			for entries = entries[:0]; len(data)-used >= headerBytes && len(data)-used >= sizeAt(data[used:]); used += sizeAt(data[used:]) {
				entries = append(entries, entryAt(data[used:]))
			}
			switch {
			case used > 0:
				return used, data[:used], nil
			case atEOF && len(data) > 0:
				return 0, nil, io.ErrUnexpectedEOF
			}
			return 0, nil, nil
		})
		for scanner.Scan() {
			if !yield(entries, nil) {
				return
			}
		}
		yield(nil, scanner.Err())
	}
}

// reset empties the buffer, and gives its memory back.
func (b *buffer) reset() {
	for _, file := range b.spills {
		objects.Discard(file)
	}
	*b = buffer{}
}
