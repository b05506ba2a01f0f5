package fanout

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// work runs a worker. It dies without leaving its group when the returned function is called.
func (s *site) work(m *meter) (die func()) {
	ctx, die := context.WithCancel(s.ctx)
	c := s.dial()
	s.tasks.Go(func() {
		w, err := c.Join(ctx, client.Group{Name: "eta", IfNew: client.BeginNow}, client.WorkerOptions{})
		if s.check(err); err != nil {
			return
		}
		for b, err := w.Next(ctx); err == nil; b, err = w.Next(ctx) {
			m.note(b)
			w.Ack()
		}
	})
	return die
}

func (m *meter) longest() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Max(append(m.lags, 0)).Seconds()
}

// After a death, the oldest change is one that comes again. It is up to 0.75 s older than its slot's wait.
func BenchmarkAGroupGrowsAndLosesAWorker(b *testing.B) {
	s, m := start(b), new(meter)
	s.write(load{commits: 5000, keys: 2, tenants: crowd, maxValue: 8000})
	die := s.work(m)
	s.watch(time.Second)
	b.ReportMetric(s.watch(2*time.Second, m), "cores-for-1")
	m.reset()
	for range 15 {
		s.work(m)
	}
	s.watch(2 * time.Second)
	b.ReportMetric(m.longest(), "growth-oldest-s")
	b.ReportMetric(s.watch(2*time.Second, m), "cores-for-16")
	b.ReportMetric(m.p99(), "p99-ms")
	die()
	s.watch(6*time.Second, m)
	b.ReportMetric(m.longest(), "death-oldest-s")
}
