package cursor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// traffic commits n transactions to the given ranges, and resolves those.
func (w *world) traffic(n int, ranges ...int) {
	for i := range n {
		w.commit(20, fmt.Sprintf("%c%d", 'a'+ranges[i%len(ranges)], i%500))
		w.resolve(ranges...)
		w.must(w.shard.Flush())
	}
}

func wide(prefix string, n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprintf("%s%05d", prefix, i))
	}
	return keys
}

func TestUntilIsMetExactly(t *testing.T) {
	w := newWorld(t, 1<<20)
	from := w.now
	first, second := w.commit(1, "a", "b"), w.commit(1, "c")
	w.settle()
	for until, want := range map[timestamp.TS]int{from: 0, first - 1: 0, first: 2, second - 1: 2, second: 3} {
		r := w.read(Request{From: from, Until: until})
		if r.mustReach(until); r.count != want || r.err != io.EOF {
			t.Errorf("until %s: %d changes and then %v, want %d and the end", until, r.count, r.err, want)
		}
	}

	future := w.read(Request{From: from, Until: second + tick/2})
	future.mustReach(second)
	w.commit(1, "d")
	w.settle()
	if future.mustReach(second + tick/2); future.count != 3 {
		t.Errorf("a future until gave %d changes, want 3", future.count)
	}
}

func TestCheckpointsContinueWithNoWritesAndCostNoDisk(t *testing.T) {
	w := newWorld(t, 1<<20)
	r := w.read(Request{From: w.now})
	for range 1000 {
		w.commit(0)
		w.settle()
		r.mustReach(w.now)
	}
	if bytes := w.shard.Stats().Log.Bytes; bytes > 300 {
		t.Errorf("ten idle seconds took %d bytes", bytes)
	}
}

func TestStalledReaderGoesOnFromTheStoresWithCheckpoints(t *testing.T) {
	w := newWorld(t, 4<<10)
	r := w.read(Request{From: w.now})
	w.traffic(10, 0, 1, 2, 3)
	r.next()
	w.traffic(3000, 0, 1, 2, 3)
	r.mustReach(w.now)
	if w.scanned == 0 || w.scanned > 2*r.count || r.checkpoints < r.count/10 {
		t.Errorf("%d changes took %d scanned ones and came with %d checkpoints", r.count, w.scanned, r.checkpoints)
	}
}

func TestReplayFromTheBeginningOfTimeScansLittleMoreThanItNeeds(t *testing.T) {
	w := newWorld(t, 4<<10)
	w.now = timestamp.At(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	w.subscribe(w.now)
	w.traffic(3000, 0, 1, 2, 3)
	if w.read(Request{From: 0}).mustReach(w.now); w.scanned > 6000 {
		t.Errorf("3000 changes took %d scanned ones", w.scanned)
	}
}

func TestHorizonOvertakingAStalledReaderIsAnErrorAndNeverAGap(t *testing.T) {
	w := newWorld(t, 4<<10)
	r := w.read(Request{From: w.now})
	w.traffic(10, 0, 1, 2, 3)
	r.drain()
	w.traffic(1000, 0, 1, 2, 3)
	w.horizon = r.checkpoint + 1
	for range 2 {
		tooOld, ok := errors.AsType[*timestamp.TooOldError](r.drain().err)
		if !ok || tooOld.Horizon != w.horizon || tooOld.TS != w.horizon-1 {
			t.Fatalf("got %v, want too old for horizon %s", r.err, w.horizon)
		}
	}
	w.read(Request{From: w.horizon}).mustReach(w.now)
}

func TestTransactionLargerThanMemoryAndDisk(t *testing.T) {
	const keys = 5000 // Of 50 bytes, beside 2 KiB of pending set and of slice.
	for name, disk := range map[string]int64{"spilled": 1 << 20, "from the stores": 8 << 10} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, disk)
			byCommit, byKey := w.read(Request{From: w.now}), w.read(Request{From: w.now, Order: ByKey})
			w.commit(27, wide("b", keys)...)
			w.send(1)
			if u := w.shard.Stats().Pending; u.Chunks > w.cfg.PendingBytes || u.Disk > disk {
				t.Errorf("the pending set takes %+v", u)
			}
			byKey.drain()
			w.settle()
			byCommit.mustReach(w.now)
			if fromStores := disk < 1<<20; fromStores != (w.scanned > 0) || w.scanned > 5*keys {
				t.Errorf("%d changes were scanned", w.scanned)
			}
			byKey.mustReach(w.now)
		})
	}
}

