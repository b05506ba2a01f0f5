package cursor

import (
	"cmp"
	"errors"
	"math/bits"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// The first slice is small, since the reader may be one that never reads.
	// Each that was worth its size and is read to its end earns a larger one.
	firstWidth      = 50 << timestamp.LogicalBits
	firstSliceShare = 64
	sliceGrowth     = 4
	// maxWidthGrowth bounds how much more time a slice covers than the last.
	maxWidthGrowth = 64
)

// replay takes a cursor through a gap in the log, with changes from the stores.
// They come in key order, so it asks for one slice of time after another, sorts
// each in memory, and sizes the next by how full that was. Once the slices are
// as large as they get, it takes them from spools.
type replay struct {
	standing standing
	slice    *slice
	rest     int // Where the unread part of the slice begins.
	// ahead is fetched beside slice, in the hope that slice is not cut short.
	ahead *slice
	until timestamp.TS // No slice may pass it.

	// The cursor is in spool, or about to be, and nextSpool follows it. Either may be nil.
	spool, nextSpool *spool

	maxBytes int
	width    timestamp.TS
	yields   int  // See maxYields.
	yielded  bool // Its last scan has.
	// bounds cut the rest of a transaction that is larger than a slice, at
	// boundsTS, into spans that are not.
	bounds   [][]byte
	boundsTS timestamp.TS
}

func (r *replay) ready() <-chan struct{} {
	if r.slice == nil {
		return nil
	}
	return r.slice.ready
}

func (r *replay) endSlice() {
	if r.slice != nil {
		r.slice.close()
		r.slice, r.rest = nil, 0
	}
	if r.ahead != nil {
		r.ahead.close()
		r.ahead = nil
	}
}

func (c *cursor) leaveSpools() {
	r := &c.replay
	c.source.leaveSpool(r.spool)
	c.source.leaveSpool(r.nextSpool)
	r.spool, r.nextSpool = nil, nil
}

// spoolAhead finds a spool for a reader that has earned the largest slices, or for which the stores
// pass over that much of other partitions or workers. It begins after the slice that is on its way, if there is one.
func (c *cursor) spoolAhead() {
	r := &c.replay
	if r.spool != nil || c.at.Inside() || r.maxBytes < c.source.maxSliceBytes()/(c.partitions()*c.workers()) {
		return
	}
	after := c.at.TS
	if r.slice != nil {
		after = r.slice.query.through.TS
	}
	r.spool = c.joinSpool(after, c.spoolSliceWidth(), int64(r.maxBytes*3/4))
}

func (c *cursor) partitions() int { return int(max(c.req.Partition.Of, 1)) }

// workers returns about how many workers a group has, or 1.
func (c *cursor) workers() int {
	if c.req.Slots == nil {
		return 1
	}
	return pb.GroupSlots / max(bits.OnesCount64(c.req.Slots.Mask), 1)
}

// thinning returns how many times less a query brings than the stores would, since it leaves out other workers' changes.
func (c *cursor) thinning(q query) timestamp.TS {
	if q.spool == nil || q.spool.slots == nil {
		return 1
	}
	return timestamp.TS(c.workers())
}

// widthOf returns the time that a query should cover, which is at most limit.
func (c *cursor) widthOf(q query, limit timestamp.TS) timestamp.TS {
	if times := c.thinning(q); c.replay.width <= limit/times {
		return c.replay.width * times
	}
	return limit
}

// storeKeys returns the keys to ask the stores for.
func (c *cursor) storeKeys() backfill.Keys {
	keys := backfill.Keys{Set: c.req.Keys, Partition: c.req.Partition, Previous: c.req.Previous}
	if own := c.shard.Partition(); own.Of > 1 {
		keys.Partition = own
	}
	return keys
}

// fetchAhead keeps the stores scanning while a slice is sorted and read. It is
// for a reader that has earned the largest slices, and only while nobody waits.
func (c *cursor) fetchAhead() {
	r := &c.replay
	q := r.slice.query
	until := r.spool.clip(q.after, r.until)
	if q.after.Inside() || q.through.TS >= until || r.maxBytes < c.source.maxSliceBytes() || c.source.replayMemory.waiting() > 0 {
		return
	}
	if q.spool != nil && !q.spool.isReady() {
		return
	}
	q.reader, q.maxBytes, q.after, q.yielded = r.standing, r.maxBytes, q.through, false
	q.through.TS += c.widthOf(q, until-q.through.TS)
	r.ahead = c.source.fetch(q)
}

// nextSlice ends a slice that has been read, and goes on with the one ahead if it fits.
func (c *cursor) nextSlice() {
	r := &c.replay
	r.spool.noteSliceRead()
	r.nextSpool.noteSliceRead()
	ahead := r.ahead
	if ahead == nil || ahead.query.after.Compare(c.at) != 0 {
		r.endSlice()
		c.spoolAhead()
		return
	}
	r.slice.close()
	r.slice, r.ahead, r.rest = ahead, nil, 0
	c.spoolAhead()
	c.fetchAhead()
}

