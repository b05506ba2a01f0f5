package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestAControlNodeStopsPromptlyThoughAPeerIsSilent(t *testing.T) {
	t.Parallel()
	// A stop that waits for the peer is late every time. One on a busy machine may be so now and then.
	for try := 1; ; try++ {
		c := clustertest.Start(t, cluster.Config{Controls: 3})
		leader := oracleOf(t, c)
		silent := c.Controls[(slices.Index(c.Controls, leader)+1)%3]
		silent.Pause()
		time.Sleep(4100 * time.Millisecond) // etcd's leader asks for its peers' versions every four seconds.
		began := time.Now()
		leader.Stop()
		took := time.Since(began)
		if silent.Resume(); took <= 1200*time.Millisecond {
			return
		} else if try == 4 {
			t.Fatalf("it took %v", took)
		}
	}
}
