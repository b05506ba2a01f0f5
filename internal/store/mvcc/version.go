// Package mvcc lays out the versions of keys in an engine, and reads them back.
//
// A version is an immutable fact: writing it twice changes nothing. Recovery,
// snapshots and the feed all lean on that.
//
// A key's versions are stored oldest first, which is the order the feed wants.
// Nothing here knows of locks, leaders or the horizon; callers check those.
package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Kind is what a transaction did to a key.
type Kind byte

// Only Put and Delete are changes.
const (
	Put Kind = iota + 1
	Delete
	// Touch is the commit of a key that was only locked.
	Touch
	// Rollback stands at a transaction's start timestamp, and bars its late prewrite.
	Rollback
)

// IsChange reports whether readers and the feed see a version of this kind.
func (k Kind) IsChange() bool { return k == Put || k == Delete }

// A Version is the end of one transaction on one key.
type Version struct {
	Key   []byte
	TS    timestamp.TS
	Kind  Kind
	Start timestamp.TS
	Value []byte
}

// ErrMalformed is returned for a stored pair that is not a version.
var ErrMalformed = errors.New("malformed version in the storage engine")

// A Writer writes versions, reusing its buffer.
type Writer struct{ buf []byte }

// Write adds v to the engine's current group, and returns the bytes it takes.
func (w *Writer) Write(e engine.Engine, v Version) int {
	b := append(appendAt(appendKey(w.buf[:0], v.Key), v.TS), byte(v.Kind))
	keyBytes := len(b)
	b = append(binary.AppendUvarint(b, uint64(v.TS-v.Start)), v.Value...)
	e.Set(b[:keyBytes], b[keyBytes:])
	w.buf = b
	return len(b)
}

// Bounds returns the engine keys that hold the versions of sp.
func Bounds(sp span.Span) engine.Bounds {
	b := engine.Prefixed(engine.VersionPrefix)
	if len(sp.End) > 0 {
		b.Upper = appendKey(nil, sp.End)
	}
	b.Lower = appendKey(nil, sp.Start)
	return b
}

// appendKey writes each zero byte as 00 FF and ends with 00 01, so that what
// follows cannot change the order of keys.
func appendKey(b, key []byte) []byte {
	b = append(b, engine.VersionPrefix)
	for {
		i := bytes.IndexByte(key, 0)
		if i < 0 {
			return append(append(b, key...), 0, 1)
		}
		b, key = append(append(b, key[:i+1]...), 0xff), key[i+1:]
	}
}

func appendAt(b []byte, ts timestamp.TS) []byte { return binary.BigEndian.AppendUint64(b, uint64(ts)) }

// above returns an engine key just past key's versions at or below ts.
func above(key []byte, ts timestamp.TS) []byte {
	return append(appendAt(appendKey(nil, key), ts), 0xff)
}

// decode shares the memory of its arguments.
func decode(key, value []byte) (Version, error) {
	v, err := decodeKey(key)
	if err == nil {
		err = v.decodeValue(value)
	}
	return v, err
}

func (v *Version) decodeValue(value []byte) error {
	age, n := binary.Uvarint(value)
	if n <= 0 {
		return ErrMalformed
	}
	v.Start, v.Value = v.TS-timestamp.TS(age), value[n:]
	return nil
}

// decodeKey leaves out Start and Value. The engine keeps large values apart from their
// keys, so asking for one that is not wanted may cost a read of the disk.
func decodeKey(key []byte) (Version, error) {
	end := len(key) - engine.VersionSuffixBytes
	if end < 3 || key[end-2] != 0 || key[end-1] != 1 || Kind(key[len(key)-1]) > Rollback {
		return Version{}, ErrMalformed
	}
	v := Version{Key: key[1 : end-2], TS: timestamp.TS(binary.BigEndian.Uint64(key[end:])), Kind: Kind(key[len(key)-1])}
	if bytes.IndexByte(v.Key, 0) >= 0 {
		escaped := v.Key
		if v.Key = bytes.ReplaceAll(escaped, []byte{0, 0xff}, []byte{0}); len(escaped)-len(v.Key) != bytes.Count(v.Key, []byte{0}) {
			return Version{}, ErrMalformed
		}
	}
	return v, nil
}

// Versions visits every version in sp above after and at or below until, in
// order of key and then of time, for as long as visit returns true. It reads
// only the blocks that hold such versions. A version lasts for its call only.
func Versions(r engine.Reader, sp span.Span, after, until timestamp.TS, visit func(Version) bool) error {
	return Walk(r, sp, after, until, func(v Version, within bool) bool { return !within || visit(v) })
}

// Walk is Versions for a caller that counts the work: it also visits the
// versions outside the window that it has to step over, without Start and Value.
func Walk(r engine.Reader, sp span.Span, after, until timestamp.TS, visit func(v Version, within bool) bool) error {
	if until <= after || sp.Empty() {
		return nil
	}
	b := Bounds(sp)
	b.After, b.Until = after, until
	it := r.Iter(b)
	skipped := 0
	var firstSkipped []byte // The key of the first of them.
	for ok := it.First(); ok; {
		v, err := decodeKey(it.Key())
		if err == nil && after < v.TS && v.TS <= until {
			err = v.decodeValue(it.Value())
		}
		switch {
		case err != nil:
			return errors.Join(err, it.Close())
		case after < v.TS && v.TS <= until:
			skipped = 0
			ok = visit(v, true) && it.Next()
		case !visit(v, false):
			ok = false
		case skipped == 0, skipped == maxStepsBeforeSeek && !bytes.Equal(v.Key, firstSkipped):
			// A seek passes only one key's versions, and so pays only for a hot key.
			skipped, firstSkipped = 1, append(firstSkipped[:0], v.Key...)
			ok = it.Next()
		case skipped < maxStepsBeforeSeek:
			skipped++
			ok = it.Next()
		case v.TS <= after:
			skipped = 0
			ok = it.SeekGE(above(v.Key, after))
		default:
			skipped = 0
			ok = it.SeekGE(above(v.Key, timestamp.Max))
		}
	}
	return it.Close()
}

// maxStepsBeforeSeek bounds the walk over a hot key's unwanted versions.
const maxStepsBeforeSeek = 16
