package cursor

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/pending"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// sentEntryBytes is about what a map entry takes beside its key.
	sentEntryBytes = 64
	// A cursor may always have one part in minEarlyShare of the memory for
	// early delivery, and no more than one in maxEarlyShare.
	minEarlyShare = 1024
	maxEarlyShare = 4
	// laggardSlack is how far behind the newest span one must be to count as a
	// laggard. The others are all taken to be that far behind.
	laggardSlack = 50 * time.Millisecond
)

// early makes a cursor ByKey. Whenever the walk in the feed's order has to wait,
// it delivers the changes that have arrived since, and remembers them so that
// neither a repeat nor the walk delivers them again. The walk still gives the
// checkpoints and sums, and takes over by itself if the reader falls behind.
//
// What has been delivered of a key is always its oldest versions, so one
// timestamp for each key is memory enough. While the checkpoint is stuck even
// that would grow without end. So when its memory is full, the cursor copies the
// frontier, delivers whatever it has not yet below that floor, and forgets the
// keys that the floor covers.
type early struct {
	source   *Source
	bookmark pending.Bookmark

	sent       map[string]timestamp.TS
	sentBytes  int64
	sweptBytes int64 // What the last sweep left.

	floor floor
	// rising, if not nil, is the next floor. It holds up to the position risen.
	rising   floor
	risen    change.Position
	mayRaise bool // Once per poll, because copying the frontier visits every range.
}

func newEarly(s *Source) *early {
	return &early{source: s, sent: map[string]timestamp.TS{}}
}

// delivered reports whether r, which is above the checkpoint, went out early.
func (e *early) delivered(r change.Record) bool {
	ts, key := r.TS(), r.Key()
	return ts <= e.sent[string(key)] || ts <= e.floor.at(key) || e.rising != nil && !e.risen.Before(r) && ts <= e.rising.at(key)
}

// missedSome reports whether the view has lost changes above the cursor's checkpoint that it had not read.
func (e *early) missedSome(c *cursor, view pending.View) bool {
	return c.checkpoint < view.Lost && e.bookmark.Offset < view.LostBefore
}

// read returns changes above the cursor's checkpoint that have not gone out. The
// view must hold everything above that checkpoint, but for what it has lost.
func (e *early) read(c *cursor, view pending.View) (out change.Block, more bool, err error) {
	if e.missedSome(c, view) {
		return nil, false, nil // An earlier version of any key might be among the lost.
	}
	wanted := func(r change.Record) bool {
		return c.checkpoint < r.TS() && r.TS() <= c.req.Until && c.wants(r) && !e.delivered(r)
	}
	if e.rising != nil {
		out, err = e.rise(c, view, wanted)
		return out, true, err
	}
	if e.full() {
		if more = e.mayRaise; more {
			// The next view will hold all that these marks promise.
			e.rising = newFloor(e.source.cfg.Subscription.Marks(), e.floor)
			e.risen, e.mayRaise = c.at, false
		}
		return nil, more, nil
	}

	block, next, err := view.Arrivals(e.bookmark)
	if err != nil {
		return nil, false, err
	}
	e.bookmark, out = next, c.buf[:0]
	before := e.sentBytes
	for r := range block.Records() {
		if wanted(r) {
			known := len(e.sent)
			if e.sent[string(r.Key())] = r.TS(); len(e.sent) > known {
				e.sentBytes += sentEntryBytes + int64(len(r.Key()))
			}
			out = out.AppendRecord(r)
		}
	}
	e.source.earlyBytes.Add(e.sentBytes - before)
	return out, len(block) > 0, nil
}

// rise delivers the next changes below the rising floor.
func (e *early) rise(c *cursor, view pending.View, wanted func(change.Record) bool) (change.Block, error) {
	top := e.rising.top()
	picker := pending.NewPicker(e.risen, top, c.shard.BlockBytes(), func(r change.Record) bool {
		return r.TS() <= e.rising.at(r.Key()) && wanted(r)
	})
	if err := view.Pick(picker, e.bookmark.Offset); err != nil {
		return nil, err
	}
	var out change.Block
	if out, e.risen = picker.Result(); e.risen.Complete() == top {
		e.floor, e.rising = e.rising, nil
		e.sweep(c.checkpoint)
	}
	return out, nil
}

func (e *early) full() bool {
	all := e.source.cfg.EarlyBytes
	return e.sentBytes > all/maxEarlyShare || e.sentBytes > all/minEarlyShare && e.source.earlyBytes.Load() > all
}

// passed is told of each checkpoint.
func (e *early) passed(checkpoint timestamp.TS) {
	if e.floor != nil && checkpoint >= e.floor.top() {
		e.floor = nil
	}
	if e.rising != nil && checkpoint >= e.rising.top() {
		e.rising = nil
	}
	if e.sentBytes > 2*e.sweptBytes {
		e.sweep(checkpoint)
	}
}

// sweep forgets the keys that the checkpoint or the floor covers. It builds a
// new map, because a map never gives memory back.
func (e *early) sweep(checkpoint timestamp.TS) {
	kept, size := map[string]timestamp.TS{}, int64(0)
	for key, ts := range e.sent {
		if ts > checkpoint && ts > e.floor.at([]byte(key)) {
			kept[key] = ts
			size += sentEntryBytes + int64(len(key))
		}
	}
	e.source.earlyBytes.Add(size - e.sentBytes)
	e.sent, e.sentBytes, e.sweptBytes = kept, size, size
}

func (e *early) release() { e.source.earlyBytes.Add(-e.sentBytes) }

// A floor gives each key a timestamp, in steps that each reach to the next.
type floor []floorStep

type floorStep struct {
	start []byte
	ts    timestamp.TS
}

// newFloor returns a floor that is nowhere above the marks, and nowhere below an
// old one made from earlier marks. It has steps only around the laggards.
func newFloor(marks []frontier.Mark, old floor) floor {
	var level timestamp.TS
	for _, m := range marks {
		level = max(level, m.Resolved)
	}
	level = max(level.Add(-laggardSlack), old.top())
	var f floor
	for _, m := range marks {
		if ts := min(m.Resolved, level); len(f) == 0 || f[len(f)-1].ts != ts {
			f = append(f, floorStep{m.Span.Start, ts})
		}
	}
	return slices.Clip(f)
}

func (f floor) at(key []byte) timestamp.TS {
	i := sort.Search(len(f), func(i int) bool { return bytes.Compare(f[i].start, key) > 0 })
	if i == 0 {
		return 0
	}
	return f[i-1].ts
}

func (f floor) top() (ts timestamp.TS) {
	for _, step := range f {
		ts = max(ts, step.ts)
	}
	return ts
}
