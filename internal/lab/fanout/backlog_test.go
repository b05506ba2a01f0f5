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
	measure := func(name string, before bool) {
		defer s.profile(name, 6)()
		m, began, capture, stores := new(meter), time.Now(), s.captureSeconds(), s.cpuSeconds(s.Stores...)
		s.read(m, 1, func(int) client.Options { return client.Options{From: &from, Until: &until, Before: before} })()
		changes := float64(m.changes.Load())
		b.ReportMetric(changes, "changes")
		b.ReportMetric(float64(m.bytes.Load())/changes, "B-each")
		b.ReportMetric(changes/time.Since(began).Seconds(), name+"/s")
		b.ReportMetric((s.captureSeconds()-capture)*1e6/changes, name+"-capture-µs")
		b.ReportMetric((s.cpuSeconds(s.Stores...)-stores)*1e6/changes, name+"-stores-µs")
	}
	time.Sleep(time.Second)
	measure("with-previous", true)
	capture := s.Captures[0]
	capture.Kill()
	s.check(errors.Join(os.RemoveAll(capture.Dir), capture.Start(), s.WaitReady(s.ctx)))
	measure("beyond-the-log", false)
}
