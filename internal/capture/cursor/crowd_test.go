package cursor

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// batchesInASecond returns how many one reader gets beside so many others, while the stores advance every
// millisecond. The others read until stall, and the second begins at count.
func batchesInASecond(t *testing.T, req Request, others int, stall, count time.Duration) (batches int) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1<<20)
		req.From = w.now
		own := w.read(req)
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), count+time.Second)
		defer cancel()
		reading, stop := context.WithTimeout(ctx, stall)
		defer stop()
		var tasks sync.WaitGroup
		for range others {
			other := w.read(req)
			tasks.Go(func() {
				for reading.Err() == nil {
					_, _ = other.Next(reading)
				}
			})
		}
		synctest.Wait()
		tasks.Go(func() { _ = w.shard.Run(ctx) })
		tasks.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				w.mu.Lock()
				w.now += tick
				for i := range w.resolved {
					w.resolved[i] = w.now
				}
				w.mu.Unlock()
				w.shard.Advance(w.resolved[0])
			}
		})
		for _, err := own.Next(ctx); err == nil; _, err = own.Next(ctx) {
			if time.Since(began) >= count {
				batches++
			}
		}
		tasks.Wait()
	})
	return batches
}

func TestACrowdIsSentNoMoreCheckpointsThanOneCoreHasTimeFor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, req := range map[string]Request{"all keys": {}, "one range": {Keys: rangeKeys(1)}} {
		if alone := batchesInASecond(t, req, 0, 0, 0); alone < 400 {
			t.Errorf("a lone reader of %s got only %d checkpoints", name, alone)
		}
		for _, after := range []time.Duration{0, 5 * time.Second / 2} { // By then each has had to be counted anew.
			if each := batchesInASecond(t, req, 2047, time.Hour, after); each < 4 || each > 10 {
				t.Errorf("after %s, each of 2,048 readers of %s got %d checkpoints", after, name, each)
			}
		}
	}
}

func TestStalledReadersDelayNobodysCheckpoints(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, req := range map[string]Request{"all keys": {}, "one range": {Keys: rangeKeys(1)}} {
		if got := batchesInASecond(t, req, 2047, time.Second/2, 5*time.Second/2); got < 400 {
			t.Errorf("a reader of %s got only %d checkpoints in a second, beside 2,047 that had stalled", name, got)
		}
	}
}

func TestACrowdOfNarrowReadersThatHasJustComeDoesNotSlowTheSeals(t *testing.T) {
	w := newWorld(t, 1<<20)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for i := range tenants {
		_, _ = w.read(Request{From: w.now, Keys: prefixes(tenant(i))}).Next(ended)
	}
	if rest := w.shard.Crowd().Rest(); rest != 0 {
		t.Errorf("seals rest for %s", rest)
	}
}
