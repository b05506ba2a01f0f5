// Package fanout measures what many readers of few keys cost a capture node of eight cores, and each other. Give it a machine of 32:
//
//	go test ./internal/lab/fanout -run '^$' -bench . -benchtime 1x
package fanout

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

const crowd, readersPerClient = 1000, 25

// A load commits to one tenant at a time. Values are of 100 bytes up to maxValue, mostly small.
// Each key is new, unless each writer has only so many sets of them, of which a few are far busier than the rest.
type load struct{ commits, keys, tenants, maxValue, sets int }

type site struct {
	*testing.B
	*cluster.Cluster
	ctx   context.Context
	tasks sync.WaitGroup
}

func (s *site) check(err error) {
	if err != nil && s.ctx.Err() == nil {
		s.Error(err)
	}
}

func start(b *testing.B) *site {
	s := &site{B: b, Cluster: clustertest.Start(b, cluster.Config{Captures: 1, Customize: func(n *cluster.Node) {
		if n.Role == cluster.Capture {
			n.Env, n.Args = append(n.Env, "GOMAXPROCS=8"), append(n.Args, "--memory", "2GiB", "--disk", "20GiB")
		}
	}})}
	ctx, stop := context.WithCancel(b.Context())
	b.Cleanup(func() { stop(); s.tasks.Wait() })
	s.ctx = ctx
	return s
}

func prefixOf(tenant int) []byte { return fmt.Appendf(nil, "tenant/%04d/", tenant) }

func (s *site) write(l load) (stop func()) {
	db, err := kv.Connect(s.ctx, kv.Config{Control: s.ControlAddrs()})
	if err != nil {
		s.Fatal(err)
	}
	ctx, stop := context.WithCancel(s.ctx)
	s.Cleanup(func() { stop(); _ = db.Close() })
	const writers = 64
	text := bytes.Repeat([]byte(`{"status":"booked"}`), 500)
	for writer := range writers {
		s.tasks.Go(func() {
			for due := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(due)) {
				due = due.Add(time.Duration(rand.ExpFloat64() * float64(writers*time.Second) / float64(l.commits)))
				writes := make([]kv.Write, l.keys)
				set := rand.Uint64()
				if l.sets > 0 {
					set = rand.Uint64N(1 + rand.Uint64N(uint64(l.sets)))
				}
				dice := rand.New(rand.NewPCG(uint64(writer), set))
				for i := range writes {
					u := dice.Float64()
					key := fmt.Appendf(prefixOf(int(u*u*float64(l.tenants))), "%d", dice.Uint64())
					writes[i] = kv.Write{Key: key, Value: text[:min(l.maxValue, int(100/(1-0.99*rand.Float64()*rand.Float64())/(1-0.98*rand.Float64())))]}
				}
				if _, err := db.Write(ctx, writes...); ctx.Err() == nil {
					s.check(err)
				}
			}
		})
	}
	return stop
}

func (s *site) dial() *client.Client {
	c, err := client.New(client.Config{Addresses: s.CaptureAddrs(), Silence: 10 * time.Second})
	if err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { _ = c.Close() })
	return c
}

// A meter has the changes that some readers have had, and how old the first of each batch was.
type meter struct {
	changes, bytes atomic.Int64
	mu             sync.Mutex
	lags           []time.Duration
	also           func(client.Batch) // Is shown each batch, unless it is nil.
}

func (m *meter) note(b client.Batch) {
	if m.also != nil {
		m.also(b)
	}
	if b.Checkpoint != nil {
		m.changes.Add(int64(b.Checkpoint.Count))
	}
	if len(b.Changes) > 0 {
		m.bytes.Add(int64(len(b.Changes)))
		m.mu.Lock()
		defer m.mu.Unlock()
		m.lags = append(m.lags, time.Since(b.Changes.First().TS().Time()))
	}
}

func (m *meter) reset() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changes.Store(0)
	m.bytes.Store(0)
	m.lags = nil
}

func (m *meter) p99() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	slices.Sort(m.lags)
	return append(m.lags, time.Hour)[len(m.lags)*99/100].Seconds() * 1000
}

// read starts n readers, and returns a wait until each has ended, or has a checkpoint that is under a second old.
func (s *site) read(m *meter, n int, options func(i int) client.Options) (wait func()) {
	var behind sync.WaitGroup
	var c *client.Client
	for i := range n {
		if i%readersPerClient == 0 {
			c = s.dial()
		}
		behind.Add(1)
		caughtUp, c, o := sync.OnceFunc(behind.Done), c, options(i)
		s.tasks.Go(func() {
			defer caughtUp()
			r, err := c.Read(s.ctx, o)
			if s.check(err); err != nil {
				return
			}
			defer r.Close()
			for b, err := range r.Batches(s.ctx) {
				s.check(err)
				if m.note(b); b.Checkpoint != nil && o.Until == nil && time.Since(b.Checkpoint.TS.Time()) < time.Second {
					caughtUp()
				}
				b.Release()
			}
		})
	}
	return behind.Wait
}

