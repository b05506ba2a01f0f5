package sink

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	changes, refused, reconnects   prometheus.Counter
	checkpoint, loadRows, loadLeft prometheus.Gauge
	registry                       prometheus.Registerer // May be nil.
}

func newMetrics(registry prometheus.Registerer) *metrics {
	with := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		registry:   registry,
		changes:    counter("rangefeed_sink_changes_total", "Changes and snapshot rows that the stored progress has passed."),
		refused:    counter("rangefeed_sink_refused_total", "Changes that were set aside as dead letters."),
		reconnects: counter("rangefeed_sink_reconnects_total", "Times that the destination failed."),
		checkpoint: with.NewGauge(prometheus.GaugeOpts{
			Name: "rangefeed_sink_checkpoint_timestamp_seconds",
			Help: "The time of the checkpoint stored in the destination. Zero during the first load.",
		}),
		loadRows: with.NewGauge(prometheus.GaugeOpts{Name: "rangefeed_sink_load_rows", Help: "About how many rows the load that is under way has had, over all runs."}),
		loadLeft: with.NewGauge(prometheus.GaugeOpts{Name: "rangefeed_sink_load_left_seconds", Help: "An estimate of the time that the load has left. Zero if there is none."}),
	}
}

// unregister is for a partition that has gone to another worker.
func (m *metrics) unregister() {
	for _, c := range []prometheus.Collector{m.changes, m.refused, m.reconnects, m.checkpoint, m.loadRows, m.loadLeft} {
		if m.registry != nil {
			m.registry.Unregister(c)
		}
	}
}
