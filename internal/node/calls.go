package node

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
)

// countCalls shows what a flood is made of. It sees only the methods that the node serves, so its labels are few.
func (n *Node) countCalls() grpc.UnaryServerInterceptor {
	calls := sync.OnceValue(func() *prometheus.CounterVec { // The registry is made after the server.
		return promauto.With(n.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "rangefeed_node_calls_total", Help: "gRPC calls to a control or capture node, apart from streams.",
		}, []string{"method"})
	})
	return func(ctx context.Context, req any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		calls().WithLabelValues(info.FullMethod).Inc()
		return next(ctx, req)
	}
}
