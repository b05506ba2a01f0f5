package txn

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

type lock struct {
	Write
	holder     *Holder // Nil once the lock is gone.
	prev, next *lock   // Among its holder's.
	valueBytes int
	minCommit  timestamp.TS
	floor      timestamp.TS // Of a primary. See floor.go.
	ttlMillis  uint64
	primary    bool
	saved      bool // The engine has this lock, though perhaps with lower numbers.
	current    bool // The engine has exactly this lock.
	evicted    bool // Only the engine has the value.
}

// A Holder is some of one transaction's locks in a range. It lets the resolver
// look at a million locks of one transaction as one thing.
type Holder struct {
	Start   timestamp.TS
	Primary []byte
	// MinCommit is at or below the timestamp that the transaction will commit at.
	MinCommit timestamp.TS
	// Since is when this store first saw the locks, by its own clock.
	Since time.Duration

	ttlMillis uint64
	pushable  bool // The client sent a min_commit_ts above its start, so it knows to retry a commit.
	locks     int
	newest    *lock

	// These are what the leader has seen of the client.
	heardAt      time.Duration
	turnedBack   int
	refusedBelow timestamp.TS
}

// alike decides which locks may share a holder. Replicas group them differently, so
// nothing on which they must agree may depend on the grouping.
func (h *Holder) alike(other *Holder) bool {
	return h.Start == other.Start && h.pushable == other.pushable && bytes.Equal(h.Primary, other.Primary)
}

// A Table is a range's locks, and what it knows of its versions without reading.
//
// Most locks live for milliseconds, so they reach the engine only if they are
// still there when the table is saved. Until then the Raft log holds them.
type Table struct {
	// LastWrite is at or above every version of the range, rollbacks included.
	LastWrite timestamp.TS
	// LastLoaded is at or above those that this process did not apply itself.
	LastLoaded timestamp.TS
	// Swept is the horizon below which the range is known to hold no garbage.
	Swept timestamp.TS
	// Bytes estimates the size of the versions.
	Bytes uint64

	locks    *btree.BTreeG[*lock] // Nil until needed: most ranges are idle.
	probe    lock                 // The argument of lookups, to spare an allocation.
	holders  []*Holder
	unsaved  []*lock  // All that are not current, among some that are gone.
	resident []*lock  // Those that the last Save wrote, which still have their values.
	released [][]byte // Keys whose saved locks are gone.
}

// Holders returns the transactions that hold locks. One may appear more than once.
func (t *Table) Holders() []*Holder { return t.holders }

func (t *Table) get(key []byte) *lock {
	if len(t.holders) == 0 {
		return nil
	}
	t.probe.Key = key
	l, _ := t.locks.Get(&t.probe)
	t.probe.Key = nil
	return l
}

// heldBy returns key's lock if the transaction that began at start holds it.
func (t *Table) heldBy(key []byte, start timestamp.TS) *lock {
	if l := t.get(key); l != nil && l.holder.Start == start {
		return l
	}
	return nil
}

// within returns the locks in sp, in order of key.
func (t *Table) within(sp span.Span) iter.Seq[*lock] {
	return func(yield func(*lock) bool) {
		if len(t.holders) > 0 {
			t.locks.AscendGreaterOrEqual(&lock{Write: Write{Key: sp.Start}}, func(l *lock) bool {
				return sp.EndsAfter(l.Key) && yield(l)
			})
		}
	}
}

// of returns up to limit locks of the holders that are wanted, in order of key. It
// passes over no other's, of which there may be millions.
func (t *Table) of(wanted func(*Holder) bool, limit int) (locks []*lock) {
	for _, h := range t.holders {
		if !wanted(h) {
			continue
		}
		for l := h.newest; l != nil && len(locks) < limit; l = l.prev {
			locks = append(locks, l)
		}
	}
	slices.SortFunc(locks, func(a, b *lock) int { return bytes.Compare(a.Key, b.Key) })
	return locks
}

// add puts l in the table, under a holder like the one given.
func (t *Table) add(l *lock, like *Holder) {
	if t.locks == nil {
		t.locks = btree.NewG(8, func(a, b *lock) bool { return bytes.Compare(a.Key, b.Key) < 0 })
	}
	var h *Holder
	if n := len(t.holders); n > 0 && t.holders[n-1].alike(like) {
		h = t.holders[n-1]
	} else {
		h = new(*like)
		h.Primary, h.locks, h.newest = bytes.Clone(like.Primary), 0, nil
		t.holders = append(t.holders, h)
	}
	h.locks++
	h.MinCommit, h.ttlMillis = min(h.MinCommit, like.MinCommit), max(h.ttlMillis, l.ttlMillis)
	if h.newest != nil {
		h.newest.next = l
	}
	l.holder, l.prev, l.next, h.newest = h, h.newest, nil, l
	if !l.current {
		t.unsaved = append(t.unsaved, l)
	}
	if old, replaced := t.locks.ReplaceOrInsert(l); replaced {
		panic("txn: " + old.holder.Start.String() + " already holds the lock that " + h.Start.String() + " takes")
	}
}

