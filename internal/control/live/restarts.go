package live

import (
	"slices"
	"time"
)

// restartsKeptFor is how long a store's restart is counted.
const restartsKeptFor = 15 * time.Minute

// loopGap is the most time between the restarts of a crash loop.
const loopGap = 30 * time.Second

// loopingSince returns when a run of several restarts began that has yet to end, or zero.
func (st *store) loopingSince(now time.Time) (since time.Time) {
	for i, at := range slices.Backward(st.restarts) {
		if now.Sub(at) > loopGap {
			break
		}
		if now = at; i < len(st.restarts)-1 {
			since = at
		}
	}
	return since
}

func (st *store) noteStart(incarnation uint64, now time.Time) {
	if st.incarnation != 0 && incarnation > st.incarnation {
		st.restarts = append(st.recentRestarts(now), now)
	}
	st.incarnation = max(st.incarnation, incarnation)
}

func (st *store) recentRestarts(now time.Time) []time.Time {
	st.restarts = slices.DeleteFunc(st.restarts, func(at time.Time) bool { return now.Sub(at) > restartsKeptFor })
	return st.restarts
}

// Restarts returns how often this node has seen a store start again in the last quarter of an hour.
func (s *State) Restarts(id uint64) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if st := s.stores[id]; st != nil {
		return len(st.recentRestarts(time.Now()))
	}
	return 0
}
