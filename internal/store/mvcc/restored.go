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

// RestoredTouch is Restored for a key that was only locked. The horizon will begin at the backup, and would hide an
// earlier commit long before that is due. So one of those stands just above the backup, and only its Start tells its time.
func RestoredTouch(key []byte, commit, backup timestamp.TS) Version {
	v := Restored(key, commit, Touch, nil)
	v.TS = max(commit, backup+1)
	return v
}

// CommitOf returns when the version with ts and start committed, in a cluster that was last filled from that backup, or with 0 from none.
func CommitOf(ts, start, backup timestamp.TS) timestamp.TS {
	if backup != 0 && ts == backup+1 {
		return start + 1
	}
	return ts
}

// Stage is Write for a stage.
func (w *Writer) Stage(s engine.Stage, v Version) (int, error) {
	w.buf = v.appendKey(w.buf[:0])
	return len(w.buf) + len(v.Value), s.Set(w.buf, v.Value)
}

// Remove undoes Write, for a restored version that nobody has read. It is the one exception to the rule that versions are facts.
func (w *Writer) Remove(e engine.Engine, v Version) {
	w.buf = v.appendKey(w.buf[:0])
	e.Delete(w.buf)
}
