package cursor

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/pending"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// A spool aims at spoolGrowth times the bytes of the last one, and is given up
	// at twice that. So a wrong guess wastes a bounded multiple of what was read.
	spoolGrowth = 4
	// A spool of fewer than minSpoolSlices would save the stores nothing.
	minSpoolSlices = 2
	// A spool is deleted when its readers have finished no slice in this many times
	// ReplayPatience. They have stalled again, and the log can use the disk.
	spoolPatience = 120
)

var (
	errSpoolFull = errors.New("the stretch of time holds more than its spool may")
	errSliceFull = errors.New("the slice is full")
)

// spoolBlockBytes is small, since a merge holds a block of every run.
func (s *Source) spoolBlockBytes() int { return s.cfg.Shard.BlockBytes() / 2 }

// maxSpoolBytes has so many runs, each the size of a slice, that merging them takes another.
func (s *Source) maxSpoolBytes() int64 {
	return int64(s.maxSliceBytes()) * int64(s.maxSliceBytes()/s.spoolBlockBytes())
}

// A spool is a long stretch of time, read from the stores in one scan and sorted on disk.
//
// However little it finds, a scan costs a call to every store and a look at every
// range. At hundreds of stores, that takes longer than the time that fills a slice, and
// a reader would never catch up. So a reader that is far behind takes its slices from
// a spool, while the next one fills.
//
// Readers often fall behind together, as the partitions of one consumer do. The stores read
// the same blocks for any partition, so a spool has them all, and its readers share it.
//
// A spool is only a cache. If it fails in any way, the reader asks the stores for the slice.
type spool struct {
	keys     span.Set
	previous bool // See Request.Previous.
	division
	after, through timestamp.TS
	stop           context.CancelCauseFunc
	ready          chan struct{}
	done           chan struct{}
	heard          atomic.Bool
	slicesRead     atomic.Int64 // By its readers, from it or on their way to it.
	spent          atomic.Bool  // It has failed or expired, and takes no more readers.
	readers        int          // Guarded by Source.mu.

	// These are set before ready closes.
	runs  *shard.Spool
	bytes int64
	err   error
}

// sliceBytes returns the most that the answer to a query can take, once the spool is ready.
func (sp *spool) sliceBytes(q query) int {
	return int(min(int64(q.maxBytes), sp.runs.BinBytes(q.bins)))
}

func (sp *spool) covers(at change.Position) bool {
	return sp != nil && sp.after <= at.Complete() && at.Complete() < sp.through
}

// clip lowers until so that a slice from at lies wholly within the spool, or wholly before it.
func (sp *spool) clip(at change.Position, until timestamp.TS) timestamp.TS {
	switch {
	case sp == nil:
		return until
	case sp.covers(at):
		return min(until, sp.through)
	}
	return min(until, sp.after)
}

func (sp *spool) isReady() bool {
	select {
	case <-sp.ready:
		return true
	default:
		return false
	}
}

// untilReady returns a context that ends when the spool has filled or failed.
func (sp *spool) untilReady(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-sp.ready:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

func (sp *spool) noteSliceRead() {
	if sp != nil {
		sp.slicesRead.Add(1)
	}
}

// leaveSpool deletes the spool if the caller was its last reader.
func (s *Source) leaveSpool(sp *spool) {
	if sp == nil {
		return
	}
	s.mu.Lock()
	sp.readers--
	last := sp.readers == 0
	s.spools = slices.DeleteFunc(s.spools, func(sp *spool) bool { return sp.readers == 0 })
	s.mu.Unlock()
	if last {
		sp.stop(nil)
		<-sp.done
	}
}

// Forget has the spools deleted that may hold a change which the stores have collected. Their readers ask the stores.
func (s *Source) Forget(collected horizons.Map) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sp := range s.spools {
		if sp.after < collected.Highest(sp.keys.Spans()...) {
			sp.spent.Store(true)
			sp.stop(nil)
		}
	}
}

