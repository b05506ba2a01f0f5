package previous

import (
	"context"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Reader is one feed's place in the log. It is not safe for concurrent use.
type Reader struct {
	keeper  *Keeper
	follows bool

	offset log.Offset
	rest   change.Block // Read from the log, and not yet matched.
	passed timestamp.TS // The log has nothing at or below this, beyond rest.
	buf    []byte
}

// Open returns a reader, which must be closed. While any reader follows, the
// stores send the previous values of all the shard's changes, which are kept,
// and those readers wait for them. Others take only what is there.
func (k *Keeper) Open(follow bool) *Reader {
	if follow {
		k.follow()
	}
	return &Reader{keeper: k, follows: follow}
}

// Close releases the reader.
func (r *Reader) Close() {
	if r.follows {
		r.keeper.unfollow()
	}
}

// Take returns the previous values of the first few changes, with nil where there
// was none. They last until the next call. It returns no values if the log lacks
// that of the first change, or if ctx ends. Changes must come in the feed's order.
func (r *Reader) Take(ctx context.Context, changes []change.Record) [][]byte {
	return match(changes, &r.rest, func(ts timestamp.TS) bool { return r.read(ctx, ts) })
}

// match takes the values of the first few changes from rest, and drops those of earlier ones. While it has
// found none and rest is empty, it calls refill with the first change's timestamp, until that reports false.
func match(changes []change.Record, rest *change.Block, refill func(timestamp.TS) bool) (values [][]byte) {
	for len(values) < len(changes) {
		wanted := changes[len(values)]
		if len(*rest) == 0 {
			if len(values) > 0 || !refill(wanted.TS()) {
				break
			}
			continue
		}
		kept, later := rest.Cut()
		order := change.Compare(kept, wanted)
		if order > 0 {
			break
		}
		*rest = later
		if c := kept.Change(); order == 0 && c.Delete {
			values = append(values, nil)
		} else if order == 0 {
			values = append(values, c.Value)
		}
	}
	return values
}

// read moves on in the log. It reports false if there is no more to be had at ts.
func (r *Reader) read(ctx context.Context, ts timestamp.TS) bool {
	if ts <= r.passed || ctx.Err() != nil {
		return false
	}
	shard := r.keeper.cfg.Shard
	if r.buf == nil {
		r.buf = make([]byte, 0, shard.BlockBytes()+log.FrameHeaderBytes)
	}
	grown := r.keeper.coming(ts) // Taken first, so that no growth is missed after the read.
	got := shard.ReadPrevious(ts-1, r.offset, r.buf)
	if got.GapEnd != 0 {
		r.passed = got.GapEnd
		return true
	}
	r.offset, r.rest, r.passed = got.Next, got.Frame.Changes, max(r.passed, got.Frame.Through)
	if !got.AtEnd || ts <= r.passed {
		return true
	}
	if !r.follows || grown == nil {
		return false
	}
	select {
	case <-grown:
	case <-ctx.Done():
	}
	return true
}
