package publisher

import (
	"bytes"
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A block that holds old and new versions is read once for each slice, so a
	// long gap gets longer slices and not more of them.
	maxSlices = 8
	// One scan serves many ranges, since most have little to catch up on.
	maxRangesPerScan = 64
	// This many steps' output may always wait for a session. See Session.hasRoom.
	maxStepsWaiting = 2
)

// A catchUp goes through time in slices, and through each slice in key order,
// one step at a time and each step with a fresh snapshot.
//
// Every slice but the last ends at a resolved timestamp, so it is the same in
// every snapshot. The last has no end, and hands over to the live stream key by
// key: commits to keys that it has passed are sent at once, and those to keys
// ahead are left for a later snapshot. Only while a step runs are they held.
type catchUp struct {
	needsScan bool // The store's memory of recent changes does not reach back far enough.

	slice time.Duration
	from  timestamp.TS // Everything at or below it has been sent.
	until timestamp.TS // The end of the current slice, or 0 between slices.
	rest  scan.Part    // Of the current slice. After a split it may exceed the range.
	task  *task        // The step in progress. If nil, the subscription is waiting.
}

// passed reports whether the last slice has sent all of key's versions.
func (c *catchUp) passed(key []byte) bool {
	return c.until == timestamp.Max && bytes.Compare(key, c.rest.Span.Start) < 0
}

// A task is one range's share of a Scan.
type task struct {
	// These belong to the Core.
	subscriptions []*subscription // More than one after a split.
	abandoned     bool            // One of them has ended.
	held          change.Block    // Commits since the snapshot.

	// These belong to Run while it runs.
	from, until timestamp.TS
	rest        scan.Part
	done        bool
	found       change.Block
}

// A Scan is a step of some catch-ups of one session.
type Scan struct {
	session *Session
	view    engine.View
	step    scan.Step
	tasks   []*task
	err     error
}

// NextScan returns a scan that may run now, or nil. The caller must Run it, on
// any goroutine, and then give it to Finish.
func (c *Core) NextScan() *Scan {
	if c.scanning >= c.limits.Scans {
		return nil
	}
	for range c.sessions {
		c.turn = (c.turn + 1) % len(c.sessions)
		if s := c.sessions[c.turn]; s.waiting.Len() > 0 && s.hasRoom(scanned) {
			c.scanning++
			c.counts.Scans++
			return s.newScan()
		}
	}
	return nil
}

// newScan takes the shortest catch-ups and the longest by turns. The short ones
// are soon live again, but it is the longest that holds the checkpoint. So when
// the stream is what is scarce, it takes only the longest: a short one would go
// live, use up the stream, be dropped, and come back as the shortest again.
func (s *Session) newScan() *Scan {
	c := s.core
	view, horizon := c.source.View()
	sc := &Scan{session: s, view: view, step: scan.Step{Reader: view, Partition: s.partition, Allowance: c.limits.StepBytes}}
	take := s.waiting.DeleteMax
	if s.longest || s.outbox.bytes[live]+s.outbox.bytes[scanned] >= c.limits.StepBytes {
		take = s.waiting.DeleteMin
	}
	s.longest = !s.longest
	for s.waiting.Len() > 0 && len(sc.tasks) < maxRangesPerScan {
		sub, _ := take()
		if sub.from < horizon {
			sub.refuse(horizon)
			continue
		}
		if sub.until == 0 {
			// Not once for all: a store that has just started does not yet know how long the gap is.
			sub.slice = max(sub.slice, c.watermark.Sub(sub.from)/maxSlices)
			sub.until, sub.rest = sub.from.Add(sub.slice), scan.Part{}
			if sub.until >= min(c.resolved(sub.r), c.source.LastWrite(sub.r.id)) {
				sub.until = timestamp.Max
			}
		}
		sub.task = &task{subscriptions: []*subscription{sub}, from: sub.from, until: sub.until, rest: sub.left()}
		sc.tasks = append(sc.tasks, sub.task)
	}
	return sc
}

// Run reads the disk. It touches nothing that the Core does.
func (sc *Scan) Run() {
	defer sc.view.Close()
	for _, t := range sc.tasks {
		t.rest, t.done, sc.err = sc.step.Changes(t.rest, t.from, t.until, func(c change.Change) { t.found = t.found.Append(c) })
		if sc.err != nil {
			return
		}
	}
}

// Finish sends what a scan found, and moves its catch-ups on.
func (c *Core) Finish(sc *Scan) {
	c.scanning--
	s := sc.session
	if sc.err != nil {
		s.fail(fmt.Errorf("catching up: %w", sc.err))
		return
	}
	for _, t := range sc.tasks {
		c.counts.ScannedBytes += uint64(len(t.found))
		s.heldBytes -= len(t.held)
		if t.abandoned {
			// Its successor may be live by now, and past these changes.
			t.found, t.held = s.stillWanted(t, t.found), s.stillWanted(t, t.held)
		}
		s.outbox.caughtUp(t.found, scanned)
		for r := range t.held.Records() {
			if t.done || bytes.Compare(r.Key(), t.rest.Span.Start) < 0 {
				s.outbox.change(r.Change())
			}
		}
		for _, sub := range t.subscriptions {
			if sub.task == t {
				sub.stepped(t)
			}
		}
	}
}

func (s *Session) stillWanted(t *task, b change.Block) (wanted change.Block) {
	for rec := range b.Records() {
		s.core.overlapping(span.Key(rec.Key()), func(r *ledRange) bool {
			if sub := r.subscription(s); sub != nil && sub.task == t {
				wanted = wanted.AppendRecord(rec)
			}
			return false
		})
	}
	return wanted
}

func (sub *subscription) stepped(t *task) {
	sub.task, sub.rest = nil, t.rest
	if t.done || sub.left().Span.Empty() {
		if sub.until == timestamp.Max {
			sub.goLive()
			return
		}
		sub.session.core.counts.Slices++
		sub.from, sub.until = sub.until, 0
		sub.tell(pb.StreamEvent_KIND_PROGRESS, sub.from)
	}
	sub.session.waiting.ReplaceOrInsert(sub)
}
