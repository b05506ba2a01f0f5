package cursor

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/pending"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// A scan takes three times its slice's size to pick it, and one part in
	// scanShare of the replay memory for the answers in flight. So there are
	// fewer than scanShare scans at once, and two of the largest slices.
	scanShare       = 12
	sliceShare      = 8
	samplesPerSlice = 16
	// maxOvershoot is how many slices' worth a scan may bring before it starts
	// again over less time.
	maxOvershoot = 4
	// A scan for which the stores have read nothing for this many times ReplayPatience yields
	// to those that wait. It is likely waiting for a range with no quorum.
	scanPatience = 10
	// It may also be waiting in a store's queue, where it would lose its place each time. So a reader's
	// scans bear twice as long after each that has yielded with no sign of such a range, up to maxYields times.
	maxYields = 6
	// One whose keys are known to have such a range yields after one ReplayPatience. Its reader
	// then holds nothing, and asks for no turn, until the range has a leader or for this many of them.
	unledPatience = 40
	// A slice waits this many times ReplayPatience for its spool to fill.
	fillPatience = 2
)

var (
	errTooWide = errors.New("the slice of time holds too much")
	errYielded = errors.New("the scan made way for others")
)

func (s *Source) maxSliceBytes() int { return int(s.cfg.ReplayBytes / sliceShare) }
func (s *Source) sampleBytes() int   { return max(s.maxSliceBytes()/samplesPerSlice, 1) }

// A query asks for the first maxBytes of the changes between two positions.
type query struct {
	reader         standing
	keys           backfill.Keys
	after, through change.Position
	maxBytes       int
	keep           func(change.Record) bool
	// sample asks for a key in every sampleBytes of all that the scan meets.
	sample bool
	// spool, if set, covers the query.
	spool *spool
	bins  []int // The reader's, in that spool.
	// yields is how often the scan's patience is doubled.
	yields int
	// yielded says that the reader's last scan has.
	yielded bool
}

// A slice is changes from the stores, in the feed's order. Its goroutine fetches
// them and then guards their memory, which it takes back from a reader that
// dawdles while others wait. That reader just asks again from its position.
type slice struct {
	query query
	stop  context.CancelCauseFunc
	ready chan struct{}
	done  chan struct{}
	heard atomic.Bool
	// stalled says that the scan has had to wait for a range, and has brought nothing since.
	stalled atomic.Bool

	// These are set before ready closes.
	held    atomic.Pointer[change.Block]
	through change.Position
	samples [][]byte
	// sums is set if it lacks the changes of other workers. It has one for each batch that is still to be read.
	sums    []change.Sum
	stopgap bool // It covers less than its query, because its spool was not ready.
	err     error
	// borrowed is the memory of the changes, if that is to go back to the source.
	borrowed *change.Block
	source   *Source
}

func (s *Source) fetch(q query) *slice {
	ctx, stop := context.WithCancelCause(context.Background())
	sl := &slice{source: s, query: q, stop: stop, ready: make(chan struct{}), done: make(chan struct{})}
	go sl.run(ctx, s)
	return sl
}

func (sl *slice) changes() (_ change.Block, held bool) {
	if b := sl.held.Load(); b != nil {
		return *b, true
	}
	return nil, false
}

func (sl *slice) close() {
	sl.stop(nil)
	if <-sl.done; sl.borrowed != nil {
		sl.source.idleSlices.Put(sl.borrowed)
	}
}

func (sl *slice) run(ctx context.Context, s *Source) {
	defer close(sl.done)
	for waits := 0; sl.query.yielded && waits < unledPatience && s.unled(sl.query); waits++ {
		if !sleep.For(ctx, s.cfg.ReplayPatience) {
			return
		}
	}
	reserved := 3*int64(sl.query.maxBytes) + s.cfg.ReplayBytes/scanShare
	if sp := sl.query.spool; sp != nil {
		select {
		case <-sp.ready:
			reserved = int64(sp.sliceBytes(sl.query)) + int64(len(sl.query.bins))*sp.runs.MergeBytes()
		case <-time.After(fillPatience * s.cfg.ReplayPatience):
		case <-ctx.Done():
			return
		}
	}
	if !s.replayMemory.take(ctx, reserved, sl.query.reader) {
		return
	}
	defer func() { s.replayMemory.giveBack(reserved) }()

	changes := sl.answer(ctx, s)
	spare := max(reserved-int64(cap(changes)), 0)
	s.replayMemory.giveBack(spare)
	reserved -= spare
	sl.held.Store(&changes)
	close(sl.ready)

	patience := time.NewTicker(s.cfg.ReplayPatience)
	defer patience.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-patience.C:
			if s.replayMemory.waiting() > 0 {
				sl.held.Store(nil)
				sl.borrowed = nil // Its reader may be amid a batch.
				return
			}
		}
	}
}

