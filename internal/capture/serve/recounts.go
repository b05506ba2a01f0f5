package serve

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// maxRecounts are kept, finished or not, and one caller may have
// maxRecountsPerCaller under way. Beyond either, it is told to try again.
const maxRecounts, maxRecountsPerCaller = 1024, 16

var errRecounting = httpapi.Unavailable("the position is from before a restart of the cluster, " +
	"and the stores have yet to confirm that they hold everything up to it; try again")

// recounts runs the stores' sums by which positions are checked. Each outlives the
// request that began it. Otherwise one that takes longer than a client waits for
// an answer would be begun again and again, and never end. For the same reason it has no
// deadline, and is given up only once nobody has asked for it for as long as patience.
type recounts struct {
	patience time.Duration
	ctx      context.Context
	stop     context.CancelFunc
	tasks    sync.WaitGroup

	mu  sync.Mutex
	all map[recountID]*recount
}

type recountID struct {
	timeline    uint64
	keys        timeline.Keys
	counted     [sha256.Size]byte // The hash of the keys that are counted for those, which depend on the caller.
	from, until timestamp.TS
	scanner     caller // Set if the count is a scan. That queues behind its caller's others, so nobody else may wait for it.
}

func hashOf(keys backfill.Keys) [sha256.Size]byte {
	b := fmt.Append(nil, keys.Partition.Index, keys.Partition.Of)
	for _, sp := range keys.Set.Spans() {
		b = fmt.Appendf(b, " %q %q", sp.Start, sp.End)
	}
	return sha256.Sum256(b)
}

type recount struct {
	caller caller
	giveUp *time.Timer
	done   chan struct{} // Closed once sum and err are set.
	sum    change.Sum
	err    error
}

func newRecounts(patience time.Duration) *recounts {
	r := &recounts{patience: patience, all: map[recountID]*recount{}}
	r.ctx, r.stop = context.WithCancel(context.Background())
	return r
}

// close may overlap a call of await.
func (r *recounts) close() {
	r.mu.Lock()
	r.stop()
	r.mu.Unlock()
	r.tasks.Wait()
}

// await returns the result of count, which it runs unless it has been begun already.
func (r *recounts) await(ctx context.Context, id recountID, who caller, count func(context.Context) (change.Sum, error)) (change.Sum, error) {
	c := r.begin(id, who, count)
	if c == nil {
		return change.Sum{}, errRecounting
	}
	select {
	case <-c.done:
		return c.sum, c.err
	case <-ctx.Done():
		return change.Sum{}, errRecounting
	}
}

// begin returns nil if there is no room, or r is closed.
func (r *recounts) begin(id recountID, who caller, count func(context.Context) (change.Sum, error)) *recount {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch c := r.all[id]; {
	case c != nil && !c.finished():
		c.giveUp.Reset(r.patience)
		return c
	case c != nil && c.err == nil:
		return c
	}
	own := 0
	for id, c := range r.all {
		switch {
		case c.finished() && len(r.all) >= maxRecounts:
			delete(r.all, id)
		case !c.finished() && c.caller == who:
			own++
		}
	}
	if own >= maxRecountsPerCaller || len(r.all) >= maxRecounts || r.ctx.Err() != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(r.ctx)
	c := &recount{caller: who, giveUp: time.AfterFunc(r.patience, cancel), done: make(chan struct{})}
	r.all[id] = c
	r.tasks.Go(func() {
		defer close(c.done)
		defer cancel()
		defer c.giveUp.Stop()
		if c.sum, c.err = count(ctx); errors.Is(c.err, context.Canceled) {
			c.err = errRecounting
		}
	})
	return c
}

func (c *recount) finished() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}
