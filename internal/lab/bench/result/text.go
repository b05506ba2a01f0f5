package result

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// WarmUp names a window that the closing line of a report leaves out.
const WarmUp = "warm-up"

// Counters that a report shows beside its figures. Its JSON form has them all.
var shownCounters = []struct{ label, role, metric string }{
	{"elections", "store", "rangefeed_store_elections_total"},
	{"leaders handed over by stores", "store", "rangefeed_store_handovers_total"},
	{"control's placement tasks", "control", "rangefeed_control_placement_tasks_total"},
	{"catch-up scans", "store", "rangefeed_store_catchup_scans_total"},
}

func (m Millis) String() string {
	switch {
	case math.IsInf(float64(m), 1):
		return "never"
	case m < 100:
		return fmt.Sprintf("%.1f", float64(m))
	}
	return fmt.Sprintf("%.0f", float64(m))
}

func (s Spread) String() string { return fmt.Sprintf("%s / %s / %s", s.P50, s.P99, s.Max) }

func count[N int | uint64 | float64](n N) string {
	return humanize.Comma(int64(math.Round(float64(n))))
}

// String lays the report out for a terminal, a column for each window.
func (r *Report) String() string {
	var b strings.Builder
	if r.Scenario != "" {
		fmt.Fprintf(&b, "Scenario  %s\n", r.Scenario)
	}
	if r.Cluster != "" {
		fmt.Fprintf(&b, "Cluster   %s\n", r.Cluster)
	}
	fmt.Fprintf(&b, "Traffic   %s commits/s: %s\n", count(r.Plan.Rate), r.Traffic)
	if r.Sequenced > 0 {
		fmt.Fprintf(&b, "Protocol  %s commits were sequenced\n", count(int(r.Sequenced)))
	}
	switch v := r.Check; {
	case len(v.CutShort) > 0:
		fmt.Fprintf(&b, "History   INCOMPLETE: the records of generators %v end early or are missing. All that was recorded has arrived, but nothing shows that the rest is right, and the rates lack it. %s\n",
			v.CutShort, strings.Join(v.Behind, "; "))
	case v.Unfinished > 0:
		fmt.Fprintf(&b, "History   INCOMPLETE: %s transactions never ended, and only what came before them is checked. %s\n", count(v.Unfinished), strings.Join(v.Behind, "; "))
	case v.Consumers == 0:
		b.WriteString("History   not checked, since nothing read the feed\n")
	case len(v.Behind) > 0:
		fmt.Fprintf(&b, "History   INCOMPLETE: some commits were never covered. %s\n", strings.Join(v.Behind, "; "))
	default:
		fmt.Fprintf(&b, "History   clean: %d consumers each got exactly their share of %s changes (%d intervals by count and digest, %s keys in full)\n",
			v.Consumers, count(v.Changes), v.Intervals, count(v.Keys))
	}
	if r.AckStride > 1 {
		fmt.Fprintf(&b, "Sampling  times are those of 1 commit in %d\n", r.AckStride)
	}
	if r.ClockMargin > 0 {
		fmt.Fprintf(&b, "Clocks    up to %s ms are added to each lag, for the doubt between machines' clocks\n", r.ClockMargin)
	}
	b.WriteString("\n")
	r.table(&b)
	b.WriteString("\n")
	for _, c := range r.CatchUps {
		fmt.Fprintf(&b, "%s woke to %s waiting changes and caught up in %.1f s: %s changes/s, %.1f times the live rate, at most %s ms between checkpoints\n",
			c.Consumer, count(c.Backlog), c.Seconds, count(c.PerSecond), c.TimesLive, c.LongestGap)
		b.WriteString(c.meanwhile())
	}
	for _, w := range r.Windows {
		if w.CalmAfter != nil && r.Summary == "" {
			fmt.Fprintf(&b, "%s: calm within %s ms\n", w.Name, w.CalmAfter)
		}
	}
	for _, f := range r.Facts {
		fmt.Fprintf(&b, "%s: %s\n", f.Name, humanize.CommafWithDigits(f.Value, 2))
	}
	var lag, latency Millis
	for _, w := range r.Windows {
		if w.Name != WarmUp {
			lag, latency = max(lag, w.Lag.P99), max(latency, w.Latency.P99)
		}
	}
	if r.Plan.Rate > 0 {
		fmt.Fprintf(&b, "Worst window: p99 commit latency %s ms", latency)
		if r.Check.Consumers > 0 {
			fmt.Fprintf(&b, ", p99 checkpoint lag %s ms", lag)
		}
		b.WriteString("\n")
	}
	if r.Summary != "" {
		b.WriteString("\n" + r.Summary)
	}
	return b.String()
}

// meanwhile says what a catch-up cost everyone else.
func (c CatchUp) meanwhile() string {
	a, b := c.Before, c.During
	text := fmt.Sprintf("  before it woke / meanwhile: others' p99 lag %s / %s ms, commit p99 %s / %s ms\n", a.Lag.P99, b.Lag.P99, a.Latency.P99, b.Latency.P99)
	for _, role := range []string{"store", "capture"} {
		if was, is := a.Roles[role], b.Roles[role]; is.Nodes > 0 {
			text += fmt.Sprintf("  %s: cores %.2f / %.2f, largest MiB %s / %s\n", role, was.Cores, is.Cores, count(was.LargestMiB), count(is.LargestMiB))
		}
	}
	if capture := b.Roles["capture"]; capture.Nodes > 0 {
		text += fmt.Sprintf("  capture read %s MB from the stores\n", count(capture.Counters["rangefeed_capture_replayed_bytes_total"]/1e6))
	}
	return text
}

