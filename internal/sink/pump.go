package sink

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

const (
	// relaxedInterval is the least time between commits that nobody waits for:
	// those with no changes, and those of a sink more than backlogAge behind.
	relaxedInterval = time.Second
	backlogAge      = 3 * time.Second

	// A batch that comes within promptBatch was waiting, and more may be. A commit is then put off by drainPause at a time, and
	// at most until drainLimit after the last. With a short interval, a sink would otherwise spend its time in commits and fall behind.
	promptBatch = 100 * time.Microsecond
	drainPause  = time.Millisecond
	drainLimit  = 100 * time.Millisecond

	// siblingInterval is the least time between two looks at the other partitions' files.
	siblingInterval = 2 * time.Second
)

// A stretch is what one call of pump reads: rows if it has Snapshot, and otherwise changes.
type stretch struct {
	client.Options
	early earlyChanges
	meter *loadMeter
	// enough, if not nil, says of a progress that the pump is to commit it and stop.
	enough func(Progress) bool
}

// pump moves a stretch from the feed to w. It commits when the cutter says so.
func (r *runner) pump(ctx context.Context, w Writer, p Progress, s stretch) (Progress, error) {
	early := s.early
	feed, err := r.source.read(ctx, s.Options)
	if err != nil {
		return p, Fatal(err)
	}
	defer feed.Close()
	cut := &cutter{next: p, loads: s.Snapshot, stored: p.Checkpoint, keyOrder: r.needs.KeyOrder, interval: r.cfg.Interval, last: time.Now()}
	if pacer, ok := w.(Pacer); ok {
		cut.interval = pacer.Interval(cut.interval)
	}
	if s.Rolling {
		cut.place = new(p.loadPlace())
	}
	open := &openCommit{limit: r.commits, needs: &r.needs}
	var changes []client.Change
	reported, looked := time.Now(), time.Now()
	for {
		r.reporter.noteWait(awaitsFeed)
		asked := time.Now()
		b, err := nextBefore(ctx, feed, cut.due(asked))
		cut.draining = len(b.Changes) > 0 && time.Since(asked) < promptBatch
		ended := errors.Is(err, io.EOF)
		if err != nil && !ended {
			return p, Fatal(err)
		}
		if err := r.interruption(); err != nil {
			return p, err
		}
		r.reporter.noteWait(awaitsWrite)
		if s.Snapshot {
			b.Changes = nil
		}
		if s.Rolling && b.Progress != nil {
			s.meter.note(*b.Progress)
		}
		changes = slices.AppendSeq(changes[:0], b.All())
		if err := r.reloads.admit(ctx, p, b, changes); err != nil {
			return p, err
		}
		cut.wrote(b, changes)
		endsLoad := len(cut.next.Loads) < len(p.Loads)
		// Enough is asked only at a progress, since that follows the last of a run of checkpoints.
		ended = ended || endsLoad || s.enough != nil && b.Progress != nil && s.enough(cut.next)
		early.brought(changes)
		if err := r.spelling.admit(ctx, changes); err != nil {
			return p, err
		}
		for i := 0; i < len(changes) && (r.needs.KeepsRefused || r.needs.Tables.Withholds() || len(r.active) > 0); i++ {
			if c := &changes[i]; !c.Delete {
				if err := r.checkVanished(r.rulesFor(*c), c.Key, c.Value); err != nil {
					return p, err
				}
			}
		}
		leftovers, err := r.leftovers.find(ctx, w, p, changes)
		if err != nil {
			return p, err
		}
		reloaded, err := r.precede(ctx, w, changes, leftovers)
		if err != nil {
			return p, err
		}
		changes = slices.Insert(r.withhold(changes, w, r.deadLetters.letters, leftovers), 0, reloaded...)
		if s.Snapshot && p.loadsOnlySome() { // Tables may share a prefix.
			changes = slices.DeleteFunc(changes, func(c client.Change) bool {
				return !slices.Contains(p.Loads[0].Tables, r.needs.Tables.Lookup(c.Key).Name)
			})
		}
		if s.Snapshot && len(p.Loads[0].Swept) > 0 {
			changes = r.withoutSwept(w, p.Loads[0], changes)
		}
		if s.Rolling && cut.place.Repeats {
			if changes, err = r.leftovers.withoutRepeats(ctx, w, changes); err != nil {
				return p, err
			}
		}
		cut.next.noteRecords(r.needs.Tables, changes)
		if err := open.write(ctx, w, r.deadLetters.letters.sift(changes, p.Resending(), w)); err != nil {
			return p, err
		}
		if due := cut.due(time.Now()); !due.IsZero() && (ended || open.isFull() || !time.Now().Before(due)) {
			// The end of a load fixes its table's columns, which another partition may have corrected.
			if endsLoad || time.Since(looked) >= siblingInterval {
				if err := w.CheckSiblings(ctx); err != nil {
					return p, err
				}
				looked = time.Now()
			}
			if err := r.early.checkPassed(ctx, w, early, cut.stored, cut.next.Checkpoint); err != nil {
				return p, err
			}
			if cut.next, err = open.commit(ctx, w, cut.next, r.commit); err != nil {
				return p, err
			}
			if endsLoad { // Of two partitions that end their loads together, at least one then sees the other.
				if err := w.CheckSiblings(ctx); err != nil {
					return p, err
				}
			}
			r.pause = 0
			r.metrics.changes.Add(float64(cut.changes))
			r.reporter.noteCommitted(cut.changes)
			if cut.committed(time.Now()); !ended {
				r.giveWay(ctx)
			}
		}
		reported = r.source.logProgress(b, reported)
		if ended {
			return cut.next, nil
		}
	}
}

