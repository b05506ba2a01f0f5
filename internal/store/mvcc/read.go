package mvcc

import (
	"bytes"
	"errors"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Changes is Versions for the versions that are changes.
func Changes(r engine.Reader, sp span.Span, after, until timestamp.TS, visit func(change.Change) bool) error {
	return Versions(r, sp, after, until, func(v Version) bool {
		return !v.Kind.IsChange() || visit(change.Change{TS: v.TS, Key: v.Key, Value: v.Value, Delete: v.Kind == Delete})
	})
}

// Since visits key's versions at or above ts, oldest first.
func Since(r engine.Reader, key []byte, ts timestamp.TS, visit func(Version) bool) error {
	it := r.Iter(engine.Bounds{
		Lower: appendAt(appendKey(nil, key), ts), Upper: above(key, timestamp.Max),
		After: max(ts, 1) - 1, Until: timestamp.Max,
	})
	for ok := it.First(); ok; ok = it.Next() {
		v, err := decode(it.Key(), it.Value())
		if err != nil || !visit(v) {
			return errors.Join(err, it.Close())
		}
	}
	return it.Close()
}

// Get returns a copy of key's value as of ts, and whether it had one.
func Get(r engine.Reader, key []byte, ts timestamp.TS) (value []byte, found bool, err error) {
	it := r.Iter(engine.Bounds{Lower: appendKey(nil, key), Upper: above(key, ts)})
	value, found, err = latest(it, key, ts, []byte{})
	return value, found, errors.Join(err, it.Close())
}

// latest appends key's value as of ts to buf, and leaves it anywhere.
func latest(it engine.Iterator, key []byte, ts timestamp.TS, buf []byte) (value []byte, found bool, err error) {
	for ok := it.SeekLT(above(key, ts)); ok; ok = it.Prev() {
		v, err := decode(it.Key(), it.Value())
		if err != nil || !bytes.Equal(v.Key, key) || v.Kind == Delete {
			return nil, false, err
		}
		if v.Kind == Put {
			return append(buf, v.Value...), true, nil
		}
	}
	return nil, false, nil
}

// Rows visits the keys of sp that have a value as of ts, in order, for as long
// as visit returns true. The key and value last for the call only.
func Rows(r engine.Reader, sp span.Span, ts timestamp.TS, visit func(key, value []byte) bool) error {
	if sp.Empty() {
		return nil
	}
	it := r.Iter(Bounds(sp))
	var key []byte
	var err error
	value, live, steps := []byte{}, false, 0
	for ok := it.First(); ok && err == nil; {
		var v Version
		if v, err = decode(it.Key(), it.Value()); err != nil {
			break
		}
		if !bytes.Equal(v.Key, key) {
			if live && !visit(key, value) {
				return it.Close()
			}
			key, live, steps = append(key[:0], v.Key...), false, 0
		}
		if steps++; steps > maxStepsBeforeSeek {
			value, live, err = latest(it, key, ts, value[:0])
			ok = it.SeekGE(above(key, timestamp.Max))
			continue
		}
		if v.TS <= ts && v.Kind.IsChange() {
			value, live = append(value[:0], v.Value...), v.Kind == Put
		}
		ok = it.Next()
	}
	if err = errors.Join(err, it.Close()); err == nil && live {
		visit(key, value)
	}
	return err
}

// RowsBackward is Rows from the last key to the first.
func RowsBackward(r engine.Reader, sp span.Span, ts timestamp.TS, visit func(key, value []byte) bool) error {
	if sp.Empty() {
		return nil
	}
	b := Bounds(sp)
	it := r.Iter(b)
	for below := b.Upper; it.SeekLT(below); {
		v, err := decode(it.Key(), it.Value())
		if err != nil {
			return errors.Join(err, it.Close())
		}
		key := bytes.Clone(v.Key)
		value, live, err := latest(it, key, ts, []byte{})
		if err != nil || live && !visit(key, value) {
			return errors.Join(err, it.Close())
		}
		below = appendKey(nil, key)
	}
	return it.Close()
}
