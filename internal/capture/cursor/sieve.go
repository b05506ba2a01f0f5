package cursor

import (
	"math/rand/v2"
	"sort"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// A cursor's share of the log is measured over shareBlocks at a time. It has become broad above
	// one part in broadShare, and narrow below one in narrowShare.
	shareBlocks, broadShare, narrowShare = 4, 3, 4
	// maxPickSegments go into one batch, if the reader wants little of each.
	maxPickSegments = 16
	// pollPerInbox keeps the looks at the frontier few, however many cursors there are.
	pollPerInbox = time.Millisecond
	// A broad cursor joins its twins once it is within joinLag of the log's end.
	joinLag = 500 * time.Millisecond
)

// A sieve lets a cursor that wants few keys read only those of the log. It has the router find them at
// the log's end, and the index before that. Wherever neither can, the cursor reads whole frames like any other.
type sieve struct {
	// picked is the stretch that comes next. Its refs before taken have been handed out.
	picked  log.Picked
	taken   int
	held    bool      // The next of them has yet to be confirmed.
	copies  copies    // Of the refs from taken on, if its stream has them.
	ownRefs []log.Ref // Memory for the index's. A stream's refs are shared.
	key     string    // That of its stream.
	twins   *atomic.Int32
	// plainUntil is the end of a stretch for which neither was any good.
	plainUntil log.Offset
	inbox      *inbox
	following  bool // It has come to the inbox's start.
	polledHead timestamp.TS

	// Neither of broad and narrow is set until the share has been measured.
	broad, narrow bool
	wantedBytes   int
	measuredFrom  log.Offset
}

func (s *sieve) wokenByRouter() bool { return s.following && !s.held }

// alone reports whether the cursor reads whole frames. That is faster for one that wants much of them, unless it can share the router's work.
func (s *sieve) alone() bool { return s.broad && s.twins.Load() < minSharers }

func (c *cursor) filter() log.Filter { return log.Filter{Keys: c.req.Keys, Partition: c.req.Partition} }

// sift is step for a cursor with a sieve. Unless done is set, the cursor must read a frame.
func (c *cursor) sift() (batch Batch, more, done bool) {
	s := &c.sieve
	c.measureShare()
	if s.picked.Next != 0 {
		batch = c.takePicked()
		return batch, !s.held, true
	}
	if s.inbox != nil && (s.following || c.offset >= s.inbox.start || c.at.Complete() >= s.inbox.reach) {
		batch, more = c.follow()
		return batch, more, true
	}
	if s.alone() || c.offset < s.plainUntil || s.broad && c.at.Complete() < c.shard.Head().Add(-joinLag) {
		return Batch{}, false, false
	}
	s.plainUntil = 0
	outcome := log.NearEnd
	if !s.broad {
		outcome = c.pick()
	}
	if s.picked.Next != 0 {
		return Batch{}, true, true
	}
	// It joins before it has caught up. Otherwise a crowd might never catch up, with each reading all that is written meanwhile.
	if outcome == log.NearEnd && s.inbox == nil && c.early == nil && c.req.Until > c.shard.Head() {
		var wakeFrom timestamp.TS
		if c.req.Quiet {
			wakeFrom = c.req.Until
		}
		s.inbox = c.source.router.join(s.key, c.filter(), c.req.Slots, wakeFrom)
		return Batch{}, true, true
	}
	return Batch{}, false, false
}

// pick asks the index for the next stretch.
func (c *cursor) pick() (outcome log.Outcome) {
	s := &c.sieve
	p := log.Picked{Refs: s.ownRefs[:0], Next: c.offset}
	var end log.Offset
	for segments, size := 0, 0; segments < maxPickSegments && size < cap(c.buf)/2 && p.Through.TS < c.req.Until; segments++ {
		known := len(p.Refs)
		if outcome, end = c.shard.Sieve().Pick(&p, max(c.at.Complete(), p.Through.Complete()), c.filter(), s.narrow, c.buf); outcome != log.Extended {
			if segments == 0 && outcome == log.Unindexed && s.narrow {
				s.plainUntil = end
			}
			break
		}
		s.picked, s.ownRefs, s.copies = p, p.Refs, copies{}
		for _, ref := range p.Refs[known:] {
			size += int(ref.Bytes)
		}
	}
	return outcome
}

