package log

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// expectOnDisk checks that the files have exactly the changes above horizon, of those up to head.
func expectOnDisk(t *testing.T, cfg Config, horizon, head timestamp.TS) {
	t.Helper()
	var all []byte
	for _, path := range files(t, cfg) {
		b, err := os.ReadFile(path)
		must(t, err)
		all = append(all, b...)
	}
	for ts := timestamp.TS(101); ts <= head; ts++ {
		if found := bytes.Contains(all, frame(ts).Changes); found != (ts > horizon) {
			t.Fatalf("with the horizon at %d, whether the disk has the change at %d is %t", horizon, ts, found)
		}
	}
}

func TestForgettingLeavesExactlyTheChangesAboveTheHorizon(t *testing.T) {
	for horizon := timestamp.TS(101); horizon <= 125; horizon++ {
		cfg := config(t)
		l := resume(t, cfg, 125)
		must(t, l.Forget(horizon))
		for ts := timestamp.TS(126); ts <= 128; ts++ { // The open file must outlive a second pass.
			l.Append(frame(ts))
			must(t, l.Flush(1<<20))
			must(t, l.Forget(horizon))
		}
		for _, restarted := range []bool{false, true} {
			if restarted {
				must(t, l.Close())
				l = resume(t, cfg, 128)
			}
			expectOnDisk(t, cfg, horizon, 128)
			if below, above := gaps(t, l, 100), gaps(t, l, horizon); below != fmt.Sprint("101-", horizon) || above != "" {
				t.Fatalf("with the horizon at %d, the gaps are %q, and above it %q", horizon, below, above)
			}
		}
	}
}

func TestATransactionOfSeveralSegmentsIsForgottenWhole(t *testing.T) {
	cfg := config(t)
	l := resume(t, cfg, 104)
	part := frame(105)
	part.Through = 0
	for range 12 {
		l.Append(part)
	}
	l.Append(frame(105))
	l.Append(frame(106))
	must(t, l.Forget(105))
	expectOnDisk(t, cfg, 105, 106)
	if got := gaps(t, l, 105); got != "" {
		t.Errorf("the gaps above the horizon are %q", got)
	}
}

func TestACrashBetweenTheCopyAndTheDeletionOfASegmentLosesNothing(t *testing.T) {
	cfg := config(t)
	l := resume(t, cfg, 125)
	first := files(t, cfg)[0]
	whole, err := os.ReadFile(first)
	must(t, err)
	must(t, l.Forget(104))
	must(t, l.Close())
	must(t, os.WriteFile(first, whole, 0o600))
	l = resume(t, cfg, 125)
	if got := gaps(t, l, 100); got != "" {
		t.Errorf("the gaps are %q", got)
	}
	must(t, l.Forget(104))
	expectOnDisk(t, cfg, 104, 125)
}

func TestReadersMissNothingWhileTheLogForgets(t *testing.T) {
	const head = 400
	l := resume(t, config(t), head)
	var readers sync.WaitGroup
	defer readers.Wait()
	for horizon := timestamp.TS(101); horizon < head; horizon += 3 {
		readers.Go(func() { gaps(t, l, horizon-1) })
		must(t, l.Forget(horizon))
	}
}
