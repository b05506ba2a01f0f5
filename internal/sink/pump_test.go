package sink

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

func TestACommitWaitsWhileTheFeedHasMoreButNotForLong(t *testing.T) {
	const ms = time.Millisecond
	last := time.Unix(1_800_000_000, 0)
	for _, c := range []struct {
		draining             bool
		interval, gone, want time.Duration
	}{
		{false, 10 * ms, 30 * ms, 10 * ms},
		{true, 10 * ms, 2 * ms, 10 * ms},
		{true, 10 * ms, 30 * ms, 30*ms + drainPause},
		{true, 10 * ms, 300 * ms, drainLimit},
		{true, 500 * ms, 600 * ms, 500 * ms},
	} {
		cut := cutter{next: Progress{Checkpoint: client.LastBefore(last)}, atCut: true, changes: 1, last: last, interval: c.interval, draining: c.draining}
		if got := cut.due(last.Add(c.gone)).Sub(last); got != c.want {
			t.Errorf("%+v: the commit is due after %s", c, got)
		}
	}
}
