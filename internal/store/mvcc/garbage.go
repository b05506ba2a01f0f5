package mvcc

import (
	"bytes"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Sweep is the outcome of looking for garbage in a span.
type Sweep struct {
	// Garbage is engine keys. Any prefix of it may be deleted without changing
	// a read at or above the horizon: a delete comes after all that it hides.
	Garbage [][]byte
	Bytes   uint64 // What Garbage takes, with its values.
	// Resume is the key to go on from, or nil if the span is finished.
	Resume []byte
}

// FindGarbage lists up to about limit versions in sp that no reader at or above
// horizon can see: all at or below it but each key's last change, and that too
// if it is a delete.
func FindGarbage(r engine.Reader, sp span.Span, horizon timestamp.TS, limit int) (Sweep, error) {
	var s Sweep
	var last Version // The key's last change so far, without its value.
	var lastBytes int
	discard := func(v Version, valueBytes int) {
		key := append(appendAt(appendKey(nil, v.Key), v.TS), byte(v.Kind))
		s.Garbage = append(s.Garbage, key)
		s.Bytes += uint64(len(key) + valueBytes)
	}
	err := Versions(r, sp, 0, horizon, func(v Version) bool {
		if !bytes.Equal(v.Key, last.Key) {
			if last.Kind == Delete {
				discard(last, 0)
			}
			last = Version{Key: append(last.Key[:0], v.Key...)}
		}
		if len(s.Garbage) >= limit {
			s.Resume = last.Key
			return false
		}
		if !v.Kind.IsChange() {
			discard(v, 0)
			return true
		}
		if last.Kind != 0 {
			discard(last, lastBytes)
		}
		last.TS, last.Kind, lastBytes = v.TS, v.Kind, len(v.Value)
		return true
	})
	if s.Resume == nil && last.Kind == Delete {
		discard(last, 0)
	}
	return s, err
}

// Size returns about what Write reported for the versions of sp. It reads them all.
func Size(r engine.Reader, sp span.Span) (bytes uint64, err error) {
	it := r.Iter(Bounds(sp))
	for ok := it.First(); ok; ok = it.Next() {
		bytes += uint64(len(it.Key()) + len(it.Value()))
	}
	return bytes, it.Close()
}

// Middle returns a key that about halves the bytes of sp, or nil if it holds
// fewer than two keys. It reads all of sp.
func Middle(r engine.Reader, sp span.Span) ([]byte, error) {
	const maxSamples = 128
	var samples [][]byte // A key for each stride of bytes.
	var first, last []byte
	stride, seen := 1, 0
	err := Versions(r, sp, 0, timestamp.Max, func(v Version) bool {
		if first == nil {
			first = bytes.Clone(v.Key)
		}
		last = append(last[:0], v.Key...)
		for seen += len(v.Key) + len(v.Value); len(samples)*stride < seen; {
			if samples = append(samples, bytes.Clone(v.Key)); len(samples) == maxSamples {
				for i := range maxSamples / 2 {
					samples[i] = samples[2*i]
				}
				samples, stride = samples[:maxSamples/2], 2*stride
			}
		}
		return true
	})
	for _, key := range append(samples[len(samples)/2:], last) {
		if !bytes.Equal(key, first) {
			return key, err
		}
	}
	return nil, err
}
