package result

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

// The plot's geometry, in pixels.
const (
	plotWidth, plotHeight = 900, 380
	plotLeft, plotRight   = 64, plotWidth - 20
	plotTop, plotBottom   = 76, plotHeight - 56
)

var plotted = []struct {
	label, colour string
	legendAt      float64
	value         func(Moment) Millis
}{
	{"stalled consumer", "#a334a8", 670, func(m Moment) Millis { return m.StalledAge }},
	{"p99 commit latency", "#8c959f", 500, func(m Moment) Millis { return m.Latency.P99 }},
	{"maximum checkpoint age", "#d98324", 290, func(m Moment) Millis { return m.Age }},
	{"p99 checkpoint lag, worst consumer", "#0b62c4", 0, func(m Moment) Millis { return m.Lag.P99 }},
}

// SVG draws lag over time, on a logarithmic scale, with the windows marked.
// A lag that is infinite runs along the top edge.
func (r *Report) SVG() string {
	decades := 3.0
	for _, m := range r.Timeline {
		for _, line := range plotted {
			if v := float64(line.value(m)); v > 1 && !math.IsInf(v, 1) {
				decades = max(decades, math.Ceil(math.Log10(v)))
			}
		}
	}
	seconds := max(len(r.Timeline), 1)
	x := func(second float64) float64 { return plotLeft + (plotRight-plotLeft)*second/float64(seconds) }
	y := func(ms float64) float64 {
		return plotBottom - (plotBottom-plotTop)*min(math.Log10(max(ms, 1))/decades, 1)
	}

	var b strings.Builder
	text := func(x, y float64, style, s string) {
		fmt.Fprintf(&b, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, style, html.EscapeString(s))
	}
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12" fill="#24292f">`+"\n", plotWidth, plotHeight)
	b.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	text(plotLeft, 24, `font-size="16" font-weight="bold"`, strings.TrimSuffix("Checkpoint lag over time: "+r.Scenario, ": "))
	text(plotLeft, 42, `fill="#57606a"`, strings.TrimSuffix(count(r.Plan.Rate)+" commits/s; "+r.Cluster, "; "))
	for i, w := range r.Windows {
		from, to := x(float64(w.From)), x(float64(w.To))
		if i%2 == 1 {
			fmt.Fprintf(&b, `<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#f0f3f6"/>`+"\n", from, plotTop, to-from, plotBottom-plotTop)
		}
		if w.Name != WarmUp {
			text((from+to)/2, plotTop-8, `text-anchor="middle"`, w.Name)
		}
	}
	for ms := 1.0; ms <= math.Pow(10, decades); ms *= 10 {
		fmt.Fprintf(&b, `<path d="M%d %.1fH%d" stroke="#d0d7de"/>`+"\n", plotLeft, y(ms), plotRight)
		label := count(ms) + " ms"
		if ms >= 1000 {
			label = count(ms/1000) + " s"
		}
		text(plotLeft-8, y(ms)+4, `text-anchor="end"`, label)
	}
	for second := 0; second <= seconds; second += tickStep(seconds) {
		text(x(float64(second)), plotBottom+18, `text-anchor="middle"`, fmt.Sprintf("%d s", second))
	}
	for _, line := range plotted {
		if !slices.ContainsFunc(r.Timeline, func(m Moment) bool { return line.value(m) > 0 }) {
			continue
		}
		fmt.Fprintf(&b, `<path fill="none" stroke="%s" stroke-width="1.6" stroke-linejoin="round" d="`, line.colour)
		pen := "M"
		for _, m := range r.Timeline {
			if line.value(m) == 0 { // Nothing was measured in this second.
				pen = "M"
				continue
			}
			fmt.Fprintf(&b, "%s%.1f %.1f", pen, x(float64(m.Second)+0.5), y(float64(line.value(m))))
			pen = "L"
		}
		b.WriteString(`"/>` + "\n")
		text(plotLeft+line.legendAt, plotHeight-12, `fill="`+line.colour+`" font-weight="bold"`, "— "+line.label)
	}
	return b.String() + "</svg>\n"
}

func tickStep(seconds int) int {
	const maxTicks = 12
	for _, step := range []int{1, 5, 10, 30, 60, 300} {
		if seconds/step <= maxTicks {
			return step
		}
	}
	return seconds / maxTicks
}
