package previous

import (
	"context"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A tail cuts the shard's log into lookups. Unlike a cursor it passes over gaps,
// since the readers that fill one from the stores are far apart.
type tail struct {
	keeper *Keeper
	after  timestamp.TS // Every change at or below it is in a lookup, or was passed over.
	offset log.Offset
	buf    []byte
}

// await returns the next lookup, or nil once ctx has ended.
func (t *tail) await(ctx context.Context) *lookup {
	for ctx.Err() == nil {
		var sealed <-chan struct{}
		if from, followed := t.keeper.demand(); followed {
			sealed = t.keeper.cfg.Shard.Sealed()
			if l := t.next(from); l != nil {
				return l
			}
		}
		select {
		case <-sealed:
		case <-t.keeper.wanted:
		case <-ctx.Done():
		}
	}
	return nil
}

// next returns a lookup for what has been sealed above from since the last, or nil.
func (t *tail) next(from timestamp.TS) *lookup {
	cfg, l := t.keeper.cfg, &lookup{done: make(chan struct{})}
	if from > t.after {
		l.skipTo, t.after, t.offset = from, from, 0
	}
	if t.buf == nil {
		t.buf = make([]byte, 0, cfg.Shard.BlockBytes()+log.FrameHeaderBytes)
	}
	var keys change.Block
	for size := 0; !l.full; l.full = size >= cfg.LookupBytes {
		r := cfg.Shard.ReadLog(t.after, t.offset, t.buf)
		if r.GapEnd != 0 {
			if len(keys) == 0 && l.through == 0 {
				l.skipTo, t.after = r.GapEnd, r.GapEnd
				continue
			}
			break
		}
		for c := range r.Frame.Changes.Records() {
			if c.TS() > t.after {
				keys, size, l.through = keys.Append(change.Change{TS: c.TS(), Key: c.Key()}), size+c.Size(), 0
			}
		}
		if r.Frame.Through > t.after {
			l.through, t.after = r.Frame.Through, r.Frame.Through
		}
		t.offset = r.Next
		if r.AtEnd {
			break
		}
	}
	if len(keys) == 0 && l.through == 0 && l.skipTo == 0 {
		return nil
	}
	for c := range keys.Records() {
		l.changes = append(l.changes, c)
	}
	return l
}
