package txn

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A primary's floor is the least timestamp at which its leader will still commit it.
// It is what lets the feed pass a transaction that lives on. Only the leader knows
// it, so raising it costs no write. Two rules make that safe:
//
//   - A leader vouches for it at most to where [lock.floorAt] puts a confirmed fence.
//   - Its successor does as much for every primary, with a fence no lower than any
//     that was confirmed before. See [Table.Inherit].

const (
	// minLeeway is how far a floor trails the fence: the time that a client has to
	// bring a commit timestamp from the oracle.
	minLeeway = 30 * time.Millisecond
	// A store doubles that after a window in which it turned back more than a few
	// commits, and one in busyShare. An overload is thus not fed with retries.
	leewayWindow       = 250 * time.Millisecond
	fewTurnedBack      = 2
	busyShare          = 64
	maxLeewayDoublings = 5
	// A transaction gets four times the leeway each time that it is turned back, so
	// that a client of any slowness commits.
	maxTurnedBack = 5
	// A client that may not know to retry its commit is not raised for unpushableGrace,
	// and then gets unpushableLeeway more than the others.
	unpushableGrace  = time.Second
	unpushableLeeway = 200 * time.Millisecond
)

// A Leeway follows how late commits reach one store. The zero value is ready to use.
type Leeway struct {
	doublings           int
	commits, turnedBack int
	needing             int // Commits that half the leeway might have turned back.
	windowEnd           time.Duration
}

// Tick ends the window if its time has come, and returns the commits turned back in it.
func (w *Leeway) Tick(now time.Duration) (turnedBack int) {
	if now < w.windowEnd {
		return 0
	}
	if w.turnedBack > fewTurnedBack+w.commits/busyShare {
		w.doublings = min(w.doublings+1, maxLeewayDoublings)
	} else if w.turnedBack+w.needing <= w.commits/(4*busyShare) {
		w.doublings = max(w.doublings-1, 0)
	}
	turnedBack, *w = w.turnedBack, Leeway{doublings: w.doublings, windowEnd: now + leewayWindow}
	return turnedBack
}

func (w *Leeway) current() time.Duration { return minLeeway << w.doublings }

// admit counts a commit that was in time.
func (w *Leeway) admit(commit, confirmed timestamp.TS) {
	if w.commits++; commit < confirmed.Add(-w.current()/2) {
		w.needing++
	}
}

// floorAt rises with fence and falls with leeway, and is the same on every replica.
func (l *lock) floorAt(fence timestamp.TS, leeway time.Duration) timestamp.TS {
	switch {
	case l.holder.pushable:
		return fence.Add(-leeway)
	case fence < l.minCommit.Add(unpushableGrace):
		return 0
	}
	return fence.Add(-leeway - unpushableLeeway)
}

func (l *lock) leastCommit() timestamp.TS { return max(l.minCommit, l.floor) }

// raise lifts a primary as far as it may go without hurrying its client. It returns a
// timestamp below which neither this leader nor any later one will commit it.
func (r *Range) raise(l *lock) timestamp.TS {
	// The grace is on both clocks, since the oracle's may leap.
	if h := l.holder; h.pushable || r.Now >= h.Since+unpushableGrace {
		l.floor = max(l.floor, l.floorAt(r.Confirmed, r.Leeway.current()<<(2*h.turnedBack)))
	}
	// An inherited floor comes from a fence that a successor may never have heard of.
	return max(l.minCommit, min(l.floor, l.floorAt(r.Confirmed, minLeeway)))
}

// Inherit makes good whatever earlier leaders said of the table's primaries. No
// fence that was confirmed to any of them may be above fence.
func (t *Table) Inherit(fence timestamp.TS) {
	for _, h := range t.holders {
		if l := t.heldBy(h.Primary, h.Start); l != nil {
			l.floor = max(l.floor, l.floorAt(fence, minLeeway))
		}
	}
}
