package adminapi

import "fmt"

// Lag is the time from a change's commit to its checkpoint.
type Lag struct {
	MedianSeconds float64 `json:"median_seconds"`
	P99Seconds    float64 `json:"p99_seconds"`
}

// DescribeLag gives that of the worst shard, by its best capture node. It returns "" if nothing has been committed lately.
func (s *Status) DescribeLag() string {
	best := map[string]*Lag{}
	for _, c := range s.Captures {
		if w := c.Waits; w != nil && w.Lag != nil && (best[c.Shard] == nil || w.Lag.P99Seconds < best[c.Shard].P99Seconds) {
			best[c.Shard] = w.Lag
		}
	}
	var worst *Lag
	for _, lag := range best {
		if worst == nil || lag.P99Seconds > worst.P99Seconds {
			worst = lag
		}
	}
	if worst == nil {
		return ""
	}
	return fmt.Sprintf("median %s, p99 %s", duration(worst.MedianSeconds), duration(worst.P99Seconds))
}
