package control_test

import (
	"context"
	"testing"
	"time"
)

func TestControlLeavesConnectionsThatHaveFallenSilent(t *testing.T) {
	t.Parallel()
	c, f := startBehindFirewall(t, false)
	time.Sleep(time.Second) // Until its streams are up, etcd sends each message in a request of its own.
	f.Forget()
	// Nothing but control would ever end those connections. It does after eight seconds, and then needs an election.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := c.WaitReady(ctx); err != nil {
		t.Errorf("control has no quorum, though every new connection is passed: %v", err)
	}
}
