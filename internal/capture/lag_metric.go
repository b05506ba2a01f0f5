package capture

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A lagMetric is the histogram of each change's age when its checkpoint makes it readable.
type lagMetric struct{ prometheus.Histogram }

func newLagMetric() lagMetric {
	return lagMetric{prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "rangefeed_capture_checkpoint_lag_seconds", Help: "Time from a change's commit timestamp to the checkpoint that passes it, for each change.",
		Buckets: []float64{.0025, .005, .01, .02, .035, .05, .075, .1, .15, .2, .25, .35, .5, .75, 1, 2, 5, 10, 30, 120},
	})}
}

// observe takes changes that have just been sealed, and the newest timestamp that has arrived. For some
// seconds after a change of oracle, timestamps are ahead of the clocks, and that one is then the better clock.
func (m lagMetric) observe(sealed change.Block, newest timestamp.TS) {
	now := max(timestamp.At(time.Now()), newest)
	for r := range sealed.Records() {
		m.Observe(max(now.Sub(r.TS()), 0).Seconds())
	}
}
