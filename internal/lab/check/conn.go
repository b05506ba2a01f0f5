package check

import (
	"fmt"
	"iter"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// A conn is a recorded connection, placed in its lineage.
type conn struct {
	*history.Conn
	history *history.History
	number  int        // From 1, within the lineage.
	reached history.TS // Its highest checkpoint, or else its starting point.
}

func (c *conn) String() string {
	return fmt.Sprintf("%s/%s connection %d (to %s at %.3fs, from %d)",
		c.history.Process, c.Lineage, c.number, c.Node, c.Call.Seconds(), max(c.From, c.Resume))
}

// all yields the events of one type, with their indexes.
func (c *conn) all(t history.EventType) iter.Seq2[int, *history.Event] {
	return func(yield func(int, *history.Event) bool) {
		for i := range c.Events {
			if e := &c.Events[i]; e.Type == t && !yield(i, e) {
				return
			}
		}
	}
}

// received returns the set of changes that arrived.
func (c *conn) received() map[position]bool {
	set := make(map[position]bool, len(c.Events))
	for _, e := range c.all(history.Change) {
		set[positionOf(e)] = true
	}
	return set
}

// snapshotEnd returns the index of the checkpoint that ends the snapshot, or
// the number of events if none came, or -1 if no snapshot was asked for.
func (c *conn) snapshotEnd() int {
	if !c.Snapshot {
		return -1
	}
	for i, e := range c.all(history.Checkpoint) {
		if !e.Partial || !c.Rolling {
			return i
		}
	}
	return len(c.Events)
}

// A lineage is a consumer's successive connections.
type lineage struct {
	name    string
	history *history.History
	conns   []*conn    // Only those that were accepted.
	reached history.TS // The highest checkpoint.
}

func (l *lineage) String() string { return l.history.Process + "/" + l.name }

func (w *world) indexFeeds(h *history.History, report *Report) {
	lineages, attempts := map[string]*lineage{}, map[string]int{}
	for i := range h.Conns {
		c := &conn{Conn: &h.Conns[i], history: h, reached: h.Conns[i].From}
		attempts[c.Lineage]++
		c.number = attempts[c.Lineage]
		w.conns = append(w.conns, c)
		if c.Ending == history.TooOld {
			report.Refusals++
		}
		if !c.Accepted {
			c.reached = 0
			continue
		}
		report.Connections++
		l := lineages[c.Lineage]
		if l == nil {
			l = &lineage{name: c.Lineage, history: h}
			lineages[c.Lineage] = l
			w.lineages = append(w.lineages, l)
		}
		l.conns = append(l.conns, c)
		for _, e := range c.all(history.Checkpoint) {
			c.reached, l.reached = max(c.reached, e.TS), max(l.reached, e.TS)
		}
		for _, e := range c.all(history.Change) {
			if w.seen[positionOf(e)] == nil {
				w.seen[positionOf(e)] = e
			}
		}
	}
}
