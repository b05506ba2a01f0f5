package fanout

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func BenchmarkABacklogFromTheStores(b *testing.B) {
	s := start(b)
	for _, tenant := range []int{15, 60, 140, 250, 390, 560, 760} {
		_, err := s.RunVerb(s.ctx, "range", "split", string(prefixOf(tenant)))
		s.check(err)
	}
	time.Sleep(3 * time.Second) // For the leaders to spread.
	const length = 18 * time.Second
	writes := load{commits: 1500, keys: 80, tenants: crowd, maxValue: 8000, sets: 150}
	from, stop := client.LastBefore(time.Now()), s.write(writes)
	time.Sleep(length)
	stop()
	end := client.LastBefore(time.Now())
	measure := func(name string, o client.Options) {
		defer s.profile(name, 6)()
		m, began, capture, stores := new(meter), time.Now(), s.captureSeconds(), s.cpuSeconds(s.Stores...)
		s.read(m, 1, func(int) client.Options { return o })()
		changes := float64(m.changes.Load())
		b.ReportMetric(changes, name+"-changes")
		b.ReportMetric(changes/time.Since(began).Seconds(), name+"/s")
		b.ReportMetric((s.captureSeconds()-capture)*1e6/changes, name+"-capture-µs")
		b.ReportMetric((s.cpuSeconds(s.Stores...)-stores)*1e6/changes, name+"-stores-µs")
	}
	time.Sleep(time.Second)
	// The stores do not ration the lookups of the last ten seconds' changes, so those are left out.
	measure("previous", client.Options{From: &from, Until: new(end.Add(-9 * time.Second)), Before: true})
	capture := s.Captures[0]
	capture.Kill()
	s.check(errors.Join(os.RemoveAll(capture.Dir), capture.Start(), s.WaitReady(s.ctx)))
	measure("beyond", client.Options{From: &from, Until: &end})

	// The same reader catches up with writers that go on, beside one that has never fallen behind.
	other := new(meter)
	writes.commits = 400
	s.write(writes)
	s.read(other, 1, everything)()
	s.watch(2*time.Second, other)
	b.ReportMetric(other.p99(), "alone-p99-ms")
	other.reset()
	measure("amid-writes", client.Options{From: &from})
	b.ReportMetric(other.p99(), "beside-p99-ms")
	b.ReportMetric(s.peakMiB(capture), "capture-peak-MiB")
}

func (s *site) peakMiB(n *cluster.Node) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	s.check(err)
	var kib float64
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(rest, &kib)
	s.check(err)
	return kib / 1024
}
