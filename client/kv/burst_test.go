package kv_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/committer"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestTheTriesOfAnUpdateDoNotGrowWithTheBurstThatItIsIn(t *testing.T) {
	const burst, counters, triesEach = 1000, 4, 12
	s := startSite(t, cluster.Config{})
	for _, how := range []kv.Protocol{kv.Sequenced, kv.TwoPhase} {
		db, _ := s.connect(t, how, nil)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		updates, ctx := errgroup.WithContext(ctx)
		var tries atomic.Int64
		want := map[string]string{}
		for i := range burst {
			key := fmt.Append(nil, how, i%counters)
			want[string(key)] = strconv.Itoa(burst / counters)
			updates.Go(func() error {
				_, err := db.Update(ctx, func(txn *kv.Txn) error {
					if tries.Add(1) > burst*triesEach {
						return fmt.Errorf("%d updates have taken over %d tries each", burst, triesEach)
					}
					value, _, err := txn.Get(ctx, key)
					n, _ := strconv.Atoi(string(value))
					return errors.Join(err, txn.Set(key, fmt.Append(nil, n+1)))
				})
				return err
			})
		}
		succeed(t, updates.Wait())
		t.Logf("%s took %d tries", how, tries.Load())
		expectValues(t, db, want)
	}
}

func TestABurstOfWideWritesIsNotDroppedAgainAndAgain(t *testing.T) {
	const burst, ranges, attemptsEach = 300, 60, 3
	s := startSite(t, cluster.Config{})
	var boundaries [][]byte
	for r := range ranges {
		boundaries = append(boundaries, fmt.Appendf(nil, "%02d/", r))
	}
	await(t, func() error { return s.admin.Split(t.Context(), boundaries...) })
	db, secondPhases := s.connect(t, kv.Sequenced, nil)
	db.SetSetbackTime(time.Hour) // A stall of the machine is no reason to turn to two phases.
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	writers, ctx := errgroup.WithContext(ctx)
	traces := make([]committer.Trace, burst)
	for i := range burst {
		var keys []string
		for _, b := range boundaries {
			keys = append(keys, fmt.Sprint(string(b), i))
		}
		writers.Go(func() error {
			_, err := db.Write(committer.WithTrace(ctx, &traces[i]), puts("v", keys...)...)
			return err
		})
	}
	succeed(t, writers.Wait())
	attempts := 0
	for _, trace := range traces {
		attempts += trace.Attempts
	}
	t.Logf("%d attempts", attempts)
	if attempts > burst*attemptsEach || secondPhases.Load() > 0 {
		t.Errorf("%d writes took %d attempts, and %d commits of a second phase", burst, attempts, secondPhases.Load())
	}
}

func TestBeginOfTiKVsClientWaitsAtTheGateAndNoCommitDoes(t *testing.T) {
	db := startSite(t, cluster.Config{}).db
	open, err := db.Begin()
	succeed(t, err)
	reopen, begun := kv.ShutGate(db), make(chan error, 1)
	succeed(t, errors.Join(open.Set([]byte("k"), []byte("v")), open.Commit(t.Context())))
	go func() {
		_, err := db.Begin()
		begun <- err
	}()
	select {
	case err := <-begun:
		t.Fatalf("a transaction did not wait to begin: %v", err)
	case <-time.After(300 * time.Millisecond):
	}
	reopen()
	succeed(t, <-begun)
}
