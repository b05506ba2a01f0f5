package txn

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/wire"
)

// maxKeptValueBytes is the largest value that always stays in memory.
const maxKeptValueBytes = 64

// LockBounds returns the engine keys that hold the saved locks of sp.
func LockBounds(sp span.Span) engine.Bounds {
	b := engine.Prefixed(engine.LockPrefix)
	if len(sp.End) > 0 {
		b.Upper = lockKey(sp.End)
	}
	b.Lower = lockKey(sp.Start)
	return b
}

func lockKey(key []byte) []byte { return append([]byte{engine.LockPrefix}, key...) }

// Save makes the engine's locks equal to the table's. It reads nothing, so all
// of it lands in the engine's current group.
//
// The locks that the last Save wrote keep their values if keep is set. Otherwise only the
// engine has them from now on, and their commits are several times slower.
func (t *Table) Save(e engine.Engine, keep bool) {
	for _, key := range t.released {
		e.Delete(lockKey(key))
	}
	t.released = nil
	for _, l := range t.resident {
		l.detach(keep)
	}
	t.resident = nil
	var buf []byte
	for _, l := range t.unsaved {
		if l.current || l.holder == nil {
			continue
		}
		h := l.holder
		saved := Effects{op: opLock, start: h.Start, ts: l.minCommit, ttlMillis: l.ttlMillis, pushable: h.pushable, primary: []byte(h.Primary), Writes: []Write{l.Write}}
		buf = saved.Append(buf[:0])
		e.Set(lockKey(l.Key), buf)
		// Most are about to be committed, and reading them all back would stall the store.
		l.saved, l.current, t.resident = true, true, append(t.resident, l)
	}
	t.unsaved, t.saveWork = nil, 0
}

// Unsaved returns about how much work a Save would be, counted in small locks.
func (t *Table) Unsaved() int { return t.saveWork }

// Resident reports whether another Save could free some memory.
func (t *Table) Resident() bool { return len(t.resident) > 0 }

// detach lets go of the log entry that a saved lock came in.
func (l *lock) detach(keep bool) {
	if l.holder == nil {
		return
	}
	// A primary keeps its value, since it is saved again after each heartbeat.
	if !keep && len(l.value) > maxKeptValueBytes && !l.primary {
		l.holder.table.valueBytes -= len(l.value)
		l.evicted, l.value = true, nil
	}
	l.Key, l.value = bytes.Clone(l.Key), bytes.Clone(l.value)
}

// readValues brings back the locks' evicted values. One iterator serves them all,
// since opening it costs several times as much as a seek nearby.
func readValues(r engine.Reader, locks []*lock) error {
	if !slices.ContainsFunc(locks, func(l *lock) bool { return l.evicted }) {
		return nil
	}
	var saved Effects
	it := r.Iter(engine.Prefixed(engine.LockPrefix))
	for _, l := range locks {
		if !l.evicted {
			continue
		}
		if key := lockKey(l.Key); !it.SeekGE(key) || !bytes.Equal(it.Key(), key) || saved.decodeLock(l.Key, it.Value()) != nil {
			return errors.Join(fmt.Errorf("saved lock on %q: %w", l.Key, wire.ErrMalformed), it.Close())
		}
		l.value = bytes.Clone(saved.Writes[0].value)
	}
	return it.Close()
}

func (e *Effects) decodeLock(key, b []byte) error {
	if err := e.Decode(b); err != nil || e.op != opLock || len(e.Writes) != 1 || !bytes.Equal(e.Writes[0].Key, key) {
		return wire.ErrMalformed
	}
	return nil
}

// Load adds every saved lock to the table that tableOf names for it. A lock for which
// it names none belongs to no range, and is skipped.
func Load(r engine.Reader, tableOf func(key []byte) *Table) error {
	it := r.Iter(engine.Prefixed(engine.LockPrefix))
	for ok := it.First(); ok; ok = it.Next() {
		t := tableOf(it.Key()[1:])
		if t == nil {
			continue
		}
		if err := t.Load(it.Key(), it.Value(), false); err != nil {
			return errors.Join(err, it.Close())
		}
	}
	return it.Close()
}

// Load adds a saved lock, given its key and value in the engine. It copies what it
// needs of them, which includes the value to be committed if keep is set, as in [Table.Save].
func (t *Table) Load(key, value []byte, keep bool) error {
	var saved Effects
	if err := saved.decodeLock(key[1:], value); err != nil {
		return fmt.Errorf("saved lock on %q: %w", key[1:], err)
	}
	h := t.add(&saved, 0, true)
	h.locks[len(h.locks)-1].detach(keep)
	return nil
}

// Arrived gives the time, by the store's clock, at which the loaded locks came to it.
func (t *Table) Arrived(now time.Duration) {
	for _, h := range t.holders {
		h.since, h.heardAt = now, now
	}
}