// startSlice asks a spool or the stores for the cursor's next changes, at or below until.
func (c *cursor) startSlice(until timestamp.TS) {
	r := &c.replay
	r.maxBytes = max(r.maxBytes, c.source.maxSliceBytes()/firstSliceShare)
	r.width, r.until = cmp.Or(r.width, firstWidth), until
	for r.spool != nil && r.spool.through <= c.at.Complete() {
		c.source.leaveSpool(r.spool)
		r.spool, r.nextSpool = r.nextSpool, nil
		c.spoolAhead()
	}
	until = r.spool.clip(c.at, until)
	q := query{
		reader: r.standing, keys: c.storeKeys(),
		after: c.at, through: change.Position{TS: until}, maxBytes: r.maxBytes, keep: c.wants, yields: r.yields, yielded: r.yielded,
	}
	// A spool of slots has the sums of whole transactions only.
	if r.spool.covers(c.at) && (r.spool.slots == nil || !c.at.Inside() || c.summed == c.at.TS) {
		q.spool, q.bins = r.spool, r.spool.binsOf(c)
	}
	switch {
	case c.at.Inside() && q.spool != nil:
		q.through = change.Position{TS: c.at.TS}
	case c.at.Inside():
		rest := span.Span{Start: c.at.Key}
		q.through = change.Position{TS: c.at.TS}
		for len(r.bounds) > 0 && (change.Position{TS: r.boundsTS, Key: r.bounds[0]}).Compare(c.at) <= 0 {
			r.bounds = r.bounds[1:]
		}
		q.sample = r.boundsTS != c.at.TS
		if n := max(r.maxBytes*3/4/c.source.sampleBytes(), 1); n <= len(r.bounds) {
			q.through.Key = r.bounds[n-1]
			rest.End = span.Key(q.through.Key).End
		}
		q.keys.Set = q.keys.Set.Intersect(rest)
	default:
		q.through.TS = c.at.TS + c.widthOf(q, until-c.at.TS)
	}
	r.slice = c.source.fetch(q)
	c.fetchAhead()
}

// readSlice returns the next batch of the slice, if it has come.
func (c *cursor) readSlice() (batch Batch, more bool) {
	r := &c.replay
	s := r.slice
	select {
	case <-s.ready:
	default:
		return Batch{}, false
	}
	sp := s.query.spool
	if sp != nil && s.err != nil {
		// The stores will give the slice, or say why they cannot.
		r.endSlice()
		c.leaveSpools()
		return Batch{}, true
	}
	if sp != nil && r.rest == 0 && r.nextSpool == nil && sp.isReady() && sp.err == nil {
		r.nextSpool = c.joinSpool(sp.through, sp.through-sp.after, sp.bytes)
	}
	if r.yielded = errors.Is(s.err, errYielded); s.err != nil {
		r.endSlice()
		if tooOld, ok := errors.AsType[*timestamp.TooOldError](s.err); ok {
			c.err = &timestamp.TooOldError{TS: c.checkpoint, Horizon: tooOld.Horizon}
		} else if r.yielded {
			r.width = max((s.query.through.TS-s.query.after.TS)/2, 1)
			if !s.stalled.Load() {
				r.yields = min(r.yields+1, maxYields)
			}
		} else {
			c.err = s.err
		}
		return Batch{}, true
	}
	if s.query.sample {
		r.bounds, r.boundsTS = s.samples, s.query.after.TS
	}
	changes, held := s.changes()
	if !held {
		// The reader was too slow for a slice this large.
		r.maxBytes, r.width = r.maxBytes/sliceGrowth, r.width/sliceGrowth
		r.endSlice()
		return Batch{}, true
	}
	head, through := cutBatch(changes[r.rest:], s.through, c.shard.BlockBytes())
	if s.sums == nil {
		batch = c.take(head, through)
	} else {
		c.sum, c.summed, s.sums = c.sum.Plus(s.sums[0]), through.TS, s.sums[1:]
		batch = c.moveTo(through, head)
	}
	r.standing.readBytes += int64(len(head))
	if r.rest += len(head); r.rest == len(changes) {
		if len(changes) >= r.maxBytes/sliceGrowth {
			r.maxBytes = min(r.maxBytes*sliceGrowth, c.source.maxSliceBytes())
		}
		if !s.stopgap && !s.query.after.Inside() && !s.through.Inside() {
			r.width = max(nextWidth(s, changes, r.maxBytes)/c.thinning(s.query), 1)
		}
		c.nextSlice()
	}
	return batch, true
}

// nextWidth returns the time that should hold three quarters of maxBytes, going
// by a slice of whole transactions.
func nextWidth(s *slice, changes change.Block, maxBytes int) timestamp.TS {
	began := s.query.after.TS
	if s.through.TS < s.query.through.TS {
		// It was cut short, and may have begun with ages of nothing.
		began = changes.First().TS() - 1
	}
	growth := min(float64(maxBytes*3/4)/float64(len(changes)+1), maxWidthGrowth)
	return timestamp.TS(min(float64(s.through.TS-began)*growth+1, float64(timestamp.Max/2)))
}

// cutBatch returns the beginning of sorted changes that are complete up to end,
// and how far that is complete. It cuts between transactions if it can.
func cutBatch(changes change.Block, end change.Position, maxBytes int) (change.Block, change.Position) {
	var last change.Record
	whole := 0
	for n := 0; n < len(changes); n += last.Size() {
		r := changes[n:].First()
		if last != nil && last.TS() != r.TS() {
			whole = n
		}
		if last != nil && n+r.Size() > maxBytes {
			if whole > 0 {
				return changes[:whole], change.Position{TS: r.TS() - 1}
			}
			return changes[:n], last.Position()
		}
		last = r
	}
	return changes, end
}
