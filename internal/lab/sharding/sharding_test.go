// Package sharding compares capture's shards by hash and by span, on real processes.
package sharding

import (
	"bufio"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
)

const (
	shards = 8
	ranges = 600
	rate   = 2000
)

// BenchmarkSharding runs freight traffic, whose hot spot moves, and then freezes
// a rack. Run it with -benchtime 1x -v. "both" puts the two kinds on one cluster,
// so that a busy machine treats them alike; the others show the stores' costs.
func BenchmarkSharding(b *testing.B) {
	for name, kinds := range map[string][]string{"hash": {"hash"}, "span": {"span"}, "both": {"hash", "span"}} {
		b.Run(name, func(b *testing.B) { compare(b, kinds) })
	}
}

func compare(b *testing.B, kinds []string) {
	bounds := slices.Concat([][]byte{nil}, workload.Boundaries(ranges), [][]byte{nil})
	c := clustertest.Start(b, cluster.Config{Stores: 8, Racks: 4, Captures: shards * len(kinds), Customize: func(n *cluster.Node) {
		if i := n.Index % shards; n.Role == cluster.Capture && kinds[n.Index/shards] == "hash" {
			n.Shard = fmt.Sprintf("%d/%d", i, shards)
		} else if n.Role == cluster.Capture {
			n.Args = append(n.Args, "--shard-start="+string(bounds[i*ranges/shards]), "--shard-end="+string(bounds[(i+1)*ranges/shards]))
		}
	}})
	load := exec.Command(clustertest.Binary(b), "bench", "--control", strings.Join(c.ControlAddrs(), ","), "--captures=0", "--consumers=0",
		fmt.Sprint("--ranges=", ranges), fmt.Sprint("--rate=", rate), "--duration=5m")
	if err := load.Start(); err != nil {
		b.Fatal(err)
	}
	defer func() { _, _ = load.Process.Kill(), load.Wait() }()
	for began := time.Now(); scrape(b, c.Captures[0])["rangefeed_capture_sealed_changes_total"] < rate; time.Sleep(time.Second) {
		if time.Since(began) > time.Minute {
			b.Fatal("the load never started")
		}
	}
	var lost, kept []*cluster.Node
	for _, n := range c.Stores {
		if n.Rack == "r1" {
			lost = append(lost, n)
		} else {
			kept = append(kept, n)
		}
	}
	watch(b, "hot spot", 25*time.Second, c.Captures, kept, kinds)
	for _, n := range lost {
		n.Pause()
	}
	watch(b, "lost rack", 8*time.Second, c.Captures, kept, kinds)
}

func watch(b *testing.B, window string, length time.Duration, captures, stores []*cluster.Node, kinds []string) {
	nodes := slices.Concat(captures, stores)
	before := make([]map[string]float64, len(nodes))
	for i, n := range nodes {
		before[i] = scrape(b, n)
	}
	ages := make([][]float64, len(kinds)) // Of each kind's slowest shard.
	for began := time.Now(); time.Since(began) < length; time.Sleep(50 * time.Millisecond) {
		for k := range kinds {
			age := 0.0
			for _, n := range captures[k*shards:][:shards] {
				age = max(age, float64(time.Now().UnixMilli())-1000*scrape(b, n)["rangefeed_capture_checkpoint_timestamp_seconds"])
			}
			ages[k] = append(ages[k], age)
		}
	}
	rise := func(first, count int, metric string) (each []float64) {
		for i := first; i < first+count; i++ {
			each = append(each, scrape(b, nodes[i])[metric]-before[i][metric])
		}
		return each
	}
	for k, kind := range kinds {
		slices.Sort(ages[k])
		fmt.Printf("%s, %s: checkpoint age p50 %.0f ms, max %.0f ms\n", window, kind, ages[k][len(ages[k])/2], slices.Max(ages[k]))
		for _, m := range []string{"sealed_changes_total", "stream_frames_total", "subscriptions_total"} {
			fmt.Printf("  %s %.0f\n", m, rise(k*shards, shards, "rangefeed_capture_"+m))
		}
		fmt.Printf("  CPU seconds %.2f\n", rise(k*shards, shards, "process_cpu_seconds_total"))
	}
	for m := range before[len(captures)] {
		if strings.Contains(m, "catchup") && strings.HasSuffix(m, "_total") || m == "process_cpu_seconds_total" {
			fmt.Printf("  stores' %s %.1f\n", m, rise(len(captures), len(stores), m))
		}
	}
}

func scrape(b *testing.B, n *cluster.Node) map[string]float64 {
	resp, err := http.Get("http://" + n.Listen + "/metrics")
	if err != nil {
		b.Fatal(err)
	}
	defer resp.Body.Close()
	values := map[string]float64{}
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		values[name], _ = strconv.ParseFloat(text, 64)
	}
	return values
}
