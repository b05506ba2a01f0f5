package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestStatusShowsAStoreThatRefusesValuesForWantOfRoom(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A store whose disk other files have filled refuses writes with no alert") {
		return
	}
	c := controltest.Start(t, controltest.Options{})
	// Other files have taken all but 60 MiB of each disk, and the store's own data is small.
	for _, s := range c.Stores().Add(3, 3) {
		s.SetStats(&pb.StoreStats{DiskUsedBytes: 1 << 20, DiskFreeBytes: 60 << 20, ShortOfRoom: true, Full: true})
	}
	controltest.Eventually(t, func() error {
		if s := c.Nodes[0].Status(); s.Ranges == 0 || s.Stores[0].DiskFreeBytes == 0 {
			return fmt.Errorf("control has yet to hear the stores: %+v", s)
		}
		return nil
	})
	if _, shown, _ := runLine(t, "status --control "+c.Nodes[0].Address); !strings.Contains(shown, "full") && !strings.Contains(shown, "room") {
		t.Errorf("every store refuses new values, and status says:\n%s", shown)
	}
}

func TestStatusNamesAShardThatHasNoCaptureNode(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A shard without a capture node is named nowhere") {
		return
	}
	c := clustertest.Start(t, cluster.Config{Captures: 1, Shards: 2})
	if _, shown, _ := runLine(t, "status --control "+c.Controls[0].Listen); !strings.Contains(shown, "1/2") {
		t.Errorf("no feed of all keys can be served, and status says:\n%s", shown)
	}
}

// The alerts take the least of the control nodes' counts, so a node that knows nothing must not give 0.
func TestAControlNodeThatWaitsDoesNotReportThatAllRangesAreWell(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A control node that waits for its peers silences the alerts on ranges") {
		return
	}
	c := clustertest.Start(t, cluster.Config{Controls: 3})
	for _, n := range c.Nodes() {
		n.Kill()
	}
	mustNot(t, c.Controls[0].Start())
	var metrics []byte
	controltest.Eventually(t, func() error {
		resp, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + c.Controls[0].Listen + "/metrics")
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		metrics, err = io.ReadAll(resp.Body)
		return err
	})
	for _, well := range []string{"rangefeed_control_leaderless_ranges 0", "rangefeed_control_under_replicated_ranges 0"} {
		if strings.Contains(string(metrics), "\n"+well+"\n") {
			t.Errorf("every store is down, and the node reports %s", well)
		}
	}
}
