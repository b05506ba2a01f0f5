package kv_test

import (
	"context"
	"errors"
	"fmt"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/stall"
)

// limit is far above what a failover takes, and below the 14 s of the client's defaults.
const limit = 10 * time.Second

func TestCommitsGetPastASilentStoreAndASilentOracle(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Controls: 3})
	db, err := kv.Open(t.Context(), kv.Config{Control: c.ControlAddrs()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	admin, err := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()})
	if err != nil {
		t.Fatal(err)
	}
	defer admin.Close()

	round := 0
	writeAndRead := func(when string) {
		ctx, cancel := stall.Context(t, limit)
		defer cancel()
		round++
		watch, value := stall.Start(t), fmt.Append(nil, round)
		txn, err := db.Begin()
		if err == nil {
			err = errors.Join(txn.Set([]byte("k"), value), txn.Commit(ctx))
		}
		if err != nil {
			t.Fatalf("%s: %v", when, err)
		}
		if watch.Elapsed() > limit {
			t.Fatalf("%s: it took %s", when, watch.Elapsed())
		}
		t.Logf("%s: committed in %s", when, watch.Elapsed())
		now, err := db.GetTimestamp(ctx)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := db.GetSnapshot(now).Get(ctx, []byte("k")); err != nil || string(got.Value) != string(value) {
			t.Fatalf("%s: read %q, %v", when, got.Value, err)
		}
	}
	writeAndRead("at first")

	status, err := admin.Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	leader := slices.MaxFunc(status.Stores, func(a, b client.StoreStatus) int { return a.Leaders - b.Leaders })
	c.NodeAt(leader.Address).Pause()
	writeAndRead("with the leader silent")
	c.NodeAt(status.Oracle).Pause()
	writeAndRead("with the oracle silent too")
}

// The stock client's health checks use one set of certificates for the whole process.
func TestAClientThatTheHealthChecksCouldNotServeIsRefused(t *testing.T) {
	secure, plain := clustertest.Start(t, cluster.Config{TLS: true}), clustertest.Start(t, cluster.Config{})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	with := func(path string) kv.Config {
		dir, err := certs.Open(path)
		must(err)
		cfg := kv.Config{Control: secure.ControlAddrs()}
		cfg.CA, cfg.Cert, cfg.Key = dir.Files()
		return cfg
	}
	writerCerts, err := secure.Issue(certs.Identity{Role: certs.Writer, Name: "app"})
	must(err)
	admin, err := kv.Open(t.Context(), with(secure.AdminCerts))
	must(err)
	writer, err := kv.Open(t.Context(), with(writerCerts))
	must(err)
	must(admin.Close())
	if db, err := kv.Open(t.Context(), kv.Config{Control: plain.ControlAddrs()}); err == nil {
		t.Error("a client in plaintext was opened beside one with TLS")
		must(db.Close())
	}
	must(writer.Close())

	db, err := kv.Open(t.Context(), kv.Config{Control: plain.ControlAddrs()})
	must(err)
	defer db.Close()
	commit := func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		txn, err := db.Begin()
		must(err)
		must(txn.Set(fmt.Append(nil, txn.StartTS()), []byte("v")))
		return txn.Commit(ctx)
	}
	must(commit(limit))
	for _, store := range plain.Stores {
		store.Pause()
	}
	_ = commit(4 * time.Second) // This makes the client doubt every store.
	for _, store := range plain.Stores {
		store.Resume()
	}
	must(commit(3 * limit))
}

// It counts the goroutines of the whole process, so it runs alone.
func TestRollbacksDoNotPileUpBesideARangeWithNoStoreUp(t *testing.T) {
	const transactions, fewEnough = 600, 300
	c := clustertest.Start(t, cluster.Config{})
	db, err := kv.Open(t.Context(), kv.Config{Control: c.ControlAddrs()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	put := func(key int, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		txn, err := db.Begin()
		if err != nil {
			return err
		}
		return errors.Join(txn.Set(fmt.Append(nil, key), []byte("v")), txn.Commit(ctx))
	}
	if err := put(0, time.Minute); err != nil {
		t.Fatal(err)
	}
	for _, n := range c.Stores {
		n.Kill()
	}
	var writers sync.WaitGroup
	for i := range transactions {
		writers.Go(func() { _ = put(i, 500*time.Millisecond) })
	}
	writers.Wait()
	// Left to itself, the stock client gives up only once it has slept for twenty seconds or more.
	for deadline := time.Now().Add(18 * time.Second); ; time.Sleep(250 * time.Millisecond) {
		var stacks strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2)
		left := strings.Count(stacks.String(), "(*twoPhaseCommitter).cleanup.func")
		if left < fewEnough {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%d rollbacks are still being tried", left)
		}
	}
}
