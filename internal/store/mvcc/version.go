// Package mvcc lays out the versions of keys in an engine, and reads them back.
//
// A version is an immutable fact: writing it twice changes nothing. Recovery,
// snapshots and the feed all lean on that.
//
// A key's changes are stored oldest first, which is the order the feed wants. Rollbacks, signatures, stamps and
// commits of keys that were only locked are *markers*, and lie in another part of the engine.
// A client can pile up any number of them on one key, so no read may have to step over them.
// For the same reason the engine's key says all about a version but its value, which may be
// megabytes and is read only by those who deliver it.
//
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
	// Rollback stands at a transaction's start timestamp, and bars its late prewrite.
	Rollback
	// Touch is the commit of a key that was only locked.
	Touch
	// Signature stands beside the commit of a primary. Its value says whose commit that was.
	Signature
	// Stamp stands for the commit of a part's anchor, and its value is the transaction's digest. So that one seek
	// finds it, its TS is the transaction's start, and its Start is the commit timestamp. It needs cluster version 2.
	Stamp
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

// Time returns the timestamp by which a version is collected.
func (v Version) Time() timestamp.TS {
	if v.Kind.IsChange() {
		return v.TS
	}
	return max(v.TS, v.Start)
}

// Older reports whether an engine's key is that of a version whose time is below ts.
func Older(key []byte, ts timestamp.TS) bool {
	if key[0] != engine.VersionPrefix && key[0] != engine.MarkerPrefix {
		return false
	}
	v, err := decodeKey(key)
	return err == nil && v.Time() < ts
}

// ErrMalformed is returned for a stored pair that is not a version.
var ErrMalformed = errors.New("malformed version in the storage engine")

// A Writer writes versions, reusing its buffer.
type Writer struct{ buf []byte }

// Write adds v to the engine's current group, and returns the bytes it takes.
func (w *Writer) Write(e engine.Engine, v Version) int {
	w.buf = v.appendKey(w.buf[:0])
	e.Set(w.buf, v.Value)
	return len(w.buf) + len(v.Value)
}

// appendKey appends v's key in the engine. A key's markers are sorted by kind before
// time, so that one seek finds its first Touch after any number of rollbacks.
func (v Version) appendKey(b []byte) []byte {
	if v.Kind.IsChange() {
		b = append(appendAt(AppendKey(b, engine.VersionPrefix, v.Key), v.TS), byte(v.Kind))
	} else {
		b = appendAt(append(AppendKey(b, engine.MarkerPrefix, v.Key), byte(v.Kind)), v.TS)
	}
	return appendAt(b, v.Start)
}

// Bounds returns the engine keys under prefix that belong to the keys of sp.
func Bounds(prefix byte, sp span.Span) engine.Bounds {
	b := engine.Prefixed(prefix)
	if len(sp.End) > 0 {
		b.Upper = AppendKey(nil, prefix, sp.End)
	}
	b.Lower = AppendKey(nil, prefix, sp.Start)
	return b
}

// AppendKey appends prefix and key. It writes each zero byte as 00 FF and ends with 00 01,
// so that what follows cannot change the order of keys.
func AppendKey(b []byte, prefix byte, key []byte) []byte {
	b = append(b, prefix)
	for {
		i := bytes.IndexByte(key, 0)
		if i < 0 {
			return append(append(b, key...), 0, 1)
		}
		b, key = append(append(b, key[:i+1]...), 0xff), key[i+1:]
	}
}

func appendAt(b []byte, ts timestamp.TS) []byte { return binary.BigEndian.AppendUint64(b, uint64(ts)) }

// below returns an engine key just before all of key's changes.
func below(key []byte) []byte { return AppendKey(nil, engine.VersionPrefix, key) }

// above returns an engine key just past key's changes at or below ts.
func above(key []byte, ts timestamp.TS) []byte { return append(appendAt(below(key), ts), 0xff) }

// decodeKey returns all of a version but its value. The result may share key's memory.
func decodeKey(key []byte) (Version, error) {
	end := len(key) - engine.VersionSuffixBytes
	if end < 3 || key[end-2] != 0 || key[end-1] != 1 {
		return Version{}, ErrMalformed
	}
	isChange, tsAt, kindAt := key[0] == engine.VersionPrefix, end, end+8
	if !isChange {
		tsAt, kindAt = end+1, end
	}
	v := Version{
		Key: key[1 : end-2], Kind: Kind(key[kindAt]),
		TS: timestamp.TS(binary.BigEndian.Uint64(key[tsAt:])), Start: timestamp.TS(binary.BigEndian.Uint64(key[end+9:])),
	}
	if v.Kind < Put || v.Kind > Stamp || v.Kind.IsChange() != isChange {
		return Version{}, ErrMalformed
	}
	if bytes.IndexByte(v.Key, 0) >= 0 {
		escaped := v.Key
		if v.Key = bytes.ReplaceAll(escaped, []byte{0, 0xff}, []byte{0}); len(escaped)-len(v.Key) != bytes.Count(v.Key, []byte{0}) {
			return Version{}, ErrMalformed
		}
	}
	return v, nil
}

// Versions visits every change in sp above after and at or below until, in
// order of key and then of time, for as long as visit returns true. It reads
// only the blocks that hold such versions. A version lasts for its call only.
func Versions(r engine.Reader, sp span.Span, after, until timestamp.TS, visit func(Version) bool) error {
	return Walk(r, sp, after, until, func(v Version, within bool) bool { return !within || visit(v) })
}

// Walk is Versions for a caller that counts the work: it also visits the
// versions outside the window that it has to step over, without their values.
func Walk(r engine.Reader, sp span.Span, after, until timestamp.TS, visit func(v Version, within bool) bool) error {
	return WalkSome(r, sp, after, until, func([]byte) bool { return true }, visit)
}

// WalkSome is Walk with the values of only some keys. Each of the others might take a read of its own.
func WalkSome(r engine.Reader, sp span.Span, after, until timestamp.TS, withValue func(key []byte) bool, visit func(v Version, within bool) bool) error {
	return walk(r, sp, after, until, func(it engine.Iterator, key []byte) []byte {
		if !withValue(key) {
			return nil
		}
		return it.Value()
	}, visit)
}

// walk calls valueOf for each version within the window, just before it visits it.
func walk(r engine.Reader, sp span.Span, after, until timestamp.TS, valueOf func(it engine.Iterator, key []byte) []byte, visit func(Version, bool) bool) error {
	if until <= after || sp.Empty() {
		return nil
	}
	b := Bounds(engine.VersionPrefix, sp)
	b.After, b.Until = after, until
	it := r.Iter(b)
	skipped := 0
	var firstSkipped []byte // The key of the first of them.
	for ok := it.First(); ok; {
		v, err := decodeKey(it.Key())
		switch {
		case err != nil:
			return errors.Join(err, it.Close())
		case after < v.TS && v.TS <= until:
			skipped, v.Value = 0, valueOf(it, v.Key)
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
