package verify

import (
	"bufio"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

const (
	soakSamples = 400
	// A steady leak more than doubles between the second quarter and the last.
	levelGrowth   = 1.25
	scrapeTimeout = time.Second
	mib           = 1 << 20
)

// resources lists what must stay level. Slack allows for what comes in lumps:
// a memtable, a segment of a log, a burst of connections.
var resources = []struct {
	name, metric string
	unit, slack  float64
}{
	{"memory (MiB)", "process_resident_memory_bytes", mib, 64},
	{"disk (MiB)", "", mib, 128},
	{"goroutines", "go_goroutines", 1, 30},
	{"file descriptors", "process_open_fds", 1, 15},
}

// Usage is one node's median use of one resource, in the second quarter of a
// run and in the last. The first quarter is for warming up.
type Usage struct {
	Node     string  `json:"node"`
	Resource string  `json:"resource"`
	Early    float64 `json:"early"`
	Late     float64 `json:"late"`
	Allowed  float64 `json:"allowed"`
}

func (u Usage) err() error {
	if u.Early == 0 && u.Late == 0 {
		return fmt.Errorf("%s of %s was never measured", u.Resource, u.Node)
	}
	if u.Late > u.Allowed {
		return fmt.Errorf("%s of %s grew from %.0f to %.0f", u.Resource, u.Node, u.Early, u.Late)
	}
	return nil
}

// watchUsage samples the nodes until ctx ends, which is after duration.
func watchUsage(ctx context.Context, nodes []*cluster.Node, duration time.Duration) (usage []Usage) {
	type series struct{ node, resource, quarter int }
	samples := map[series][]float64{}
	tick := time.NewTicker(duration / soakSamples)
	defer tick.Stop()
	for began := time.Now(); ctx.Err() == nil; <-tick.C {
		for n, node := range nodes {
			measured := scrape(ctx, node)
			for r, resource := range resources {
				if value, ok := measured[resource.metric]; ok {
					s := series{n, r, int(4 * time.Since(began) / duration)}
					samples[s] = append(samples[s], value/resource.unit)
				}
			}
		}
	}
	for n, node := range nodes {
		for r, resource := range resources {
			early, late := median(samples[series{n, r, 1}]), median(samples[series{n, r, 3}])
			usage = append(usage, Usage{node.Name, resource.name, early, late, early*levelGrowth + resource.slack})
		}
	}
	return usage
}

// scrape returns a node's metrics, and its directory's size under the empty
// name. A node that is down gives none.
func scrape(ctx context.Context, n *cluster.Node) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.Listen+"/metrics", nil)
	if err != nil {
		return nil
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	measured := map[string]float64{}
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			measured[name] = value
		}
	}
	_ = filepath.Walk(n.Dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // Files come and go.
			measured[""] += float64(info.Size())
		}
		return nil
	})
	return measured
}

func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}
