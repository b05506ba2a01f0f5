package mvcc

import (
	"bytes"
	"errors"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Rows visits the keys of sp that have a value as of ts, in order, for as long
// as visit returns true. The key and value last for the call only.
func Rows(r engine.Reader, sp span.Span, ts timestamp.TS, visit func(key, value []byte) bool) error {
	return SelectRows(r, sp, func([]byte) (AsOf, bool) { return AsOf{ts, ts}, true }, visit)
}

// AsOf selects a key's value as of TS, unless that was written after WrittenBy. The zero AsOf selects none.
type AsOf struct{ TS, WrittenBy timestamp.TS }

// SelectRows is Rows, but before it reads any value of a key, live or not, it asks
// choose which one is wanted, and whether to go on at all. It visits a key before it asks about the next.
func SelectRows(r engine.Reader, sp span.Span, choose func(key []byte) (wanted AsOf, more bool), visit func(key, value []byte) bool) error {
	if sp.Empty() {
		return nil
	}
	it := r.Iter(Bounds(engine.VersionPrefix, sp))
	var key []byte
	var err error
	value, wanted, live, steps := []byte{}, AsOf{}, false, 0
	for ok := it.First(); ok && err == nil; {
		var v Version
		if v, err = decodeKey(it.Key()); err != nil {
			break
		}
		if !bytes.Equal(v.Key, key) {
			if live && !visit(key, value) {
				return it.Close()
			}
			key, live, steps = append(key[:0], v.Key...), false, 0
			if wanted, ok = choose(key); !ok {
				break
			}
		}
		if steps++; steps > maxStepsBeforeSeek {
			if wanted.TS != 0 {
				v, err = latest(it, key, wanted.TS, value[:0])
				if live = v.Kind == Put && v.TS <= wanted.WrittenBy; live {
					value = v.Value
				}
			}
			ok = it.SeekGE(above(key, timestamp.Max))
			continue
		}
		if v.TS <= wanted.TS {
			if live = v.Kind == Put && v.TS <= wanted.WrittenBy; live {
				value = append(value[:0], it.Value()...)
			}
		}
		ok = it.Next()
	}
	if err = errors.Join(err, it.Close()); err == nil && live {
		visit(key, value)
	}
	return err
}
