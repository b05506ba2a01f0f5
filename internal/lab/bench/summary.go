package bench

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
)

// A summary ends a report with the figures by which its scenario is judged. It
// is meant to fit one screen of a terminal, or the tail of a log.
type summary struct {
	*result.Report
	before result.Figures
	text   strings.Builder
}

// A column is one figure of every window.
type column struct {
	title string
	cell  func(result.Figures) string
}

var storeMemory = column{"storeMiB", func(w result.Figures) string { return whole(w.Roles["store"].LargestMiB) }}

func cores(role string) column {
	return column{role + "CPU", func(w result.Figures) string { return fmt.Sprintf("%.2f", w.Roles[role].Cores) }}
}

func storeCounter(title, metric string) column {
	return column{title, func(w result.Figures) string { return whole(w.Roles["store"].Counters[metric]) }}
}

func whole(n float64) string { return fmt.Sprintf("%.0f", n) }

func ratio[N ~float64](a, b N) string {
	if b == 0 || math.IsInf(float64(a), 1) {
		return "-"
	}
	return fmt.Sprintf("%.2fx", float64(a/b))
}

func (st *stage) summarize(sc Scenario, r *result.Report) {
	s := &summary{Report: r}
	for _, w := range r.Windows {
		if w.Name == before.window {
			s.before = w
		}
	}
	history := "clean"
	if v := r.Check; len(v.Behind) > 0 || v.Unfinished > 0 {
		history = fmt.Sprintf("INCOMPLETE (%d consumers stopped short, %d transactions never ended)", len(v.Behind), v.Unfinished)
	} else if v.Consumers == 0 {
		history = "not checked"
	}
	s.line("Summary of %s at %d commits/s, times in ms. History %s.", sc.Name, r.Plan.Rate, history)
	sc.summarize(st, s)
	s.line("Worst p99 lag of any 10 s: %s ms, from %d s.", r.WorstLag.Lag, r.WorstLag.From)
	r.Summary = s.text.String()
}

func (s *summary) line(format string, args ...any) { fmt.Fprintf(&s.text, format+"\n", args...) }

// table has a row for each window, with the usual columns and then the given ones.
func (s *summary) table(more ...column) {
	// A window without commits has no times, and a zero would read as a good one.
	timed := func(m result.Millis) string {
		if m == 0 {
			return "-"
		}
		return m.String()
	}
	columns := slices.Concat([]column{
		{"window", func(w result.Figures) string {
			if strings.HasPrefix(w.Name, afterPrefix) {
				return " after"
			}
			return w.Name
		}},
		{"lag99", func(w result.Figures) string { return timed(w.Lag.P99) }},
		{"age", func(w result.Figures) string { return timed(w.Age) }},
		{"commits/s", func(w result.Figures) string { return whole(w.CommittedRate) }},
		{"commit99", func(w result.Figures) string { return timed(w.Latency.P99) }},
	}, more, []column{
		storeCounter("elect", "rangefeed_store_elections_total"),
		{"calm-in", func(w result.Figures) string {
			if w.CalmAfter == nil {
				return ""
			}
			return strings.TrimSuffix(w.CalmAfter.String(), ".0")
		}},
	})
	t := tabwriter.NewWriter(&s.text, 0, 0, 1, ' ', 0)
	defer t.Flush()
	row := func(cell func(column) string) {
		cells := make([]string, len(columns))
		for i, c := range columns {
			cells[i] = cell(c)
		}
		fmt.Fprintln(t, strings.Join(cells, "\t"))
	}
	row(func(c column) string { return c.title })
	for _, w := range s.Windows {
		if w.Name != result.WarmUp {
			row(func(c column) string { return c.cell(w) })
		}
	}
}

// fact returns 0 for one that was never noted.
func (s *summary) fact(name string) float64 {
	i := slices.IndexFunc(s.Facts, func(f result.Fact) bool { return f.Name == name })
	if i < 0 {
		return 0
	}
	return s.Facts[i].Value
}

// facts puts those whose names begin with prefix on one line, if there are any.
func (s *summary) facts(prefix string) {
	var found []string
	for _, f := range s.Facts {
		if rest, ok := strings.CutPrefix(f.Name, prefix); ok {
			found = append(found, strings.TrimSpace(rest+" "+whole(f.Value)))
		}
	}
	if len(found) > 0 {
		s.line("%s %s.", strings.TrimSuffix(prefix, ":")+":", strings.Join(found, ", "))
	}
}

func summarizeLocks(_ *stage, s *summary) {
	s.table(storeMemory)
	s.facts("the long transaction:")
	s.facts("the transaction over 1,000 ranges:")
}
