package kv_test

import (
	"context"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/firewall"
)

func TestAWriterLeavesAConnectionToControlThatHasFallenSilent(t *testing.T) {
	t.Parallel()
	var f firewall.Firewall
	var control *cluster.Node
	clustertest.Start(t, cluster.Config{Customize: func(n *cluster.Node) {
		if n.Role == cluster.Control {
			control, n.Advertise = n, f.Before(t, n.Listen)
		} else {
			n.Control = []string{control.Listen} // Only the writer is behind the firewall.
		}
	}})
	db, err := kv.Open(t.Context(), kv.Config{Control: []string{control.Advertise}})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if _, err := db.GetTimestamp(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.Forget()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // gRPC pings after ten seconds at the soonest.
	defer cancel()
	if _, err := db.GetTimestamp(ctx); err != nil {
		t.Errorf("the writer gets no timestamp, though every new connection is passed: %v", err)
	}
}
