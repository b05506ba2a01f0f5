package result

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
)

// A Report is a checked run's figures. Its JSON form is stable.
type Report struct {
	Scenario string  `json:"scenario,omitempty"`
	Cluster  string  `json:"cluster,omitempty"`
	Plan     Plan    `json:"plan"`
	Traffic  string  `json:"traffic"`
	Check    Verdict `json:"check"`
	// Sequenced counts the commits that took one call. All others took two phases.
	Sequenced uint64 `json:"sequenced_commits"`
	// AckStride is the n for which latency and lag are of one commit in n.
	AckStride uint64 `json:"ack_stride"`
	// ClockMargin is the most that was added to a lag for the doubt between two clocks.
	ClockMargin       Millis    `json:"clock_margin_ms"`
	MessagesPerCommit float64   `json:"client_messages_per_commit"`
	Windows           []Figures `json:"windows"`
	CatchUps          []CatchUp `json:"catch_ups,omitempty"`
	Facts             []Fact    `json:"facts,omitempty"`
	Timeline          []Moment  `json:"timeline"`
	// WorstLag is the stretch of ten seconds, after the warm-up, with the highest p99 lag.
	WorstLag Stretch `json:"worst_10s"`
	// Summary is a few lines with the figures by which the scenario is judged.
	Summary string `json:"summary,omitempty"`
}

// Figures are those of one window.
type Figures struct {
	Window
	Tally
	OfferedRate   float64 `json:"offered_per_s"`
	CommittedRate float64 `json:"committed_per_s"`
	// Latency is from the scheduled start, of the commits scheduled in the window.
	Latency Spread `json:"commit_latency_ms"`
	// Covered is from the scheduled start to the checkpoint, for the worst consumer.
	Covered Spread `json:"start_to_checkpoint_ms"`
	// Lag is from the acknowledgement, of the commits acknowledged in the window.
	// It and the next two are those of the worst consumer.
	Lag Spread `json:"lag_ms"`
	Age Millis `json:"max_checkpoint_age_ms"`
	// Recovery is from the window's start to the last moment in it with a checkpoint over a second old.
	Recovery Millis `json:"recovery_ms"`
	// WritesResumed is from the window's start until 99% of the commits scheduled in its first
	// 200 ms were acknowledged. The slowest few have most often met conflicts, not the fault.
	WritesResumed Millis `json:"writes_resumed_ms"`
	// CalmAfter, in a window that follows a disturbance, is how long the cluster took
	// to return to its level before any. See Report.MeasureCalm.
	CalmAfter *Millis                `json:"calm_after_ms,omitempty"`
	Consumers []ConsumerFigures      `json:"consumers"`
	Roles     map[string]RoleFigures `json:"roles"`
	// PerCommit is the cluster's work for each commit, by the keys of countedWork.
	// It is absent if the nodes were not watched, or nothing was committed.
	PerCommit map[string]float64 `json:"per_commit,omitempty"`
}

// countedWork is the work that can grow faster than the load does, and so limit a large cluster.
var countedWork = []struct{ key, role, metric string }{
	{"pushes", "store", "rangefeed_store_pushes_total"},
	{"push_calls", "store", "rangefeed_store_push_calls_total"},
	{"peer_frames", "store", "rangefeed_store_peer_frames_total"},
	{"proposals", "store", "rangefeed_store_proposals_total"},
	{"elections", "store", "rangefeed_store_elections_total"},
	{"handovers", "store", "rangefeed_store_handovers_total"},
	{"placement_tasks", "control", "rangefeed_control_placement_tasks_total"},
}

// ConsumerFigures are one consumer's, in one window.
type ConsumerFigures struct {
	Name     string `json:"name"`
	Apart    bool   `json:"apart,omitempty"`
	Lag      Spread `json:"lag_ms"`
	Delivery Spread `json:"delivery_ms"` // From the acknowledgement to the commit's last change.
	Age      Millis `json:"max_checkpoint_age_ms"`
}

// RoleFigures are those of all nodes of a role, in one window.
type RoleFigures struct {
	Cores           float64            `json:"cores"`
	MicrosPerCommit float64            `json:"cpu_us_per_commit"`
	MiB             float64            `json:"peak_mib"`
	LargestMiB      float64            `json:"largest_node_peak_mib"`
	Counters        map[string]float64 `json:"counters,omitempty"`
	// Nodes is how many answered, on average. The next two are for one of them.
	Nodes        float64 `json:"nodes"`
	CoresPerNode float64 `json:"cores_per_node"`
	MiBPerNode   float64 `json:"mib_per_node"`
	// BusiestCores is the average of what the busiest node of each reading used.
	BusiestCores float64 `json:"busiest_node_cores"`
}

