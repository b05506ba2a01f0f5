package fanout

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

func BenchmarkABacklogFromTheStores(b *testing.B) {
	s := start(b)
	for _, tenant := range []int{15, 60, 140, 250, 390, 560, 760} {
		_, err := s.RunVerb(s.ctx, "range", "split", string(prefixOf(tenant)))
		s.check(err)
	}
	time.Sleep(3 * time.Second) // For the leaders to spread.
	from, stop := client.LastBefore(time.Now()), s.write(load{commits: 1500, keys: 80, tenants: crowd, maxValue: 8000})
	time.Sleep(7 * time.Second)
	stop()
	until := client.LastBefore(time.Now())
	rate := func(before bool) float64 {
		m, began := new(meter), time.Now()
		s.read(m, 1, func(int) client.Options { return client.Options{From: &from, Until: &until, Before: before} })()
		b.ReportMetric(float64(m.changes.Load()), "changes")
		return float64(m.changes.Load()) / time.Since(began).Seconds()
	}
	time.Sleep(time.Second)
	b.ReportMetric(rate(true), "with-previous/s")
	capture := s.Captures[0]
	capture.Kill()
	s.check(errors.Join(os.RemoveAll(capture.Dir), capture.Start(), s.WaitReady(s.ctx)))
	b.ReportMetric(rate(false), "beyond-the-log/s")
}
