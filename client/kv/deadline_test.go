package kv_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/metrics"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestOneCallersDeadlineDoesNotCostTheOthersTheirRanges(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{})
	db, err := kv.Open(t.Context(), kv.Config{Control: c.ControlAddrs()})
	passDeadlines(t, db, err)
}

// The deadlines have passed before their requests are sent, so nothing that a server does can matter.
func TestOneCallersDeadlineDoesNotCostTheStockClientItsRanges(t *testing.T) {
	if knownbug.Expected(t, "After an overload from TiKV's Go client, little or nothing may commit", "a read whose deadline had passed gave|the client dropped all ranges") {
		return
	}
	db, err := txnkv.NewClient(clustertest.Start(t, cluster.Config{}).ControlAddrs())
	passDeadlines(t, db, err)
}

// The deadlines follow the time that a commit takes, so that many pass while the primary's commit is on its way.
func TestACommitThatItsDeadlineInterruptsIsNeverSaidToHaveFailedIfItHappened(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{})
	db, err := kv.Open(t.Context(), kv.Config{Control: c.ControlAddrs()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	var failed [][]byte
	for i, undetermined, limit := 0, 0, time.Millisecond; undetermined < 50; i++ {
		key := fmt.Append(nil, "k", i)
		txn, err := db.Begin()
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		err = errors.Join(txn.Set(key, key), txn.Commit(ctx))
		cancel()
		switch {
		case i == 5000:
			t.Fatalf("only %d outcomes were undetermined", undetermined)
		case err == nil:
			limit -= limit / 4
			continue
		case errors.Is(err, tikverr.ErrResultUndetermined):
			undetermined++
		default:
			failed = append(failed, key)
		}
		limit += limit / 16
	}
	now, err := db.GetTimestamp(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if found, err := db.GetSnapshot(now).BatchGet(t.Context(), failed); err != nil || len(found) > 0 {
		t.Errorf("of %d commits that were said to have failed, %d happened: %v", len(failed), len(found), err)
	}
}

func passDeadlines(t *testing.T, db *txnkv.Client, err error) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(err)
	defer db.Close()
	key := []byte("k")
	txn, err := db.Begin()
	must(err)
	must(txn.Set(key, []byte("v")))
	must(txn.Commit(t.Context()))
	now, err := db.GetTimestamp(t.Context())
	must(err)

	passed, cancel := context.WithDeadline(t.Context(), time.Now())
	defer cancel()
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics.RegionCacheCounterWithInvalidateStoreRegionsOK)
	dropped := func() float64 {
		families, err := registry.Gather()
		must(err)
		return families[0].GetMetric()[0].GetCounter().GetValue()
	}
	before := dropped()
	for range 10 {
		if _, err := db.GetSnapshot(now).Get(passed, key); err != nil && !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a read whose deadline had passed gave: %v", err)
		}
	}
	if n := dropped() - before; n > 0 {
		t.Errorf("the client dropped all ranges of a healthy store %v times", n)
	}
}
