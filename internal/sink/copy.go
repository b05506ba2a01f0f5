package sink

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

const (
	// relaxedInterval is the least time between commits that nobody waits for:
	// those with no changes, and those of a sink more than backlogAge behind.
	relaxedInterval = time.Second
	backlogAge      = 3 * time.Second

	loadReportInterval = 5 * time.Second
	// waitReportInterval is the longer, because a healthy snapshot has heartbeats too.
	waitReportInterval = 2 * loadReportInterval
)

// copy lasts as long as one connection to the destination.
func (r *runner) copy(ctx context.Context) error {
	w, p, err := r.destination.Open(ctx, Session{Name: r.cfg.Name, Partition: r.cfg.Keys.Partition, Returning: r.claimed, Admit: r.admit, Refuse: r.refuse})
	if err != nil {
		return err
	}
	defer w.Close()
	if p.Version == 0 {
		if p, err = r.firstProgress(ctx); err != nil {
			return Fatal(err)
		}
	} else if !r.claimed {
		r.warnOfIgnoredBounds(p)
	}
	if err := r.checkHistory(ctx, p); err != nil {
		return err
	}
	// The claim comes before any data, so that two copies that start together
	// cannot load two different snapshots.
	if p.Owner != r.owner {
		// A backfill that dies halfway leaves a column with neither definition.
		p.Owner, p.Columns = r.owner, p.Columns.Unchanged(r.columns)
		if err := w.Commit(ctx, p); err != nil {
			return err
		}
	}
	r.claimed = true
	r.noteStored(p)
	if p, err = r.adoptColumns(ctx, w, p); err != nil {
		return err
	}
	r.noteStored(p)
	if r.deadLetters != nil {
		if p, err = r.replay(ctx, w, p); err != nil {
			return err
		}
		if err := r.deadLetters.noteResumed(r.cfg.Consumer(), p); err != nil {
			return Fatal(fmt.Errorf("write to the dead-letter file: %w", err))
		}
	}
	r.cfg.Log.Info("copying", "sink", r.cfg.Consumer(), "from", p.Checkpoint, "snapshot", p.Loading)
	if r.cfg.Until != nil && *r.cfg.Until <= p.Checkpoint && !p.Loading {
		return nil
	}
	feed, err := r.read(ctx, r.options(p))
	if err != nil {
		return Fatal(err)
	}
	defer feed.Close()
	return r.pump(ctx, feed, w, &cutter{next: p, stored: p.Checkpoint, keyOrder: r.destination.Needs().KeyOrder, interval: r.cfg.Interval, last: time.Now()})
}

// warnOfIgnoredBounds speaks up when stored progress overrides what was asked for.
// That is no error, because the command line that began a sink must also resume it.
func (r *runner) warnOfIgnoredBounds(p Progress) {
	if from := r.cfg.From; from != nil && *from != p.Start {
		r.cfg.Log.Warn("--from has no effect: the destination began elsewhere, and resumes from its own checkpoint",
			"from", *from, "began", p.Start, "checkpoint", p.Checkpoint)
	}
	if until := r.cfg.Until; until != nil && *until < p.Checkpoint {
		r.cfg.Log.Warn("the destination is already past --until, and holds later changes too", "until", *until, "checkpoint", p.Checkpoint)
	}
}

// checkHistory fails if the cluster does not hold what the destination was given.
// It comes before all else, or the sink would acknowledge and close periods on
// the strength of another history, or find that it had reached Until.
func (r *runner) checkHistory(ctx context.Context, p Progress) error {
	if p.History == "" {
		return nil
	}
	trial, err := r.read(ctx, client.Options{From: &p.Checkpoint, History: p.History, Until: &p.Checkpoint, Keys: r.cfg.Keys})
	if _, behind := errors.AsType[*client.ResumeTooOldError](err); behind {
		return nil // The feed will say so, if anything is still to be read.
	}
	if err != nil {
		return Fatal(err)
	}
	trial.Close()
	return nil
}

// adoptColumns stores this copy's columns as the sink's, once the rows that are
// already in the destination have them.
func (r *runner) adoptColumns(ctx context.Context, w Writer, p Progress) (Progress, error) {
	changed := !maps.Equal(p.Columns, r.columns)
	if b, ok := w.(Backfiller); ok {
		if changed {
			r.cfg.Log.Info("filling in new columns from the values that the destination holds", "columns", len(r.columns)-len(p.Columns))
			r.reporter.setState(client.SinkLoading)
		}
		if err := b.Backfill(ctx, p.Columns); err != nil {
			return p, err
		}
	}
	if !changed {
		return p, nil
	}
	p.Columns = r.columns
	return p, w.Commit(ctx, p)
}

func (r *runner) options(p Progress) client.Options {
	needs := r.destination.Needs()
	o := client.Options{
		From: new(p.Checkpoint), History: p.History, Until: r.cfg.Until, Keys: r.cfg.Keys, Before: needs.Before,
		Snapshot: p.Loading, SnapshotAfter: p.LoadedThrough, Consumer: r.cfg.Consumer(),
	}
	if needs.KeyOrder {
		o.Order = client.KeyOrder
	}
	return o
}

