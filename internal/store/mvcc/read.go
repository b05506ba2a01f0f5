package mvcc

import (
	"bytes"
	"errors"
	"slices"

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

// A Cursor reads the versions that some keys have at or above one timestamp. Its keys
// share an iterator, since opening one costs several times as much as a seek.
type Cursor struct {
	reader engine.Reader
	keys   [][]byte
	from   timestamp.TS
	it     engine.Iterator // Nil until the first read.
}

// NewCursor returns a cursor over the versions of keys at or above from. It must be closed.
func NewCursor(r engine.Reader, keys [][]byte, from timestamp.TS) Cursor {
	return Cursor{reader: r, keys: keys, from: from}
}

// Visit visits the versions of one of the cursor's keys, oldest first.
func (c *Cursor) Visit(key []byte, visit func(Version) bool) error {
	if c.it == nil {
		first, last := slices.MinFunc(c.keys, bytes.Compare), slices.MaxFunc(c.keys, bytes.Compare)
		c.it = c.reader.Iter(engine.Bounds{
			Lower: appendAt(appendKey(nil, first), c.from), Upper: above(last, timestamp.Max),
			After: max(c.from, 1) - 1, Until: timestamp.Max,
		})
	}
	for ok := c.it.SeekGE(appendAt(appendKey(nil, key), c.from)); ok; ok = c.it.Next() {
		v, err := decodeKey(c.it.Key())
		if err != nil || !bytes.Equal(v.Key, key) {
			return err
		}
		if err := v.decodeValue(c.it.Value()); err != nil || !visit(v) {
			return err
		}
	}
	return c.it.Error()
}

// Close frees the cursor.
func (c *Cursor) Close() error {
	if c.it == nil {
		return nil
	}
	return c.it.Close()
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
