package serve

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
)

const (
	// A feed that has postponed more than maxPostponedBytes reads no further until it has fewer.
	maxPostponedBytes = 1 << 20
	// After dropHeartbeats of that, it drops them. That outlasts an election, since it costs the reader a reconnect.
	dropHeartbeats = 5
	// postponedKeyBytes is about what a map entry takes beside its key.
	postponedKeyBytes = 64
)

var errImpatient = errors.New("the lookup has waited long enough")

// postponed are the changes of a feed in key order whose ranges have not given their previous
// values. The feed goes on with other keys. Later changes of the same keys wait too, and so
// do checkpoints.
//
// If they become too many, the feed drops them and all later changes of their ranges, and sends no more
// checkpoints. It could not tell later which changes it had sent, so it ends when one of those ranges answers.
type postponed struct {
	changes    change.Block
	keys       map[string]struct{}
	checkpoint *client.Checkpoint // Those that wait, as one.
	release    func()             // Ends the charge for bytes.

	// dropped has one change, without its value, of each range that is not in going. Those spans take about goingBytes.
	dropped    change.Block
	going      span.Set
	goingBytes int
}

// complete reports whether every change that the feed has read has been sent.
func (p *postponed) complete() bool { return len(p.changes) == 0 && len(p.dropped) == 0 }

// withoutDropped returns the changes of the keys that go on.
func (p *postponed) withoutDropped(changes change.Block) (kept change.Block) {
	if len(p.dropped) == 0 {
		return changes
	}
	for r := range changes.Records() {
		if p.going.Contains(r.Key()) {
			kept = kept.AppendRecord(r)
		}
	}
	return kept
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

func (p *postponed) bytes() int {
	return 2*len(p.changes) + postponedKeyBytes*len(p.keys) + len(p.dropped) + p.goingBytes
}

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
	if err := f.sendAnswered(ctx, p.withoutDropped(b.Changes), patience); err != nil {
		return err
	}
	for began := time.Now(); p.bytes() > maxPostponedBytes; {
		step := f.pauseAndRetry
		if len(p.changes) > 0 && time.Since(began) >= dropHeartbeats*f.cfg.Heartbeat {
			step = f.dropPostponed
		}
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// dropPostponed gives up the range of every postponed change.
func (f *feed) dropPostponed(ctx context.Context) error {
	p := &f.postponed
	for r := range p.changes.Records() {
		if !p.going.Contains(r.Key()) {
			continue
		}
		keys := span.Key(bytes.Clone(r.Key()))
		ranges, err := f.cfg.Control.Ranges(ctx, keys)
		if err != nil {
			return err
		}
		for _, state := range ranges {
			if sp := state.GetRange().Span(); sp.Covers(keys) {
				keys = sp
			}
		}
		p.dropped = p.dropped.Append(change.Change{TS: r.TS(), Key: r.Key()})
		p.going, p.goingBytes = p.going.Without(keys), p.goingBytes+postponedKeyBytes+len(keys.Start)+len(keys.End)
	}
	p.changes, p.keys = nil, nil
	p.uncharge()
	p.release = f.hold(p.bytes())
	return nil
}

// checkDropped returns cursor.ErrReopen once a range whose changes were dropped answers.
func (f *feed) checkDropped(ctx context.Context) error {
	for records := slices.Collect(f.postponed.dropped.Records()); len(records) > 0; {
		values, missing, err := f.previousWithin(ctx, records, time.Now())
		if err != nil {
			return err
		}
		if len(missing) < len(values) {
			return cursor.ErrReopen
		}
		records = records[len(values):]
	}
	return nil
}

// retryPostponed asks once more for each change.
func (f *feed) retryPostponed(ctx context.Context) error {
	p := &f.postponed
	changes := p.changes
	if err := f.checkDropped(ctx); err != nil || len(changes) == 0 {
		return err
	}
	p.changes, p.keys = nil, nil
	return f.sendAnswered(ctx, changes, 0)
}

func (f *feed) pauseAndRetry(ctx context.Context) error {
	if !sleep.For(ctx, f.cfg.Heartbeat/pulsesPerHeartbeat) {
		return ctx.Err()
	}
	return f.retryPostponed(ctx)
}

// awaitPostponed returns nil once every change has been sent.
func (f *feed) awaitPostponed(ctx context.Context) error {
	for !f.postponed.complete() {
		if err := f.pauseAndRetry(ctx); err != nil {
			return err
		}
	}
	return nil
}

// previousWithin is previous, but waits for no range after the deadline. It returns the indexes of the values that are not known.
func (f *feed) previousWithin(ctx context.Context, changes []change.Record, deadline time.Time) (values [][]byte, missing []int, _ error) {
	if f.cfg.WithoutQuorum != nil { // A store that has fallen silent would otherwise hold up the other keys at each try.
		ctx = backfill.WithUnled(ctx, func(key []byte) bool { return f.cfg.WithoutQuorum(span.Only(span.Key(key))) != nil })
	}
	values, err := f.previous(ctx, changes, func(wait func() error) error {
		if !time.Now().Before(deadline) {
			return errImpatient
		}
		return wait()
	})
	if partial, ok := errors.AsType[*backfill.UnansweredError](err); ok && errors.Is(err, errImpatient) {
		return partial.Values, partial.Missing, nil
	}
	return values, nil, err
}

// sendAnswered sends the changes whose ranges answer within patience, and postpones the others.
func (f *feed) sendAnswered(ctx context.Context, changes change.Block, patience time.Duration) error {
	p := &f.postponed
	p.uncharge()
	defer func() { p.release = f.hold(p.bytes()) }()
	deadline := time.Now().Add(patience)
	for records := slices.Collect(changes.Records()); len(records) > 0 || p.complete() && p.checkpoint != nil; {
		var part client.Batch
		if len(records) > 0 {
			release := f.hold(len(changes) + p.bytes())
			values, missing, err := f.previousWithin(ctx, records, deadline)
			release()
			if err != nil {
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
			f.noteLookup(part.Changes, part.Before)
		}
		if len(records) == 0 && p.complete() {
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
