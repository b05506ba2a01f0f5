package control_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// No successor could write its claim before the oracle is back, and a change would put every open commit in doubt.
func TestWithAControlNodeAwayTheOracleKeepsItsOfficeThroughStallsButNotItsDeath(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 3})
	away := c.Controls[(oracleOf(t, c).Index+1)%3]
	away.Kill()
	left := slices.DeleteFunc(slices.Clone(c.Controls), func(n *cluster.Node) bool { return n == away })
	admin := adminOf(t, c)
	findOracle := func() (oracle *cluster.Node) {
		controltest.Eventually(t, func() error {
			status, err := admin.Status(bounded(t))
			if err != nil {
				return err
			}
			if oracle = c.NodeAt(status.Oracle); oracle == nil || status.Now == 0 {
				return fmt.Errorf("there is no oracle: %+v", status)
			}
			return nil
		})
		return oracle
	}
	claims := func() (n int) {
		for _, node := range left {
			n += bytes.Count(must(os.ReadFile(node.Log))(t), []byte("this node is now the oracle"))
		}
		return n
	}
	time.Sleep(3 * time.Second) // It must have been silent for that long. A longer wait does no harm.

	// The node that wakes may win etcd's election or lose it, and only the loser's office was ever in danger.
	oracle, before := findOracle(), claims()
	for range 8 {
		oracle.Pause()
		time.Sleep(time.Second)
		oracle.Resume()
		time.Sleep(time.Second)
	}
	if findOracle(); claims() > before {
		t.Fatalf("the oracle has changed %d times", claims()-before)
	}

	findOracle().Kill()
	check(t, away.Start())
	for _, n := range left {
		if !n.Running() {
			check(t, n.Start())
		}
	}
	oracleOf(t, c)
}
