package capture

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var lagBounds = []float64{.0025, .005, .01, .02, .035, .05, .075, .1, .15, .2, .25, .35, .5, .75, 1, 2, 5, 10, 30, 120}

// A lagMetric is the histogram of each change's age when its checkpoint makes it readable.
type lagMetric struct{ prometheus.Histogram }

func newLagMetric() lagMetric {
	return lagMetric{prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "rangefeed_capture_checkpoint_lag_seconds", Help: "Time from a change's commit timestamp to the checkpoint that passes it, for each change.",
		Buckets: lagBounds,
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

// buckets returns, for each of lagBounds and then for no bound, how many changes have had at most that lag.
func (m lagMetric) buckets() (counts []uint64) {
	var read dto.Metric
	_ = m.Write(&read) // A plain histogram cannot fail.
	for _, b := range read.GetHistogram().GetBucket() {
		counts = append(counts, b.GetCumulativeCount())
	}
	return append(counts, read.GetHistogram().GetSampleCount())
}

// A lagWindow keeps the buckets as they were at each report of the last ten seconds.
type lagWindow [][]uint64

// add takes the present buckets, and returns the quantiles of the changes in the window, or nil if there are none.
func (w *lagWindow) add(now []uint64) *pb.LagQuantiles {
	const reports = int(10 * time.Second / reportInterval)
	*w = append((*w)[max(len(*w)-reports, 0):], now)
	then := (*w)[0]
	all := float64(now[len(lagBounds)] - then[len(lagBounds)])
	if all == 0 {
		return nil
	}
	quantile := func(share float64) float64 {
		var low, below float64
		for i, high := range lagBounds {
			within := float64(now[i] - then[i])
			if within >= share*all {
				return low + (high-low)*(share*all-below)/(within-below)
			}
			low, below = high, within
		}
		return low
	}
	return &pb.LagQuantiles{MedianSeconds: quantile(0.5), P99Seconds: quantile(0.99)}
}
