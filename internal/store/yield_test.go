package store

import (
	"testing"
	"time"
)

func TestSnapshotsYieldToCommitsThatWaitButNeverStop(t *testing.T) {
	t.Parallel()
	var y snapshotYield
	now := time.Now()
	after := func(d, delay time.Duration) (share float64) {
		for end := now.Add(d); now.Before(end); now = now.Add(reportInterval) {
			share = y.pace(delay, now)
		}
		return share
	}
	calm, strained, later := after(time.Minute, yieldAfter/2), after(2*time.Second, 2*yieldAfter), after(time.Minute, time.Second)
	if again := after(10*time.Second, 0); calm != 1 || strained > 0.25 || later != leastPace || again != 1 {
		t.Errorf("snapshots have %v of their pace in calm, %v and then %v while commits wait, and %v afterwards", calm, strained, later, again)
	}
}

func TestALoopIsLateOnlyWhileItKeepsBeingSoAndHasWrites(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	var l loopDelay
	written := uint64(0)
	after := func(d, late time.Duration) time.Duration {
		for ; d > 0; d -= 20*ms + late {
			l.observe(late, 20*ms+late)
		}
		written++
		return l.amidWrites(written)
	}
	after(time.Second, 5*time.Second)
	if got := after(reportInterval, 2*ms); got > 10*ms {
		t.Errorf("half a second after one stall, the loop is %s late", got)
	}
	if got := after(time.Second, 40*ms); got < 30*ms {
		t.Errorf("after a second of long turns, the loop is %s late", got)
	}
	for range idleReports {
		l.amidWrites(written)
	}
	if got := l.amidWrites(written); got != 0 {
		t.Errorf("with no writes, the loop is %s late", got)
	}
}
