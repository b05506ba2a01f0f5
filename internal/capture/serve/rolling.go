package serve

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A rolling snapshot sends the rows as of one timestamp, and all changes after it, without needing that timestamp to
// stay above the horizon. It sweeps the stores for a turn, lets the changes catch up with the present, and sweeps on.
//
// A sweep reads at the feed's checkpoint, and leaves out the keys that have changed since the snapshot's timestamp.
// The row of such a key is the value that its first change replaced, and is sent just before that change.
// So each row comes once, by whichever gets to its key first. See journal/rolling-snapshots.md.
type rolling struct {
	*feed
	at       resumePoint
	meter    *milestones
	measured client.Progress
	// overdue says that the turn is to end after one swath.
	overdue bool

	// Changes gather in the queue, and then wait in a parcel until the rows that they replaced have been looked up.
	parcels     []*parcel
	queue       []client.Batch
	queuedBytes int
	queuedAt    time.Time
	// repeatsThrough is the change that came with the reader's last row before it resumed, if that change is to be repeated.
	// Checkpoints below it are withheld, since the reader holds rows of later changes.
	repeatsThrough change.Record
	withheld       change.Sum
}

// sendRolling returns once every row has been sent. If the checkpoint has moved, it leaves the first whole one to the ordinary feed.
func (f *feed) sendRolling(ctx context.Context) error {
	at, err := f.req.resumePoint()
	if err != nil {
		return err
	}
	if view, _ := f.cfg.Control.View(); f.req.snapshotResume == "" {
		at.recovered = view.Lineage.Recovered()
	}
	if err := f.lookBack(ctx, f.evidenceFromStores); err != nil {
		return err
	}
	s := &rolling{feed: f, at: at, meter: f.newMilestones()}
	if err := s.findRepeats(ctx); err != nil {
		return err
	}
	// A reader that never stays for a whole turn would otherwise keep its checkpoint for ever.
	s.overdue = f.req.From == at.until && s.present().Sub(at.until) > f.cfg.ScanTurn/5
	for turns := f.newTurns(); !s.at.left.Empty(); s.overdue = false {
		if err := s.catchUp(ctx); err != nil {
			return err
		}
		if _, err := turns.take(ctx, func(turn context.Context, send func(func() error) error) (bool, error) {
			return s.sweep(ctx, turn, send)
		}); err != nil {
			return err
		}
		if present := s.present(); present > s.at.until && !s.at.left.Empty() {
			s.at.until = present
			if err := s.announce(ctx); err != nil {
				return err
			}
		}
	}
	s.measured.RangesDone, s.measured.Fraction = s.measured.Ranges, 1
	if err := s.announce(ctx); err != nil || s.at.ts < s.at.until && s.at.until < f.req.Until {
		return err
	}
	return f.send(ctx, client.Batch{Checkpoint: &client.Checkpoint{TS: s.at.until, History: f.withPermit(f.history())}})
}

// present returns how far the changes can catch up. The checkpoint at Until ends the feed, so that must follow every row.
// So must the last one of a demoted cluster.
func (s *rolling) present() timestamp.TS {
	view, _ := s.cfg.Control.View()
	return min(s.Server.checkpoint(s.req.Keys), max(s.req.Until, 1)-1, view.Lineage.Final()-1)
}

// announce tells the reader its position, before anything that the position promises is sent.
func (s *rolling) announce(ctx context.Context) error {
	p := s.measured
	p.Resume, p.Rows = s.at.encode(&s.req), s.at.rows
	return s.send(ctx, client.Batch{Progress: &p, History: s.partialHistory(s.withPermit(s.history()))})
}

var errOverdue = errors.New("the changes must catch up")

// sweep is the snapshot's rowReader.
func (s *rolling) sweep(ctx, turn context.Context, send func(func() error) error) (advanced bool, _ error) {
	err := s.cfg.History.Sweep(turn, backfill.Keys{Set: s.at.left, Partition: s.req.Partition}, s.at.ts, s.at.until, func(swath backfill.Swath) error {
		advanced = true
		if err := send(func() error { return s.sendSwath(ctx, swath) }); err != nil || !s.overdue {
			return err
		}
		return errOverdue
	})
	if errors.Is(err, errOverdue) {
		return true, nil
	}
	return advanced, err
}

func (s *rolling) sendSwath(ctx context.Context, swath backfill.Swath) error {
	blocks := slices.DeleteFunc(swath.Rows, func(rows change.Block) bool { return len(rows) == 0 })
	due := s.meter.due(ctx)
	if due {
		s.measured = s.meter.inAnyOrder(s.at.left, s.at.bytes)
	}
	if s.at.next, _ = span.Union(swath.Spans...); due || len(blocks) > 0 {
		if err := s.announce(ctx); err != nil {
			return err
		}
	}
	for _, rows := range blocks {
		if err := s.sendRows(ctx, rows); err != nil {
			return err
		}
	}
	s.at.left, s.at.next = swath.Left, noKeys
	return nil
}

func (s *rolling) sendRows(ctx context.Context, rows change.Block) error {
	if len(rows) == 0 {
		return nil
	}
	for range rows.Records() {
		s.at.rows++
	}
	s.at.bytes += uint64(len(rows))
	return s.sendNow(ctx, client.Batch{Rows: rows})
}

// findRepeats is for a reader that resumes amid changes. Its last row came with a change that is still to be repeated, unless the key has changed by now.
// It asks the stores for that change, which the feed itself lacks if a sink has dropped the key's table.
func (s *rolling) findRepeats(ctx context.Context) error {
	last := s.req.snapshotAfter
	if len(last) == 0 || s.req.From == s.at.until {
		return nil
	}
	key, unchanged := backfill.Keys{Set: span.Only(span.Key(last))}, false
	err := s.cfg.History.Sweep(ctx, key, s.at.ts, s.req.From, func(swath backfill.Swath) error {
		unchanged = unchanged || len(slices.Concat(swath.Rows...)) > 0
		return nil
	})
	if err != nil || !unchanged {
		return err
	}
	err = s.cfg.History.Scan(ctx, key, s.req.From, s.at.until, func(versions change.Block) error {
		if s.repeatsThrough == nil && len(versions) > 0 {
			oldest, _ := versions.Cut()
			s.repeatsThrough, _ = change.Block(nil).Append(change.Change{TS: oldest.TS(), Key: last}).Cut()
		}
		return nil
	})
	if err != nil || s.repeatsThrough != nil {
		return err
	}
	return diverged("the change that came with the row snapshot_after is gone, if that was indeed the last row received")
}
