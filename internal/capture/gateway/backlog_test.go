package gateway

import (
	"testing"
	"time"
)

func TestLateRequestsAreRefusedOnlyOnceTheBacklogStands(t *testing.T) {
	var b backlog
	now := time.Now()
	for i, step := range []struct {
		after, waited time.Duration
		refused       bool
	}{
		{0, time.Second, false}, {standingTime / 2, time.Second, false}, {standingTime, time.Second, true},
		{0, overloadPatience / 4, false}, {0, time.Second, true},
		{0, 0, false}, {standingTime / 2, time.Second, false},
		{time.Minute, time.Second, false},
	} {
		if now = now.Add(step.after); b.refuses(step.waited, now) != step.refused {
			t.Errorf("step %d: want refused to be %t", i, step.refused)
		}
	}
}
