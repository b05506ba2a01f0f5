package fanout

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/change"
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
		var got witness
		m, began, capture, stores := &meter{also: got.note}, time.Now(), s.captureSeconds(), s.cpuSeconds(s.Stores...)
		s.read(m, 1, func(int) client.Options { return o })()
		if o.Until != nil {
			defer s.verify(&got, o)
		}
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

// A witness keeps enough of a feed to check it afterwards.
type witness struct {
	sum   client.Sum
	links []link
}

// A link has the hashes of a change's key, value and previous value. The last is 0 if there was none.
type link struct{ key, value, previous uint64 }

func (w *witness) note(b client.Batch) {
	if b.Checkpoint != nil {
		w.sum = w.sum.Plus(b.Checkpoint.Sum)
	}
	for before := b.Before; len(before) > 0; {
		var c, old change.Record
		c, b.Changes = b.Changes.Cut()
		l := link{key: xxhash.Sum64(c.Key()), value: xxhash.Sum64(c.Change().Value)}
		if old, before = before.Cut(); !old.Change().Delete {
			l.previous = xxhash.Sum64(old.Change().Value)
		}
		w.links = append(w.links, l)
	}
}

// verify holds a feed that began before the first write to the stores' audit, and each previous value to the change before it.
func (s *site) verify(w *witness, o client.Options) {
	audit, err := s.dial().Audit(s.ctx, *o.From, *o.Until, o.Keys)
	if s.check(err); audit != w.sum || o.Before && uint64(len(w.links)) != audit.Count {
		s.Errorf("the feed had %v with %d previous values, and the stores have %v", w.sum, len(w.links), audit)
	}
	last := map[uint64]uint64{}
	for i, l := range w.links {
		if l.previous != last[l.key] {
			s.Fatalf("change %d has a wrong previous value", i)
		}
		last[l.key] = l.value
	}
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
