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
	// Unsaved is about how much work it would be to save every table, in small locks.
	// The caller resets it when it has done so.
	Unsaved int

	writer mvcc.Writer
	recent recentWrites
}

// saveWork is what saving one lock adds to [Applier.Unsaved].
func saveWork(l *lock) int { return 1 + (len(l.Key)+len(l.holder.Primary)+l.valueBytes)>>10 }

// Apply carries out e on t, and passes each committed change to emit. If e takes locks,
// it returns their holder.
func (a *Applier) Apply(t *Table, e *Effects, now time.Duration, emit func(change.Change)) (*Holder, error) {
	if e.op == opLock {
		h := t.add(e, now, false)
		for _, l := range h.locks[len(h.locks)-len(e.Writes):] {
			a.Unsaved += saveWork(l)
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
		a.extend(t, locks[0], e.ttlMillis)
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
			a.release(t, l)
		}
	}
	return nil, nil
}

func (a *Applier) extend(t *Table, l *lock, ttlMillis uint64) {
	l.ttlMillis, l.holder.ttlMillis = max(l.ttlMillis, ttlMillis), max(l.holder.ttlMillis, ttlMillis)
	if l.current {
		l.current, t.unsaved = false, append(t.unsaved, l)
		a.Unsaved += saveWork(l)
	}
}

func (a *Applier) release(t *Table, l *lock) {
	if !l.current {
		a.Unsaved -= saveWork(l)
	}
	if l.saved {
		a.Unsaved++ // It has to be deleted.
	}
	t.remove(l)
}
