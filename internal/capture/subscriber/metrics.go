package subscriber

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/internal/beat"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// longWait is the least that is counted for its store too. A fence's wait must be longer than a rest by as much.
const longWait = 100 * time.Millisecond

type metrics struct {
	waits, longWaits, storeWaits *prometheus.CounterVec
	behind                       *prometheus.HistogramVec
	usualWaits                   *prometheus.SummaryVec
	streams                      prometheus.Gauge
	frames, bytes, subscriptions prometheus.Counter
}

func newMetrics() *metrics {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		waits: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "rangefeed_capture_checkpoint_wait_seconds_total", Help: "Time between checkpoints, by the step that they waited for.",
		}, []string{"step"}),
		longWaits: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "rangefeed_capture_checkpoint_long_wait_seconds_total", Help: "Waits of 100 ms or more between checkpoints, by their longest step and their store.",
		}, []string{"step", "store"}),
		storeWaits: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "rangefeed_capture_checkpoint_store_wait_seconds_total", Help: "Time between checkpoints, however short, by the store that came last.",
		}, []string{"store"}),
		behind: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "rangefeed_capture_stores_behind_seconds", Help: "How far behind the newest watermark a share of the stores is at most, at random moments.",
			Buckets: prometheus.ExponentialBuckets(0.002, 2, 14),
		}, []string{"share"}),
		usualWaits: prometheus.NewSummaryVec(prometheus.SummaryOpts{
			Name: "rangefeed_capture_usual_store_wait_seconds", Help: "What a watermark waited for, on average over the quickest nine stores in ten.",
		}, []string{"step"}),
		streams:       prometheus.NewGauge(prometheus.GaugeOpts{Name: "rangefeed_capture_store_streams", Help: "Open streams from stores."}),
		frames:        counter("rangefeed_capture_stream_frames_total", "Frames received from stores."),
		bytes:         counter("rangefeed_capture_stream_change_bytes_total", "Bytes of changes received from stores, duplicates included."),
		subscriptions: counter("rangefeed_capture_subscriptions_total", "Ranges subscribed to: at the start, on a new leader, or after being dropped."),
	}
}

// register returns its own undoing, so that a later Subscriber can register too.
func (m *metrics) register(r prometheus.Registerer) (unregister func()) {
	if r == nil {
		return func() {}
	}
	all := []prometheus.Collector{m.streams, m.frames, m.bytes, m.subscriptions, m.waits, m.longWaits, m.storeWaits, m.behind, m.usualWaits}
	r.MustRegister(all...)
	return func() {
		for _, c := range all {
			r.Unregister(c)
		}
	}
}

func (m *metrics) countWait(w wait) {
	for step, d := range w.steps {
		m.waits.WithLabelValues(pb.Wait(step).Name()).Add(d.Seconds())
	}
	m.storeWaits.WithLabelValues(strconv.FormatUint(w.store, 10)).Add(w.took.Seconds())
	if w.took-min(w.steps[pb.Wait_WAIT_FENCE], beat.RestGap) >= longWait {
		m.longWaits.WithLabelValues(w.longestStep().Name(), strconv.FormatUint(w.store, 10)).Add(w.took.Seconds())
	}
}

func (m *metrics) count(f *pb.StreamFrame, subscriptions int) {
	m.frames.Inc()
	m.bytes.Add(float64(len(f.GetChanges())))
	m.subscriptions.Add(float64(subscriptions))
}
