package conformance

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestThreeControlNodesThatAreGivenCertificatesServeOrSayWhyNot(t *testing.T) {
	t.Parallel()
	cfg := cluster.Config{Binary: clustertest.Binary(t), Dir: t.TempDir(), Controls: 3}
	plain := clustertest.Start(t, cfg)
	clustertest.KeepAddresses(t, cfg.Dir)
	if err := plain.Close(); err != nil {
		t.Fatal(err)
	}
	cfg.TLS = true
	s := site{T: t, Cluster: must(cluster.New(cfg))}
	defer s.Close()
	s.must(s.Start())
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if n := s.Controls[0]; n.WaitHealthy(ctx) != nil && !strings.Contains(n.LogTail(), "without certificates") {
		t.Errorf("control does not serve, and its log does not say why:\n%s", n.LogTail())
	}
}
