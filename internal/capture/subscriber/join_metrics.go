package subscriber

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rangefeed/rangefeed/internal/capture/join"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// The ages are sampled at every sampleEvery, so that a moment weighs the same whether or not anything moved in it.
	sampleEvery = 5 * time.Millisecond
	// maxSampled bounds the samples that are made up for after a time with no step.
	maxSampled = time.Minute
)

// JoinMetrics outlive a Subscriber, as does the process that exports them.
type JoinMetrics struct {
	age, frontierAge, lead                         prometheus.Histogram
	held                                           [join.Holds]prometheus.Counter
	decisions, lateParts, joined, shed, partFrames prometheus.Counter
	bytes                                          prometheus.Gauge
}

// NewJoinMetrics registers the join's metrics with r, unless that is nil.
func NewJoinMetrics(r prometheus.Registerer) *JoinMetrics {
	const prefix = "rangefeed_capture_join_"
	with := promauto.With(r)
	histogram := func(name, help string) prometheus.Histogram {
		buckets := []float64{0, .005, .01, .015, .025, .035, .05, .075, .1, .15, .25, .35, .5, .75, 1, 1.5, 2, 3, 5, 10}
		return with.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: buckets})
	}
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	m := &JoinMetrics{
		age:         histogram("age_seconds", "The age that the checkpoint has with the join, or in shadow would have, by this node's clock. Sampled every 5 ms."),
		frontierAge: histogram("frontier_age_seconds", "The age of the stores' frontier at the same moments."),
		lead:        histogram("lead_seconds", "How far the join was ahead of the frontier at the same moments."),
		decisions:   counter("decisions_total", "Stamps read from the log of decisions."),
		lateParts:   counter("late_parts_total", "Parts that came after their stamps, or never."),
		joined:      counter("changes_total", "Changes that were joined ahead of the frontier. Each is compared with what the stores send."),
		shed:        counter("shed_total", "Times that the join gave something up for want of memory."),
		partFrames:  counter("part_frames_total", "Frames of parts received from stores."),
		bytes:       with.NewGauge(prometheus.GaugeOpts{Name: prefix + "bytes", Help: "Memory taken by the join."}),
	}
	held := with.NewCounterVec(prometheus.CounterOpts{Name: prefix + "held_seconds_total", Help: "Time for which the join waited, by what for."}, []string{"by"})
	for h := range m.held {
		m.held[h] = held.WithLabelValues(join.Hold(h).String())
	}
	return m
}

// A joinMeter turns one Core's steps into metrics.
type joinMeter struct {
	*JoinMetrics
	last            join.Step
	counts          join.Counts
	lastAt, sampled time.Time // Both zero while the log is off.
}

func (m *joinMeter) note(c *join.Core, step join.Step, logged bool, now time.Time) {
	counts := c.Counts()
	m.decisions.Add(float64(counts.Decisions - m.counts.Decisions))
	m.lateParts.Add(float64(counts.LateParts - m.counts.LateParts))
	m.joined.Add(float64(counts.Joined - m.counts.Joined))
	m.shed.Add(float64(counts.Shed - m.counts.Shed))
	m.bytes.Set(float64(c.Bytes()))
	switch {
	case !logged:
		now, m.sampled = time.Time{}, time.Time{}
	case m.lastAt.IsZero():
		m.sampled = now
	default:
		m.held[m.last.Hold].Add(now.Sub(m.lastAt).Seconds())
		m.sampleUntil(now)
	}
	step.Changes = nil
	m.last, m.counts, m.lastAt = step, counts, now
}

// sampleUntil takes the samples that fell due while the last step stood.
func (m *joinMeter) sampleUntil(now time.Time) {
	if now.Sub(m.sampled) > maxSampled {
		m.sampled = now.Add(-maxSampled)
	}
	frontier, position := m.last.Frontier, max(m.last.Position, m.last.Frontier)
	for now.Sub(m.sampled) >= sampleEvery {
		m.sampled = m.sampled.Add(sampleEvery)
		// Timestamps are ahead of the clocks for a few seconds after a change of oracle.
		present := max(timestamp.At(m.sampled), m.last.Head, position)
		m.age.Observe(present.Sub(position).Seconds())
		m.frontierAge.Observe(present.Sub(frontier).Seconds())
		m.lead.Observe(position.Sub(frontier).Seconds())
	}
}