func TestOtherKeysKeepTheirCheckpointsWhileARangeIsStuck(t *testing.T) {
	for name, disk := range map[string]int64{"spilled": 1 << 20, "given up": 4 << 10} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, disk)
			others := Request{From: w.now, Keys: span.Only(span.Span{Start: []byte("b")})}
			live, all := w.read(others), w.read(Request{From: w.now})
			for range 100 {
				w.traffic(10, 1, 2, 3)
				live.mustReach(w.now)
			}
			if stats := w.shard.Stats(); stats.Pending.Disk == 0 || stats.Pending.Disk+stats.Log.Bytes > disk {
				t.Errorf("want a spill within %d bytes, have %+v", disk, stats)
			}
			w.read(others).mustReach(w.now)
			all.mustReach(others.From)
			if hold := all.HeldBy(); hold == nil || !hold.Laggard.Span().Equal(rangeSpan(0)) {
				t.Errorf("held by %v, want the first range", hold)
			}
			w.settle()
			all.mustReach(w.now)
		})
	}
}

func TestAStuckRangeHoldsSeveralPrefixesOnlyIfOneIsInIt(t *testing.T) {
	w := newWorld(t, 1<<20)
	from := w.now
	around, among := w.read(Request{From: from, Keys: prefixes("a", "d")}), w.read(Request{From: from, Keys: prefixes("a", "c1", "d")})
	w.traffic(10, 0, 1, 3)
	around.mustReach(w.now)
	among.mustReach(from)
	if hold := among.HeldBy(); hold == nil || !hold.Laggard.Span().Equal(rangeSpan(2)) {
		t.Errorf("held by %v, want the third range", hold)
	}

	// Nor does a replay ask the stores for the keys between the prefixes.
	w.subscribe(w.now)
	w.silent = []byte("c")
	w.read(Request{From: from, Keys: prefixes("a", "d")}).mustReach(w.now)
	if w.scanned == 0 {
		t.Error("nothing was replayed")
	}
}

// A cursor finds that the log has nothing more, and turns to the pending set. If a seal comes
// between the two, the changes have left the set for the log, and the cursor must go back.
func TestASealBetweenTheLogAndThePendingSetSkipsNothing(t *testing.T) {
	for _, req := range []Request{{Keys: rangeKeys(1)}, {Order: ByKey}} {
		w := newWorld(t, 1<<20)
		req.From = w.now
		r := w.read(req).drain()
		w.commit(20, wide("b", 20)...)
		w.settle()
		w.commit(20, "b00000")
		w.send(1)
		c := r.Cursor.(*cursor)
		c.lookAtFrontier()
		batch, _ := c.readPending()
		r.check(batch)
		w.settle()
		r.mustReach(w.now)
	}
}

// A restart drops the waiting changes, but the shard and its readers still have the
// resolved timestamps that the old subscription gave them.
func TestARestartOfTheSubscriptionSkipsNoChangeThatWasResolvedButNotSealed(t *testing.T) {
	for name, keys := range map[string]int{"in memory": 1, "spilled": 200} {
		t.Run("the sealer wakes, with changes "+name, func(t *testing.T) {
			w := newWorld(t, 1<<20)
			r := w.read(Request{From: w.now})
			w.commit(20, wide("b", keys)...)
			w.send(1)
			w.shard.Advance(w.now)
			w.subscribe(w.shard.Head())
			w.must(w.shard.Seal())
			w.settle()
			r.mustReach(w.now)
		})
	}
	t.Run("a reader of one range goes past the log", func(t *testing.T) {
		w := newWorld(t, 1<<20)
		r := w.read(Request{From: w.now, Keys: rangeKeys(1)})
		w.commit(20, "b")
		w.resolve(1)
		w.shard.Restart(w.shard.Head())
		r.mustReach(w.now)
	})
}

func TestByKeyStaysFreshInBoundedMemoryWhileARangeIsStuck(t *testing.T) {
	w := newWorld(t, 1<<20)
	req := Request{From: w.now, Order: ByKey}
	r := w.read(req)
	for i := range 2000 {
		w.commit(20, fmt.Sprintf("b%d", i))
		w.send(1)
		if r.drain(); r.count != i+1 {
			t.Fatalf("%d of %d changes came on arrival", r.count, i+1)
		}
		w.resolve(1, 2, 3) // It sends the change again.
		if held := w.source.earlyBytes.Load(); held > w.source.cfg.EarlyBytes {
			t.Fatalf("the cursor remembers %d bytes", held)
		}
	}
	w.commit(1, wide("c", 1000)...)
	for range 10 {
		w.commit(0)
	}
	w.resolve(1, 2, 3)
	late := w.read(req)
	if r.drain(); r.count != 3000 || late.drain().count != 3000 {
		t.Errorf("a live reader has %d changes and a late one %d, want 3000", r.count, late.count)
	}
	w.settle()
	r.mustReach(w.now)
	late.mustReach(w.now)

	if r.Close(); !w.eager {
		t.Error("the stores are not eager while a cursor by key is open")
	}
	if late.Close(); w.eager || w.source.earlyBytes.Load() != 0 {
		t.Error("closed cursors left the stores eager, or memory counted")
	}
}

