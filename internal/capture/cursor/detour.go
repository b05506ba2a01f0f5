package cursor

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// maxDetourSpans bounds what a detour's walk asks of the frontier at every poll.
const maxDetourSpans = 1024

// A detour is a ByKey cursor that goes around stuck ranges where the log has a gap. Only the
// stores can fill a gap, so a walk of all the keys would wait there for every range.
//
// Once its walk has waited long, a detour replaces it by one of the other keys, and withholds that
// one's checkpoints. It does so only if nothing above the walk's checkpoint has gone out, so no change
// comes twice. There is no way back, since it does not remember what it has delivered. It ends
// with ErrReopen when one of the ranges moves again.
type detour struct {
	source *Source
	req    Request
	walk   *cursor
	// checkpoint is the last that has gone out, and newest is the highest timestamp of a change that has.
	checkpoint, newest timestamp.TS

	// waited is how long the walk has been blocked with its keys resolved to no more than resolved.
	waited   time.Duration
	resolved timestamp.TS

	// stuckAt is 0 until the detour is taken. The walk then leaves out the keys that were resolved no further.
	stuckAt  timestamp.TS
	lookedAt time.Time
	err      error
}

func (d *detour) Next(ctx context.Context) (Batch, error) {
	for d.err == nil {
		if d.stuckAt != 0 && time.Since(d.lookedAt) >= d.source.cfg.ReplayPatience && d.rangeHasMoved() {
			d.err = ErrReopen
			break
		}
		began := time.Now()
		b, err := d.walk.Next(ctx)
		if d.stuckAt != 0 && errors.Is(err, io.EOF) {
			<-ctx.Done()
			return Batch{}, ctx.Err()
		}
		if tooOld, ok := errors.AsType[*timestamp.TooOldError](err); ok {
			return Batch{}, &timestamp.TooOldError{TS: d.checkpoint, Horizon: tooOld.Horizon}
		}
		if err != nil {
			if errors.Is(err, ctx.Err()) {
				d.noteWait(time.Since(began))
			}
			return Batch{}, err
		}
		d.waited = 0
		for r := range b.Changes.Records() {
			d.newest = max(d.newest, r.TS())
		}
		switch {
		case d.stuckAt == 0:
			d.checkpoint = d.walk.checkpoint
			return b, nil
		case len(b.Changes) > 0:
			return Batch{Changes: b.Changes}, nil
		case ctx.Err() != nil:
			return Batch{}, ctx.Err()
		}
	}
	return Batch{}, d.err
}

// noteWait takes the detour, or a wider one, once the walk has been blocked for long enough.
func (d *detour) noteWait(length time.Duration) {
	if !d.walk.blocked() {
		d.waited = 0
		return
	}
	if resolved := d.source.Oldest(d.walk.req.Keys).Resolved; resolved != d.resolved {
		d.waited, d.resolved = 0, resolved
		return
	}
	patience := scanPatience * d.source.cfg.ReplayPatience
	if d.waited += length; d.waited < patience {
		return
	}
	if s := d.walk.replay.slice; s != nil && !s.stalled.Load() {
		return // The scan is slow, or waits for its turn. A range that only a lock holds back will answer it.
	}
	d.waited = 0
	marks := d.source.cfg.Subscription.Marks()
	var stuckAt timestamp.TS
	for _, m := range marks {
		stuckAt = max(stuckAt, m.Resolved.Add(-patience/2))
	}
	rest := d.walk.req
	rest.From, rest.Keys = d.walk.checkpoint, resolvedAbove(rest.Keys, marks, stuckAt)
	switch {
	case stuckAt == 0 || stuckAt < d.resolved || rest.Keys.Empty() || len(rest.Keys.Spans()) > maxDetourSpans:
	case d.newest > rest.From:
		d.err = ErrReopen // The next cursor will have delivered nothing when it gets here.
	default:
		blocked := d.walk
		d.walk, d.stuckAt = d.source.open(rest), stuckAt
		blocked.Close()
	}
}

// rangeHasMoved reports whether some keys that the walk leaves out are no longer stuck.
func (d *detour) rangeHasMoved() bool {
	d.lookedAt = time.Now()
	moving := resolvedAbove(d.req.Keys, d.source.cfg.Subscription.Marks(), d.stuckAt)
	return !moving.Without(d.walk.req.Keys.Spans()...).Empty()
}

// resolvedAbove returns those of keys whose marks are above ts.
func resolvedAbove(keys span.Set, marks []frontier.Mark, ts timestamp.TS) span.Set {
	var stuck []span.Span
	for _, m := range marks {
		if m.Resolved <= ts {
			stuck = append(stuck, m.Span)
		}
	}
	return keys.Without(stuck...)
}

func (d *detour) HeldBy() *Blocker {
	if d.stuckAt == 0 {
		return d.walk.HeldBy()
	}
	return BlockerOf(d.source.Oldest(d.req.Keys))
}

func (d *detour) Close() {
	d.err = io.ErrClosedPipe
	d.walk.Close()
}
