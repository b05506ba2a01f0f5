package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestStatusShowsAStoreThatRefusesValuesForWantOfRoom(t *testing.T) {
	t.Parallel()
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
	c := clustertest.Start(t, cluster.Config{Captures: 1, Shards: 2})
	// A capture node can serve before control has heard it.
	var shown string
	controltest.Eventually(t, func() error {
		if _, shown, _ = runLine(t, "status --control "+c.Controls[0].Listen); !strings.Contains(shown, "0/2") || strings.Contains(shown, "DOWN") {
			return fmt.Errorf("control has yet to hear the capture node:\n%s", shown)
		}
		return nil
	})
	if !strings.Contains(shown, "1/2") {
		t.Errorf("no feed of all keys can be served, and status says:\n%s", shown)
	}
}

func TestStatusNamesAStoreThatKeepsRestarting(t *testing.T) {
	t.Parallel()
	s := client.ClusterStatus{Stores: []client.StoreStatus{{ID: 1, Address: "calm:1", Restarts: 3}, {ID: 2, Address: "looping:1", Restarts: 4}}}
	var shown strings.Builder
	statusView{ClusterStatus: &s}.writeRestarts(&shown)
	if !strings.Contains(shown.String(), "looping:1") || strings.Contains(shown.String(), "calm:1") {
		t.Errorf("status says:\n%s", &shown)
	}
}