func (t *Table) addAll(e *Effects, now time.Duration, saved bool) {
	like := Holder{Start: e.start, Primary: e.primary, MinCommit: e.ts, Since: now, heardAt: now, pushable: e.pushable}
	for _, w := range e.Writes {
		l := &lock{Write: w, valueBytes: len(w.value), minCommit: e.ts, ttlMillis: e.ttlMillis, primary: bytes.Equal(w.Key, e.primary)}
		if saved {
			l.saved, l.current = true, true
			l.evict()
		}
		t.add(l, &like)
	}
}

func (t *Table) remove(l *lock) {
	t.locks.Delete(l)
	if l.prev != nil {
		l.prev.next = l.next
	}
	if l.next != nil {
		l.next.prev = l.prev
	} else {
		l.holder.newest = l.prev
	}
	if l.holder.locks--; l.holder.locks == 0 {
		i := slices.Index(t.holders, l.holder)
		t.holders = slices.Delete(t.holders, i, i+1)
	}
}

// An Applier applies effects to the tables of one store.
type Applier struct {
	Engine engine.Engine
	writer mvcc.Writer
	recent recentWrites
}

// Apply carries out e on t, and passes each committed change to emit.
func (a *Applier) Apply(t *Table, e *Effects, now time.Duration, emit func(change.Change)) error {
	if e.op == opLock {
		// A transaction that still takes locks is alive, though its heartbeats wait behind them.
		for _, h := range t.holders {
			if h.Start == e.start {
				h.heardAt = now
			}
		}
		t.addAll(e, now, false)
		return nil
	}
	// All reads come first, since each would commit the writes before it.
	locks := make([]*lock, 0, 8)
	for _, w := range e.Writes {
		l := t.heldBy(w.Key, e.start)
		if locks = append(locks, l); l == nil && e.op != opRollback {
			panic("txn: the lock of " + e.start.String() + " went missing between evaluation and application")
		}
	}
	if e.op == opCommit {
		if err := readValues(a.Engine, locks); err != nil {
			return err
		}
	}
	for i, w := range e.Writes {
		l := locks[i]
		v := mvcc.Version{Key: w.Key, TS: e.start, Kind: mvcc.Rollback, Start: e.start}
		switch e.op {
		case opExtend:
			l.minCommit, l.ttlMillis = max(l.minCommit, e.ts), max(l.ttlMillis, e.ttlMillis)
			l.holder.MinCommit, l.holder.ttlMillis = l.minCommit, max(l.holder.ttlMillis, l.ttlMillis)
			l.current, t.unsaved = false, append(t.unsaved, l)
			continue
		case opCommit:
			v.TS, v.Kind, v.Value = e.ts, l.kind, l.value
		}
		t.Bytes += uint64(a.writer.Write(a.Engine, v))
		t.LastWrite, t.Swept = max(t.LastWrite, v.TS), min(t.Swept, v.TS-1)
		a.recent.add(v.Key, v.TS)
		if v.Kind.IsChange() {
			emit(change.Change{TS: v.TS, Key: v.Key, Value: v.Value, Delete: v.Kind == mvcc.Delete})
		}
		if l != nil {
			t.remove(l)
			if l.saved {
				t.released = append(t.released, l.Key)
			}
			*l = lock{}
		}
	}
	return nil
}

// SplitOff moves the locks in sp, and a share of the size, to a new table.
func (t *Table) SplitOff(sp span.Span, bytes uint64) *Table {
	right := &Table{LastWrite: t.LastWrite, LastLoaded: t.LastLoaded, Swept: t.Swept, Bytes: bytes}
	t.Bytes -= bytes
	for _, l := range slices.Collect(t.within(sp)) {
		t.remove(l)
		right.add(l, l.holder)
	}
	return right
}

// Absorb takes over everything in right, which must not be used again.
func (t *Table) Absorb(right *Table) {
	t.LastWrite, t.Swept = max(t.LastWrite, right.LastWrite), min(t.Swept, right.Swept)
	t.LastLoaded, t.Bytes = max(t.LastLoaded, right.LastLoaded), t.Bytes+right.Bytes
	t.released = append(t.released, right.released...)
	for l := range right.within(span.Span{}) {
		t.add(l, l.holder)
	}
}
