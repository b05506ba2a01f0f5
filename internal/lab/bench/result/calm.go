package result

import (
	"math"
	"slices"
	"strings"
)

const (
	stretchSeconds = 10
	// So many calm seconds in a row show that the calm is no mere gap in the trouble.
	calmSeconds = 3
	// A calm second may have twice the times of the calm window, or this much more if that is greater.
	calmLagSlack, calmLatencySlack Millis = 50, 10
	calmCommittedShare                    = 0.9
)

// A Stretch is the p99 lag of the commits acknowledged in some seconds of a run.
type Stretch struct {
	From int    `json:"from_s"`
	Lag  Millis `json:"lag_p99_ms"`
}

// worstLag slides a stretch over the run, a second at a time.
func (r *run) worstLag(windows []Figures) (worst Stretch) {
	first := 0
	if windows[0].Name == WarmUp {
		first = windows[0].To
	}
	for _, m := range r.consumers {
		if m.apart {
			continue
		}
		for _, second := range m.lag {
			slices.Sort(second)
		}
		for from := first; from <= max(first, len(m.lag)-stretchSeconds); from++ {
			lag := p99OfSorted(m.lag[from:min(from+stretchSeconds, len(m.lag))])
			if lag > worst.Lag {
				worst = Stretch{from, lag}
			}
		}
	}
	return worst
}

// p99OfSorted looks only at the top of each second, which spares sorting a long run ten times over.
func p99OfSorted(seconds samples) Millis {
	n := 0
	for _, second := range seconds {
		n += len(second)
	}
	if n == 0 {
		return 0
	}
	fromTop := n - (n*99+99)/100 + 1
	var top []Micros
	for _, second := range seconds {
		top = append(top, second[max(len(second)-fromTop, 0):]...)
	}
	slices.Sort(top)
	return millis(top[len(top)-fromTop])
}

// measureRecoveries sets CalmAfter in each window whose name begins with "after". The calm
// that it is compared with is the window named "before" or "steady".
func (r *Report) measureRecoveries() {
	i := slices.IndexFunc(r.Windows, func(w Figures) bool { return w.Name == "before" || w.Name == "steady" })
	for j, w := range r.Windows {
		if i >= 0 && strings.HasPrefix(w.Name, "after") {
			r.Windows[j].CalmAfter = new(r.MeasureCalm(r.Windows[i], w))
		}
	}
}

// MeasureCalm returns the time from the start of after until the first of three
// calm seconds in a row within it, which is infinite if there are none. A second is
// calm if its p99 lag, checkpoint age and median commit latency are near those
// of before, and it commits nearly as large a share of what it is offered.
func (r *Report) MeasureCalm(before, after Figures) Millis {
	near := func(got, level, slack Millis) bool { return got <= level+max(level, slack) }
	share := calmCommittedShare * min(1, before.CommittedRate/max(before.OfferedRate, 1))
	streak := 0
	for _, m := range r.Timeline[after.From:after.To] {
		calm := near(m.Lag.P99, before.Lag.P99, calmLagSlack) && near(m.Age, before.Age, calmLagSlack) &&
			near(m.Latency.P50, before.Latency.P50, calmLatencySlack) && float64(m.Committed) >= share*float64(m.Offered)
		streak++
		if !calm {
			streak = 0
		}
		if streak == calmSeconds {
			return Millis(m.Second+1-calmSeconds-after.From) * 1000
		}
	}
	return Millis(math.Inf(1))
}
