package mvcc

import (
	"bytes"
	"cmp"
	"errors"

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
	// Weight is about what the changes that were looked at had added to a [Debt].
	Weight uint64
	// Kept is zero, or the oldest delete that was left. See maxBuried.
	Kept timestamp.TS
	// Resume is the key to go on from, or nil if the span is finished.
	Resume []byte
}

// maxBuried is how many versions, collected or not, may lie beneath a delete that is collected.
// The engine steps over collected ones until it has compacted them, and a lookup of a key that has
// no version left would cross them all. The delete stops it, so it is left for a later sweep.
const maxBuried = 16

// FindGarbage lists up to about limit changes in sp that no reader at or above
// horizon can see: all at or below it but each key's last change, and that too
// if it is a delete. See maxBuried for an exception.
//
// It takes the changes at or below after to have been collected. So it looks only at
// the keys that have changed since, and reads only the blocks that hold those.
func FindGarbage(r engine.Reader, sp span.Span, after, horizon timestamp.TS, limit int) (Sweep, error) {
	var s Sweep
	var last Version // The key's last change so far, without its value.
	var lastBytes, valueBytes int
	var malformed error
	beneath := r.Iter(Bounds(engine.VersionPrefix, sp))
	take := func(v Version, size int) {
		if last.Kind != 0 {
			s.discard(last, lastBytes)
		}
		last.TS, last.Kind, last.Start, lastBytes = v.TS, v.Kind, v.Start, size
	}
	beginKey := func(key []byte) {
		if last = (Version{Key: append(last.Key[:0], key...)}); after == 0 || len(s.Garbage) >= limit {
			return
		}
		beneath.SetBounds(below(key), above(key, after))
		for ok := beneath.First(); ok; ok = beneath.Next() {
			v, err := decodeKey(beneath.Key())
			malformed = cmp.Or(malformed, err)
			take(v, beneath.ValueLen())
		}
	}
	finishKey := func() {
		switch {
		case last.Kind != Delete:
		case buriesMany(beneath, last):
			s.Kept = Oldest(s.Kept, last.TS)
		default:
			s.discard(last, 0)
		}
	}
	measure := func(it engine.Iterator, _ []byte) []byte {
		valueBytes = it.ValueLen()
		return nil
	}
	err := walk(r, sp, after, horizon, measure, func(v Version, within bool) bool {
		if !within {
			return true
		}
		if last.Kind == 0 || !bytes.Equal(v.Key, last.Key) {
			finishKey()
			beginKey(v.Key)
		}
		if len(s.Garbage) >= limit {
			s.Resume = last.Key
			return false
		}
		take(v, valueBytes)
		s.Weight += weight(v.Kind, len(v.Key)+engine.VersionSuffixBytes+valueBytes)
		return true
	})
	if s.Resume == nil {
		finishKey()
	}
	return s, errors.Join(err, malformed, beneath.Close())
}

func buriesMany(it engine.Iterator, v Version) bool {
	it.SetBounds(below(v.Key), appendAt(below(v.Key), v.TS))
	limit := it.Stepped() + maxBuried
	for ok := it.First(); ok && it.Stepped() <= limit; {
		ok = it.Next()
	}
	return it.Stepped() > limit
}

// FindOldMarkers is FindGarbage for markers, which all go once they are at or below horizon.
func FindOldMarkers(r engine.Reader, sp span.Span, horizon timestamp.TS, limit int) (Sweep, error) {
	var s Sweep
	err := visitAll(r, engine.MarkerPrefix, sp, func(v Version, size int) bool {
		switch {
		case len(s.Garbage) >= limit:
			s.Resume = bytes.Clone(v.Key)
		case v.Time() <= horizon:
			s.Garbage, s.Bytes = append(s.Garbage, v.appendKey(nil)), s.Bytes+uint64(size)
		}
		return s.Resume == nil
	})
	return s, err
}

func (s *Sweep) discard(v Version, valueBytes int) {
	key := v.appendKey(nil)
	s.Garbage, s.Bytes = append(s.Garbage, key), s.Bytes+uint64(len(key)+valueBytes)
}

// visitAll visits the changes or the markers of sp, without their values but with the bytes that each takes.
func visitAll(r engine.Reader, prefix byte, sp span.Span, visit func(v Version, bytes int) bool) error {
	return visitWithin(r, Bounds(prefix, sp), visit)
}

func visitWithin(r engine.Reader, b engine.Bounds, visit func(v Version, bytes int) bool) error {
	it := r.Iter(b)
	for ok := it.First(); ok; ok = it.Next() {
		v, err := decodeKey(it.Key())
		if err != nil || !visit(v, len(it.Key())+it.ValueLen()) {
			return errors.Join(err, it.Close())
		}
	}
	return it.Close()
}

// Size returns about what Write reported for the versions of sp. It reads them all.
func Size(r engine.Reader, sp span.Span) (bytes uint64, err error) {
	add := func(_ Version, n int) bool {
		bytes += uint64(n)
		return true
	}
	err = errors.Join(visitAll(r, engine.MarkerPrefix, sp, add), visitAll(r, engine.VersionPrefix, sp, add))
	return bytes, err
}

// Middle returns a key that about halves the changes of sp, or its markers if those take
// more bytes. It is nil if they are of fewer than two keys. It reads all of sp, unless enough
// says to stop. Then it halves what it has read, and the rest can be halved in its turn.
func Middle(r engine.Reader, sp span.Span, enough func() bool) ([]byte, error) {
	key, changeBytes, err := middleOf(r, engine.VersionPrefix, sp, enough)
	if err != nil {
		return nil, err
	}
	markerKey, markerBytes, err := middleOf(r, engine.MarkerPrefix, sp, enough)
	if markerBytes > changeBytes {
		key = markerKey
	}
	return key, err
}

func middleOf(r engine.Reader, prefix byte, sp span.Span, enough func() bool) (key []byte, seen int, err error) {
	const maxSamples = 128
	var samples [][]byte // A key for each stride of bytes.
	var first, last []byte
	stride := 1
	err = visitAll(r, prefix, sp, func(v Version, n int) bool {
		if first == nil {
			first = bytes.Clone(v.Key)
		}
		last = append(last[:0], v.Key...)
		for seen += n; len(samples)*stride < seen; {
			if samples = append(samples, bytes.Clone(v.Key)); len(samples) == maxSamples {
				for i := range maxSamples / 2 {
					samples[i] = samples[2*i]
				}
				samples, stride = samples[:maxSamples/2], 2*stride
			}
		}
		return !enough()
	})
	if first != nil && bytes.Equal(first, last) && err == nil { // Perhaps one key's versions took all the time.
		rest := span.Span{Start: span.Key(first).End, End: sp.End}
		if rest.Empty() {
			return nil, seen, nil
		}
		err = visitAll(r, prefix, rest, func(v Version, _ int) bool {
			last = bytes.Clone(v.Key)
			return false
		})
	}
	for _, key := range append(samples[len(samples)/2:], last) {
		if !bytes.Equal(key, first) {
			return key, seen, err
		}
	}
	return nil, seen, err
}
