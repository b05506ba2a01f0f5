package sink

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// A distantFeed answers a report only after a delay.
type distantFeed struct {
	*scriptedFeed
	delay time.Duration
}

func (f distantFeed) ReportSink(ctx context.Context, r client.SinkReport) error {
	select {
	case <-time.After(f.delay):
		return f.scriptedFeed.ReportSink(ctx, r)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestACommitWaitsLongerForAClusterThatAnswersLate(t *testing.T) {
	for delay, want := range map[time.Duration][]int{
		time.Second:      {1, 1, 1, 1, 1, 1},
		16 * time.Second: {10, 16, 16, 16, 16, 16},
		time.Minute:      {10, 20, 40, 60, 60, 60},
		time.Hour:        {10, 20, 40, 80, 160, 160},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &lossGuard{job: newJob(testConfig(), new(memory).Needs()), owner: &ownership{claimed: true}}
			g.reporter = newReporter(distantFeed{&scriptedFeed{}, delay}, g.cfg, g.needs, "process")
			var seconds []int
			for length := range uint64(len(want)) {
				began := time.Now()
				if err := g.announce(t.Context(), length+1, nil); (err == nil) != (time.Since(began) == delay) {
					t.Errorf("with answers after %s, a wait of %s ended with %v", delay, time.Since(began), err)
				}
				seconds = append(seconds, int(time.Since(began)/time.Second))
			}
			if !slices.Equal(seconds, want) {
				t.Errorf("with answers after %s, the waits took %v seconds, want %v", delay, seconds, want)
			}
		})
	}
}
