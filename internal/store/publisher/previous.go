package publisher

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// Several lookups run at once, because each may have to wait for the disk.
	maxLookups = 8
	// Opening an iterator costs several seeks. So commits wait for the next watermark,
	// unless minLookupBytes of their keys have gathered before that.
	minLookupBytes, maxLookupBytes = 2 << 10, 32 << 10
	// Beyond maxUnreadBytes of keys, commits go without their previous values.
	maxUnreadBytes = 4 << 20
)

// A Lookup reads the values that some commits replaced, once for all the sessions
// that want them. Those values follow their changes down the stream, and no watermark
// waits for them, so a slow disk holds up only the readers who asked.
//
// Any value may be left out. The subscriber then asks for it, as it does for history.
type Lookup struct {
	commits  change.Block // Without their values.
	view     engine.View
	horizon  timestamp.TS
	maxBytes int

	values change.Block
	rest   change.Block // The commits that maxBytes left no room for.
}

// WantPrevious says whether the session is to be sent previous values from now on.
func (s *Session) WantPrevious(wanted bool) { s.wantsPrevious = wanted }

func (s *Session) wantsPreviousOf(key []byte) bool {
	return s.wantsPrevious && s.span.Contains(key) && s.partition.Contains(key) && s.hasRoom(replaced)
}

func (c *Core) queueLookup(ch change.Change) {
	wanted := slices.ContainsFunc(c.sessions, func(s *Session) bool { return s.wantsPreviousOf(ch.Key) })
	if wanted && len(c.unread) < maxUnreadBytes {
		c.unread = c.unread.Append(change.Change{TS: ch.TS, Key: ch.Key})
		c.counts.PreviousValues++
	}
}

// NextLookup returns a lookup that is due, or nil. The caller must run it, on any
// goroutine, and then pass it to FinishLookup.
func (c *Core) NextLookup() *Lookup {
	if len(c.unread) == 0 || len(c.lookups) == maxLookups || len(c.unread) < minLookupBytes && c.lookedUpRound == c.round {
		return nil
	}
	all := c.unread
	for len(c.unread) > 0 && len(all)-len(c.unread) < maxLookupBytes {
		_, c.unread = c.unread.Cut()
	}
	l := &Lookup{commits: all[:len(all)-len(c.unread)], maxBytes: c.limits.StepBytes}
	l.view, l.horizon = c.source.View()
	c.lookups = append(c.lookups, l)
	if len(c.unread) == 0 {
		c.lookedUpRound = c.round
	}
	return l
}

// Run reads the values. It leaves out those that it cannot read, so that the error
// is met by the call that asks for them next, which has someone to tell.
func (l *Lookup) Run(lanes *scan.Lanes) {
	defer l.view.Close()
	var commits []change.Change
	for r := range l.commits.Records() {
		commits = append(commits, r.Change())
	}
	found, err := lanes.Previous(l.view, commits, timestamp.Max, l.maxBytes)
	if err != nil {
		return
	}
	l.rest = l.commits
	for i, old := range found {
		_, l.rest = l.rest.Cut()
		// Since the commit, its replica may have been removed, or its predecessor collected.
		if c := commits[i]; old.Applied && c.TS > l.horizon {
			l.values = l.values.Append(change.Change{TS: c.TS, Key: c.Key, Value: old.Value, Delete: old.Value == nil})
		}
	}
}

// FinishLookup sends what a lookup found.
func (c *Core) FinishLookup(l *Lookup) {
	c.lookups = slices.DeleteFunc(c.lookups, func(o *Lookup) bool { return o == l })
	c.unread = append(c.unread, l.rest...)
	owed := c.owed()
	for _, s := range c.sessions {
		if !s.wantsPrevious {
			continue
		}
		var values change.Block
		for r := range l.values.Records() {
			if s.wantsPreviousOf(r.Key()) {
				values = values.AppendRecord(r)
			}
		}
		s.outbox.previous(values, owed)
	}
}

// owed returns the lowest timestamp of a commit whose previous value is still to be sent, or 0.
func (c *Core) owed() (lowest timestamp.TS) {
	lower := func(commits change.Block) {
		for r := range commits.Records() {
			if lowest == 0 || r.TS() < lowest {
				lowest = r.TS()
			}
		}
	}
	lower(c.unread)
	for _, l := range c.lookups {
		lower(l.commits)
	}
	return lowest
}
