package capture

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The timestamps are an hour ahead of the clock, so the newest of them is the present.
func TestTheLagsQuantilesAreOfTheLastTenSecondsEvenIfTimestampsLeadTheClock(t *testing.T) {
	t.Parallel()
	m, newest := newLagMetric(), timestamp.At(time.Now().Add(time.Hour))
	seal := func(n int, lag time.Duration) {
		var sealed change.Block
		for range n {
			sealed = sealed.Append(change.Change{Key: []byte("k"), TS: newest.Add(-lag)})
		}
		m.observe(sealed, newest)
	}
	var w lagWindow
	seal(1000, time.Minute)
	w.add(m.buckets())
	seal(980, 15*time.Millisecond)
	seal(20, 220*time.Millisecond)
	if got := w.add(m.buckets()); got.GetMedianSeconds() < 0.01 || got.MedianSeconds > 0.02 || got.P99Seconds < 0.2 || got.P99Seconds > 0.25 {
		t.Errorf("got %v", got)
	}
	for range 10 * time.Second / reportInterval {
		w.add(m.buckets())
	}
	if got := w.add(m.buckets()); got != nil {
		t.Errorf("ten seconds after the last change, got %v", got)
	}
}
