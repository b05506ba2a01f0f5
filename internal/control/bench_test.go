package control_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// Run these with -benchtime 1x. Control is three real processes in each.

func startControls(b testing.TB) *cluster.Cluster {
	c := must(cluster.New(cluster.Config{Binary: clustertest.Binary(b), Controls: 3}))(b)
	b.Cleanup(func() { c.Close() })
	for _, n := range c.Controls {
		check(b, n.Start())
	}
	for _, n := range c.Controls {
		check(b, n.WaitHealthy(bounded(b)))
	}
	return c
}

func metric(b *testing.B, n *cluster.Node, name string) float64 {
	resp := must(http.Get("http://" + n.Addr() + "/metrics"))(b)
	defer resp.Body.Close()
	match := regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindSubmatch(must(io.ReadAll(resp.Body))(b))
	return must(strconv.ParseFloat(string(match[1]), 64))(b)
}

// pace calls f at an interval on each of n goroutines until ctx ends, and returns
// the latencies in microseconds.
func pace(ctx context.Context, n int, interval time.Duration, f func(i int) error) *hdrhistogram.Histogram {
	all := hdrhistogram.New(1, 60e6, 2)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for i := range n {
		wg.Go(func() {
			time.Sleep(interval * time.Duration(i) / time.Duration(n))
			for tick := time.Tick(interval); ; <-tick {
				began := time.Now()
				if f(i) != nil {
					return
				}
				took := time.Since(began).Microseconds()
				mu.Lock()
				_ = all.RecordValue(took)
				mu.Unlock()
				if ctx.Err() != nil {
					return
				}
			}
		})
	}
	wg.Wait()
	return all
}

func report(b *testing.B, name string, h *hdrhistogram.Histogram) {
	b.ReportMetric(float64(h.ValueAtQuantile(50))/1000, name+"-p50-ms")
	b.ReportMetric(float64(h.ValueAtQuantile(99))/1000, name+"-p99-ms")
}

// BenchmarkSimulatedStores scatters 375 ranges a store over simulated stores, whose
// steps take 10 ms each. Then each takes a fence every 50 ms, while clients take
// two timestamps for each of 625 commits a second a store. Then a rack of 8 is lost.
func BenchmarkSimulatedStores(b *testing.B) {
	for _, n := range []int{400, 1000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			c, ctx := startControls(b), b.Context()
			admin, world := adminOf(b, c), controltest.NewStores(b, c.ControlAddrs())
			world.StepTime, world.WatermarkInterval = 10*time.Millisecond, time.Second
			began := time.Now()
			lap := func(name string) { b.ReportMetric(time.Since(began).Seconds(), name+"-s"); began = time.Now() }
			stores := world.Add(n, n/8)
			must(admin.WaitReady(ctx, n, 0))(b)
			lap("join")
			check(b, admin.SplitAndScatter(ctx, keys(375*n-1)...))
			lap("scatter")
			status := must(admin.WaitReady(ctx, n, 0))(b)
			b.ReportMetric(time.Since(began).Seconds()*1000, "status-ms")
			spread := func(of func(client.StoreStatus) int) string {
				var all []int
				for _, s := range status.Stores {
					all = append(all, of(s))
				}
				return fmt.Sprint(slices.Min(all), "-", slices.Max(all))
			}
			b.Logf("%d ranges; a store has %s replicas, %s leaders and %s peers", status.Ranges, spread(func(s client.StoreStatus) int { return s.Replicas }),
				spread(func(s client.StoreStatus) int { return s.Leaders }), spread(func(s client.StoreStatus) int { return s.Peers }))
			measureOracle(b, c, stores)

			for i := 0; i < n; i += n / 8 {
				stores[i].Kill()
			}
			began = time.Now()
			time.Sleep(time.Second) // Until control has noticed.
			must(admin.WaitReady(ctx, n-8, 0))(b)
			lap("rack-repair")
		})
	}
}

