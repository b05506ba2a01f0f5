package serve

import (
	"context"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/cursor"
)

const (
	// A batch is enlarged until it has gatherBytes. A few feeds at a time may go on
	// to wideGatherBytes or Limits.WideBatchBytes, which is more than every stalled reader can be given.
	gatherBytes     = 32 << 10
	wideGatherBytes = 512 << 10
	maxWideGathers  = 8
	// maxGatherTime keeps checkpoints coming to a feed that wants little of a long log.
	maxGatherTime = 10 * time.Millisecond
)

// A gatherer joins the batches that a cursor has ready, for a feed that asks the stores for previous
// values, or waits for a distant control to renew its lease. If each batch had its own round trip, the feed would
// fall behind for good as soon as batches were sealed faster than those answer.
//
// A joined batch has only its last checkpoint, and a reader that waits seconds for one may hang up. So a wide
// batch is no larger than all those before it together, and such a reader still gains ground with each connection.
type gatherer struct {
	cursor.Cursor
	feed *feed
	held *cursor.Batch // Read, but left for the next call.
	wide bool
	owns bool // The last batch is not in the cursor's memory.
	// unfinished says that time ran out while it joined what had come during a wait for control.
	unfinished bool
	// given is the bytes of the batches so far.
	given int
	// release ends the charge for held.
	release func()
}

func (g *gatherer) Next(ctx context.Context) (cursor.Batch, error) {
	joined, err := g.join(ctx)
	g.given += len(joined.Changes)
	return joined, err
}

func (g *gatherer) join(ctx context.Context) (cursor.Batch, error) {
	g.narrow()
	g.owns = false
	joined, err := g.first(ctx)
	afterWait := g.feed.awaitedControl || g.unfinished
	if err != nil || !afterWait && (len(joined.Changes) == 0 || !g.feed.askedStores) {
		return joined, err
	}
	// With a context that has ended, a cursor returns only what it has ready.
	ready, cancel := context.WithCancel(ctx)
	cancel()
	began := time.Now()
	for ; g.hasRoom(len(joined.Changes)) && time.Since(began) < maxGatherTime; g.owns = true {
		if size := g.wideBytes() + cursor.MaxBatchBytes; g.wide && (!g.owns || cap(joined.Changes) < size) {
			joined.Changes = append(make([]byte, 0, size), joined.Changes...)
		} else if !g.owns {
			joined.Changes = slices.Clone(joined.Changes)
		}
		next, err := g.Cursor.Next(ready)
		if err != nil {
			break // The cursor repeats an error that is final.
		}
		if joined.Checkpoint != 0 && next.Checkpoint == 0 {
			g.held, g.release = &next, g.feed.hold(len(next.Changes)) // Its changes must follow the checkpoint.
			break
		}
		joined = cursor.Batch{Changes: append(joined.Changes, next.Changes...), Checkpoint: next.Checkpoint, Sum: joined.Sum.Plus(next.Sum)}
	}
	g.unfinished = afterWait && time.Since(began) >= maxGatherTime
	return joined, nil
}

func (g *gatherer) first(ctx context.Context) (cursor.Batch, error) {
	if held := g.held; held != nil {
		g.held = nil
		g.release()
		return *held, nil
	}
	return g.Cursor.Next(ctx)
}

func (g *gatherer) hasRoom(size int) bool {
	if size >= gatherBytes && !g.wide {
		g.wide = g.feed.wideGathers.TryAcquire(1)
	}
	return size < gatherBytes || g.wide && size < g.wideBytes()
}

func (g *gatherer) wideBytes() int {
	return min(g.given, max(wideGatherBytes, g.feed.cfg.WideBatchBytes))
}

func (g *gatherer) narrow() {
	if g.wide {
		g.feed.wideGathers.Release(1)
		g.wide = false
	}
}

func (g *gatherer) Close() {
	if g.held != nil {
		g.release()
	}
	g.narrow()
	g.Cursor.Close()
}