// answer takes the changes from the query's spool if it has one. A spool can take many seconds
// to fill, and the reader's checkpoint would stand still. So until then, it asks the stores, but
// for little: they will read the same again for the spool, and every waiting reader does this.
func (sl *slice) answer(ctx context.Context, s *Source) (changes change.Block) {
	q, sp := sl.query, sl.query.spool
	if sp == nil {
		return sl.scan(ctx, s, q)
	}
	if !sp.isReady() {
		filling, stop := sp.untilReady(ctx)
		defer stop()
		q.through.TS = min(q.through.TS, q.after.TS+firstWidth)
		changes = sl.scan(filling, s, q)
		sl.stopgap = sl.err == nil
		if sl.stopgap || !sp.isReady() {
			return changes
		}
	}
	var buf change.Block
	if size := sp.sliceBytes(q); size == s.maxSliceBytes() {
		sl.borrowed = s.idleSlices.Get().(*change.Block)
		buf = *sl.borrowed
	} else {
		buf = make(change.Block, 0, size)
	}
	changes, sl.through, sl.err = sp.cut(sl.query, buf)
	if sl.err == nil && sp.slots != nil {
		if sl.sums, sl.err = sp.sumsOfBatches(sl.query, changes, sl.through, s.cfg.Shard.BlockBytes()); sl.err != nil {
			sp.spent.Store(true)
		}
	}
	return changes
}

// unled reports whether a query is likely to wait for a range that has no leader.
func (s *Source) unled(q query) bool { return s.Oldest(q.keys.Set).Cause.Unled() }

// yieldIfSilent stops a scan that brings nothing while others wait for its turn.
// It bears so many spells of silence in a row, each of ReplayPatience. The caller must call the returned function when the scan has ended.
func (s *Source) yieldIfSilent(t *turns, heard *atomic.Bool, spells func() int, stop context.CancelCauseFunc) (ended func()) {
	quit, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		patience := time.NewTicker(s.cfg.ReplayPatience)
		defer patience.Stop()
		for silent := 0; ; {
			select {
			case <-quit:
				return
			case <-patience.C:
				if silent++; heard.Swap(false) {
					silent = 0
				} else if t.waiting() > 0 && silent >= spells() {
					stop(errYielded)
				}
			}
		}
	}()
	return func() { close(quit); <-done }
}

// scan narrows the slice of time until a scan of it comes to its end.
func (sl *slice) scan(ctx context.Context, s *Source, q query) (changes change.Block) {
	spells := func() int {
		switch {
		case s.unled(q):
			sl.stalled.Store(true)
			return 1
		case sl.stalled.Load():
			return scanPatience
		}
		return scanPatience << q.yields
	}
	defer s.yieldIfSilent(&s.replayMemory, &sl.heard, spells, sl.stop)()
	ctx = backfill.WithIdle(backfill.WithProgress(ctx, &sl.heard), func(wait func() error) error {
		sl.stalled.Store(true)
		return wait()
	})
	for through := q.through; ; {
		picker := pending.NewPicker(q.after, through.TS, q.maxBytes, q.keep)
		picker.Lower(through)
		seen := 0
		err := s.cfg.History.Scan(ctx, q.keys, q.after.Complete(), through.TS, func(b change.Block) error {
			sl.heard.Store(true)
			sl.stalled.Store(false)
			s.replayedBytes.Add(uint64(len(b)))
			if q.sample {
				sl.sample(b, seen, s.sampleBytes())
			}
			picker.Offer(b)
			if seen += len(b); seen > maxOvershoot*q.maxBytes && picker.Ceiling().TS < through.TS {
				return errTooWide
			}
			return nil
		})
		switch {
		case errors.Is(err, errTooWide):
			through = change.Position{TS: picker.Ceiling().TS}
			continue
		case err == nil:
			changes, sl.through = picker.Result()
			slices.SortFunc(sl.samples, bytes.Compare)
		case ctx.Err() != nil:
			sl.err = context.Cause(ctx)
		default:
			sl.err = err
		}
		return changes
	}
}

// sample keeps the keys of b, which follows seen bytes, at each multiple of every.
func (sl *slice) sample(b change.Block, seen, every int) {
	for r := range b.Records() {
		for n := (seen+r.Size())/every - seen/every; n > 0; n-- {
			sl.samples = append(sl.samples, bytes.Clone(r.Key()))
		}
		seen += r.Size()
	}
}