// interruption returns the reason to end this connection, if there is one.
func (r *runner) interruption() error {
	switch {
	case r.reporter.isSuperseded():
		return errSuperseded
	case r.attendant.paused.Load():
		return errPaused
	case r.reloads.isDue.Load():
		return errOrdered
	}
	return nil
}

// nextBefore returns an empty batch if none comes by the deadline, unless that is zero.
func nextBefore(ctx context.Context, feed reader, deadline time.Time) (client.Batch, error) {
	if deadline.IsZero() {
		return feed.Next(ctx)
	}
	errDue := errors.New("a commit is due")
	ctx, cancel := context.WithDeadlineCause(ctx, deadline, errDue)
	defer cancel()
	b, err := feed.Next(ctx)
	if errors.Is(err, errDue) {
		return client.Batch{}, nil
	}
	return b, err
}

// A cutter decides where and when to commit. It does no I/O.
type cutter struct {
	keyOrder bool
	interval time.Duration
	loads    bool       // Whether it is given rows.
	place    *LoadPlace // That of a rolling snapshot.

	next    Progress         // What a commit would store.
	atCut   bool             // Whether next is new, and describes all that was written.
	changes int              // Written since the last commit.
	last    time.Time        // Of that commit, or of the connection.
	stored  client.Timestamp // The checkpoint in the destination.

	draining bool // Whether the last batch was already waiting.
}

func (c *cutter) wrote(b client.Batch, changes []client.Change) {
	c.changes += len(changes)
	switch {
	case c.loads:
		c.wroteRows(b, changes)
	case b.Checkpoint != nil:
		c.atCut, c.next.Checkpoint, c.next.History = true, b.Checkpoint.TS, b.Checkpoint.History
	case len(changes) > 0 && !c.keyOrder:
		// These lie above the checkpoint, and would be written again after a
		// restart. A destination that asks for key order does not mind that.
		c.atCut = false
	}
}

func (c *cutter) wroteRows(b client.Batch, rows []client.Change) {
	switch p := &c.next; {
	case b.Checkpoint != nil && !b.Checkpoint.Partial:
		c.noteHistory(b.Checkpoint.TS, b.Checkpoint.History)
		c.atCut, p.Loading, p.Loads, p.LoadPlace, p.LoadedThrough = true, len(p.Loads) > 1, p.Loads[1:], nil, nil
	case c.place != nil:
		if c.place.pass(b, rows); len(rows) > 0 || b.Checkpoint != nil || b.Progress != nil && p.LoadBegun() {
			c.atCut, p.LoadPlace = true, new(*c.place)
			p.noteLoadedThrough()
			c.noteHistory(c.place.From, c.place.History)
		}
	case len(rows) > 0:
		c.atCut, p.LoadedThrough = true, slices.Clone(rows[len(rows)-1].Key)
		c.noteHistory(p.Checkpoint, b.History)
	}
}

