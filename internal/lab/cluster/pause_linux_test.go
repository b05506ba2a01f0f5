package cluster_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestNoThreadOfAPausedNodeRunsOn(t *testing.T) {
	n := clustertest.Start(t, cluster.Config{}).Stores[0]
	for range 20 {
		n.Pause()
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", n.PID())) // The pattern is well formed.
		for _, thread := range threads {
			if status, err := os.ReadFile(thread); err == nil && !bytes.Contains(status, []byte("State:\tT")) {
				t.Fatalf("a thread has not stopped:\n%.100s", status)
			}
		}
		n.Resume()
	}
}

func TestStallsStopANodeAndLetItGoOnButEndNoPause(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{})
	n := c.Stores[0]
	stopped := func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
		if err != nil {
			t.Fatal(err)
		}
		return bytes.Contains(status, []byte("State:\tT"))
	}
	await := func(want bool) {
		for began := time.Now(); stopped() != want; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the node never came to be stopped: %v", want)
			}
		}
	}
	var stalls cluster.Stalls
	if stalls.Set("stores=1s") == nil || stalls.Set("store") == nil || stalls.Set("store=20ms") != nil || stalls.String() != "store=20ms" {
		t.Fatalf("the flag came out as %q", stalls)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var stalling sync.WaitGroup
	defer stalling.Wait()
	defer cancel()
	stalling.Go(func() { c.Stall(ctx, stalls, 1) })
	await(true)
	await(false)
	await(true)
	n.Pause()
	cancel()
	if stalling.Wait(); !stopped() {
		t.Fatal("the end of a stall ended the pause")
	}
	n.Resume()
	await(false)
}
