package cursor

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// An outage is a world in which some ranges neither advance nor answer a scan.
type outage struct {
	*world
	down     [4]atomic.Bool
	scanTime time.Duration
	reopens  int
}

func newOutage(t *testing.T, diskBytes int64) *outage {
	o := &outage{world: newWorld(t, diskBytes)}
	o.source.cfg.History = o
	return o
}

func (o *outage) Scan(ctx context.Context, keys backfill.Keys, from, until timestamp.TS, emit func(change.Block) error) error {
	for i := range o.down {
		for o.down[i].Load() && !keys.Set.Intersect(rangeSpan(i)).Empty() {
			if err := backfill.Pause(ctx, 0); err != nil {
				return err
			}
		}
	}
	if !sleep.For(ctx, o.scanTime) {
		return ctx.Err()
	}
	return o.world.Scan(ctx, keys, from, until, emit)
}

// work commits to the ranges that are up, and resolves them.
func (o *outage) work(commits int) (up span.Set) {
	var ranges []int
	for i := range o.down {
		if o.down[i].Load() {
			up = up.Without(rangeSpan(i))
		} else {
			ranges = append(ranges, i)
		}
	}
	o.traffic(commits, ranges...)
	o.resolve(ranges...)
	return up
}

// follow is read, with the cursor that a feed gets.
func (o *outage) follow(req Request) *reader {
	r := o.read(req)
	r.Close()
	r.Cursor = o.source.Open(r.req)
	o.t.Cleanup(r.Close)
	return r
}

// step waits briefly for one batch, and returns the reader to go on with.
func (o *outage) step(r *reader) *reader {
	o.must(o.shard.Seal()) // As a running shard does once a reader has found its spill damaged.
	ctx, cancel := context.WithTimeout(o.t.Context(), 10*time.Millisecond)
	defer cancel()
	switch b, err := r.Next(ctx); {
	case err == nil:
		r.check(b)
	case errors.Is(err, ErrReopen):
		o.reopens++
		r.Close()
		req := r.req
		req.From = r.checkpoint
		return o.follow(req)
	case !errors.Is(err, context.DeadlineExceeded):
		r.fatalf("%v", err)
	}
	return r
}

func (o *outage) stepUntil(r *reader, what string, done func(*reader) bool) *reader {
	o.t.Helper()
	for began := time.Now(); !done(r); r = o.step(r) {
		if time.Since(began) > 20*time.Second {
			r.fatalf("%s did not come", what)
		}
	}
	return r
}

// mustGoOn requires every change of the ranges that are up, though some are down.
func (o *outage) mustGoOn(r *reader) *reader {
	o.t.Helper()
	up := o.work(10).Within(r.req.Keys)
	return o.stepUntil(r, "the changes of the other ranges", func(r *reader) bool {
		for _, c := range r.wanted(up, r.checkpoint, min(o.now, r.req.Until)) {
			if r.got[string(c)] == nil {
				return false
			}
		}
		return true
	})
}

func (o *outage) mustRecover(r *reader) {
	o.t.Helper()
	for i := range o.down {
		o.down[i].Store(false)
	}
	o.work(10)
	o.stepUntil(r, "the last checkpoint", func(r *reader) bool { return r.checkpoint == min(o.now, r.req.Until) })
}

func TestByKeyGoesOnPastAStuckRangeAfterARestart(t *testing.T) {
	for _, bounded := range []bool{false, true} {
		o := newOutage(t, 1<<20)
		req := Request{From: o.now, Order: ByKey}
		o.work(20)
		o.down[0].Store(true)
		o.down[2].Store(true)
		if o.work(50); bounded {
			req.Until = o.now
		}
		o.subscribe(o.now)
		r := o.mustGoOn(o.mustGoOn(o.follow(req)))
		if held := r.HeldBy(); held == nil || held.Laggard.GetRangeId()%2 != 0 || o.reopens > 0 {
			t.Errorf("the cursor is held by %v, and was reopened %d times", held, o.reopens)
		}
		o.down[2].Store(false) // Its keys go on again, without waiting for the other.
		o.mustRecover(o.mustGoOn(r))
	}
}

func TestByKeyGoesOnPastAStuckRangeThoughItHadNotReadWhatTheSpillGaveUp(t *testing.T) {
	o := newOutage(t, 2<<10)
	r := o.follow(Request{From: o.now, Order: ByKey})
	o.work(5)
	o.down[1].Store(true)
	r = o.mustGoOn(r)
	for range 100 {
		o.work(10)
	}
	if o.shard.Stats().Losses == 0 {
		t.Fatal("the spill gave up nothing")
	}
	o.mustRecover(o.mustGoOn(r))
}

func TestByKeyThatKeepsUpWithAFullSpillIsNeverReopened(t *testing.T) {
	o := newOutage(t, 2<<10)
	r := o.follow(Request{From: o.now, Order: ByKey})
	o.down[1].Store(true)
	for range 100 {
		r = o.mustGoOn(r)
	}
	for range 20 {
		r = o.step(r)
	}
	if o.mustRecover(r); o.shard.Stats().Losses == 0 || o.reopens > 0 {
		t.Errorf("the spill gave up %d runs, and the cursor was reopened %d times", o.shard.Stats().Losses, o.reopens)
	}
}

// FuzzDetoursKeepTheCursorsPromises has ranges stop and return around gaps of every cause.
func FuzzDetoursKeepTheCursorsPromises(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		o := newOutage(t, []int64{2 << 10, 16 << 10}[rng.IntN(2)])
		req := Request{From: o.now, Order: ByKey, Keys: []span.Set{{}, prefixes("a", "b1", "d")}[rng.IntN(2)]}
		if rng.IntN(3) == 0 {
			req.Partition = change.Partition{Index: 1, Of: 2}
		}
		r := o.follow(req)
		for range 60 {
			switch n, i := rng.IntN(20), rng.IntN(3); {
			case n < 2:
				o.down[i].Store(!o.down[i].Load())
			case n < 3:
				o.subscribe(o.now)
			case n < 4:
				o.damage(rng, []string{"log", "spill"}[i%2], false)
			case n < 5:
				o.commit(20, wide(fmt.Sprintf("d%d/", i), 100)...)
			case n < 11:
				o.work(1 + rng.IntN(100))
			case n < 14:
				r = o.mustGoOn(r)
			default:
				for range 1 + rng.IntN(10) {
					r = o.step(r)
				}
			}
		}
		o.mustRecover(r)
	})
}

// A range that a lock holds back answers scans of the time before. A detour would cost the
// reader those checkpoints, and its end, for as long as the lock stays.
func TestByKeyTakesNoDetourForScansThatAreOnlySlowOrQueued(t *testing.T) {
	for _, queued := range []bool{false, true} {
		o := newOutage(t, 1<<20)
		req := Request{From: o.now, Order: ByKey}
		o.commit(20, "a", "b")
		req.Until = o.now
		o.subscribe(o.now)
		o.traffic(50, 1, 2, 3)
		o.resolve(1, 2, 3)
		delay := 10 * scanPatience * o.source.cfg.ReplayPatience
		if all := o.source.cfg.ReplayBytes; queued {
			o.source.replayMemory.take(t.Context(), all, standing{})
			time.AfterFunc(delay, func() { o.source.replayMemory.giveBack(all) })
		} else {
			o.scanTime = delay
		}
		o.stepUntil(o.follow(req), "the last checkpoint", func(r *reader) bool { return r.checkpoint == req.Until })
	}
}
