package kv_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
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
	if knownbug.Expected(t, "After an overload from TiKV's Go client, little or nothing may commit") {
		return
	}
	db, err := txnkv.NewClient(clustertest.Start(t, cluster.Config{}).ControlAddrs())
	passDeadlines(t, db, err)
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
