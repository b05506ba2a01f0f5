package push

import (
	"maps"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A range is silent once it has been sought for silentAfter without an answer, which is longer than an election takes.
// That is forgotten once it has not been sought for as long.
const silentAfter = 3 * time.Second

// silences finds the ranges that answer no push. Each failed push has its primary's range located
// again, so those are the ones that are located again and again with no answer in between.
type silences struct {
	ranges routes
	of     map[*pb.RangeState]silence // Has all of ranges, and some that have left it.
	swept  time.Duration
}

// A silence is when a range was first and last sought since it answered.
type silence struct{ first, last time.Duration }

func newSilences() silences {
	return silences{ranges: newRoutes(), of: map[*pb.RangeState]silence{}}
}

func (s *silences) sought(r *pb.RangeState, now time.Duration) {
	if known := s.ranges.find(r.Range.Start); known != nil && known.Range.Span().Equal(r.Range.Span()) {
		s.of[known] = silence{s.of[known].first, now}
		return
	}
	s.ranges.learn(r)
	s.of[r] = silence{now, now}
}

func (s *silences) find(primary string) *pb.RangeState {
	if len(s.of) == 0 {
		return nil
	}
	return s.ranges.find([]byte(primary))
}

func (s *silences) answered(primary string) {
	if r := s.find(primary); r != nil {
		s.ranges.byStart.Delete(r)
		delete(s.of, r)
	}
}

func (s *silences) covers(primary string) bool {
	silence := s.of[s.find(primary)]
	return silence.last-silence.first >= silentAfter
}

func (s *silences) tick(now time.Duration) {
	if now-s.swept < silentAfter/4 {
		return
	}
	s.swept = now
	maps.DeleteFunc(s.of, func(r *pb.RangeState, silence silence) bool {
		over := now-silence.last > silentAfter
		if over && s.ranges.find(r.Range.Start) == r {
			s.ranges.byStart.Delete(r)
		}
		return over
	})
}
