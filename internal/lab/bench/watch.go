package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	cpuMetric        = "process_cpu_seconds_total"
	memoryMetric     = "process_resident_memory_bytes"
	progressInterval = 5 // Seconds.
	// scrapeShare is the percentage of the time between two readings that one may take.
	scrapeShare = 70
)

// A meter reads one process's metrics, and tells what changed since the last time.
type meter struct {
	role string
	read func(context.Context) ([]*dto.MetricFamily, error)
	last map[string]float64
}

// WatchSelf records this process's CPU and memory under the given role, until the planned end.
func (s *Session) WatchSelf(ctx context.Context, role string) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.watch(ctx, 1, []*meter{{role: role, read: func(context.Context) ([]*dto.MetricFamily, error) { return registry.Gather() }}})
}

// WatchNodes records the CPU, memory and counters of the nodes that are up at
// the start, and of any more capture nodes that are named, until the planned end.
func (s *Session) WatchNodes(ctx context.Context, everySeconds int, moreCaptures ...string) error {
	web := rpc.HTTPClient(s.certs)
	defer web.CloseIdleConnections()
	meters, err := s.nodeMeters(ctx, web, moreCaptures...)
	if err != nil {
		return err
	}
	s.watch(ctx, everySeconds, meters)
	return nil
}

// nodeMeters returns one for each node that is up, and for any more capture nodes that are named.
func (s *Session) nodeMeters(ctx context.Context, web *http.Client, moreCaptures ...string) ([]*meter, error) {
	status, err := s.admin.Status(ctx)
	if err != nil {
		return nil, err
	}
	var meters []*meter
	add := func(role string, addrs ...string) {
		for _, addr := range addrs {
			url := rpc.BaseURL(addr, s.certs) + "/metrics"
			meters = append(meters, &meter{role: role, read: func(ctx context.Context) ([]*dto.MetricFamily, error) { return scrape(ctx, web, url) }})
		}
	}
	add("control", s.target.Control...)
	add("capture", moreCaptures...)
	for _, n := range status.Stores {
		if n.Up {
			add("store", n.Address)
		}
	}
	for _, n := range status.Captures {
		if n.Up {
			add("capture", n.Address)
		}
	}
	return meters, nil
}

func (s *Session) watch(ctx context.Context, every int, meters []*meter) {
	for end := 0; end < s.plan.Seconds+every && s.sleepUntil(ctx, end); end += every {
		for _, u := range readMeters(ctx, meters, seconds(every)*scrapeShare/100) {
			u.Second, u.Covers = end-1, every
			s.record(func(p *result.Part) { p.Usage = append(p.Usage, *u) })
		}
	}
}

// readMeters returns what each role has used since the meters were last read.
func readMeters(ctx context.Context, meters []*meter, timeout time.Duration) map[string]*result.Usage {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var (
		wg     sync.WaitGroup
		mu     sync.Mutex
		byRole = map[string]*result.Usage{}
	)
	for _, m := range meters {
		wg.Go(func() {
			families, err := m.read(ctx)
			if err != nil {
				return // It is down or paused. What it used shows when it is back.
			}
			mu.Lock()
			defer mu.Unlock()
			if byRole[m.role] == nil {
				byRole[m.role] = &result.Usage{Role: m.role, Counters: map[string]float64{}}
			}
			m.addTo(byRole[m.role], families)
		})
	}
	wg.Wait()
	return byRole
}

func (m *meter) addTo(u *result.Usage, families []*dto.MetricFamily) {
	now := map[string]float64{}
	for _, f := range families {
		name := f.GetName()
		if name == cpuMetric || name == memoryMetric || f.GetType() == dto.MetricType_COUNTER && strings.HasPrefix(name, "rangefeed_") {
			for _, sample := range f.GetMetric() {
				now[name] += sample.GetCounter().GetValue() + sample.GetGauge().GetValue()
				if name == result.WaitsMetric || name == result.LongWaitsMetric {
					now[labelled(name, sample)] = sample.GetCounter().GetValue()
				}
			}
		}
	}
	u.Nodes++
	u.Bytes, u.LargestBytes = u.Bytes+now[memoryMetric], max(u.LargestBytes, now[memoryMetric])
	last := m.last
	if m.last = now; last == nil {
		return
	}
	if now[cpuMetric] < last[cpuMetric] { // The process is a new one.
		last = nil
	}
	for name, value := range now {
		switch rise := value - last[name]; {
		case name == cpuMetric:
			u.CPUSeconds, u.MostCPUSeconds = u.CPUSeconds+rise, max(u.MostCPUSeconds, rise)
		case name != memoryMetric && rise > 0:
			u.Counters[name] += rise
		}
	}
}

// labelled returns a metric's name and the values of a sample's labels, with spaces between them.
func labelled(name string, sample *dto.Metric) string {
	words := []string{name}
	for _, label := range sample.GetLabel() {
		words = append(words, label.GetValue())
	}
	return strings.Join(words, " ")
}

func scrape(ctx context.Context, web *http.Client, url string) (families []*dto.MetricFamily, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Accept", string(expfmt.NewFormat(expfmt.TypeProtoDelim)))
	req.Header.Set("Accept-Encoding", "identity") // Compressing would cost the node more than the rest.
	resp, err := web.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	for decoder := expfmt.NewDecoder(resp.Body, expfmt.ResponseFormat(resp.Header)); ; {
		var f dto.MetricFamily
		if err := decoder.Decode(&f); err == io.EOF {
			return families, nil
		} else if err != nil {
			return nil, err
		}
		families = append(families, &f)
	}
}

// ShowProgress writes a line every few seconds, until the planned end.
func (s *Session) ShowProgress(ctx context.Context, out io.Writer) {
	var before int64
	for second := progressInterval; second <= s.plan.Seconds && s.sleepUntil(ctx, second); second += progressInterval {
		line := fmt.Sprintf("%4d/%d s", second, s.plan.Seconds)
		if n := s.committed.Load(); n > 0 {
			line += fmt.Sprintf("  %7s commits/s", humanize.Comma((n-before)/progressInterval))
			before = n
		}
		if ts := timestamp.TS(s.checkpoint.Load()); ts > 0 {
			line += fmt.Sprintf("  checkpoint %5d ms old", (time.Since(s.zero) - ts.Time().Sub(s.plan.Start)).Milliseconds())
		}
		s.record(func(p *result.Part) {
			for _, w := range p.Windows {
				if w.From < second && second <= w.To {
					line += "  " + w.Name
				}
			}
		})
		fmt.Fprintln(out, line)
	}
}
