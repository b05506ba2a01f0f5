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
	return SelectRows(r, sp, ts, ts, func([]byte) (bool, bool) { return true, true }, visit)
}

// SelectRows is Rows, without the values that were written after writtenBy. Before it reads any value of a key,
// live or not, it asks choose whether that key is wanted, and whether to go on at all.
func SelectRows(r engine.Reader, sp span.Span, writtenBy, ts timestamp.TS,
	choose func(key []byte) (wanted, more bool), visit func(key, value []byte) bool) error {
	if sp.Empty() {
		return nil
	}
	it := r.Iter(Bounds(engine.VersionPrefix, sp))
	var key []byte
	var err error
	value, wanted, live, steps := []byte{}, false, false, 0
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
			if wanted {
				v, err = latest(it, key, ts, value[:0])
				if live = v.Kind == Put && v.TS <= writtenBy; live {
					value = v.Value
				}
			}
			ok = it.SeekGE(above(key, timestamp.Max))
			continue
		}
		if wanted && v.TS <= ts {
			if live = v.Kind == Put && v.TS <= writtenBy; live {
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