// A CatchUp is how a stalled consumer fared once it read again.
type CatchUp struct {
	Consumer   string  `json:"consumer"`
	Backlog    int     `json:"backlog"`
	Changes    int     `json:"changes"`
	Seconds    float64 `json:"seconds"`
	PerSecond  float64 `json:"changes_per_s"`
	TimesLive  float64 `json:"times_live_rate"`
	LongestGap Millis  `json:"longest_checkpoint_gap_ms"`
	// During is the seconds in which it caught up, and Before those just before it woke. A
	// scenario's window would flatter a quick catch-up, by adding the calm that followed.
	Before Figures `json:"before"`
	During Figures `json:"during"`
}

// A Moment is one second of the run.
type Moment struct {
	Second     int                `json:"second"`
	Offered    int                `json:"offered"`
	Committed  int                `json:"committed"`
	Latency    Spread             `json:"commit_latency_ms"`
	Lag        Spread             `json:"lag_ms"`
	Age        Millis             `json:"max_checkpoint_age_ms"`
	StalledAge Millis             `json:"stalled_checkpoint_age_ms,omitempty"`
	LargestMiB map[string]float64 `json:"largest_node_mib,omitempty"`
}

// A Spread sums up a set of durations. It is zero for an empty one.
type Spread struct {
	P50 Millis `json:"p50"`
	P99 Millis `json:"p99"`
	Max Millis `json:"max"`
}

func (s samples) spread(w Window) Spread {
	all := slices.Concat(s[w.From:w.To]...)
	if len(all) == 0 {
		return Spread{}
	}
	slices.Sort(all)
	percentile := func(p int) Millis { return millis(all[(len(all)*p+99)/100-1]) }
	return Spread{percentile(50), percentile(99), percentile(100)}
}

// Millis is a duration that may be infinite, which JSON gets as "inf".
type Millis float64

