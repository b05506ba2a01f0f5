package subscriber

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/proto/pb"
)

type metrics struct {
	streams                      prometheus.Gauge
	frames, bytes, subscriptions prometheus.Counter
}

func newMetrics() *metrics {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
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
	all := []prometheus.Collector{m.streams, m.frames, m.bytes, m.subscriptions}
	r.MustRegister(all...)
	return func() {
		for _, c := range all {
			r.Unregister(c)
		}
	}
}

func (m *metrics) count(f *pb.StreamFrame, subscriptions int) {
	m.frames.Inc()
	m.bytes.Add(float64(len(f.GetChanges())))
	m.subscriptions.Add(float64(subscriptions))
}
