package serve

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// maxQueuedBytes of changes share one round trip to the stores, for the rows that they replaced.
	maxQueuedBytes = 1 << 20
	// A round trip lasts as long as its slowest store takes, so one after another would not keep up with a large cluster.
	// A feed looks up about maxParcelsAhead at once, as long as those of all feeds take at most maxParcelBytes.
	maxParcelsAhead, maxParcelBytes = 6, 32 << 20
)

// A parcel is some changes of a rolling snapshot that share a lookup.
type parcel struct {
	batches []client.Batch
	unswept []change.Record // The changes of keys that the sweep has yet to read.
	counts  []int           // How many of those each batch has.
	lookup  sync.WaitGroup
	values  [][]byte // What the first of unswept have replaced, once the lookup has ended.
	release func()
}

func (p *parcel) close() {
	p.lookup.Wait()
	p.release()
}

// catchUp sends the changes that have been announced, in commit order, each after the row that it replaced.
func (s *rolling) catchUp(ctx context.Context) error {
	f := s.feed
	if s.at.since = s.at.until; timestamp.TS(f.checkpoint.Load()) == s.at.until {
		return nil
	}
	if err := s.notePartial(ctx); err != nil {
		return err
	}
	defer f.hold(maxQueuedBytes)()
	until, order := f.req.Until, f.req.Order
	f.req.Until, f.req.Order, f.detain = s.at.until, cursor.ByCommit, s.enqueue
	defer func() { f.req.Until, f.req.Order, f.detain = until, order, nil }()
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		for cancel(); len(s.parcels) > 0; s.parcels = s.parcels[1:] {
			s.parcels[0].close()
		}
	}()
	if err := f.sendRest(ctx); err != nil {
		return err
	}
	return s.flush(ctx, 0)
}

func (s *rolling) enqueue(ctx context.Context, b client.Batch) error {
	if len(s.queue) == 0 {
		s.queuedAt = time.Now()
	}
	const checkpointBytes = 256
	s.queue = append(s.queue, client.Batch{Changes: slices.Clone(b.Changes), Before: slices.Clone(b.Before), Checkpoint: b.Checkpoint})
	switch s.queuedBytes += size(b) + checkpointBytes; {
	case s.queuedBytes >= maxQueuedBytes:
		return s.flush(ctx, maxParcelsAhead*maxQueuedBytes/s.queuedBytes)
	case time.Since(s.queuedAt) >= s.cfg.Heartbeat/pulsesPerHeartbeat:
		return s.flush(ctx, 0)
	}
	return nil
}

// flush makes a parcel of the queue, and sends the oldest parcels until at most so many are left.
func (s *rolling) flush(ctx context.Context, ahead int) error {
	p := &parcel{batches: s.queue, counts: make([]int, len(s.queue)), release: func() {}}
	for i, b := range p.batches {
		for r := range b.Changes.Records() {
			if s.at.left.Contains(r.Key()) {
				p.unswept = append(p.unswept, r)
				p.counts[i]++
			}
		}
	}
	if ahead > 0 && !s.lookAhead(ctx, p, s.queuedBytes+previousBytes) {
		ahead = 0
	}
	s.parcels, s.queue, s.queuedBytes = append(s.parcels, p), nil, 0
	for len(s.parcels) > ahead {
		oldest := s.parcels[0]
		s.parcels = slices.Delete(s.parcels, 0, 1)
		if err := s.sendParcel(ctx, oldest); err != nil {
			return err
		}
	}
	return nil
}

// lookAhead begins a parcel's first lookup, if the node has room for so many bytes more.
func (s *rolling) lookAhead(ctx context.Context, p *parcel, bytes int) bool {
	if !s.parcelRoom.TryAcquire(int64(bytes)) {
		return false
	}
	p.release = func() { s.parcelRoom.Release(int64(bytes)) }
	if first := p.unswept[:min(len(p.unswept), s.previousAtOnce)]; len(first) > 0 {
		p.lookup.Go(func() { p.values, _ = s.askOriginals(ctx, first) }) // One that fails is repeated in its turn.
	}
	return true
}

// sendParcel sends each batch after its rows.
func (s *rolling) sendParcel(ctx context.Context, p *parcel) error {
	defer p.close()
	p.lookup.Wait()
	unswept, values, counts := p.unswept, p.values, p.counts
	for i, b := range p.batches {
		for counts[i] > 0 {
			if len(values) == 0 {
				var err error
				if values, err = s.originals(ctx, unswept); err != nil {
					return err
				}
			}
			n := min(counts[i], len(values))
			if err := s.sendRows(ctx, s.rowsOf(unswept[:n], values[:n])); err != nil {
				return err
			}
			unswept, values, counts[i] = unswept[n:], values[n:], counts[i]-n
		}
		if err := s.sendNow(ctx, s.asPartial(b)); err != nil {
			return err
		}
	}
	return nil
}

// originals returns, for one or more of the first changes, the snapshot's value that each replaced, or nil.
func (s *rolling) originals(ctx context.Context, changes []change.Record) ([][]byte, error) {
	for {
		n := min(len(changes), s.previousAtOnce)
		values, err := s.askOriginals(ctx, changes[:n])
		if !errors.Is(err, backfill.ErrTooLarge) {
			s.previousAtOnce = min(2*s.previousAtOnce, maxPreviousAtOnce)
			return values, err
		}
		s.previousAtOnce = max(n/4, 1)
	}
}

func (s *rolling) askOriginals(ctx context.Context, changes []change.Record) ([][]byte, error) {
	return s.askStores(ctx, nil, func(turn context.Context) ([][]byte, error) { return s.cfg.History.Originals(turn, changes, s.at.ts) })
}

func (s *rolling) rowsOf(changes []change.Record, originals [][]byte) (rows change.Block) {
	for i, value := range originals {
		if c := changes[i]; value != nil && (s.repeatsThrough == nil || change.Compare(c, s.repeatsThrough) > 0) {
			rows = rows.Append(change.Change{TS: s.at.ts, Key: c.Key(), Value: value})
		}
	}
	return rows
}

func (s *rolling) asPartial(b client.Batch) client.Batch {
	if b.Checkpoint == nil {
		return b
	}
	c := *b.Checkpoint
	c.Sum, c.Partial, c.History = c.Plus(s.withheld), true, s.partialHistory(c.History)
	if b.Checkpoint, s.withheld = &c, (change.Sum{}); s.repeatsThrough != nil && c.TS < s.repeatsThrough.TS() {
		b.Checkpoint, s.withheld = nil, c.Sum
	}
	return b
}
