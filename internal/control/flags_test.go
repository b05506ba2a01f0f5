package control_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestAControlNodeWarnsOfAPeerThatKeepsLessHistory(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 3, Customize: func(n *cluster.Node) {
		if n.Role == cluster.Control && n.Index == 0 {
			n.Args = []string{"--gc-ttl", "7m"}
		}
	}})
	controltest.Eventually(t, func() error {
		if log := string(must(os.ReadFile(c.Controls[1].Log))(t)); !strings.Contains(log, "--gc-ttl 7m") {
			return fmt.Errorf("the log says nothing of it:\n%s", log)
		}
		return nil
	})
}
