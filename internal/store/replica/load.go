package replica

import (
	"bytes"
	"slices"

	"github.com/rangefeed/rangefeed/internal/span"
)

// A load is what a leader has seen of its requests.
type load struct {
	requests uint32 // Since the last upkeep.
	samples  [][]byte
	// These were last reported.
	rate  uint32
	bytes uint64
}

func (l *load) add(keys [][]byte) {
	if l.requests++; l.requests%sampleStride == 0 && len(keys) > 0 {
		l.samples = append(l.samples[max(0, len(l.samples)+1-maxSamples):], bytes.Clone(keys[0]))
	}
}

// splitKey implements [Host.SplitKey].
func (mon *monitor) splitKey(rangeID uint64) (sp span.Span, key []byte, err error) {
	r := mon.replicas.byID[rangeID]
	if r == nil || !r.serving() {
		return sp, nil, &NotLeaderError{Range: rangeID}
	}
	sp, samples := r.desc.Span(), r.leader.load.samples
	if len(samples) < maxSamples {
		return sp, nil, nil
	}
	// Choose by the older samples, and test the choice on the newer.
	older, newer := slices.SortedFunc(slices.Values(samples[:maxSamples/2]), bytes.Compare), samples[maxSamples/2:]
	key, below := older[len(older)/2], 0
	for _, sample := range newer {
		if bytes.Compare(sample, key) < 0 {
			below++
		}
	}
	if below < len(newer)/5 || below > len(newer)*4/5 || !sp.Contains(key) || bytes.Equal(key, sp.Start) {
		key = nil
	}
	return sp, key, nil
}

// differs ignores changes too small to sway placement, so that reports stay rare.
func differs(a, b, slack uint64) bool { return max(a, b)-min(a, b) > slack+max(a, b)/4 }
