package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/span"
)

// A load is what a leader has seen of its requests.
type load struct {
	requests uint32 // Since the last upkeep.
	samples  [][]byte
	walked   bool // An upkeep has passed under this leadership.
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
	sp = r.desc.Span()
	key, _ = r.leader.load.halve(sp)
	return sp, key, nil
}

// halve returns a key that divides the requests to a span. If there is none, it says whether most are for one key.
func (l *load) halve(sp span.Span) (key []byte, oneKey bool) {
	if len(l.samples) < maxSamples {
		return nil, false
	}
	// Choose by the older samples, and test the choice on the newer.
	older, newer := slices.SortedFunc(slices.Values(l.samples[:maxSamples/2]), bytes.Compare), l.samples[maxSamples/2:]
	key = older[len(older)/2]
	below, equal := 0, 0
	for _, sample := range newer {
		switch bytes.Compare(sample, key) {
		case -1:
			below++
		case 0:
			equal++
		}
	}
	if below < len(newer)/5 || below > len(newer)*4/5 || !sp.Contains(key) || bytes.Equal(key, sp.Start) {
		return nil, 4*equal > len(newer)
	}
	return key, false
}

// A Load is what the store served between its last two walks over its ranges. It has the meaning of pb.StoreLoad.
type Load struct {
	PerSecond, Unlisted uint32
	Indivisible         uint64
	OneKey              bool
}

// A loadMeter sums up the loads of the led ranges, walk by walk.
type loadMeter struct {
	last Load
	// These are of the walk under way.
	requests, unlisted, most uint64
	busiest                  *replica
	// The range with the id suspect has been the busiest, and indivisible, in so many walks running.
	suspect uint64
	walks   int
}

// count comes before the range's requests are set back to 0.
func (m *loadMeter) count(r *replica) {
	l := &r.leader.load
	if m.requests += uint64(l.requests); l.rate == 0 {
		m.unlisted += uint64(l.requests)
	}
	if uint64(l.requests) > m.most {
		m.most, m.busiest = uint64(l.requests), r
	}
}

func (m *loadMeter) endWalk(elapsed time.Duration) {
	const convincingWalks = 3
	perSecond := func(n uint64) uint32 { return uint32(time.Duration(n) * time.Second / elapsed) }
	next := loadMeter{last: Load{PerSecond: perSecond(m.requests), Unlisted: perSecond(m.unlisted)}}
	if r := m.busiest; r != nil && len(r.leader.load.samples) == maxSamples {
		if key, oneKey := r.leader.load.halve(r.desc.Span()); key == nil {
			if next.suspect, next.walks = r.desc.Id, 1; m.suspect == next.suspect {
				next.walks += m.walks
			}
			if next.walks >= convincingWalks {
				next.last.Indivisible, next.last.OneKey = next.suspect, oneKey
			}
		}
	}
	*m = next
}

// differs ignores changes too small to sway placement, so that reports stay rare.
func differs(a, b, slack uint64) bool { return max(a, b)-min(a, b) > slack+max(a, b)/4 }
