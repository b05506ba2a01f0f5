package check

import (
	"regexp"
	"slices"
	"sort"
	"strconv"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// checkpointComplete is promise 5: checkpoint T follows every change at or below T.
func checkpointComplete(w *world, r *Result) {
	for _, c := range w.conns {
		covered, got := c.From, map[position]bool{}
		for i := range c.Events {
			switch e := &c.Events[i]; e.Type {
			case history.Change:
				got[positionOf(e)] = true
			case history.Checkpoint:
				for v := range w.versions.between(covered, e.TS, c.Filter) {
					if !r.expect(got[v.position]) {
						r.explain("%s got checkpoint %d at %.3fs without %s of %s", c, e.TS, e.At.Seconds(), v.position, v.txn)
					}
					delete(got, v.position)
				}
				covered = max(covered, e.TS)
			}
		}
	}
}

// checkpointFinal is promise 6: nothing at or below a checkpoint follows it
// anywhere in the lineage.
func checkpointFinal(w *world, r *Result) {
	for _, l := range w.lineages {
		var checkpoint history.TS
		for _, c := range l.conns {
			for i := range c.Events {
				switch e := &c.Events[i]; {
				case e.Type == history.Checkpoint:
					checkpoint = max(checkpoint, e.TS)
				case e.Type == history.Change && !r.expect(e.TS > checkpoint):
					r.explain("%s got %s after checkpoint %d", c, positionOf(e), checkpoint)
				}
			}
		}
	}
}

// checkpointsIncrease is promise 7. The first checkpoint equals the resume point
// only at the end of a snapshot, or when the feed is to stop right there.
func checkpointsIncrease(w *world, r *Result) {
	for _, c := range w.conns {
		last, mustEqual := c.From, c.Snapshot || c.Until == c.From
		for _, e := range c.all(history.Checkpoint) {
			if c.Snapshot && c.Rolling && c.Until != c.From { // It ends there only if it has let no change pass.
				mustEqual = mustEqual && !e.Partial && e.TS == last
			}
			switch {
			case r.expect(mustEqual && e.TS == last || !mustEqual && e.TS > last):
			case mustEqual:
				r.explain("%s got %d for a first checkpoint that must equal its starting point", c, e.TS)
			default:
				r.explain("%s got checkpoint %d after %d", c, e.TS, last)
			}
			last, mustEqual = e.TS, false
		}
	}
}

// refusedMark finds which acknowledgements would have shown that a name has the rows of its snapshot.
var refusedMark = regexp.MustCompile(`began a snapshot.* any checkpoint above (\d+)`)

// mayLackRows reports whether a connection by name alone was rightly refused. No acknowledgement may have passed the
// refusal's mark, and a snapshot under that name must have been open late enough to have set it.
func (w *world) mayLackRows(c *conn) bool {
	found := refusedMark.FindStringSubmatch(c.Error)
	if found == nil || c.Consumer == "" || c.Resume != 0 || c.Snapshot {
		return false
	}
	mark, err := strconv.ParseUint(found[1], 10, 64)
	acknowledged, _, _ := c.allowedStart()
	return err == nil && acknowledged <= history.TS(mark) && slices.ContainsFunc(w.conns, func(other *conn) bool {
		answered := other.Accepted && other.Node != history.GoClient // Any other request may arrive at any time.
		endedEarlier := func(s history.Stamp) bool { return answered && s.Call > other.Return && s.TS < history.TS(mark) }
		return other.Consumer == c.Consumer && other.Snapshot && other.Call < c.Return && !slices.ContainsFunc(other.history.Stamps, endedEarlier)
	})
}

// resumeExact is promise 8: a connection starts where it asked to, is not turned
// away while the history is there, and gets just the changes from there on.
func resumeExact(w *world, r *Result) {
	for _, c := range w.conns {
		position := max(c.Resume, c.reached)
		if c.Ending == history.TooOld && !r.expect(c.Horizon > position) {
			r.explain("%s was refused at %d, which is not below the horizon %d that it was told", c, position, c.Horizon)
		}
		if !r.expect(c.Ending != history.Rejected || w.mayLackRows(c)) {
			r.explain("%s was rejected: %s", c, c.Error)
		}
		if !c.Accepted {
			continue
		}
		low, high, orFresh := c.allowedStart()
		if !r.expect(low <= c.From && (c.From <= high || orFresh && c.fresh())) {
			r.explain("%s had to start between %d and %d (or at a fresh timestamp: %t)", c, low, high, orFresh)
		}
		for i := range c.Events {
			e := &c.Events[i]
			early := e.Type == history.Change && e.TS <= c.From
			if late := c.Until != 0 && e.TS > c.Until; !r.expect(!early && !late) {
				r.explain("%s got %s, outside (%d, %d]", c, positionOf(e), c.From, c.Until)
			}
		}
		got := c.received()
		for v := range w.versions.between(c.From, c.reached, c.Filter) {
			if !r.expect(got[v.position]) {
				r.explain("%s reached %d without %s", c, c.reached, v.position)
			}
		}
	}
}

// allowedStart bounds the starting point, inclusively. A named consumer's lies
// between its last confirmed acknowledgement and its last attempted one. It may
// be a fresh timestamp instead if nothing is sure to be acknowledged, or if the
// horizon was forced past that and it has come back for a snapshot.
func (c *conn) allowedStart() (low, high history.TS, orFresh bool) {
	if c.Resume != 0 {
		return c.Resume, c.Resume, false
	}
	for _, a := range c.history.Acks {
		if a.Consumer == c.Consumer && a.OK && a.Return < c.Call {
			low = max(low, a.TS)
		}
		if a.Consumer == c.Consumer && a.Call <= c.Return {
			high = max(high, a.TS)
		}
	}
	leftBehind := slices.ContainsFunc(c.history.Collections, func(gc history.Collection) bool {
		return gc.Force && !gc.Refused && gc.Horizon > low && gc.Call <= c.Return
	})
	return low, high, low == 0 || c.Snapshot && leftBehind
}

// fresh reports whether the starting point is as late as every timestamp that
// its process had been given before it asked.
func (c *conn) fresh() bool {
	return !slices.ContainsFunc(c.history.Stamps, func(s history.Stamp) bool { return s.Return < c.Call && s.TS > c.From })
}

// recovers is promise 10: all that was due once the faults had healed happened.
func recovers(w *world, r *Result) {
	for _, h := range w.histories {
		for _, g := range h.Goals {
			var reached history.TS
			if i := slices.IndexFunc(w.lineages, func(l *lineage) bool { return l.history == h && l.name == g.Lineage }); i >= 0 {
				reached = w.lineages[i].reached
			}
			switch {
			case r.expect(g.Missed == "" && reached >= g.Checkpoint):
			case g.Missed != "":
				r.explain("%s: %s: %s", h.Process, g.What, g.Missed)
			default:
				r.explain("%s: %s: %s stopped at %d, short of %d", h.Process, g.What, g.Lineage, reached, g.Checkpoint)
			}
		}
	}
}

// protocol checks that answers are well formed, and that a stream says "end"
// only after a checkpoint of exactly until.
func protocol(w *world, r *Result) {
	for _, c := range w.conns {
		if !r.expect(c.Ending != history.Garbled) {
			r.explain("%s: %s", c, c.Error)
		}
		if c.Ending != history.Ended {
			continue
		}
		var last history.Event
		if len(c.Events) > 0 {
			last = c.Events[len(c.Events)-1]
		}
		if !r.expect(c.Until != 0 && last.Type == history.Checkpoint && last.TS == c.Until) {
			r.explain("%s ended at %d, not with a checkpoint of its until, %d", c, last.TS, c.Until)
		}
	}
}

// digests checks each checkpoint's count and digest against the bytes that
// arrived. With order=key, a change may arrive many checkpoints before its own.
func digests(w *world, r *Result) {
	for _, c := range w.conns {
		var checkpoints []*history.Event
		for _, e := range c.all(history.Checkpoint) {
			checkpoints = append(checkpoints, e)
		}
		sums := make([]struct{ count, digest uint64 }, len(checkpoints)+1)
		for _, e := range c.all(history.Change) {
			i := sort.Search(len(checkpoints), func(i int) bool { return checkpoints[i].TS >= e.TS })
			sums[i].count++
			sums[i].digest += e.Digest
		}
		for i, e := range checkpoints {
			if !r.expect(e.Count == sums[i].count && e.Digest == sums[i].digest) {
				r.explain("%s: checkpoint %d claims %d changes with digest %016x, but %d came, with %016x",
					c, e.TS, e.Count, e.Digest, sums[i].count, sums[i].digest)
			}
		}
	}
}

// snapshots checks that the rows are the live keys as of the starting point,
// in key order and all before the first checkpoint or change. One that is cut
// short may lack only the keys after its last, since it is resumed from there.
func snapshots(w *world, r *Result) {
	for _, c := range w.conns {
		if c.Snapshot && c.Rolling && c.Accepted {
			rollingSnapshot(w, c, r)
			continue
		}
		end, rows, last := c.snapshotEnd(), state{}, history.Key("")
		for i, e := range c.all(history.Row) {
			if !r.expect(i < end && e.Key > last) {
				r.explain("%s got the row %s twice, out of order or outside a snapshot", c, e.Key)
			}
			rows[e.Key], last = e.Value, e.Key
		}
		if !c.Snapshot || !c.Accepted {
			continue
		}
		for i, e := range c.all(history.Change) {
			if i < end && !r.expect(false) {
				r.explain("%s got %s before its snapshot had ended", c, positionOf(e))
			}
		}
		want := w.stateAt(c.From, c.Filter)
		for _, key := range keysOf(rows, want) {
			cutShort := end == len(c.Events) && key > last
			if !cutShort && !r.expect(rows[key] == want[key]) {
				r.explain("%s: the snapshot has %s = %s, want %s", c, key, rows[key], want[key])
			}
		}
	}
}

// rollingSnapshot checks that the rows are the live keys as of the starting point, each once, before
// any change of its key and before the first whole checkpoint. One that is cut short may lack the keys that have had no change.
func rollingSnapshot(w *world, c *conn, r *Result) {
	end, rows, want := c.snapshotEnd(), state{}, w.stateAt(c.From, c.Filter)
	for i, e := range c.Events {
		_, had := rows[e.Key]
		switch {
		case e.Type == history.Row:
			if rows[e.Key] = e.Value; !r.expect(i < end && !had && e.Value == want[e.Key]) {
				r.explain("%s got the row %s = %s twice, after its snapshot, or in place of %s", c, e.Key, e.Value, want[e.Key])
			}
		case e.Type == history.Change && !r.expect(rows[e.Key] == want[e.Key]):
			r.explain("%s got %s before that key's row", c, positionOf(&e))
		case e.Partial && !r.expect(i < end):
			r.explain("%s got the partial checkpoint %d after a whole one", c, e.TS)
		}
	}
	for _, key := range keysOf(rows, want) {
		if end < len(c.Events) && !r.expect(rows[key] == want[key]) {
			r.explain("%s: the snapshot has %s = %s, want %s", c, key, rows[key], want[key])
		}
	}
}
