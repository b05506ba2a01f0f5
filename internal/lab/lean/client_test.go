package lean

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
)

func open(t *testing.T, f *fake, patience time.Duration) *Client {
	c, err := Open(t.Context(), Config{Control: f.addrs, Patience: patience})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func drain(t *testing.T, c *Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.Drain(ctx); err != nil {
		t.Fatal(err)
	}
}

func runOne(t *testing.T, c *Client, intent Intent, keys ...string) (r Result) {
	txn := &Txn{Intent: intent, Done: func(got Result) { r = got }}
	for _, key := range keys {
		txn.Writes = append(txn.Writes, Write{Key: []byte(key)})
	}
	c.Submit(txn)
	drain(t, c)
	return r
}

func TestReportedOutcomesAreExactlyTheStores(t *testing.T) {
	f := startFake(t)
	c := open(t, f, time.Minute)
	f.with(func() { f.mishaps = 0.02 })
	reported := map[version]bool{} // By key and commit timestamp.
	var seen Result
	r := rand.New(rand.NewPCG(2, 2))
	for round := range 40 {
		f.with(func() { f.silent = map[int]uint64{10: 1, 20: 3}[round] })
		for i := range 20 {
			txn := &Txn{Intent: map[int]Intent{0: RollBack}[i]}
			for _, k := range r.Perm(300)[:1+i%4] {
				txn.Writes = append(txn.Writes, Write{Key: fmt.Appendf(nil, "%03d", k)})
			}
			txn.Done = func(got Result) {
				if (got.Outcome == Committed) != (txn.Intent == Commit) {
					t.Errorf("intent %d ended as %+v", txn.Intent, got)
				}
				for _, w := range txn.Writes {
					if got.Outcome == Committed {
						reported[version{string(w.Key), uint64(got.CommitTS)}] = true
					}
				}
				seen = Result{Retries: seen.Retries + got.Retries, Evicted: seen.Evicted + got.Evicted, Pushed: seen.Pushed + got.Pushed, Unknown: seen.Unknown || got.Unknown}
			}
			c.Submit(txn)
		}
		drain(t, c)
	}
	f.with(func() {
		stored := map[version]bool{}
		for v, commit := range f.outcomes {
			if commit > 0 {
				stored[version{v.key, commit}] = true
			}
		}
		if !maps.Equal(stored, reported) || len(f.locks) > 0 {
			t.Errorf("%d writes were reported and %d stored, or not the same; %d locks are left", len(reported), len(stored), len(f.locks))
		}
		if seen.Retries <= seen.Evicted || seen.Evicted == 0 || seen.Pushed == 0 || !seen.Unknown || len(f.ranges) < 10 {
			t.Errorf("the test missed a path: %+v, %d ranges", seen, len(f.ranges))
		}
	})
}

func TestLocksOfVanishedClientsAreClearedOnceStale(t *testing.T) {
	f := startFake(t)
	c := open(t, f, 100*time.Millisecond)
	half := runOne(t, c, AbandonSecondaries, "a", "b")
	runOne(t, c, AbandonLocks, "c", "d")
	if r := runOne(t, c, Commit, "b", "d"); r.Outcome != Conflicted || r.Retries == 0 {
		t.Fatalf("fresh locks were not respected: %+v", r)
	}
	var locks []*kvrpcpb.LockInfo
	f.with(func() {
		for _, l := range f.locks {
			l.LockTtl, locks = 0, append(locks, l)
		}
	})
	if r := runOne(t, open(t, f, time.Minute), Commit, "b", "d"); r.Outcome != Committed || len(locks) != 3 {
		t.Fatalf("got %+v past %d locks", r, len(locks))
	}
	f.with(func() {
		for _, l := range locks {
			if got, want := f.outcomes[version{string(l.Key), l.LockVersion}], map[string]uint64{"b": uint64(half.CommitTS)}[string(l.Key)]; got != want {
				t.Errorf("the lock on %s ended at %d, want %d", l.Key, got, want)
			}
		}
	})
}

func TestSmallCallsPassAHugeTransaction(t *testing.T) {
	f := startFake(t)
	c := open(t, f, time.Minute)
	var order []string
	huge := &Txn{Done: func(Result) { order = append(order, "huge") }}
	for i, value := 0, make([]byte, maxCallBytes); i < 200; i++ {
		huge.Writes = append(huge.Writes, Write{Key: fmt.Append(nil, i), Value: value})
	}
	c.Submit(huge, &Txn{Writes: []Write{{Key: []byte("small")}}, Done: func(Result) {
		order = append(order, "small")
		if len(c.links[1].bulk) == 0 {
			t.Error("the small transaction waited for all of the huge one's prewrites")
		}
	}})
	if drain(t, c); fmt.Sprint(order) != "[small huge]" {
		t.Errorf("they ended in the order %v", order)
	}
}

func TestNoTransactionIsHeldBackFromAStoreThatRefusesAll(t *testing.T) {
	const offered = 20_000
	f := startFake(t)
	c := open(t, f, time.Minute)
	// Only when the store has seen every transaction does it take any.
	seen := map[uint64]bool{}
	f.with(func() {
		f.busy = func(q *kvrpcpb.PrewriteRequest) bool { seen[q.StartVersion] = true; return len(seen) < offered }
	})
	committed := 0
	for i := range offered {
		c.Submit(&Txn{Writes: []Write{{Key: fmt.Append(nil, i)}}, BusyPause: 2 * time.Millisecond, Done: func(r Result) {
			if r.Outcome == Committed && r.Retries == 0 {
				committed++
			}
		}})
	}
	drain(t, c)
	if committed != offered {
		t.Errorf("%d of %d committed without starting over", committed, offered)
	}
}

func TestCallsThatStandInLineAreNotSentAgain(t *testing.T) {
	for backlog, wantLost := range map[time.Duration]bool{time.Millisecond: true, 4 * time.Second: false} {
		c := &Client{now: time.Now()}
		waiting := &call{route: &route{}, sentAt: c.now.Add(-4 * time.Second)}
		answered := &call{kind: heartbeat, sentAt: c.now.Add(-backlog)}
		l := &link{inFlight: map[uint64]*call{1: waiting, 2: answered}, lastID: 2}
		c.received(l, &tikvpb.BatchCommandsResponse{RequestIds: []uint64{2}, Responses: []*tikvpb.BatchCommandsResponse_Response{
			{Cmd: &tikvpb.BatchCommandsResponse_Response_TxnHeartBeat{}},
		}})
		c.takeBackOverdue(l)
		if waiting.lost != wantLost {
			t.Errorf("with a store that is %s behind, a call of 4 s ago is lost: %t", backlog, waiting.lost)
		}
	}
}

func TestARefusedPrewriteBacksOffAsTheStockClientDoes(t *testing.T) {
	f := startFake(t)
	c := open(t, f, time.Minute)
	var tries []time.Time
	f.with(func() {
		f.busy = func(*kvrpcpb.PrewriteRequest) bool { tries = append(tries, time.Now()); return len(tries) == 1 }
	})
	r := runOne(t, c, Commit, "a")
	if r.Outcome != Committed || r.Busy != 1 || r.Reason != "overloaded" || tries[1].Sub(tries[0]) < firstBusyPause/2 {
		t.Errorf("got %+v after tries at %v", r, tries)
	}
}

func TestATransactionThatIsRefusedUntilItsDeadlineLeavesNoLocks(t *testing.T) {
	f := startFake(t)
	c := open(t, f, time.Minute)
	f.with(func() {
		f.busy = func(q *kvrpcpb.PrewriteRequest) bool { return string(q.Mutations[0].Key) == "b" }
	})
	var r Result
	c.Submit(&Txn{ // The first value fills a call, so that each key has its own.
		Writes:   []Write{{Key: []byte("a"), Value: make([]byte, maxCallBytes)}, {Key: []byte("b")}},
		Deadline: time.Now().Add(time.Second), BusyPause: 2 * time.Millisecond, Done: func(got Result) { r = got },
	})
	drain(t, c)
	f.with(func() {
		if r.Outcome != TimedOut || len(f.locks) > 0 || len(f.outcomes) != 1 {
			t.Errorf("got %+v, with the locks %v and the outcomes %v", r, f.locks, f.outcomes)
		}
	})
}
