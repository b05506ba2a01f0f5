package live

import (
	"slices"
	"time"
)

// restartsKeptFor is how long a store's restart is counted.
const restartsKeptFor = 15 * time.Minute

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
