package gateway

import (
	"slices"
	"sync"
)

// stuckCrowd overdue requests make a key stuck. The other keys that each of them names are not to blame, and stay below that.
const stuckCrowd = 16

// stuckKeys are those that many overdue requests have in common, as when a key stays locked though its range is sound.
// The zero value has none. It is safe for concurrent use.
type stuckKeys struct {
	mu      sync.RWMutex
	overdue map[string]int
}

// count adds an overdue request, or with a sign of -1 takes it out.
func (s *stuckKeys) count(keys [][]byte, sign int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.overdue == nil {
		s.overdue = map[string]int{}
	}
	for _, key := range keys {
		if s.overdue[string(key)] += sign; s.overdue[string(key)] == 0 {
			delete(s.overdue, string(key))
		}
	}
}

func (s *stuckKeys) any(keys [][]byte) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(keys, func(key []byte) bool { return s.overdue[string(key)] >= stuckCrowd })
}
