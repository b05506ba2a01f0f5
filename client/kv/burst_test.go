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
