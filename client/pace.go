package client

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A Reader that merges checkpoints reads this far ahead, since it can merge only those that have arrived.
	mergeAheadBatches, mergeAheadBytes = 1024, 2 << 20
	// Checkpoints are merged for mergeFactor times as long as the caller took over the last, and for maxMergeTime at most.
	// So a caller that is behind spends most of its time on changes, and still gets to save its place.
	mergeFactor, maxMergeTime = 4, time.Second
	// A caller that takes less than quickCheckpoint keeps up with any feed's checkpoints.
	quickCheckpoint = 200 * time.Microsecond
)

// A backlog is the account of the batches that wait for a Reader's caller. It is nil for a Reader that merges no checkpoints.
type backlog struct {
	room        *semaphore.Weighted
	checkpoints atomic.Int64

	// The rest is the caller's.
	givenAt    time.Time // Of the last checkpoint, until the caller comes back.
	mergeUntil time.Time
	merged     Sum // Of the checkpoints that have been left out since.
}

func weightOf(b *Batch) int64 { return int64(min(b.bytes(), mergeAheadBytes/readAheadBatches)) }

// add waits until there is room for b.
func (l *backlog) add(ctx context.Context, b *Batch) error {
	if l == nil {
		return nil
	}
	if b.Checkpoint != nil {
		l.checkpoints.Add(1)
	}
	return l.room.Acquire(ctx, weightOf(b))
}

// asked notes that the caller wants more.
func (l *backlog) asked() {
	if l == nil || l.givenAt.IsZero() {
		return
	}
	took := time.Since(l.givenAt)
	if l.givenAt, l.mergeUntil = (time.Time{}), (time.Time{}); took > quickCheckpoint {
		l.mergeUntil = time.Now().Add(min(mergeFactor*took, maxMergeTime))
	}
}

// take leaves out b's checkpoint if the caller is short of time, and a later one has arrived.
func (l *backlog) take(b *Batch, amidSnapshot bool) {
	if l == nil {
		return
	}
	l.room.Release(weightOf(b))
	c := b.Checkpoint
	if c == nil {
		b.sinceCheckpoint = b.sinceCheckpoint.Plus(l.merged)
		return
	}
	c.Sum, l.merged = c.Plus(l.merged), Sum{}
	if now := time.Now(); l.checkpoints.Add(-1) == 0 || amidSnapshot || !now.Before(l.mergeUntil) {
		l.givenAt = now
	} else {
		b.Checkpoint, b.sinceCheckpoint, l.merged = nil, c.Sum, c.Sum
	}
}

// A pacedMerge thins out the checkpoints of several shards' merged feeds, as one node does for its own.
type pacedMerge struct {
	source
	pacer change.Pacer
	last  Checkpoint
}

func paceMerge(merged source, req *pb.FeedRequest, interval time.Duration) source {
	p := &pacedMerge{source: merged, pacer: change.Pacer{Interval: interval, Until: Timestamp(req.GetUntil()), ByKey: req.GetKeyOrder()}}
	if keys, _ := req.GetKeys().Set(); !keys.Whole() && !req.GetSink() {
		p.pacer.Quiet = change.QuietInterval
	}
	return p
}

func (p *pacedMerge) next() (Batch, error) {
	for {
		b, err := p.source.next()
		if err != nil {
			return b, err
		}
		var c Checkpoint
		if b.Checkpoint != nil {
			c, p.last, b.Checkpoint = *b.Checkpoint, *b.Checkpoint, nil
		}
		if ts, sum := p.pacer.Pass(time.Now(), b.Changes, c.TS, c.Sum); ts != 0 {
			b.Checkpoint = &Checkpoint{TS: ts, Sum: sum, History: p.last.History}
		}
		if !b.empty() {
			return b, nil
		}
	}
}