// follow takes what the router has found.
func (c *cursor) follow() (batch Batch, more bool) {
	s := &c.sieve
	s.following, c.gapEnd = true, 0
	c.leaveSpools()
	c.narrow()
	var open bool
	if s.picked, s.copies, more, open = c.source.router.collect(s.inbox); !open || s.alone() {
		c.leaveRouter()
		return Batch{}, true
	}
	if batch = c.takePicked(); more || len(batch.Changes) > 0 || batch.Checkpoint != 0 || s.picked.Next != 0 || s.inbox == nil {
		return batch, true
	}
	if c.at.Complete() < c.shard.Pending().Sealed {
		return Batch{}, false // The router has yet to come to it.
	}
	return c.readPending()
}

func (c *cursor) leaveRouter() {
	if s := &c.sieve; s.inbox != nil {
		c.source.router.leave(s.inbox)
		s.inbox, s.following = nil, false
	}
}

// takePicked turns the next changes of the picked stretch into a batch.
func (c *cursor) takePicked() Batch {
	s := &c.sieve
	refs, through := s.picked.Refs[s.taken:], s.picked.Through
	for len(refs) > 0 && refs[0].TS <= c.at.Complete() {
		refs = refs[1:]
	}
	rest := len(refs)
	s.copies.skip(s.picked.Refs[s.taken : len(s.picked.Refs)-rest])
	if ceiling, short := c.confirmedShortOf(through.TS); short {
		refs, through = refs[:sort.Search(len(refs), func(i int) bool { return refs[i].TS > ceiling })], change.Position{TS: ceiling}
	}
	s.held = len(refs) == 0 && rest > 0
	var changes change.Block
	var sum change.Sum
	of := s.copies
	if len(refs) > 0 && len(of.changes) > 0 {
		changes, sum = of.first(refs, c.shard.BlockBytes())
	} else if len(refs) > 0 {
		if changes, sum = c.shard.Sieve().Fetch(refs, c.buf[:0:c.shard.BlockBytes()]); sum.Count == 0 {
			s.plainUntil, s.picked.Next, s.taken = s.picked.Next, 0, 0
			c.leaveRouter()
			return Batch{}
		}
	}
	n := int(sum.Count)
	s.taken = len(s.picked.Refs) - rest + n
	s.copies.skip(refs[:n])
	switch {
	case n == rest:
		c.offset, s.picked.Next, s.taken = s.picked.Next, 0, 0
	case n == len(refs): // The others have yet to be confirmed.
	case refs[n].TS > refs[n-1].TS:
		through = change.Position{TS: refs[n].TS - 1}
	default:
		through = changes.Last().Position()
	}
	if c.gapEnd = 0; c.early != nil || len(changes) == 0 || through.TS > c.req.Until || !c.isNew(changes.First()) {
		return c.take(changes, through)
	}
	c.sum, s.wantedBytes = c.sum.Plus(sum), s.wantedBytes+len(changes)
	if len(of.slots) > 0 {
		changes = of.ofSlots(c.buf[:0], refs[:n], c.req.Slots.Mask)
	}
	batch := c.moveTo(through, changes)
	batch.Lasting = len(of.changes) > 0 && c.req.Slots == nil
	return batch
}

// measureShare notes how much of the log the cursor has wanted lately. One that wants much is faster without a sieve.
func (c *cursor) measureShare() {
	s := &c.sieve
	if s.measuredFrom == 0 || c.offset < s.measuredFrom {
		s.measuredFrom, s.wantedBytes = c.offset, 0
	}
	passed := int(c.offset - s.measuredFrom)
	if passed < shareBlocks*c.shard.BlockBytes() || !c.filtered {
		return
	}
	s.broad = s.wantedBytes > passed/broadShare || s.broad && s.wantedBytes > passed/narrowShare
	if !s.broad && !s.narrow {
		c.shard.Sieve().WantIndexes()
	}
	s.narrow, s.measuredFrom, s.wantedBytes = !s.broad, c.offset, 0
}

// followerPollTime is pollTime for a cursor that follows the router.
func (c *cursor) followerPollTime() time.Duration {
	return min(max(pollInterval, time.Duration(c.source.router.size.Load())*pollPerInbox), change.QuietInterval)
}

// Jittered shortens a period by up to a quarter. Feeds that have begun together would otherwise all wake together, and hold up the seals.
func Jittered(period time.Duration) time.Duration { return period - rand.N(period/4+1) }

// gainsLittle reports whether the log will soon come to the checkpoint of the cursor's own keys.
// To get ahead of the log takes a pass over all the waiting changes, which a crowd cannot afford for so little.
func (c *cursor) gainsLittle() bool {
	s := &c.sieve
	head, last, due := c.shard.Head(), s.polledHead, c.shard.Frontier()
	s.polledHead = head
	// A seal that is due may be waiting for a core, and would wait the longer if every reader did its work.
	return s.following && (head != last || due > head) && c.resolved.Sub(max(head, due)) < c.followerPollTime()-pollInterval
}
