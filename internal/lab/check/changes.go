package check

import "github.com/rangefeed/rangefeed/internal/lab/history"

// complete is promise 1: every committed write reaches every lineage, with its
// timestamp and exact bytes. A lineage owes everything up to its goal, however
// far it got, so a change that never came is lost and not merely late.
func complete(w *world, r *Result) {
	for _, l := range w.lineages {
		got := map[position]history.Value{}
		for _, c := range l.conns {
			for _, e := range c.all(history.Change) {
				got[positionOf(e)] = e.Value
			}
		}
		owed := l.reached
		for _, g := range l.history.Goals {
			if g.Lineage == l.name {
				owed = max(owed, g.Checkpoint)
			}
		}
		first := l.conns[0]
		for v := range w.versions.between(first.From, owed, first.Filter) {
			value, arrived := got[v.position]
			switch {
			case r.expect(arrived && value == v.value):
			case arrived:
				r.explain("%s got %s = %s, but %s wrote %s", l, v.position, value, v.txn, v.value)
			default:
				r.explain("%s never got %s of %s; its last checkpoint is %d", l, v.position, v.txn, l.reached)
			}
		}
	}
}

// nothingElse is promise 2: only committed writes appear, and a transaction of
// unknown outcome appears as the store decided it.
func nothingElse(w *world, r *Result) {
	for _, c := range w.conns {
		for _, e := range c.all(history.Change) {
			v := w.latest(e.Key, e.TS)
			switch t := w.byCommit[e.TS]; {
			case r.expect(v.txn != nil && v.ts == e.TS && v.value == e.Value):
			case t != nil && !t.committed:
				r.explain("%s got %s from %s, which did not commit", c, positionOf(e), t)
			default:
				r.explain("%s got %s = %s, which nobody committed", c, positionOf(e), e.Value)
			}
		}
	}
	for _, t := range w.txns {
		if t.Settled == history.Committed && !r.expect(t.SettledTS == t.CommitTS) {
			r.explain("the store says that %s committed at %d, but it asked for %d", t, t.SettledTS, t.CommitTS)
		}
	}
}

// duplicatesIdentical is promise 3: a change repeats only on another
// connection, and then with the same bytes.
func duplicatesIdentical(w *world, r *Result) {
	for _, c := range w.conns {
		here := make(map[position]bool, len(c.Events))
		for _, e := range c.all(history.Change) {
			p := positionOf(e)
			switch first := w.seen[p]; {
			case r.expect(!here[p] && (first == nil || first.Value == e.Value)):
			case here[p]:
				r.explain("%s got %s twice without reconnecting", c, p)
			default:
				r.explain("%s got %s = %s, which came before as %s", c, p, e.Value, first.Value)
			}
			here[p] = true
		}
	}
}

// ordered is promise 4: a key's versions come oldest first with none skipped.
// Unless order=key was asked for, all changes come by timestamp and key.
func ordered(w *world, r *Result) {
	for _, c := range w.conns {
		var previous position
		lastOf := map[history.Key]history.TS{}
		for _, e := range c.all(history.Change) {
			p := positionOf(e)
			last, due := lastOf[e.Key], w.latest(e.Key, e.TS-1)
			backward := e.TS <= last
			skipped := due.ts > max(last, c.From)
			switch {
			case r.expect(!backward && !skipped && (c.ByKey || previous.compare(p) < 0)):
			case backward:
				r.explain("%s got %s after that key's version %d", c, p, last)
			case skipped:
				r.explain("%s got %s and skipped %s of %s", c, p, due.position, due.txn)
			default:
				r.explain("%s got %s after %s, out of commit order", c, p, previous)
			}
			previous, lastOf[e.Key] = p, e.TS
		}
	}
}

// filters checks that a feed carries only the keys asked for.
func filters(w *world, r *Result) {
	for _, c := range w.conns {
		if c.Filter == (history.Filter{}) {
			continue
		}
		for _, e := range c.Events {
			if e.Type != history.Checkpoint && !r.expect(c.Picks(e.Key)) {
				r.explain("%s got %s, outside its filter %v", c, e.Key, c.Filter)
			}
		}
	}
}

// beforeValues checks each change's previous value against the committed one.
func beforeValues(w *world, r *Result) {
	for _, c := range w.conns {
		for _, e := range c.all(history.Change) {
			want := history.Absent
			if c.Before {
				want = w.latest(e.Key, e.TS-1).value
			} else if e.Before == history.Absent {
				continue
			}
			if !r.expect(e.Before == want) {
				r.explain("%s got %s with the previous value %s, want %s", c, positionOf(e), e.Before, want)
			}
		}
	}
}

// capturesAgree compares the feeds with one another, without the writers' help:
// a change that one consumer got, every consumer that passed it got.
func capturesAgree(w *world, r *Result) {
	all := make(timeline, 0, len(w.seen))
	for p := range w.seen {
		all = append(all, version{position: p})
	}
	all.sort()
	for _, c := range w.conns {
		got := c.received()
		for v := range all.between(c.From, c.reached, c.Filter) {
			if !r.expect(got[v.position]) {
				r.explain("%s passed %s, which another connection got", c, v.position)
			}
		}
	}
}
