package subscriber

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const meanSpreadGap = 100 * time.Millisecond

// A spread says how far the stores' watermarks are behind the newest of them. It tells a cluster
// that is slow everywhere from one in which a few stores hold the checkpoint.
type spread struct {
	half, most, all time.Duration // Half of the stores, nine in ten, and all of them are within this.
	steps           steps         // What the latest watermarks of those nine in ten waited for, on average.
}

// leaders returns the streams of the stores that lead a range, the newest watermark first.
func (c *Core) leaders() (leaders []*stream) {
	for _, s := range c.streams {
		if len(s.claims) > 0 && s.watermark > 0 {
			leaders = append(leaders, s)
		}
	}
	slices.SortFunc(leaders, func(a, b *stream) int {
		return cmp.Or(cmp.Compare(b.watermark, a.watermark), cmp.Compare(a.store, b.store))
	})
	return leaders
}

// spread covers those stores, and reports whether there are any.
func (c *Core) spread() (sp spread, ok bool) {
	leaders := c.leaders()
	if len(leaders) == 0 {
		return sp, false
	}
	quickest := func(percent int) []*stream { return leaders[:(len(leaders)*percent+99)/100] }
	behind := func(some []*stream) time.Duration { return some[0].watermark.Sub(some[len(some)-1].watermark) }
	most := quickest(90)
	sp.half, sp.most, sp.all = behind(quickest(50)), behind(most), behind(leaders)
	for _, s := range most {
		for step, d := range s.steps {
			sp.steps[step] += d / time.Duration(len(most))
		}
	}
	return sp, true
}

// sampleSpread looks at random moments, so that it keeps step with no cadence of the stores.
func (s *Subscriber) sampleSpread(ctx context.Context) {
	s.mu.Lock()
	s.stragglers = stragglers{}
	s.mu.Unlock()
	for sleep.For(ctx, rand.N(2*meanSpreadGap)) {
		s.mu.Lock()
		sp, ok := s.core.spread()
		s.stragglers.observe(s.core.leaders())
		s.mu.Unlock()
		if !ok {
			continue
		}
		s.metrics.behind.WithLabelValues("50%").Observe(sp.half.Seconds())
		s.metrics.behind.WithLabelValues("90%").Observe(sp.most.Seconds())
		s.metrics.behind.WithLabelValues("100%").Observe(sp.all.Seconds())
		for step, d := range sp.steps {
			s.metrics.usualWaits.WithLabelValues(pb.Wait(step).Name()).Observe(d.Seconds())
		}
	}
}