func everything(int) client.Options { return client.Options{} }

func ofTenants(tenants int, from *client.Timestamp) func(int) client.Options {
	return func(i int) client.Options {
		return client.Options{From: from, Keys: client.Keys{Prefix: prefixOf(i % tenants)}}
	}
}

func (s *site) captureSeconds() float64 { return s.cpuSeconds(s.Captures...) }

func (s *site) cpuSeconds(nodes ...*cluster.Node) (seconds float64) {
	if runtime.GOOS != "linux" {
		s.Skip("it reads CPU times from /proc")
	}
	for _, n := range nodes {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID()))
		if err != nil || !n.Running() {
			s.Fatal("a node has ended", err)
		}
		for _, field := range strings.Fields(string(stat))[13:15] {
			ticks, _ := strconv.ParseFloat(field, 64)
			seconds += ticks / 100
		}
	}
	return seconds
}

// profile has each node's profile of the next seconds written to the directory RANGEFEED_PROFILES, if that is set.
func (s *site) profile(name string, seconds int) (wait func()) {
	var taken sync.WaitGroup
	for i, n := range slices.Concat(s.Captures, s.Stores) {
		if dir := os.Getenv("RANGEFEED_PROFILES"); dir != "" {
			taken.Go(func() {
				url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", n.Addr(), seconds)
				s.check(exec.CommandContext(s.ctx, "curl", "-so", fmt.Sprintf("%s/%s-%d.pprof", dir, name, i), url).Run())
			})
		}
	}
	return taken.Wait
}

func (s *site) watch(length time.Duration, meters ...*meter) (cores float64) {
	for _, m := range meters {
		m.reset()
	}
	before := s.captureSeconds()
	time.Sleep(length)
	return (s.captureSeconds() - before) / length.Seconds()
}

func BenchmarkAReaderBesideACrowd(b *testing.B) {
	s, other, narrow := start(b), new(meter), new(meter)
	s.write(load{commits: 2000, keys: 2, tenants: crowd, maxValue: 8000})
	s.read(other, 1, everything)()
	s.watch(time.Second)
	s.watch(3*time.Second, other)
	b.ReportMetric(other.p99(), "alone-p99-ms")
	s.read(narrow, crowd, ofTenants(crowd, nil))()
	b.ReportMetric(s.watch(4*time.Second, other, narrow), "cores")
	b.ReportMetric(other.p99(), "beside-p99-ms")
	b.ReportMetric(narrow.p99(), "crowd-p99-ms")
}

func BenchmarkACrowdGoesBack(b *testing.B) {
	s, other := start(b), new(meter)
	s.write(load{commits: 1000, keys: 30, tenants: crowd, maxValue: 8000})
	from := client.LastBefore(time.Now())
	s.read(other, 1, everything)()
	s.watch(12 * time.Second)
	b.ReportMetric(float64(other.bytes.Load()>>20), "backlog-MiB")
	other.reset()
	began, back := time.Now(), make(chan struct{})
	wait := s.read(new(meter), crowd, ofTenants(crowd, &from))
	go func() { wait(); close(back) }()
	select {
	case <-back:
	case <-time.After(15 * time.Second):
	}
	b.ReportMetric(time.Since(began).Seconds(), "back-s")
	b.ReportMetric(other.p99(), "other-p99-ms")
}

func BenchmarkDeliveryToACrowd(b *testing.B) {
	for _, maxValue := range []int{100, 8000} {
		b.Run(fmt.Sprint(maxValue), func(b *testing.B) {
			const tenants, length = 10, 3 * time.Second
			s, all := start(b), new(meter)
			s.read(all, crowd, ofTenants(tenants, nil))()
			s.write(load{commits: 1000, keys: 52, tenants: tenants, maxValue: maxValue})
			s.watch(2 * time.Second)
			defer s.profile(fmt.Sprint("crowd", maxValue), 3)()
			b.ReportMetric(s.watch(length, all), "cores")
			b.ReportMetric(float64(all.changes.Load())/length.Seconds()/1e6, "M/s")
			b.ReportMetric(float64(all.bytes.Load()>>20)/length.Seconds(), "MiB/s")
			b.ReportMetric(all.p99(), "p99-ms")
		})
	}
}

func BenchmarkABacklogInPartitions(b *testing.B) {
	s := start(b)
	from, stop := client.LastBefore(time.Now()), s.write(load{commits: 1000, keys: 80, tenants: crowd, maxValue: 8000})
	time.Sleep(6 * time.Second)
	stop()
	until := client.LastBefore(time.Now())
	time.Sleep(time.Second)
	for _, of := range []int{1, 16, 64} {
		m, before := new(meter), s.captureSeconds()
		s.read(m, of, func(i int) client.Options {
			return client.Options{From: &from, Until: &until, Keys: client.Keys{Partition: client.Partition{Index: uint32(i), Of: uint32(of)}}}
		})()
		b.ReportMetric((s.captureSeconds()-before)*1e6/float64(m.changes.Load()), fmt.Sprintf("µs-in-%d", of))
	}
}
