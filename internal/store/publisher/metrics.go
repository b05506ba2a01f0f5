package publisher

import "github.com/prometheus/client_golang/prometheus"

type metrics struct {
	streams        prometheus.Gauge
	discardedParts prometheus.Counter
	last           Counts
	counted        []counted
}

type counted struct {
	prometheus.Counter
	of func(Counts) uint64
}

func newMetrics(r prometheus.Registerer) *metrics {
	if r == nil {
		r = prometheus.NewRegistry()
	}
	m := &metrics{streams: prometheus.NewGauge(prometheus.GaugeOpts{Name: "rangefeed_store_subscribers", Help: "Open streams to capture nodes."})}
	m.discardedParts = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "rangefeed_store_discarded_parts_total", Help: "Parts left out of a capture node's stream because it read too slowly.",
	})
	r.MustRegister(m.streams, m.discardedParts)
	add := func(name, help string, of func(Counts) uint64) {
		c := prometheus.NewCounter(prometheus.CounterOpts{Name: "rangefeed_store_" + name + "_total", Help: help})
		r.MustRegister(c)
		m.counted = append(m.counted, counted{c, of})
	}
	add("subscriptions", "Subscriptions begun, one per range and subscriber.", func(c Counts) uint64 { return c.Subscriptions })
	add("subscriptions_unscanned", "Subscriptions that needed no read, because the range had nothing new.", func(c Counts) uint64 { return c.Unscanned })
	add("subscriptions_recalled", "Subscriptions that caught up from recent changes in memory, with no scan.", func(c Counts) uint64 { return c.Recalled })
	add("subscriptions_dropped", "Subscriptions dropped because their subscriber read too slowly.", func(c Counts) uint64 { return c.Drops })
	add("subscriptions_too_old", "Subscriptions refused because the horizon had passed them.", func(c Counts) uint64 { return c.TooOld })
	add("catchup_scans", "Steps of catch-up scans.", func(c Counts) uint64 { return c.Scans })
	add("catchup_slices", "Slices of time finished by long catch-ups.", func(c Counts) uint64 { return c.Slices })
	add("catchup_bytes", "Bytes of changes found by catch-up scans.", func(c Counts) uint64 { return c.ScannedBytes })
	add("previous_values", "Commits whose previous value was read for the streams.", func(c Counts) uint64 { return c.PreviousValues })
	return m
}

func (m *metrics) update(now Counts) {
	if now == m.last {
		return
	}
	for _, c := range m.counted {
		c.Add(float64(c.of(now) - c.of(m.last)))
	}
	m.last = now
}
