package fault

import (
	"context"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/node"
)

func TestAnUpgradeGoesOnAfterAnOldDiskHasUndoneAPermittedStop(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	r, err := NewRig(cluster.Config{Binary: clustertest.Binary(t), Captures: 2})
	check(err)
	defer r.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	check(r.Start())
	check(r.WaitReady(ctx))
	admin, err := client.NewAdmin(client.AdminConfig{Control: r.ControlAddrs()})
	check(err)
	defer admin.Close()

	first, second, old := r.victims[len(r.victims)-2], r.victims[len(r.victims)-1], t.TempDir()
	check(first.AwaitPermit(ctx, admin))
	first.Kill()
	check(first.BackUp(old))
	check(first.Start())
	check(first.WaitHealthy(ctx))
	first.permittedRun = node.UnendedRun(first.Dir)
	first.Stop()
	check(first.Restore(old))
	check(first.Start())
	check(first.WaitHealthy(ctx))
	if _, err := admin.TakePermits(ctx, client.PermitRequest{Nodes: []string{second.Addr()}}); err == nil {
		t.Fatal("a node that seems only to have crashed has lost its permit")
	}
	check((&turn{injector: &injector{Rig: r}, ctx: ctx}).awaitPermit(admin, second))
}
