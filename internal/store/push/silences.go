package push

import (
	"maps"
	"time"

	"github.com/rangefeed/rangefeed/internal/routecache"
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
	if known, ok := s.ranges.Find(r.Range.Start); ok && known.Span.Equal(r.Range.Span()) {
		s.of[known.Target] = silence{s.of[known.Target].first, now}
		return
	}
	s.ranges.learn(r)
	s.of[r] = silence{now, now}
}

func (s *silences) find(primary string) (r routecache.Route[*pb.RangeState], ok bool) {
	if len(s.of) == 0 {
		return r, false
	}
	return s.ranges.Find([]byte(primary))
}

func (s *silences) answered(primary string) {
	if r, ok := s.find(primary); ok {
		s.ranges.Delete(r)
		delete(s.of, r.Target)
	}
}

func (s *silences) covers(primary string) bool {
	r, _ := s.find(primary)
	silence := s.of[r.Target]
	return silence.last-silence.first >= silentAfter
}

func (s *silences) tick(now time.Duration) {
	if now-s.swept < silentAfter/4 {
		return
	}
	s.swept = now
	maps.DeleteFunc(s.of, func(r *pb.RangeState, silence silence) bool {
		if now-silence.last <= silentAfter {
			return false
		}
		if known, _ := s.ranges.Find(r.Range.Start); known.Target == r {
			s.ranges.Delete(known)
		}
		return true
	})
}
