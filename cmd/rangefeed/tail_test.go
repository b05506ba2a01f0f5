package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestTailWaitsForControl(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Controls: 1, Captures: 1})
	t.Setenv("RANGEFEED_CAPTURE", c.Captures[0].Listen)
	c.Controls[0].Stop()
	started := make(chan error, 1)
	time.AfterFunc(captureTimeout+time.Second, func() { started <- c.Controls[0].Start() })
	now := client.LastBefore(time.Now())
	code, out, errs := runLine(t, fmt.Sprintf("tail --from %d --until %d", now, now+1))
	mustNot(t, <-started)
	if code != exitOK || !strings.Contains(out, "checkpoint") {
		t.Errorf("tail exited with %d: %s%s", code, out, errs)
	}
}