func measureOracle(b *testing.B, c *cluster.Cluster, stores []*controltest.Store) {
	const seconds, clientInterval, perRequest = 10, 5 * time.Millisecond, 100
	oracle := oracleOf(b, c)
	var clients []*pdconn.Conn
	for range len(stores) * 2 * 625 / (perRequest * int(time.Second/clientInterval)) {
		clients = append(clients, must(pdconn.Open(b.Context(), c.ControlAddrs(), nil))(b))
		defer clients[len(clients)-1].Close()
	}
	ctx, cancel := context.WithTimeout(b.Context(), seconds*time.Second)
	defer cancel()
	cpu := metric(b, oracle, "process_cpu_seconds_total")
	var wg sync.WaitGroup
	var commits *hdrhistogram.Histogram
	wg.Go(func() {
		commits = pace(ctx, len(clients), clientInterval, func(i int) error {
			done := make(chan struct{})
			clients[i].Timestamps(perRequest, func(client.Timestamp) { close(done) })
			<-done
			return nil
		})
	})
	fences := pace(ctx, len(stores), 50*time.Millisecond, func(i int) error { return second(stores[i].Link.Timestamp(ctx)) })
	wg.Wait()
	report(b, "fence", fences)
	report(b, "client", commits)
	b.ReportMetric(float64(fences.TotalCount())/seconds, "fences/s")
	b.ReportMetric(float64(commits.TotalCount())*perRequest/seconds, "timestamps/s")
	b.ReportMetric((metric(b, oracle, "process_cpu_seconds_total")-cpu)/seconds, "oracle-cores")
	b.ReportMetric(metric(b, oracle, "process_resident_memory_bytes")/(1<<20), "oracle-MiB")
}

// BenchmarkConfirmation compares a timestamp, which the oracle confirms by a round
// of its own, with a check of the horizon, which etcd confirms by its read index.
func BenchmarkConfirmation(b *testing.B) {
	c := startControls(b)
	link := controltest.NewStores(b, c.ControlAddrs()).Add(1, 1)[0].Link
	ctx, cancel := context.WithTimeout(b.Context(), 15*time.Second)
	defer cancel()
	var wg sync.WaitGroup
	for name, call := range map[string]func(*uplink.Link, context.Context) (client.Timestamp, error){
		"own-round": (*uplink.Link).Timestamp, "read-index": (*uplink.Link).Horizon,
	} {
		wg.Go(func() {
			// Twenty callers, so that a stall counts for as long as it lasts.
			h := pace(ctx, 20, 20*time.Millisecond, func(int) error { return second(call(link, ctx)) })
			b.Cleanup(func() {
				b.Logf("%s: p50 %d, p99 %d, p99.9 %d µs", name, h.ValueAtQuantile(50), h.ValueAtQuantile(99), h.ValueAtQuantile(99.9))
			})
		})
	}
	wg.Wait()
}

// BenchmarkFailover measures the longest wait for a timestamp when the oracle is
// paused, and when it is killed.
func BenchmarkFailover(b *testing.B) {
	c := startControls(b)
	link := controltest.NewStores(b, c.ControlAddrs()).Add(3, 3)[0].Link
	var longest atomic.Int64
	go pace(b.Context(), 1, time.Millisecond, func(int) error {
		began := time.Now()
		_, err := link.Timestamp(b.Context())
		longest.Store(max(longest.Load(), time.Since(began).Milliseconds()))
		return err
	})
	for name, fault := range map[string]func(*cluster.Node){"paused": (*cluster.Node).Pause, "killed": (*cluster.Node).Kill, "stopped": (*cluster.Node).Stop} {
		var waits []int64
		for range 9 {
			n := oracleOf(b, c)
			time.Sleep(500 * time.Millisecond)
			longest.Store(0)
			fault(n)
			time.Sleep(1500 * time.Millisecond)
			waits = append(waits, longest.Load())
			if name == "paused" {
				n.Resume()
			} else {
				check(b, n.Start())
			}
		}
		slices.Sort(waits)
		b.Logf("%s: %v ms", name, waits)
	}
}

// BenchmarkSplits runs on nine real stores.
func BenchmarkSplits(b *testing.B) {
	c := clustertest.Start(b, cluster.Config{Controls: 3, Stores: 9, Racks: 3})
	ctx, admin, all := b.Context(), adminOf(b, c), keys(4999)
	began := time.Now()
	check(b, admin.SplitAndScatter(ctx, all...))
	b.ReportMetric(time.Since(began).Seconds(), "scatter-5000-s")
	began = time.Now()
	for i := range 500 {
		check(b, admin.Split(ctx, fmt.Appendf(nil, "tail%04d", i)))
	}
	b.ReportMetric(500/time.Since(began).Minutes(), "serial-splits/min")
}