// firstProgress chooses where to begin, and makes sure that the feed will
// serve it: a starting point that is stored stays for good.
func (r *runner) firstProgress(ctx context.Context) (Progress, error) {
	start, err := r.feed.Now(ctx)
	switch {
	case err != nil:
		return Progress{}, err
	case r.cfg.From != nil:
		start = *r.cfg.From
	case r.cfg.Until != nil:
		start = min(start, *r.cfg.Until)
	}
	if err := r.ack(ctx, start); err != nil {
		return Progress{}, err
	}
	p := Progress{Version: ProgressVersion, Settings: r.settings, Columns: r.columns, Start: start, Checkpoint: start}
	trial, err := r.read(ctx, r.options(p))
	if err != nil {
		return Progress{}, err
	}
	trial.Close()
	p.History, p.Loading = trial.History(), r.cfg.Snapshot
	return p, nil
}

// pump moves batches from the feed to w, and commits when the cutter says so.
func (r *runner) pump(ctx context.Context, feed reader, w Writer, cut *cutter) error {
	var changes []client.Change
	reported := time.Now()
	for {
		b, err := nextBefore(ctx, feed, cut.due(time.Now()))
		ended := errors.Is(err, io.EOF)
		if err != nil && !ended {
			return Fatal(err)
		}
		if changes = slices.AppendSeq(changes[:0], b.All()); len(changes) > 0 {
			if err := w.Write(ctx, changes); err != nil {
				return err
			}
		}
		cut.wrote(b, changes)
		if due := cut.due(time.Now()); !due.IsZero() && (ended || !time.Now().Before(due)) {
			if err := w.Commit(ctx, cut.next); err != nil {
				return err
			}
			r.pause = 0
			r.noteStored(cut.next)
			r.metrics.changes.Add(float64(cut.changes))
			cut.committed(time.Now())
		}
		if b.Progress != nil && time.Since(reported) >= loadReportInterval {
			r.cfg.Log.Info("loading the snapshot", "ranges", fmt.Sprintf("%d of %d", b.Progress.RangesDone, b.Progress.Ranges))
			reported = time.Now()
		}
		if b.Checkpoint != nil {
			reported = time.Now()
		} else if b.Heartbeat != nil && time.Since(reported) >= waitReportInterval {
			r.cfg.Log.Warn("waiting for the feed", "held_by", b.Heartbeat.String())
			reported = time.Now()
		}
		if ended {
			return nil
		}
	}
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

func (r *runner) noteStored(p Progress) {
	r.stored.Store(&p)
	if p.Loading {
		r.reporter.setState(client.SinkLoading)
		return
	}
	r.reporter.setState(client.SinkRunning)
	r.metrics.checkpoint.Set(float64(p.Checkpoint.Time().UnixMilli()) / 1000)
}

// A cutter decides where and when to commit. It does no I/O.
type cutter struct {
	keyOrder bool
	interval time.Duration

	next    Progress         // What a commit would store.
	atCut   bool             // Whether next is new, and describes all that was written.
	urgent  bool             // Whether the snapshot has just ended.
	changes int              // Written since the last commit.
	last    time.Time        // Of that commit, or of the connection.
	stored  client.Timestamp // The checkpoint in the destination.
}

func (c *cutter) wrote(b client.Batch, changes []client.Change) {
	c.changes += len(changes)
	switch {
	case b.Checkpoint != nil:
		c.atCut, c.urgent = true, c.next.Loading
		c.next.Checkpoint, c.next.History = b.Checkpoint.TS, b.Checkpoint.History
		c.next.Loading, c.next.LoadedThrough = false, nil
	case len(changes) == 0:
	case c.next.Loading:
		c.atCut, c.next.LoadedThrough = true, slices.Clone(changes[len(changes)-1].Key)
		c.next.History = b.History
	case !c.keyOrder:
		// These lie above the checkpoint, and would be written again after a
		// restart. A destination that asks for key order does not mind that.
		c.atCut = false
	}
}

// due returns when to commit, or the zero time if that must wait for a checkpoint.
func (c *cutter) due(now time.Time) time.Time {
	switch {
	case !c.atCut:
		return time.Time{}
	case c.urgent:
		return c.last
	case c.interval > relaxedInterval && c.next.Checkpoint.Sub(c.stored) > c.interval:
		// Counting from the connection alone, an hourly sink would be two hours
		// behind after a restart, and never commit if it were restarted every hour.
		return c.last.Add(relaxedInterval)
	case c.changes == 0 || now.Sub(c.next.Checkpoint.Time()) > backlogAge:
		return c.last.Add(max(c.interval, relaxedInterval))
	}
	return c.last.Add(c.interval)
}

func (c *cutter) committed(now time.Time) {
	c.atCut, c.urgent, c.changes, c.last = false, false, 0, now
	c.stored = c.next.Checkpoint
}
