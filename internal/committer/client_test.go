package committer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func puts(keys ...string) (mutations []*kvrpcpb.Mutation) {
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		mutations = append(mutations, &kvrpcpb.Mutation{Key: []byte(key)})
	}
	return mutations
}

func attemptOnceRouted(ctx context.Context, c *Client, start int, keys ...string) Verdict {
	t := Txn{Start: timestamp.TS(start), Read: sequence.Blind, Mutations: puts(keys...)}
	for {
		if v := c.Attempt(ctx, t); v.End != Unrouted {
			return v
		} else if err := c.AwaitRoutes(ctx, t.Mutations); err != nil {
			return Verdict{End: GivenUp, Cause: err}
		}
	}
}

func await(t *testing.T, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it did not happen within a minute")
		}
	}
}

func TestVerdictsAreExactlyWhatTheStoresDid(t *testing.T) {
	t.Parallel()
	f, c := startFake(t)
	f.with(func() { f.mishaps = 0.03 })
	var starts, doubts, lost, refused atomic.Int64
	var told sync.Map
	var callers sync.WaitGroup
	for caller := range uint64(30) {
		callers.Go(func() {
			r := rand.New(rand.NewPCG(caller, 2))
			for i := 0; i < 30 || i < 1000 && (doubts.Load() == 0 || lost.Load() == 0); i++ {
				var keys []string
				for range 1 + i%4 {
					keys = append(keys, fmt.Sprintf("%03d", r.IntN(300)))
				}
				ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{true: time.Duration(r.IntN(3000)) * time.Microsecond, false: time.Minute}[i%3 == 0])
				start := int(starts.Add(2))
				v := attemptOnceRouted(ctx, c, start, keys...)
				for cancel(); v.End == InDoubt; v = c.Resolve(t.Context(), v) {
					doubts.Add(1)
				}
				if told.Store(uint64(start), uint64(v.Commit)); v.Lost {
					lost.Add(1)
				} else if v.End == Refused {
					refused.Add(1)
				}
			}
		})
	}
	callers.Wait()
	f.with(func() {
		for start, commit := range told.Range {
			var stored uint64
			if txn := f.txns[start.(uint64)]; txn != nil {
				stored = txn.outcome.GetOnePcCommitTs()
			}
			if stored != commit {
				t.Errorf("transaction %d was told %d, and has %d", start, commit, stored)
			}
		}
		if doubts.Load() == 0 || lost.Load() == 0 || refused.Load() == 0 || len(f.ranges) < 10 {
			t.Errorf("the test missed a path: %d doubts, %d lost, %d refused, %d ranges", doubts.Load(), lost.Load(), refused.Load(), len(f.ranges))
		}
	})
	if fault := c.Stats().Fault; fault != nil {
		t.Error(fault)
	}
}

func TestRangesWithoutLeadersGetNoPartsAndFewLookUps(t *testing.T) {
	t.Parallel()
	const ranges, callers = 100, 1000
	var bounds []string
	for i := range ranges {
		bounds = append(bounds, fmt.Sprintf("k%03d", i))
	}
	f, c := startFake(t, bounds...)
	f.with(func() {
		for _, r := range f.ranges[1:] {
			r.leader = 0
		}
	})
	for i, key := range bounds { // These show the client that the leaders are gone.
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go attemptOnceRouted(ctx, c, 2*i+2, key)
	}
	await(t, func() (doubted bool) {
		c.await(func() {
			doubted = !slices.ContainsFunc(bounds, func(key string) bool { r := c.routes.find([]byte(key)); return r.region == nil || r.search == nil })
		})
		return doubted
	})
	var parts, lookUps, probes int
	began := time.Now()
	f.with(func() { parts, lookUps, probes = f.parts, f.lookUps, f.probes })
	var waiting sync.WaitGroup
	for i := range callers {
		waiting.Go(func() {
			if v := attemptOnceRouted(t.Context(), c, 1000+2*i, "a", bounds[i%ranges]); v.End != Committed && v.End != Refused {
				t.Errorf("a transaction that waited for its range ended as %+v", v)
			}
		})
	}
	await(t, func() (enough bool) {
		f.with(func() { enough = f.probes-probes > 2*triesPerLookUp*ranges })
		return enough
	})
	if v := attemptOnceRouted(t.Context(), c, 5000, "a"); v.End != Committed {
		t.Errorf("a sound range gave %+v", v)
	}
	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if v := attemptOnceRouted(brief, c, 5002, "a", bounds[0]); v.End != GivenUp || !strings.Contains(v.Cause.Error(), "no leader is known") {
		t.Errorf("a transaction that ran out of time ended as %+v", v)
	}
	f.with(func() {
		if most := int(futilePerSecond*(time.Since(began).Seconds()+2)) + maxLookUps; f.parts-parts != 1 || f.lookUps-lookUps > most {
			t.Errorf("there were %d parts, and %d look-ups where %d are allowed", f.parts-parts, f.lookUps-lookUps, most)
		}
		for _, r := range f.ranges {
			r.leader = 2
		}
	})
	waiting.Wait()
}

func TestAPartGoesAgainOnlyOnceAnotherStoreLeads(t *testing.T) {
	t.Parallel()
	for _, moves := range []bool{false, true} {
		f, c := startFake(t)
		attemptOnceRouted(t.Context(), c, 2, "a")
		f.frozen[1].Lock()
		verdict := make(chan Verdict)
		go func() { verdict <- attemptOnceRouted(t.Context(), c, 4, "a") }()
		await(t, func() (probed bool) {
			f.with(func() { probed = f.probes > 0 })
			return probed
		})
		var kept bool // On a crowded machine the connection may have been given up by now.
		if moves {
			f.with(func() { f.ranges[0].leader = 2 })
			defer f.frozen[1].Unlock()
		} else {
			f.frozen[1].Unlock()
		}
		v := <-verdict
		c.await(func() { kept = c.links[1].lastID == 2 })
		if v.End != Committed || moves && !v.Lost || !moves && kept && v.Lost {
			t.Errorf("the leader has moved: %t, and the verdict is %+v", moves, v)
		}
	}
}

func TestOnlyALargeCallLengthensTheSilenceThatIsBorne(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		calls, bytes int
		silent       bool
	}{{1, 400, true}, {1000, 400, true}, {1, 100 << 10, false}} {
		client := New(Config{})
		l := client.linkTo(1)
		for id := range uint64(c.calls) {
			l.inFlight[id+1] = &call{bytes: c.bytes, parked: &route{}}
		}
		for range silentSweeps + 1 {
			client.checkSilence(l)
		}
		if client.Close(); l.silent != c.silent {
			t.Errorf("%+v: the store counts as silent: %t", c, l.silent)
		}
	}
}
