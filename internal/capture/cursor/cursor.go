package cursor

import (
	"context"
	"io"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/capture/pending"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// pollInterval is how often a cursor looks at the frontier, if it can get
// further than the log. The frontier has no signal for each span.
const pollInterval = 20 * time.Millisecond

// A cursor walks the feed's order. At each step it asks the log for what comes
// after its position. Where the log has a gap it asks the stores, and where the
// log ends short of its own keys' checkpoint it asks the pending set. The three
// agree, so the position is all that it needs to pass from one to another.
type cursor struct {
	source            *Source
	shard             *shard.Shard
	member            shard.Member
	req               Request
	limited, filtered bool // To some spans; to those or a partition.
	sieved            bool // It is filtered, or has slots.

	at         change.Position
	checkpoint timestamp.TS
	sum        change.Sum // Of the changes above checkpoint, up to at.
	// summed is a timestamp up to which sum has every change already, even if at lies inside that transaction.
	summed timestamp.TS

	offset log.Offset   // Saves a seek.
	gapEnd timestamp.TS // Of the gap that the cursor is in, or 0.
	// resolved is the checkpoint of req.Keys, as last polled. ahead is the same, or 0 if it is not worth passing the log for.
	resolved, ahead timestamp.TS
	replay          replay
	early           *early // Nil for ByCommit.
	sieve           sieve  // Used only if it is sieved.

	buf    []byte
	own    []byte // Set aside while buf is one of the source's wide ones.
	poll   *time.Ticker
	err    error
	closed bool
}

func (c *cursor) Next(ctx context.Context) (Batch, error) {
	for c.err == nil {
		if c.checkpoint >= c.req.Until {
			return Batch{}, io.EOF
		}
		// The signals are taken first, so that none is missed after the step.
		var sealed, arrived <-chan struct{}
		following := c.sieve.wokenByRouter()
		if following {
			sealed = c.sieve.inbox.wake
		} else {
			sealed = c.shard.Sealed()
		}
		if !c.sieved || c.early != nil || c.sieve.broad && !c.sieve.following || c.sieve.held { // Any other follows the router, or is on its way there.
			c.member.Ask()
		}
		if c.early != nil {
			arrived = c.shard.Arrived()
		}
		batch, more := c.step()
		if len(batch.Changes) > 0 || batch.Checkpoint != 0 {
			return batch, nil
		}
		if err := ctx.Err(); err != nil {
			return Batch{}, err
		}
		if more || following != c.sieve.wokenByRouter() {
			continue
		}
		if c.replay.slice != nil {
			sealed, arrived = nil, nil // Nothing new matters until the stores answer.
		}
		select {
		case <-sealed:
		case <-arrived:
		case <-c.replay.ready():
		case <-c.polled():
			c.poll.Reset(c.pollTime())
			c.lookAgain()
		case <-ctx.Done():
			return Batch{}, ctx.Err()
		}
	}
	return Batch{}, c.err
}

func (c *cursor) polled() <-chan time.Time {
	if !c.limited && c.early == nil && !c.sieve.following || c.replay.slice != nil {
		return nil
	}
	if c.poll == nil {
		c.poll = time.NewTicker(c.pollTime())
	}
	return c.poll.C
}

// pollTime is longer in a crowd, since each poll may yield a checkpoint besides those of the seals.
func (c *cursor) pollTime() time.Duration {
	if c.sieve.following {
		return max(pollInterval, Jittered(c.followerPollTime()), 2*c.shard.Crowd().RestAfter(int(c.source.router.size.Load())))
	}
	return max(pollInterval, 2*c.shard.Crowd().Rest())
}

// lookAgain follows each poll.
func (c *cursor) lookAgain() {
	if c.lookAtFrontier(); c.gainsLittle() {
		c.ahead = 0
	}
}

func (c *cursor) lookAtFrontier() {
	c.resolved = c.source.Oldest(c.req.Keys).Resolved
	c.ahead = c.resolved
	if c.early != nil {
		c.early.mayRaise = true
	}
}

// step makes a bounded amount of progress, without waiting. If it yields no
// batch, more says whether another step might.
func (c *cursor) step() (batch Batch, more bool) {
	if c.replay.slice != nil {
		return c.readSlice()
	}
	if c.req.Previous {
		c.askStores(timestamp.Max)
		return Batch{}, false
	}
	if c.sieved {
		if !c.sieve.following && !c.sieve.broad && c.at.Complete() < c.shard.Head().Add(-pollInterval) {
			c.source.sifting <- struct{}{}
			defer func() { <-c.source.sifting }()
		}
		if batch, more, done := c.sift(); done {
			return batch, more
		}
	}
	r := c.shard.ReadLog(c.at.Complete(), c.offset, c.buf)
	if r.AtEnd || r.GapEnd != 0 {
		c.narrow()
	} else if len(r.Frame.Changes) > c.shard.BlockBytes()/2 {
		c.widen()
	}
	if c.gapEnd = r.GapEnd; r.GapEnd != 0 {
		if c.askStores(r.GapEnd) {
			return Batch{}, false
		}
	} else if ceiling, held := c.confirmedShortOf(endOf(r.Frame)); held {
		// The same frame is read again, when the stores have come further.
		return c.take(r.Frame.Changes, change.Position{TS: ceiling}), false
	} else {
		c.offset = r.Next
		c.leaveSpools()
		if !r.AtEnd || r.Frame.Through > c.at.Complete() {
			return c.takeFrame(r.Frame), true
		}
		if r.Frame.Through < c.at.Complete() {
			c.offset = 0 // Seek past whatever is sealed next, and not through it.
		}
	}
	return c.readPending()
}

// askStores starts a slice of a gap, if the stores can fill any of it. A scan beyond the keys' checkpoint would only hold memory and wait.
func (c *cursor) askStores(gapEnd timestamp.TS) (asked bool) {
	until := min(gapEnd, c.req.Until, c.source.Oldest(c.req.Keys).Resolved)
	if asked = until > c.at.Complete(); asked {
		c.startSlice(until)
	}
	return asked
}

func endOf(f log.Frame) timestamp.TS {
	if f.Through == 0 && len(f.Changes) > 0 {
		return f.Changes.First().TS() // It is all of one transaction.
	}
	return f.Through
}

// confirmedShortOf reports whether the cursor must stop short of end, and where.
func (c *cursor) confirmedShortOf(end timestamp.TS) (ceiling timestamp.TS, held bool) {
	if !c.req.Confirmed {
		return 0, false
	}
	ceiling = c.shard.Confirmed(c.resolved)
	return ceiling, ceiling < end
}

// widen borrows a wide buffer, if one is idle.
func (c *cursor) widen() {
	if c.own != nil {
		return
	}
	select {
	case wide := <-c.source.wide:
		if wide == nil {
			wide = make([]byte, 0, wideBlocks*cap(c.buf))
		}
		c.own, c.buf = c.buf, wide
	default:
	}
}

func (c *cursor) narrow() {
	if c.own != nil {
		c.source.wide <- c.buf
		c.buf, c.own = c.own, nil
	}
}

// readPending goes past the end of the log.
func (c *cursor) readPending() (batch Batch, more bool) {
	view := c.shard.Pending()
	after, until := c.at.Complete(), min(c.ahead, c.req.Until)
	var err error
	switch {
	case after < view.Sealed:
		return Batch{}, c.gapEnd == 0 // The join may have sealed a gap that the stores cannot fill yet.
	case c.limited && after < until && after >= view.Lost:
		picker := pending.NewPicker(c.at, until, c.shard.BlockBytes(), c.wants)
		if err = view.Pick(picker, 0); err == nil {
			c.offset = 0
			return c.take(picker.Result()), true
		}
	case c.early != nil && !c.at.Inside():
		batch.Changes, more, err = c.early.read(c, view)
	}
	if err != nil && !c.shard.Discard(err) {
		c.err = err
	}
	return batch, more || err != nil
}

func (c *cursor) wants(r change.Record) bool {
	return !c.filtered || c.req.Keys.Contains(r.Key()) && c.req.Partition.Contains(r.Key())
}

// isNew reports whether a change is neither delivered nor summed.
func (c *cursor) isNew(r change.Record) bool { return c.at.Before(r) && r.TS() > c.summed }

// takeFrame is take for the log, whose frames can mostly be passed on unopened.
func (c *cursor) takeFrame(f log.Frame) Batch {
	through := change.Position{TS: f.Through}
	if f.Through == 0 {
		through = f.Changes.Last().Position()
	}
	if c.filtered || c.early != nil || len(f.Changes) == 0 || through.TS > c.req.Until || !c.isNew(f.Changes.First()) {
		return c.take(f.Changes, through)
	}
	c.sum = c.sum.Plus(f.Sum)
	return c.moveTo(through, f.Changes)
}

// take turns sorted changes into a batch. They must hold all that the request
// wants between the cursor's position and through. They may lie in c.buf.
func (c *cursor) take(changes change.Block, through change.Position) Batch {
	if through.Compare(c.at) <= 0 {
		return Batch{}
	}
	if through.TS > c.req.Until {
		through = change.Position{TS: c.req.Until}
	}
	out := change.Block(c.buf[:0])
	for len(changes) > 0 {
		var r change.Record
		if r, changes = changes.Cut(); r.TS() > through.TS || !c.at.Before(r) || !c.wants(r) {
			continue
		}
		if r.TS() > c.summed {
			c.sum.Add(r)
		}
		c.sieve.wantedBytes += r.Size()
		if c.early == nil || !c.early.delivered(r) {
			out = out.AppendRecord(r)
		}
	}
	return c.moveTo(through, out)
}

func (c *cursor) moveTo(through change.Position, changes change.Block) Batch {
	if c.req.Slots != nil {
		changes = c.req.Slots.keep(c.buf[:0], changes)
	}
	batch := Batch{Changes: changes}
	if c.at = through; !through.Inside() {
		batch.Checkpoint, batch.Sum = through.TS, c.sum
		c.checkpoint, c.sum = through.TS, change.Sum{}
		if c.early != nil {
			c.early.passed(through.TS)
		}
	}
	return batch
}

// blocked reports whether a ByKey cursor can deliver nothing, whatever arrives, until the stores fill a gap.
func (c *cursor) blocked() bool {
	view := c.shard.Pending()
	return c.replay.slice != nil || c.early.missedSome(c, view) || c.gapEnd != 0 && c.at.Complete() < view.Sealed
}

func (c *cursor) HeldBy() *Blocker {
	st := c.source.Oldest(c.req.Keys)
	// A subscription begins at the end of a gap, resolved that far or not.
	if st.Resolved > max(c.checkpoint, c.gapEnd) {
		return nil
	}
	return BlockerOf(st)
}

func (c *cursor) Close() {
	if c.closed {
		return
	}
	c.closed, c.err = true, io.ErrClosedPipe
	c.replay.endSlice()
	if c.leaveRouter(); c.sieved {
		c.source.router.countTwin(c.sieve.key, -1)
	}
	c.leaveSpools()
	c.narrow()
	if c.poll != nil {
		c.poll.Stop()
	}
	if c.early != nil {
		c.early.release()
		c.source.countByKey(-1)
	}
	c.member.Leave()
}