func millis(d Micros) Millis {
	if d == never {
		return Millis(math.Inf(1))
	}
	return Millis(d) / 1000
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 1, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(text []byte) error {
	if string(text) == `"inf"` {
		text = []byte("inf")
	}
	f, err := strconv.ParseFloat(string(text), 64)
	*m = Millis(f)
	return err
}

func (r *run) report(verdict Verdict, windows []Window) (*Report, error) {
	report := &Report{Plan: r.plan, Traffic: "none", Check: verdict, AckStride: r.plan.AckStride(), ClockMargin: millis(r.maxSkew)}
	if r.plan.Rate > 0 {
		report.Traffic = r.plan.String()
	}
	windows = slices.Clone(windows)
	usage := make([][]Usage, r.plan.Seconds)
	for _, p := range r.parts {
		windows = append(windows, p.Windows...)
		for _, f := range p.Facts {
			if i := slices.IndexFunc(report.Facts, func(o Fact) bool { return o.Name == f.Name }); i >= 0 {
				report.Facts[i].Value += f.Value
			} else {
				report.Facts = append(report.Facts, f)
			}
		}
		for _, u := range p.Usage {
			for s := max(u.Second-u.Covers+1, 0); s <= min(u.Second, len(usage)-1); s++ {
				usage[s] = append(usage[s], u)
			}
		}
	}
	whole := Window{"whole run", 0, r.plan.Seconds}
	if len(windows) == 0 {
		windows = []Window{whole}
	}
	slices.SortStableFunc(windows, func(a, b Window) int { return cmp.Compare(a.From, b.From) })
	for _, w := range slices.Compact(windows) {
		if w.From < 0 || w.From >= w.To || w.To > r.plan.Seconds {
			return nil, fmt.Errorf("window %q, from %d s to %d s, is not within the run's %d s", w.Name, w.From, w.To, r.plan.Seconds)
		}
		f := r.figures(w, usage)
		f.WritesResumed = r.writesResumed(w)
		report.Windows = append(report.Windows, f)
	}
	report.WorstLag = r.worstLag(report.Windows)
	var messages, committed float64
	for second := range r.plan.Seconds {
		f := r.figures(Window{From: second, To: second + 1}, usage)
		m := Moment{second, f.Offered, f.Committed, f.Latency, f.Lag, f.Age, 0, map[string]float64{}}
		for _, c := range r.consumers {
			if c.catchUp != nil {
				m.StalledAge = max(m.StalledAge, millis(c.age[second]))
			}
		}
		for role, u := range f.Roles {
			m.LargestMiB[role] = u.LargestMiB
		}
		report.Timeline, committed = append(report.Timeline, m), committed+float64(f.Committed)
	}
	for _, w := range r.writers {
		messages += float64(w.Messages)
		report.Sequenced += w.Sequenced
	}
	report.MessagesPerCommit = messages / max(committed, 1)
	for _, m := range r.consumers {
		if m.catchUp != nil {
			m.catchUp.Consumer = m.name
			m.catchUp.Before, m.catchUp.During = r.around(m, usage)
			report.CatchUps = append(report.CatchUps, *m.catchUp)
		}
	}
	report.measureRecoveries()
	return report, nil
}

// around returns the figures from just before a stalled consumer woke, and from then until it had caught up.
func (r *run) around(m *measured, usage [][]Usage) (before, during Figures) {
	const comparedSeconds = 30
	woke := min(int(m.woke/Second), r.plan.Seconds-1)
	from, to := max(woke-comparedSeconds, 0), min(woke+int(math.Ceil(m.catchUp.Seconds)), r.plan.Seconds)
	return r.figures(Window{"before waking", from, max(woke, 1)}, usage), r.figures(Window{"catching up", woke, to}, usage)
}

func (r *run) figures(w Window, usage [][]Usage) Figures {
	f := Figures{Window: w, Latency: r.latency.spread(w), Consumers: []ConsumerFigures{}}
	for _, t := range r.tallies[w.From:w.To] {
		f.add(t)
	}
	seconds := float64(w.To - w.From)
	f.OfferedRate, f.CommittedRate = float64(f.Offered)/seconds, float64(f.Committed)/seconds
	for _, m := range r.consumers {
		c := ConsumerFigures{m.name, m.apart, m.lag.spread(w), m.delivery.spread(w), millis(slices.Max(m.age[w.From:w.To]))}
		if f.Consumers = append(f.Consumers, c); m.apart {
			continue
		}
		f.Lag = Spread{max(f.Lag.P50, c.Lag.P50), max(f.Lag.P99, c.Lag.P99), max(f.Lag.Max, c.Lag.Max)}
		whole := m.whole.spread(w)
		f.Covered = Spread{max(f.Covered.P50, whole.P50), max(f.Covered.P99, whole.P99), max(f.Covered.Max, whole.Max)}
		f.Age = max(f.Age, c.Age)
		f.Recovery = max(f.Recovery, millis(slices.Max(m.lastStale[w.From:w.To])-Micros(w.From)*Second))
	}
	f.Roles = roleFigures(usage[w.From:w.To], f.CommittedRate)
	if _, watched := f.Roles["store"]; watched && f.Committed > 0 {
		f.PerCommit = map[string]float64{}
		for _, work := range countedWork {
			f.PerCommit[work.key] = f.Roles[work.role].Counters[work.metric] / float64(f.Committed)
		}
	}
	return f
}

func (r *run) writesResumed(w Window) Millis {
	const opening = Second / 5
	from, took := Micros(w.From)*Second, make(samples, 1)
	for _, writer := range r.writers {
		for _, a := range writer.Acks {
			if due := a.At - a.Latency; due >= from && due < from+opening {
				took.add(0, a.At-from)
			}
		}
	}
	return took.spread(Window{To: 1}).P99
}

func roleFigures(seconds [][]Usage, commitRate float64) map[string]RoleFigures {
	const mebibyte = 1 << 20
	roles := map[string]RoleFigures{}
	for _, readings := range seconds {
		resident, busiest := map[string]float64{}, map[string]float64{}
		for _, u := range readings {
			f := roles[u.Role]
			resident[u.Role] += u.Bytes
			f.Cores += u.CPUSeconds / float64(u.Covers) / float64(len(seconds))
			f.Nodes += float64(u.Nodes) / float64(len(seconds))
			f.MiBPerNode += u.Bytes / mebibyte / float64(len(seconds)) // It is divided by the nodes below.
			busiest[u.Role] = max(busiest[u.Role], u.MostCPUSeconds/float64(u.Covers))
			f.MiB = max(f.MiB, math.Round(resident[u.Role]/mebibyte))
			f.LargestMiB = max(f.LargestMiB, math.Round(u.LargestBytes/mebibyte))
			if commitRate > 0 {
				f.MicrosPerCommit = math.Round(f.Cores * 1e6 / commitRate)
			}
			for name, rise := range u.Counters {
				if f.Counters == nil {
					f.Counters = map[string]float64{}
				}
				f.Counters[name] += rise / float64(u.Covers)
			}
			roles[u.Role] = f
		}
		for role, cores := range busiest {
			f := roles[role]
			f.BusiestCores += cores / float64(len(seconds))
			roles[role] = f
		}
	}
	for role, f := range roles {
		nodes := cmp.Or(f.Nodes, 1)
		f.CoresPerNode, f.MiBPerNode = f.Cores/nodes, math.Round(f.MiBPerNode/nodes)
		roles[role] = f
	}
	return roles
}
