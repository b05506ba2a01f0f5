// Package imported keeps the record of which keys have been imported.
//
// The record is bounded. To stay so it grows vaguer, and may then cover keys that no file had. It never loses one that a file did have.
package imported

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// MaxBytes bounds a record.
	MaxBytes = 440_000
	// MaxHashes is the most keys of one file that are listed.
	MaxHashes = 50_000
	// fewHashes take about as much room as a file's bounds.
	fewHashes = 16
)

// Hash is what a file's Hashes have of a key.
func Hash(key []byte) uint64 { return xxhash.Sum64(key) }

// byLength puts shorter keys first, so that those which end in a number are in its order.
func byLength(a, b []byte) int { return cmp.Or(cmp.Compare(len(a), len(b)), bytes.Compare(a, b)) }

// Extend widens a file's bounds to some keys, which it may keep. None may be empty.
func Extend(f *pb.ImportedFile, keys ...[]byte) {
	for _, key := range keys {
		if f.First == nil || bytes.Compare(key, f.First) < 0 {
			f.First = key
		}
		if f.Shortest == nil || byLength(key, f.Shortest) < 0 {
			f.Shortest = key
		}
		if bytes.Compare(key, f.Last) > 0 {
			f.Last = key
		}
		if byLength(key, f.Longest) > 0 {
			f.Longest = key
		}
	}
}

// Bounds returns the keys from which Extend makes a file's bounds again.
func Bounds(f *pb.ImportedFile) [][]byte { return [][]byte{f.First, f.Last, f.Shortest, f.Longest} }

// MayHave is false only if the file lacked the key.
func MayHave(f *pb.ImportedFile, key []byte) bool {
	if byLength(key, f.Longest) > 0 || byLength(key, f.Shortest) < 0 || bytes.Compare(key, f.Last) > 0 || bytes.Compare(key, f.First) < 0 {
		return false
	}
	_, listed := slices.BinarySearch(f.Hashes, Hash(key))
	return listed || len(f.Hashes) == 0
}

// KnownUntil returns the timestamp above which imports may have begun that a record lacks. It is 0 unless the record says where it begins.
func KnownUntil(record *pb.ImportsRecord) timestamp.TS {
	switch {
	case !record.SinceFounding:
		return 0
	case record.UnknownAfter != nil:
		return timestamp.TS(*record.UnknownAfter)
	}
	return timestamp.Max
}

// Add puts copies of some files in a record. One that it has already keeps the time of its first import.
func Add(record *pb.ImportsRecord, files ...*pb.ImportedFile) {
	for _, f := range files {
		i, known := slices.BinarySearchFunc(record.Files, f, compare)
		if known {
			record.Files[i].Began = min(record.Files[i].Began, f.Began)
		} else {
			record.Files = slices.Insert(record.Files, i, proto.CloneOf(f))
		}
	}
	for proto.Size(record) > MaxBytes {
		if f := slices.MaxFunc(record.Files, func(a, b *pb.ImportedFile) int { return len(a.Hashes) - len(b.Hashes) }); len(f.Hashes) > fewHashes {
			f.Hashes = nil
		} else {
			record.Files = joinNearest(record.Files)
		}
		slices.SortFunc(record.Files, compare)
	}
}

func compare(a, b *pb.ImportedFile) int {
	return cmp.Or(slices.CompareFunc(Bounds(a), Bounds(b), bytes.Compare), slices.Compare(a.Hashes, b.Hashes))
}

// joinNearest makes one file of the two neighbours whose keys have the longest prefix in common.
func joinNearest(files []*pb.ImportedFile) []*pb.ImportedFile {
	best, longest := 0, 0
	for i, next := range files[1:] {
		if n := sharedBytes(files[i].First, next.Last); n > longest {
			best, longest = i, n
		}
	}
	f, next := files[best], files[best+1]
	Extend(f, Bounds(next)...)
	f.Began = min(f.Began, next.Began)
	if len(f.Hashes) == 0 || len(next.Hashes) == 0 {
		f.Hashes = nil
	} else {
		f.Hashes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.Hashes, next.Hashes))))
	}
	return slices.Delete(files, best+1, best+2)
}

func sharedBytes(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}
