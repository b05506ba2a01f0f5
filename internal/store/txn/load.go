package txn

import (
	"bytes"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// LoadChanges returns the command that writes some changes of a backup at their own timestamps. It takes no locks, and
// the feed is not told, so it is only for a cluster that serves nobody. Loads may be repeated, and applied in any order,
// while nothing is collected. One below the horizon could revive a deleted key, so its reply is a *timestamp.TooOldError.
// Otherwise the reply is nil.
func LoadChanges(changes []change.Change) Command { return loadAs(mvcc.Put, changes, 0) }

// LoadTouches is LoadChanges for the commits of keys that were only locked. Those do no harm below the horizon.
func LoadTouches(commits []change.Change, backup timestamp.TS) Command {
	return loadAs(mvcc.Touch, commits, backup)
}

func loadAs(kind mvcc.Kind, changes []change.Change, backup timestamp.TS) Command {
	e := &Effects{op: opLoad, ts: backup, Writes: make([]Write, 0, len(changes))}
	lowest, highest := changes[0].Key, changes[0].Key
	oldest, latest := timestamp.Max, timestamp.TS(0)
	for _, c := range changes {
		w := Write{Key: c.Key, kind: kind, value: c.Value}
		if c.Delete {
			w.kind = mvcc.Delete
		}
		e.add(w, len(c.Value))
		e.loadedAt = append(e.loadedAt, c.TS)
		if latest = max(latest, c.TS); w.kind.IsChange() {
			oldest = min(oldest, c.TS)
		}
		if bytes.Compare(c.Key, highest) > 0 {
			highest = c.Key
		} else if bytes.Compare(c.Key, lowest) < 0 {
			lowest = c.Key
		}
	}
	return Command{Kind: Continues, Puts: true, Latest: latest, Keys: [][]byte{lowest, highest}, Bytes: e.Bytes, Eval: func(r *Range) Outcome {
		if oldest < r.Horizon {
			return Outcome{Reply: &timestamp.TooOldError{TS: oldest, Horizon: r.Horizon}, Certain: true}
		}
		return Outcome{Effects: e}
	}}
}

// Unload returns the command that removes some loaded versions, which are in key order. The
// horizon must be below them, and nothing may load them again. Backup is as for [LoadTouches].
func Unload(versions []mvcc.Version, backup timestamp.TS) Command {
	e := &Effects{op: opUnload, ts: backup}
	for _, v := range versions {
		e.add(Write{Key: v.Key, kind: v.Kind}, 0)
		e.loadedAt = append(e.loadedAt, v.TS)
	}
	keys := [][]byte{versions[0].Key, versions[len(versions)-1].Key}
	return Command{Kind: Continues, Keys: keys, Bytes: e.Bytes, Eval: func(*Range) Outcome { return Outcome{Effects: e} }}
}

// Loads reports whether the effects are those of a load, or undo one.
func (e *Effects) Loads() bool { return e.op == opLoad || e.op == opUnload }

func (a *Applier) load(t *Table, e *Effects) {
	for i, w := range e.Writes {
		v := mvcc.Restored(w.Key, e.loadedAt[i], w.kind, w.value)
		if w.kind == mvcc.Touch {
			v = mvcc.RestoredTouch(w.Key, e.loadedAt[i], e.ts)
		}
		if e.op == opUnload {
			a.writer.Remove(a.Engine, v)
			a.Floor = 0
			continue
		}
		a.write(t, v)
		t.LastLoaded = max(t.LastLoaded, v.TS)
	}
}
