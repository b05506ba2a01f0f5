package kafka

import (
	"slices"

	"github.com/rangefeed/rangefeed/client"
)

// A topic gets no checkpoint until its first load is in, but a long load lets changes pass. Their sums
// are kept in the progress meanwhile, so that the first checkpoint counts them even after a restart.
type uncounted struct {
	Sums    []client.Sum `json:"sums"` // By the topic's partition.
	Refused int          `json:"refused,omitempty"`
}

func (w *writer) uncounted() map[string]uncounted {
	all := map[string]uncounted{}
	for _, t := range w.topics {
		if t.lacks.Refused > 0 || slices.ContainsFunc(t.sums, func(s client.Sum) bool { return s.Count > 0 }) {
			all[t.id] = uncounted{slices.Clone(t.sums), t.lacks.Refused}
		}
	}
	return all
}

func (w *writer) resumeCounts(stored progressRecord) {
	for _, t := range w.topics {
		copy(t.sums, stored.Uncounted[t.id].Sums)
		t.lacks.Refused = stored.Uncounted[t.id].Refused
	}
}
