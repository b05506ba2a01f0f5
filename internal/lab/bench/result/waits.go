package result

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// These counters of capture's are also kept for each value of their labels, after the name and a space.
const (
	WaitsMetric     = "rangefeed_capture_checkpoint_wait_seconds_total"
	LongWaitsMetric = "rangefeed_capture_checkpoint_long_wait_seconds_total"
)

// waits returns the labels of one of those counters, from the largest down, with the seconds of each for one capture node.
func (f Figures) waits(metric string) (labels []string, seconds map[string]float64) {
	capture := f.Roles["capture"]
	seconds = map[string]float64{}
	for name, value := range capture.Counters {
		if label, found := strings.CutPrefix(name, metric+" "); found {
			seconds[label] = value / max(capture.Nodes, 1)
		}
	}
	return slices.SortedFunc(maps.Keys(seconds), func(a, b string) int { return cmp.Or(cmp.Compare(seconds[b], seconds[a]), cmp.Compare(a, b)) }), seconds
}

// waitShares lists the three steps for which checkpoints waited most.
func (f Figures) waitShares() string {
	steps, seconds := f.waits(WaitsMetric)
	var total float64
	for _, s := range seconds {
		total += s
	}
	var shares []string
	for _, step := range steps[:min(len(steps), 3)] {
		shares = append(shares, fmt.Sprintf("%s %.0f", step, 100*seconds[step]/total))
	}
	return strings.Join(shares, ", ")
}

// longWaits names the store and step that had the most of the long waits.
func (f Figures) longWaits() string {
	labels, seconds := f.waits(LongWaitsMetric)
	if len(labels) == 0 {
		return ""
	}
	step, store, _ := strings.Cut(labels[0], " ")
	return fmt.Sprintf("store %s: %s %.0f", store, step, 1000*seconds[labels[0]])
}