func TestStalledReadersDoNotKeepOthersFromTheStores(t *testing.T) {
	w := newWorld(t, 4<<10)
	from := w.now
	w.traffic(2000, 0, 1, 2, 3)
	var stalled []*reader
	for range 40 {
		r := w.read(Request{From: from})
		for range 8 {
			r.next()
		}
		stalled = append(stalled, r)
	}
	w.read(Request{From: from}).mustReach(w.now)
	for _, r := range stalled {
		r.mustReach(w.now)
	}
}

func TestScansThatWaitForAQuorumMakeWayForOthers(t *testing.T) {
	w := newWorld(t, 4<<10)
	from := w.now
	w.traffic(500, 0, 1, 2, 3)
	w.silent = []byte("a")
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for range 2 * scanShare {
		if _, err := w.read(Request{From: from}).Next(ended); !errors.Is(err, context.Canceled) {
			t.Fatalf("a scan of a silent range gave %v", err)
		}
	}
	for w.source.Stats().ReplayWaiters == 0 {
		runtime.Gosched()
	}
	w.read(Request{From: from, Keys: rangeKeys(1)}).mustReach(w.now)
}

func TestReadersOfARangeWithoutAQuorumKeepNoTurnFromTheOthers(t *testing.T) {
	const readers = 4 * scanShare
	w := newWorld(t, 4<<10)
	from := w.now
	w.traffic(500, 0, 1, 2, 3)
	w.silent, w.cause = []byte("a"), pb.Cause_CAUSE_NO_QUORUM
	w.source.cfg.ReplayPatience = 500 * time.Millisecond // So none tries again within this test.
	ctx, cancel := context.WithCancel(t.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	for range readers {
		r := w.read(Request{From: from})
		reading.Go(func() { _, _ = r.Next(ctx) })
	}
	scans := func() int {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.scans
	}
	for scans() < readers {
		time.Sleep(time.Millisecond)
	}
	if waiting := w.source.Stats().ReplayWaiters; waiting > 0 {
		t.Fatalf("each reader has met the range, and %d still wait for a turn", waiting)
	}
	w.read(Request{From: from, Keys: rangeKeys(1)}).mustReach(w.now)
}

func TestDeadlineLeavesTheCursorUsable(t *testing.T) {
	w := newWorld(t, 1<<20)
	r := w.read(Request{From: w.now})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := r.Next(ended); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v with nothing to read", err)
	}
	w.traffic(4, 0, 1, 2, 3)
	r.mustReach(w.now)
}

// This is the one test in which sealing, spilling, flushing and reading overlap.
func TestReadersAreWokenByARunningShard(t *testing.T) {
	w := newWorld(t, 32<<10)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running, reading sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		if err := w.shard.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	const commits = 3000
	for _, req := range []Request{{}, {Order: ByKey}, {Keys: rangeKeys(2)}, {Keys: rangeKeys(1), Order: ByKey}} {
		req.From, req.Until = w.now, w.now+commits*tick
		r := w.read(req)
		reading.Go(func() {
			for {
				batch, err := r.Next(ctx)
				if err != nil {
					if err != io.EOF || r.checkpoint != req.Until {
						t.Errorf("%+v ended at %s with %v", req, r.checkpoint, err)
					}
					return
				}
				r.check(batch)
			}
		})
	}
	for i := range commits {
		w.commit(30, fmt.Sprintf("%c%d", 'a'+i%4, i%97), fmt.Sprintf("b%d", i))
		for r := range 4 {
			if stuck := r == 0 && i%1000 < 600; !stuck {
				w.send(r)
				w.mu.Lock()
				w.resolved[r] = w.now
				w.mu.Unlock()
			}
		}
		w.shard.Advance(w.Oldest(span.Span{}).Resolved)
	}
	reading.Wait()
}

func TestWideBuffersAreFewAndComeBack(t *testing.T) {
	w := newWorld(t, 1<<20)
	from := w.now
	w.traffic(200, 0, 1, 2, 3)
	behind := func(wantWide bool) *reader {
		t.Helper()
		r := w.read(Request{From: from, Until: timestamp.Max})
		r.next()
		first := r.count
		if r.next(); (r.count-first > 2*first) != wantWide {
			t.Fatalf("a batch of %d changes followed one of %d", r.count-first, first)
		}
		return r
	}
	catchesUp, leaves := behind(true), behind(true)
	behind(false)
	catchesUp.mustReach(w.now)
	leaves.Close()
	behind(true)
	behind(true)
	behind(false)
}