// joinSpool returns a spool of the changes just above after. If there is none it starts one, going by the
// width and bytes of the stretch of time before. It returns nil if too little is left of the disk or of the gap.
func (c *cursor) joinSpool(after, width timestamp.TS, bytes int64) *spool {
	s, until := c.source, c.replay.until
	if after >= until {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sp := range s.spools {
		if sp.spent.Load() || sp.through <= after || sp.previous != c.req.Previous || !sp.serves(c) || !slices.EqualFunc(sp.keys.Spans(), c.req.Keys.Spans(), span.Span.Equal) {
			continue
		}
		if sp.after <= after {
			sp.readers++
			return sp
		}
		until = min(until, sp.after)
	}
	if (c.replay.until-after)/minSpoolSlices < c.spoolSliceWidth() {
		return nil
	}
	slice, d := int64(s.maxSliceBytes()), c.newDivision()
	limit := s.takeSpoolDiskLocked(minSpoolSlices*slice, min(2*spoolGrowth*max(bytes, slice), s.maxSpoolBytes()/int64(d.maxMerged)))
	if limit == 0 {
		return nil
	}
	growth := min(float64(limit*3/4)/float64(bytes+1), spoolGrowth)
	width = timestamp.TS(min(float64(width)*growth+1, float64(timestamp.Max/2)))

	ctx, stop := context.WithCancelCause(context.Background())
	sp := &spool{
		keys: c.req.Keys, previous: c.req.Previous, division: d, after: after, through: after + min(width, until-after), readers: 1,
		stop: stop, ready: make(chan struct{}), done: make(chan struct{}), runs: c.shard.NewSpool(s.spoolBlockBytes(), d.bins, d.slots != nil),
	}
	s.spools = append(s.spools, sp)
	go sp.run(ctx, s, c.replay.standing, limit)
	return sp
}

// spoolSliceWidth returns the time in which all partitions together fill a slice, or less.
func (c *cursor) spoolSliceWidth() timestamp.TS {
	return c.replay.width / timestamp.TS(c.partitions())
}

// run fills the spool within limit bytes of disk, and deletes it when it is no longer read.
func (sp *spool) run(ctx context.Context, s *Source, who standing, limit int64) {
	defer close(sp.done)
	sp.err = sp.fill(ctx, s, who, limit)
	sp.bytes = min(sp.runs.Bytes(), limit)
	s.giveBackSpoolDisk(limit - sp.bytes)
	close(sp.ready)
	if sp.err == nil {
		awaitIdle(ctx, &sp.slicesRead, spoolPatience*s.cfg.ReplayPatience)
	}
	sp.spent.Store(true)
	// Whatever a failing disk keeps is deleted at the next start.
	_ = sp.runs.Remove()
	s.giveBackSpoolDisk(sp.bytes)
}

// takeSpoolDiskLocked returns between least and most bytes, or 0. It takes no more than half of
// what is free, so that a reader's next spool and other readers' need not wait for any.
func (s *Source) takeSpoolDiskLocked(least, most int64) int64 {
	// The second bound is on the memory that indexes the spools.
	free := min(s.cfg.Shard.MaxSpoolBytes(), 2*s.maxSpoolBytes()) - s.spoolBytes
	if free/2 < least {
		return 0
	}
	taken := min(free/2, most)
	s.spoolBytes += taken
	s.cfg.Shard.SetSpoolBytes(s.spoolBytes)
	return taken
}

func (s *Source) giveBackSpoolDisk(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spoolBytes -= bytes
	s.cfg.Shard.SetSpoolBytes(s.spoolBytes)
}

// awaitIdle returns once progress has stood still for patience, or ctx has ended.
func awaitIdle(ctx context.Context, progress *atomic.Int64, patience time.Duration) {
	for seen := int64(-1); seen != progress.Load(); {
		seen = progress.Load()
		select {
		case <-ctx.Done():
			return
		case <-time.After(patience):
		}
	}
}

// fill gathers one run while it sorts and writes the last. That memory is the
// same for any number of readers, because only one spool fills at a time.
func (sp *spool) fill(ctx context.Context, s *Source, who standing, limit int64) error {
	if !s.spoolTurn.take(ctx, 1, who) {
		return ctx.Err()
	}
	defer s.spoolTurn.giveBack(1)
	defer s.yieldIfSilent(&s.spoolTurn, &sp.heard, func() int { return scanPatience }, sp.stop)()

	g, ctx := errgroup.WithContext(ctx)
	gathered := make(chan *pending.Heap)
	g.Go(func() error {
		for run := range gathered {
			if sp.runs.Bytes()+int64(run.Bytes()) > limit {
				return errSpoolFull
			}
			if err := sp.runs.Write(run); err != nil {
				return err
			}
		}
		return nil
	})
	g.Go(func() error {
		defer close(gathered)
		run := sp.runs.NewHeap(sp.binOfKey)
		handOver := func() error {
			select {
			case gathered <- run:
				run = sp.runs.NewHeap(sp.binOfKey)
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		keys := backfill.Keys{Set: sp.keys, Partition: s.cfg.Shard.Partition(), Previous: sp.previous}
		err := s.cfg.History.Scan(ctx, keys, sp.after, sp.through, func(b change.Block) error {
			sp.heard.Store(true)
			s.replayedBytes.Add(uint64(len(b)))
			for run.Bytes()+len(b) > s.maxSliceBytes() {
				n := 0
				for r := range b.Records() {
					if run.Bytes()+n > 0 && run.Bytes()+n+r.Size() > s.maxSliceBytes() {
						break
					}
					n += r.Size()
				}
				run.Add(b[:n])
				if err := handOver(); err != nil {
					return err
				}
				b = b[n:]
			}
			run.Add(b)
			return nil
		})
		if err != nil {
			return err
		}
		return handOver()
	})
	return g.Wait()
}

// cut answers a query that the spool covers, as a pending.Picker would: with whole
// transactions, or else with part of a single one.
func (sp *spool) cut(q query, buf change.Block) (changes change.Block, through change.Position, err error) {
	if sp.err != nil {
		return nil, through, sp.err
	}
	changes, through = buf, q.through
	var last change.Record
	whole := 0 // The bytes before the transaction in hand.
	err = sp.runs.Merge(q.bins, q.after, q.through.TS, func(r change.Record) error {
		if !q.keep(r) {
			return nil
		}
		if last != nil && last.TS() != r.TS() {
			whole = len(changes)
		}
		switch {
		case last == nil || len(changes)+r.Size() <= q.maxBytes:
			changes = changes.AppendRecord(r)
			last = change.Record(changes[len(changes)-len(r):])
			return nil
		case whole > 0:
			changes, through = changes[:whole], change.Position{TS: r.TS() - 1}
		default:
			through = last.Position()
		}
		return errSliceFull
	})
	if errors.Is(err, errSliceFull) {
		err = nil
	} else if err != nil {
		sp.spent.Store(true)
	}
	return changes, through, err
}
