package kv

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/util/async"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A slowStore answers each request after the time that its kind takes. It refuses every prewrite.
type slowStore struct {
	tikv.Client
	takes     map[tikvrpc.CmdType]time.Duration
	prewrites atomic.Int64
}

func (s *slowStore) SendRequest(ctx context.Context, _ string, req *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if req.Type == tikvrpc.CmdPrewrite {
		s.prewrites.Add(1)
	}
	if !sleep.For(ctx, s.takes[req.Type]) {
		return nil, ctx.Err()
	}
	return &tikvrpc.Response{Resp: &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{{Retryable: shedText}}}}, nil
}

func TestAStoreThatRepliesIsNotSilentThoughItsChecksTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repliesFor = 3 * time.Second
		store := &slowStore{takes: map[tikvrpc.CmdType]time.Duration{tikvrpc.CmdGet: 300 * time.Millisecond, tikvrpc.CmdBatchGet: time.Hour}}
		s := &stores{Client: store, check: func(string) error {
			time.Sleep(probeTimeout)
			return context.DeadlineExceeded
		}}
		began := time.Now()
		go func() {
			for time.Since(began) < repliesFor {
				_, _ = s.SendRequest(t.Context(), "store", tikvrpc.NewRequest(tikvrpc.CmdGet, &kvrpcpb.GetRequest{}), time.Hour)
			}
		}()
		_, err := s.SendRequest(t.Context(), "store", tikvrpc.NewRequest(tikvrpc.CmdBatchGet, &kvrpcpb.BatchGetRequest{}), time.Hour)
		if took := time.Since(began); !errors.Is(err, errSilent) || took < repliesFor || took > repliesFor+1200*time.Millisecond {
			t.Errorf("the store replied for %v, and was given up after %v: %v", repliesFor, took, err)
		}
		time.Sleep(time.Minute)
	})
}

func TestALargeWriteOutlastsAShortSilenceOfItsStore(t *testing.T) {
	for _, c := range []struct {
		size      int
		silence   time.Duration
		givenUpBy time.Duration // Since the silence began. Zero is never.
	}{
		{4 << 20, 1500 * time.Millisecond, 0},
		{4 << 20, time.Hour, 2200 * time.Millisecond},
		{16 << 10, 1500 * time.Millisecond, 700 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			silentFrom := time.Now().Add(time.Second)
			store := &slowStore{takes: map[tikvrpc.CmdType]time.Duration{tikvrpc.CmdPrewrite: 8 * time.Second}}
			s := &stores{Client: store, check: func(string) error {
				if since := time.Since(silentFrom); since < 0 || since >= c.silence {
					return nil
				}
				time.Sleep(probeTimeout)
				return errSilent
			}}
			write := &kvrpcpb.PrewriteRequest{Mutations: []*kvrpcpb.Mutation{{Value: make([]byte, c.size)}}}
			_, err := s.SendRequest(t.Context(), "store", tikvrpc.NewRequest(tikvrpc.CmdPrewrite, write), time.Hour)
			if took := time.Since(silentFrom); c.givenUpBy == 0 && err != nil || c.givenUpBy > 0 && (!errors.Is(err, errSilent) || took > c.givenUpBy) {
				t.Errorf("%+v: %v after the silence began, it got %v", c, took, err)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestAnAsynchronousGetGivesUpOnASilentStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &slowStore{takes: map[tikvrpc.CmdType]time.Duration{tikvrpc.CmdBatchGet: time.Hour}}
		s := &stores{Client: store, check: func(string) error { return context.DeadlineExceeded }}
		loop, began := async.NewRunLoop(), time.Now()
		var got error
		s.SendRequestAsync(t.Context(), "store", tikvrpc.NewRequest(tikvrpc.CmdBatchGet, &kvrpcpb.BatchGetRequest{}),
			async.NewCallback(loop, func(_ *tikvrpc.Response, err error) { got = err }))
		if _, err := loop.Exec(t.Context()); err != nil || !errors.Is(got, errSilent) || time.Since(began) > time.Second {
			t.Errorf("after %v it got %v, %v", time.Since(began), got, err)
		}
	})
}

func TestTransactionsThatAreShedAreNotSentAndComeAgainSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const open, settling, seconds, mostEachSecond = 6000, 5 * time.Second, 10, 2000
		store := &slowStore{takes: map[tikvrpc.CmdType]time.Duration{tikvrpc.CmdPrewrite: 500 * time.Millisecond, tikvrpc.CmdBatchRollback: time.Hour}}
		s := &stores{Client: store, check: func(string) error { return nil }}
		var starts atomic.Uint64
		try := func(ctx context.Context) {
			start := starts.Add(1)<<timestamp.LogicalBits + uint64(timestamp.ShedFrom)
			resp, err := s.SendRequest(ctx, "store", tikvrpc.NewRequest(tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{StartVersion: start}), time.Hour)
			if ctx.Err() == nil && (err != nil || resp.Resp.(*kvrpcpb.PrewriteResponse).Errors[0].Retryable == "") {
				t.Errorf("a prewrite that was shed got %v, %v", resp, err)
			}
			_, _ = s.SendRequest(ctx, "store", tikvrpc.NewRequest(tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{StartVersion: start}), time.Hour)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		for range open {
			writers.Go(func() {
				for ctx.Err() == nil {
					try(ctx)
				}
			})
		}
		time.Sleep(settling)
		before := starts.Load()
		time.Sleep(seconds * time.Second)
		if rate := (starts.Load() - before) / seconds; rate > mostEachSecond || rate < mostEachSecond/2 {
			t.Errorf("of %d open transactions, %d came again each second", open, rate)
		}
		cancel()
		if writers.Wait(); store.prewrites.Load() > 0 {
			t.Errorf("%d prewrites that were shed reached the store", store.prewrites.Load())
		}

		began := time.Now()
		if try(t.Context()); time.Since(began) != leastHold {
			t.Errorf("a transaction that was shed alone took %v", time.Since(began))
		}
	})
}

func TestAWriteWaitsLongerForAStoreThatRefusesAndSaysHowLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &stores{Client: &slowStore{takes: map[tikvrpc.CmdType]time.Duration{tikvrpc.CmdCommit: time.Hour}}, check: func(string) error { return nil }}
		commitWaits := func(addr string, want time.Duration) {
			t.Helper()
			req, began := tikvrpc.NewRequest(tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{}, kvrpcpb.Context{MaxExecutionDurationMs: 20_000}), time.Now()
			_, err := s.SendRequest(t.Context(), addr, req, time.Hour)
			if took := time.Since(began); err == nil || took != want || req.MaxExecutionDurationMs != uint64(want.Milliseconds()) {
				t.Errorf("a commit said that it would wait for %d ms, and gave %v after %v, not %v", req.MaxExecutionDurationMs, err, took, want)
			}
		}
		refuse := func() {
			_, _ = s.SendRequest(t.Context(), "busy", tikvrpc.NewRequest(tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{}), time.Hour)
		}
		refuse()
		commitWaits("another", writeTimeout)
		refuse()
		commitWaits("busy", overloadedWriteTimeout)
		commitWaits("busy", writeTimeout)
	})
}
