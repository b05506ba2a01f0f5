package serve

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// A feed that has postponed more than maxPostponedBytes reads no further until it has fewer.
	maxPostponedBytes = 1 << 20
	// postponedKeyBytes is about what a map entry takes beside its key.
	postponedKeyBytes = 64
)

var errImpatient = errors.New("the lookup has waited long enough")

// postponed are the changes of a feed in key order whose ranges have not given their previous
// values. The feed goes on with other keys. Later changes of the same keys wait too, and so
// do checkpoints.
type postponed struct {
	changes    change.Block
	keys       map[string]struct{}
	checkpoint *client.Checkpoint // Those that wait, as one.
	release    func()             // Ends the charge for changes and keys.
}

func (p *postponed) has(r change.Record) bool {
	_, has := p.keys[string(r.Key())]
	return has
}

func (p *postponed) add(r change.Record) {
	if p.keys == nil {
		p.keys = map[string]struct{}{}
	}
	p.changes, p.keys[string(r.Key())] = p.changes.AppendRecord(r), struct{}{}
}

func (p *postponed) bytes() int { return 2*len(p.changes) + postponedKeyBytes*len(p.keys) }

func (p *postponed) uncharge() {
	if p.release != nil {
		p.release()
		p.release = nil
	}
}

// sendOrPostpone is sendWithPrevious for key order.
func (f *feed) sendOrPostpone(ctx context.Context, b client.Batch) error {
	p := &f.postponed
	if c := b.Checkpoint; c != nil {
		if p.checkpoint != nil {
			c.Sum = c.Plus(p.checkpoint.Sum)
		}
		p.checkpoint = c
	}
	patience := f.cfg.Heartbeat / pulsesPerHeartbeat
	if len(p.changes) > 0 {
		patience = 0
	}
	if err := f.sendAnswered(ctx, b.Changes, patience); err != nil {
		return err
	}
	return f.awaitPostponed(ctx, maxPostponedBytes)
}

// retryPostponed asks once more for each change.
func (f *feed) retryPostponed(ctx context.Context) error {
	p := &f.postponed
	changes := p.changes
	if len(changes) == 0 {
		return nil
	}
	p.changes, p.keys = nil, nil
	return f.sendAnswered(ctx, changes, 0)
}

// awaitPostponed returns once no more than maxBytes are postponed.
func (f *feed) awaitPostponed(ctx context.Context, maxBytes int) error {
	for f.postponed.bytes() > maxBytes {
		if !sleep.For(ctx, f.cfg.Heartbeat/pulsesPerHeartbeat) {
			return ctx.Err()
		}
		if err := f.retryPostponed(ctx); err != nil {
			return err
		}
	}
	return nil
}

// sendAnswered sends the changes whose ranges answer within patience, and postpones the others.
func (f *feed) sendAnswered(ctx context.Context, changes change.Block, patience time.Duration) error {
	p := &f.postponed
	p.uncharge()
	defer func() { p.release = f.hold(p.bytes()) }()
	began := time.Now()
	idle := func(wait func() error) error {
		if time.Since(began) >= patience {
			return errImpatient
		}
		return wait()
	}
	for records := slices.Collect(changes.Records()); len(records) > 0 || len(p.changes) == 0 && p.checkpoint != nil; {
		var part client.Batch
		if len(records) > 0 {
			release := f.hold(len(changes) + p.bytes())
			values, err := f.previous(ctx, records, idle)
			release()
			var missing []int
			if partial, ok := errors.AsType[*backfill.UnansweredError](err); ok && errors.Is(err, errImpatient) {
				values, missing = partial.Values, partial.Missing
			} else if err != nil {
				return err
			}
			for i, value := range values {
				if _, lacking := slices.BinarySearch(missing, i); lacking || p.has(records[i]) {
					p.add(records[i])
					continue
				}
				part.Changes = part.Changes.AppendRecord(records[i])
				part.Before = part.Before.Append(change.Change{Value: value, Delete: value == nil})
			}
			records = records[len(values):]
			f.noteLookup(part.Before)
		}
		if len(records) == 0 && len(p.changes) == 0 {
			part.Checkpoint, p.checkpoint = p.checkpoint, nil
		}
		release := f.hold(p.bytes())
		err := f.send(ctx, part)
		release()
		if err != nil {
			return err
		}
	}
	return nil
}
