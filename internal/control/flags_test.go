package control_test

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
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

func TestNoClusterIsFoundedWithTwoControlNodes(t *testing.T) {
	t.Parallel()
	peers := controltest.FreeAddresses(t, 2)
	_, err := quorum.Open(quorum.Config{Dir: t.TempDir(), Peers: peers, PeerListen: peers[0], Log: slog.New(slog.DiscardHandler), WatchDisk: func() func() { return func() {} }})
	if err == nil || !strings.Contains(err.Error(), "list three") {
		t.Errorf("got %v", err)
	}
}

func TestAControlThatWasSetBackExportsNoOracle(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{})
	status, conn := c.Nodes[0].Status(), must(controltest.Dial(c.Nodes[0].Address))(t)
	defer conn.Close()
	later := &pb.Memory{ClusterId: status.ClusterID, Revision: 1 << 40, Settled: uint64(status.Now.Add(time.Hour))}
	_, err := pb.NewControlClient(conn).Join(bounded(t), &pb.JoinRequest{Build: pb.NewBuild(version.Supported()), Address: "127.0.0.1:1", Token: 1, Memory: later})
	if err == nil || !strings.Contains(err.Error(), "set back") {
		t.Fatalf("control has not stopped: %v", err)
	}
	resp := must(http.Get("http://" + c.Nodes[0].Address + "/metrics"))(t)
	defer resp.Body.Close()
	if !strings.Contains(string(must(io.ReadAll(resp.Body))(t)), "\nrangefeed_control_oracle 0\n") {
		t.Error("no timestamp is handed out, and the node says that it is the oracle")
	}
}
