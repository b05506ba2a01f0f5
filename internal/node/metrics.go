package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Why a connection or call was refused.
const (
	refusedCertificate = "certificate"
	refusedRole        = "role"
	refusedOrigin      = "origin"
	refusedLimit       = "limit"
)

func (n *Node) registerMetrics(role string) {
	n.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	metrics := promauto.With(n.Metrics)
	n.refused = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "rangefeed_node_refused_total", Help: "Connections and calls that were turned away.",
	}, []string{"reason"})
	for _, reason := range []string{refusedCertificate, refusedRole, refusedOrigin, refusedLimit} {
		n.refused.WithLabelValues(reason)
	}
	n.stalls = metrics.NewHistogram(prometheus.HistogramOpts{
		Name: "rangefeed_node_stall_seconds", Help: "How late the node woke, at random moments. Other programs, a hypervisor or its own load took that time.",
		Buckets: prometheus.ExponentialBuckets(0.002, 2, 12),
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "rangefeed_node_connections", Help: "Open connections to this node.",
	}, func() float64 { return float64(n.limiter.open()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "rangefeed_node_client_bytes", Help: "Memory in clients' calls, requests and unsent replies. On a store, it leaves out writers' messages.",
	}, func() float64 { return float64(n.limiter.clientBytes()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "rangefeed_node_ready", Help: "1 while /healthz answers 200.", ConstLabels: prometheus.Labels{"role": role},
	}, func() float64 {
		if n.ready.Load() && n.Stuck() == nil {
			return 1
		}
		return 0
	})
	if n.Certs != nil {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "rangefeed_node_certificate_expiry_timestamp_seconds", Help: "When this node's certificate expires, or its authority if that is sooner.",
		}, func() float64 { return float64(n.Certs.Expiry().Unix()) })
	}
}
