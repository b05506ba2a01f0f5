package control_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/firewall"
)

// startBehindFirewall returns a ready cluster whose control nodes reach each other only through the firewall.
func startBehindFirewall(t *testing.T, withTLS bool) (*cluster.Cluster, *firewall.Firewall) {
	f := &firewall.Firewall{}
	return clustertest.Start(t, cluster.Config{Controls: 3, TLS: withTLS, Customize: func(n *cluster.Node) {
		if n.Role == cluster.Control {
			n.PeerAdvertise = f.Before(t, n.PeerListen)
		}
	}}), f
}

func expectQuorum(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if err := c.WaitReady(ctx); err != nil {
		t.Errorf("control has no quorum, though every new connection is passed: %v", err)
	}
}

func TestControlRedialsThoughARenewalIsHalfCopied(t *testing.T) {
	t.Parallel()
	c, f := startBehindFirewall(t, true)
	renewed, err := c.Issue(certs.Identity{Role: certs.Node, Name: "renewed"})
	if err != nil {
		t.Fatal(err)
	}
	// The key is not copied.
	if err := os.Rename(filepath.Join(renewed, "tls.crt"), filepath.Join(renewed, "..", "node-local", "tls.crt")); err != nil {
		t.Fatal(err)
	}
	f.Reset()
	expectQuorum(t, c)
}
