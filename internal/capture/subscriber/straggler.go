package subscriber

import (
	"maps"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// stragglerSamples is about how many samples of the spread a store's average goes back over.
const stragglerSamples = 50

// A trailing is how far a store's watermarks have lately been behind the median store's, and what they have waited for.
// A store behind a slow link is a little late every time, so none of its waits is long, and only such an average shows it.
type trailing struct {
	behind time.Duration
	steps  steps
}

// stragglers has that for each store that leads a range.
type stragglers map[uint64]trailing

// observe takes those stores' streams, the newest watermark first.
func (all stragglers) observe(leaders []*stream) {
	present := make(map[uint64]bool, len(leaders))
	for _, s := range leaders {
		t, median := all[s.store], leaders[(len(leaders)-1)/2]
		t.behind += (median.watermark.Sub(s.watermark) - t.behind) / stragglerSamples
		for step := range t.steps {
			t.steps[step] += (s.steps[step] - median.steps[step] - t.steps[step]) / stragglerSamples
		}
		all[s.store], present[s.store] = t, true
	}
	maps.DeleteFunc(all, func(id uint64, _ trailing) bool { return !present[id] })
}

// worst returns the store that is furthest behind, or nil if none is behind.
func (all stragglers) worst() (worst *pb.Straggler) {
	for id, t := range all {
		if micros := t.behind.Microseconds(); micros > int64(worst.GetBehindMicros()) {
			worst = &pb.Straggler{Store: id, BehindMicros: uint64(micros), Step: wait{steps: t.steps}.longestStep()}
			if 4*t.steps[worst.Step] < t.behind { // The store's own steps do not explain it.
				worst.Step = pb.Wait_WAIT_STREAM
			}
		}
	}
	return worst
}
