package serve

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	changes, bytes     prometheus.Counter
	refusals, previous *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer, open *readers) metrics {
	m := promauto.With(prometheus.WrapRegistererWithPrefix("rangefeed_capture_", registry))
	m.NewGaugeFunc(prometheus.GaugeOpts{Name: "feeds", Help: "Open feeds."}, func() float64 { return float64(open.count()) })
	all := metrics{
		changes: m.NewCounter(prometheus.CounterOpts{Name: "feed_changes_total", Help: "Changes covered by the checkpoints sent to readers."}),
		bytes:   m.NewCounter(prometheus.CounterOpts{Name: "feed_bytes_total", Help: "Bytes of changes and rows sent to readers, before encoding."}),
		refusals: m.NewCounterVec(prometheus.CounterOpts{Name: "feed_errors_total", Help: "Feeds that were refused or ended by the node, by error code."},
			[]string{"code"}),
		previous: m.NewCounterVec(prometheus.CounterOpts{Name: "feed_previous_values_total", Help: "Previous values sent to readers, by source: the node's log, or stores that the feed asked itself."},
			[]string{"source"}),
	}
	all.refusals.WithLabelValues(codeBrokenFeed) // An alert must see it rise from zero.
	return all
}
