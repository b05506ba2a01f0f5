package check

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// A position names one version of one key.
type position struct {
	ts  history.TS
	key history.Key
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.ts, q.ts), cmp.Compare(p.key, q.key))
}

func (p position) String() string { return fmt.Sprintf("%s@%d", p.key, p.ts) }

func positionOf(e *history.Event) position { return position{e.TS, e.Key} }

// A version is a write at its commit timestamp.
type version struct {
	position
	value history.Value
	txn   *txn // Nil if it is known only from a feed.
}

// A timeline is versions in the order of their positions.
type timeline []version

func (t timeline) sort() {
	slices.SortStableFunc(t, func(a, b version) int { return a.compare(b.position) })
}

// above returns the index of the first version above ts.
func (t timeline) above(ts history.TS) int {
	return sort.Search(len(t), func(i int) bool { return t[i].ts > ts })
}

// between yields the versions in (from, until] that pass the filter.
func (t timeline) between(from, until history.TS, f history.Filter) iter.Seq[version] {
	return func(yield func(version) bool) {
		for _, v := range t[t.above(from):] {
			if v.ts > until || f.Picks(v.key) && !yield(v) {
				return
			}
		}
	}
}

// A txn is a recorded transaction with its fate decided.
type txn struct {
	*history.Txn
	history   *history.History
	committed bool
}

func (t *txn) String() string {
	return fmt.Sprintf("%s transaction %d of %s (told %s)", t.Kind, t.StartTS, t.history.Process, t.Outcome)
}

// fate returns the primary's commit timestamp, or zero if it did not commit.
func (t *txn) fate() history.TS {
	if t.committed {
		return t.CommitTS
	}
	return 0
}

// fateOf returns the timestamp at which a key was committed, or zero. That is the
// primary's, unless the client broke the protocol. Then it is what the store said
// of that key, and every feed, read and audit is held to the same.
func (t *txn) fateOf(key history.Key) history.TS {
	for i, ts := range t.Fates {
		if t.Writes[i].Key == key {
			return ts
		}
	}
	return t.fate()
}

// A world is what truly happened, and an index of what was seen.
type world struct {
	Options
	histories []*history.History

	txns     []*txn
	byCommit map[history.TS]*txn // Aborted ones too, to name them when they show.
	versions timeline            // Every committed write.
	byKey    map[history.Key]timeline
	keys     []history.Key // Those of byKey, sorted.

	conns    []*conn
	lineages []*lineage
	seen     map[position]*history.Event // The first arrival of each change in any feed.
}

func newWorld(opts Options, histories []*history.History, report *Report) *world {
	w := &world{Options: opts, histories: histories,
		byCommit: map[history.TS]*txn{}, byKey: map[history.Key]timeline{}, seen: map[position]*history.Event{}}
	for _, h := range histories {
		w.indexFeeds(h, report)
		for i := range h.Txns {
			w.txns = append(w.txns, &txn{Txn: &h.Txns[i], history: h})
		}
	}
	w.decideFates(report)
	for _, t := range w.txns {
		if t.committed || w.byCommit[t.CommitTS] == nil {
			w.byCommit[t.CommitTS] = t
		}
		if t.committed {
			report.Committed++
		} else {
			report.Aborted++
		}
		for _, write := range t.Writes {
			if ts := t.fateOf(write.Key); ts != 0 {
				w.versions = append(w.versions, version{position{ts, write.Key}, write.Value, t})
			}
		}
	}
	w.versions.sort()
	for _, v := range w.versions {
		w.byKey[v.key] = append(w.byKey[v.key], v)
	}
	w.keys = slices.Sorted(maps.Keys(w.byKey))
	return w
}

// decideFates takes the client's word, else the store's. A transaction that
// neither spoke for committed if any trace of it was seen; the checkers then
// demand all of it everywhere, as they demand none of one that left no trace.
func (w *world) decideFates(report *Report) {
	var open []*txn
	for _, t := range w.txns {
		t.committed = t.Outcome == history.Committed
		if t.Outcome != history.Unknown {
			continue
		}
		report.Unknown++
		t.committed = t.Settled == history.Committed
		if t.Settled == "" {
			report.Unsettled++
			open = append(open, t)
		}
	}
	if len(open) == 0 {
		return
	}
	writers, read := map[history.Write]int{}, map[history.Write]bool{}
	for _, t := range w.txns {
		for _, write := range t.Writes {
			writers[write]++
		}
	}
	for _, r := range w.reads() {
		for _, row := range r.Rows {
			read[row] = true
		}
	}
	for _, c := range w.conns {
		for _, e := range c.all(history.Row) {
			read[history.Write{Key: e.Key, Value: e.Value}] = true
		}
	}
	for _, t := range open {
		t.committed = t.CommitTS != 0 && slices.ContainsFunc(t.Writes, func(write history.Write) bool {
			onlyItsOwn := write.Value != history.Absent && writers[write] == 1
			return w.seen[position{t.CommitTS, write.Key}] != nil || onlyItsOwn && read[write]
		})
	}
}

// reads yields every read with the history that it is from.
func (w *world) reads() iter.Seq2[*history.History, *history.Read] {
	return func(yield func(*history.History, *history.Read) bool) {
		for _, h := range w.histories {
			for i := range h.Reads {
				if !yield(h, &h.Reads[i]) {
					return
				}
			}
		}
	}
}

// latest returns key's newest version at or below ts, or an absent one.
func (w *world) latest(key history.Key, ts history.TS) version {
	versions := w.byKey[key]
	if i := versions.above(ts); i > 0 {
		return versions[i-1]
	}
	return version{position: position{key: key}}
}

// stateAt returns the live keys that pass the filter, as of ts.
func (w *world) stateAt(ts history.TS, f history.Filter) state {
	s := state{}
	first, _ := slices.BinarySearch(w.keys, f.Start)
	for _, key := range w.keys[first:] {
		if !f.Has(key) {
			break
		}
		if f.Picks(key) {
			s.set(key, w.latest(key, ts).value)
		}
	}
	return s
}

// A state is the live keys of a store, or of some part of it.
type state map[history.Key]history.Value

func (s state) set(key history.Key, value history.Value) {
	if value == history.Absent {
		delete(s, key)
	} else {
		s[key] = value
	}
}

// keysOf returns the keys of either state, sorted.
func keysOf(a, b state) []history.Key {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.Sort(keys)
	return slices.Compact(keys)
}