// noteHistory takes a load's history if it is the checkpoint's. It passes over that of only some tables, which says nothing of the others' keys.
func (c *cutter) noteHistory(ts client.Timestamp, history string) {
	if ts == c.next.Checkpoint && !c.next.loadsOnlySome() {
		c.next.History = history
	}
}

// due returns when to commit, or the zero time if that must wait for a checkpoint.
func (c *cutter) due(now time.Time) time.Time {
	switch {
	case !c.atCut:
		return time.Time{}
	case c.interval > relaxedInterval && c.next.Checkpoint.Sub(c.stored) > c.interval:
		// Counting from the connection alone, an hourly sink would be two hours
		// behind after a restart, and never commit if it were restarted every hour.
		return c.last.Add(relaxedInterval)
	case c.changes == 0 || now.Sub(c.next.Checkpoint.Time()) > backlogAge:
		return c.last.Add(max(c.interval, relaxedInterval))
	case c.draining:
		return c.last.Add(max(c.interval, min(now.Sub(c.last)+drainPause, drainLimit)))
	}
	return c.last.Add(c.interval)
}

func (c *cutter) committed(now time.Time) {
	c.atCut, c.changes, c.last = false, 0, now
	c.stored = c.next.Checkpoint
}

// An openCommit measures what has been written since the last commit, and tells its limit how that has fared.
type openCommit struct {
	limit *sizeLimit
	needs *Needs

	opened  time.Time
	bytes   int
	took    time.Duration // In the destination. Waiting for the feed does not count.
	filling client.Change // The change that made it full.
}

// isFull reports whether the commit should be made at the next checkpoint. No transaction is ever split for it.
func (c *openCommit) isFull() bool {
	allowed := c.limit.allowed()
	return allowed != 0 && c.bytes >= allowed
}

func (c *openCommit) write(ctx context.Context, w Writer, changes []client.Change) error {
	if len(changes) == 0 {
		return nil
	}
	if c.bytes == 0 {
		c.opened = time.Now()
	}
	allowed := c.limit.allowed()
	for i := range changes {
		before := c.bytes
		if c.bytes += sizeOf(changes[i]); before < allowed && c.bytes >= allowed {
			c.filling = changes[i]
		}
	}
	began := time.Now()
	return c.note(began, w.Write(ctx, changes))
}

func (c *openCommit) commit(ctx context.Context, w Writer, p Progress, commit commitFunc) (Progress, error) {
	began := time.Now()
	p, err := commit(ctx, w, p)
	if err = c.note(began, err); err == nil {
		c.limit.succeeded(c.bytes, c.took)
		*c = openCommit{limit: c.limit, needs: c.needs}
	}
	return p, err
}

// note takes the result of a call to the destination. If that broke a limit, the next connection makes smaller commits.
func (c *openCommit) note(began time.Time, err error) error {
	c.took += time.Since(began)
	if err == nil || isFatal(err) || c.bytes == 0 {
		return err
	}
	// A smaller commit would not help if most of the time went by in waiting for the feed.
	if timeout := c.needs.CommitTimeout; timeout != 0 && time.Since(c.opened) >= timeout && c.took >= timeout/2 {
		err = TooSlow(c.needs.CommitTimeoutSetting, err)
	}
	over, ok := errors.AsType[*LimitError](err)
	if !ok {
		return err
	}
	allowed := c.limit.allowed()
	c.limit.failed(c.bytes, c.took, over)
	if c.limit.allowed() != allowed {
		return err
	}
	// It has twice what was allowed, so the feed had no checkpoint at which to stop sooner.
	err = fmt.Errorf("the transaction of key %q at %s must be committed whole, and %w", c.filling.Key, c.filling.TS, err)
	if over.Slow {
		return err
	}
	return Fatal(err)
}
