package tikv

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/replica"
)

func TestOnlyManyBusyStreamsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts, began := newTurns(1, func() {}), time.Now()
		// waits decodes a turn's worth on each stream while every place is taken, and counts the streams that then wait.
		waits := func(streams []turn) int {
			check(t, ts.decoding.Round.Acquire(t.Context(), turnsPerCore))
			done := make(chan struct{}, len(streams))
			for i := range streams {
				go func() {
					for range turnRequests {
						if ts.due(&streams[i], began) {
							ts.take()
						}
					}
					done <- struct{}{}
				}()
			}
			synctest.Wait()
			waiting := len(streams) - len(done)
			ts.decoding.Round.Release(turnsPerCore)
			synctest.Wait()
			return waiting
		}
		streams := make([]turn, 64)
		for range 3 {
			if n := waits(streams[:streamsPerCore]); n > 0 {
				t.Fatalf("of a few streams, %d wait", n)
			}
		}
		waits(streams)
		time.Sleep(busyPeriod)
		if n := waits(streams); n != len(streams) {
			t.Fatalf("in a flood, only %d wait", n)
		}
		time.Sleep(2 * busyPeriod)
		if n := waits(streams[:1]); n > 0 {
			t.Fatal("a stream waits after the flood")
		}
	})
}

// Each stream has less than a turn's worth, and there are many.
func TestAFloodWaitsForASlowLoopAndIsNotBlamedForThat(t *testing.T) {
	const streams, requests = 64, turnRequests - 1
	s := newStore()
	s.slow, s.limits.Stall, s.limits.PressedStall = make(chan struct{}), time.Second, time.Second
	s.silent, s.limits.Of[beginnings] = true, Limit{1 << 30, 1 << 30}
	c := s.client(t)
	turns := s.server.ledgerOf(s).turns
	turns.mu.Lock()
	turns.maxBusy = 0
	turns.mu.Unlock()
	for range streams {
		send(t, c, times(requests, &kvrpcpb.GetRequest{Key: k, Version: 20}))
	}
	time.Sleep(2 * s.limits.Stall)
	if n := s.submitted.Load(); n > streams*requests/4 {
		t.Errorf("%d of %d requests were submitted in one turn of the loop", n, streams*requests)
	}
	close(s.slow)
	if s.refused(stalled) > 0 {
		t.Fatal("the client was cut off for the store's own wait")
	}
	await(t, func() bool { return s.submitted.Load() == streams*requests })
}

func TestManyCallsThatAreAnsweredAtOnceTakeTurnsToReply(t *testing.T) {
	const calls = 4 * calmStreams
	s := newStore()
	kept := make(chan *replica.Request, calls)
	s.keep = func(req *replica.Request) bool {
		if len(req.Command.Keys) > 0 {
			kept <- req
		}
		return len(req.Command.Keys) > 0
	}
	c := s.client(t)
	var replied atomic.Int64
	var wg sync.WaitGroup
	defer wg.Wait()
	for range calls {
		wg.Go(func() {
			if _, err := c.KvGet(t.Context(), &kvrpcpb.GetRequest{Key: k, Version: 20}); err != nil {
				t.Error(err)
			}
			replied.Add(1)
		})
	}
	await(t, func() bool { return len(kept) == calls })
	time.Sleep(100 * time.Millisecond) // For the last handlers to begin to wait.

	round, places := s.server.ledgerOf(s).turns.replying.Round, int64(repliesPerCore*runtime.GOMAXPROCS(0))
	check(t, round.Acquire(t.Context(), places))
	for range calls {
		(<-kept).Done(&kvrpcpb.GetResponse{}, nil)
	}
	// The only stream of a connection does not wait behind them.
	if _, err := send(t, s.client(t), times(1, &kvrpcpb.ScanRequest{Limit: 1, Version: 20})).Recv(); err != nil {
		t.Error(err)
	}
	time.Sleep(300 * time.Millisecond)
	if n := replied.Load(); n > calls/2 {
		t.Errorf("%d of %d calls replied in one round", n, calls)
	}
	round.Release(places)
}

func TestTurnsLetOtherGoroutinesRunHoweverQuickTheLoop(t *testing.T) {
	// The scheduler can run a goroutine several times before another.
	const turns, most = 1000, 25
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var taken atomic.Int64
	var finished atomic.Bool
	ts := newTurns(1, func() { taken.Add(1) })
	go func() {
		defer finished.Store(true)
		for range turns {
			ts.take()
		}
	}()
	for done := false; !done; runtime.Gosched() {
		done = finished.Load()
		if n := taken.Swap(0); n > most {
			t.Errorf("%d turns were taken between two of another goroutine", n)
		}
	}
}
