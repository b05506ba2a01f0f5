package subscriber

import (
	"cmp"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A wait is shown for one to two times waitMemory.
const waitMemory = 10 * time.Second

// steps is a time for each pb.Wait.
type steps [pb.Waits]time.Duration

// stepsOf divides the time between the arrivals of two watermarks. What the store did not spend, the stream did.
func stepsOf(w *pb.Watermark, gap time.Duration) (s steps) {
	for step, micros := range w.GetWaitedMicros() {
		if pb.Wait(step) < pb.StoreWaits {
			s[step] = time.Duration(min(micros, uint64(time.Hour.Microseconds()))) * time.Microsecond
			gap -= s[step]
		}
	}
	s[pb.Wait_WAIT_STREAM] = max(gap, 0)
	return s
}

// last returns the steps that fill the last d of s.
func (s steps) last(d time.Duration) steps {
	for step := len(s) - 1; step > 0; step-- {
		s[step] = min(s[step], d)
		d -= s[step]
	}
	s[0] = d
	return s
}

// A wait is the time from one checkpoint to the next. It is charged to the store that held the earlier one until the end, or to its predecessor as leader.
type wait struct {
	store uint64
	took  time.Duration
	steps steps
}

func (w wait) longestStep() pb.Wait { return pb.Wait(slices.Index(w.steps[:], slices.Max(w.steps[:]))) }

// A holder is what [frontier.Frontier.HeldBy] returns.
type holder struct {
	cause  pb.Cause
	former uint64
}

func (c *Core) holder() (h holder) {
	h.cause, h.former = c.frontier.HeldBy()
	return h
}

// explainWait takes what held the checkpoint before a frame from a store raised it.
func (c *Core) explainWait(held holder, store uint64, took time.Duration) wait {
	w := wait{store: cmp.Or(held.former, store), took: took}
	switch held.cause {
	case pb.Cause_CAUSE_UNSPECIFIED:
		w.steps = c.streams[store].steps.last(took)
	case pb.Cause_CAUSE_LOCK, pb.Cause_CAUSE_MERGING:
		w.steps[pb.Wait_WAIT_LOCK] = took
	case pb.Cause_CAUSE_NO_QUORUM:
		w.steps[pb.Wait_WAIT_QUORUM] = took
	default:
		w.steps[pb.Wait_WAIT_LEADER] = took
	}
	return w
}

// recentWaits sums up the waits of two periods, of which the second is the present one.
type recentWaits struct {
	began   time.Time
	periods [2]struct {
		steps   steps
		longest wait
	}
}

func (r *recentWaits) add(w wait, now time.Time) {
	present := &r.periods[1]
	if now.Sub(r.began) >= waitMemory {
		r.began, r.periods[0] = now, *present
		clear(r.periods[1:])
	}
	for step, d := range w.steps {
		present.steps[step] += d
	}
	if w.took > present.longest.took {
		present.longest = w
	}
}

// Waits returns what the latest checkpoints have waited for.
func (s *Subscriber) Waits() *pb.CheckpointWaits {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := &pb.CheckpointWaits{Micros: make([]uint64, pb.Waits), Straggler: s.stragglers.worst()}
	for _, p := range s.waits.periods {
		for step, d := range p.steps {
			all.Micros[step] += uint64(d.Microseconds())
		}
		if micros := uint64(p.longest.took.Microseconds()); micros > all.LongestMicros {
			all.LongestMicros, all.LongestStore, all.LongestStep = micros, p.longest.store, p.longest.longestStep()
		}
	}
	return all
}

// noteAdvanceLocked records what a new checkpoint has waited for. The first has only waited for the start.
func (s *Subscriber) noteAdvanceLocked(held holder, store uint64, now time.Time) {
	if !s.advancedAt.IsZero() {
		w := s.core.explainWait(held, store, now.Sub(s.advancedAt))
		s.waits.add(w, now)
		s.metrics.countWait(w)
	}
	s.advancedAt = now
}
