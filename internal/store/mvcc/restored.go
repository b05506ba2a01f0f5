package mvcc

import (
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Restored returns the version for a change of a backup. The transaction's start is not
// in a backup, and no client of this cluster can have begun that early.
func Restored(key []byte, ts timestamp.TS, kind Kind, value []byte) Version {
	return Version{Key: key, TS: ts, Kind: kind, Start: ts - 1, Value: value}
}

// Stage is Write for a stage.
func (w *Writer) Stage(s engine.Stage, v Version) (int, error) {
	w.buf = v.appendKey(w.buf[:0])
	return len(w.buf) + len(v.Value), s.Set(w.buf, v.Value)
}
