package kv_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// It is not parallel, since a process cannot have clients with TLS and without it at once.
func TestARunningClientFollowsAChangeOfAuthority(t *testing.T) {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	c := clustertest.Start(t, cluster.Config{TLS: true})
	dir, err := certs.Open(c.AdminCerts)
	must(err)
	cfg := kv.Config{Control: c.ControlAddrs()}
	cfg.CA, cfg.Cert, cfg.Key = dir.Files()
	db, err := kv.Open(t.Context(), cfg)
	must(err)
	defer db.Close()
	commit := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		if _, err := db.GetTimestamp(ctx); err != nil { // Begin takes no deadline.
			return err
		}
		txn, err := db.Begin()
		must(err)
		return errors.Join(txn.Set([]byte("k"), []byte("v")), txn.Commit(ctx))
	}
	must(commit())

	// The three steps of docs/security.md end with these files, and with every node restarted.
	c.Stop()
	next, err := certs.NewAuthority(t.TempDir(), time.Hour)
	must(err)
	must(next.Issue(filepath.Join(c.Dir, "certs", "node-local"), certs.Identity{Role: certs.Node, Name: "local"}, time.Hour, "127.0.0.1"),
		next.Issue(c.AdminCerts, certs.Identity{Role: certs.Admin, Name: "local"}, time.Hour))
	must(c.Start(), c.WaitReady(t.Context()))
	if err := commit(); err != nil {
		t.Errorf("the cluster is ready for others with the same files, and the commit failed: %v", err)
	}
}