// work lists some of the work that so many commits took.
func (f Figures) work(commits float64, keys ...string) string {
	cells := make([]string, len(keys))
	for i, key := range keys {
		cells[i] = fmt.Sprintf("%.2f", commits*f.PerCommit[key])
	}
	return strings.Join(cells, " / ")
}

func (r *Report) table(b *strings.Builder) {
	t := tabwriter.NewWriter(b, 0, 0, 3, ' ', 0)
	defer t.Flush()
	// A row is left out if it would say nothing in any window.
	row := func(label string, cell func(Figures) string) {
		cells := make([]string, len(r.Windows))
		for i, w := range r.Windows {
			cells[i] = cell(w)
		}
		if line := strings.Join(cells, "\t"); strings.Trim(line, "0./ \t") != "" {
			fmt.Fprintf(t, "%s\t%s\n", label, line)
		}
	}
	row("", func(w Figures) string { return fmt.Sprintf("%s (%d-%d s)", w.Name, w.From, w.To) })
	row("checkpoint lag, ms: p50 / p99 / max", func(w Figures) string { return w.Lag.String() })
	row("  % of the time waited for", Figures.waitShares)
	row("  most of the long waits, ms", Figures.longWaits)
	row("checkpoint age, ms: max", func(w Figures) string { return w.Age.String() })
	row("  back under 1 s after, ms", func(w Figures) string { return w.Recovery.String() })
	row("commit latency, ms: p50 / p99 / max", func(w Figures) string { return w.Latency.String() })
	row("start to checkpoint, ms: p50 / p99 / max", func(w Figures) string { return w.Covered.String() })
	if slices.ContainsFunc(r.Windows, func(w Figures) bool { return w.WritesResumed > 500 }) {
		row("  writes resumed after, ms", func(w Figures) string { return w.WritesResumed.String() })
	}
	row("offered / committed per second", func(w Figures) string { return count(w.OfferedRate) + " / " + count(w.CommittedRate) })
	row("  retried / gave up on conflicts", func(w Figures) string { return count(w.Retried) + " / " + count(w.Conflicted) })
	row("  rolled back alive by others", func(w Figures) string { return count(w.Evicted) })
	row("  unknown, then settled", func(w Figures) string { return count(w.Unknown) })
	row("  refusals / gave up at the deadline", func(w Figures) string { return count(w.Refusals) + " / " + count(w.TimedOut) })
	row("  never ended", func(w Figures) string { return count(w.Unfinished) })
	row("  shed by the generator", func(w Figures) string { return count(w.Shed) })
	row("  started late by the generator", func(w Figures) string { return count(w.Late) })
	for i, c := range r.Windows[0].Consumers {
		if c.Apart {
			row(c.Name+": lag, ms", func(w Figures) string { return w.Consumers[i].Lag.String() })
			row(c.Name+": ack to change, ms", func(w Figures) string { return w.Consumers[i].Delivery.String() })
		}
	}
	roles := map[string]RoleFigures{}
	for _, w := range r.Windows {
		maps.Copy(roles, w.Roles)
	}
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		row(role+": cores / µs per commit", func(w Figures) string {
			return fmt.Sprintf("%.2f / %.0f", w.Roles[role].Cores, w.Roles[role].MicrosPerCommit)
		})
		row("  MiB: all / largest", func(w Figures) string { return count(w.Roles[role].MiB) + " / " + count(w.Roles[role].LargestMiB) })
	}
	row("each store: cores / the busiest / MiB", func(w Figures) string {
		store := w.Roles["store"]
		return fmt.Sprintf("%.2f / %.2f / %s", store.CoresPerNode, store.BusiestCores, count(store.MiBPerNode))
	})
	row("per commit: peer frames / proposals", func(w Figures) string { return w.work(1, "peer_frames", "proposals") })
	row("per commit: pushes / calls for them", func(w Figures) string { return w.work(1, "pushes", "push_calls") })
	row("per 1,000: elections / hand-overs / tasks", func(w Figures) string { return w.work(1000, "elections", "handovers", "placement_tasks") })
	row("stores' disk: MB/s / per byte replicated", func(w Figures) string {
		counters := w.Roles["store"].Counters
		written, replicated := counters["rangefeed_store_disk_written_bytes_total"], counters["rangefeed_store_replicated_bytes_total"]
		if replicated == 0 {
			return ""
		}
		return fmt.Sprintf("%.0f / %.1f", written/1e6/float64(w.To-w.From), written/replicated)
	})
	for _, c := range shownCounters {
		if _, watched := roles["store"]; watched {
			row(c.label, func(w Figures) string {
				if n := w.Roles[c.role].Counters[c.metric]; n > 0 {
					return count(n)
				}
				return "none"
			})
		}
	}
}
