package txn

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
)

// An Applier applies effects to the tables of one store.
type Applier struct {
	Engine engine.Engine
	writer mvcc.Writer
	recent recentWrites
}

// saveWork is what saving one lock adds to [Table.Unsaved].
func saveWork(l *lock) int { return 1 + (len(l.Key)+len(l.holder.Primary)+l.valueBytes)>>10 }

// Apply carries out e on t, and passes each committed change to emit. If e takes locks,
// it returns their holder.
func (a *Applier) Apply(t *Table, e *Effects, now time.Duration, emit func(change.Change)) (*Holder, error) {
	if e.op == opLock {
		h := t.add(e, now, false)
		for _, l := range h.locks[len(h.locks)-len(e.Writes):] {
			t.saveWork += saveWork(l)
		}
		return h, nil
	}
	// All reads come first, since each would commit the writes before it.
	locks := make([]*lock, 0, 8)
	for _, w := range e.Writes {
		l := t.heldBy(w.Key, e.start)
		if l == nil && e.op != opRollback {
			panic("txn: the lock of " + e.start.String() + " went missing between evaluation and application")
		}
		locks = append(locks, l)
	}
	switch e.op {
	case opExtend:
		t.extend(locks[0], e.ttlMillis)
		return nil, nil
	case opCommit:
		if err := readValues(a.Engine, locks); err != nil {
			return nil, err
		}
	}
	for i, w := range e.Writes {
		l := locks[i]
		v := mvcc.Version{Key: w.Key, TS: e.start, Kind: mvcc.Rollback, Start: e.start}
		if e.op == opCommit {
			v.TS, v.Kind, v.Value = e.ts, l.kind, l.value
		}
		t.Bytes += uint64(a.writer.Write(a.Engine, v))
		t.LastWrite, t.Swept = max(t.LastWrite, v.TS), min(t.Swept, v.TS-1)
		a.recent.add(v.Key, v.TS)
		if v.Kind.IsChange() {
			emit(change.Change{TS: v.TS, Key: v.Key, Value: v.Value, Delete: v.Kind == mvcc.Delete})
		}
		if l != nil {
			t.release(l)
		}
	}
	return nil, nil
}

func (t *Table) extend(l *lock, ttlMillis uint64) {
	l.ttlMillis, l.holder.ttlMillis = max(l.ttlMillis, ttlMillis), max(l.holder.ttlMillis, ttlMillis)
	if l.current {
		l.current, t.unsaved = false, append(t.unsaved, l)
		t.saveWork += saveWork(l)
	}
}

func (t *Table) release(l *lock) {
	if !l.current {
		t.saveWork -= saveWork(l)
	}
	if l.saved {
		t.saveWork++ // It has to be deleted.
	}
	t.remove(l)
}
