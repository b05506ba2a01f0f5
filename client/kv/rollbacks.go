package kv

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

const (
	// The rollbacks of maxLeaderless transactions may go on looking for a leader. Any others are
	// given up after rollbackPatience, which outlasts an election and a small transaction's locks.
	maxLeaderless, rollbackPatience = 256, 3 * time.Second
	// A rollback that has not come again for leaderlessMemory has ended.
	leaderlessMemory = 10 * time.Second
)

// A givenUpError ends a rollback. The stock client tries again after any error whose Cause is not a cancellation.
type givenUpError struct{}

func (givenUpError) Error() string {
	return "the range has no leader, and too many rollbacks wait for one; the stores will end the locks once they expire"
}
func (givenUpError) Cause() error { return context.Canceled }

// rollbacks bounds the work that failed transactions leave behind. The stock client retries each one's rollback for
// twenty seconds or more. While a range has no quorum, thousands of those would take all of the process's time.
// No outcome depends on a rollback, since the stores end the locks of a client that has gone.
type rollbacks struct {
	mu         sync.Mutex
	leaderless map[uint64]search // By start timestamp.
	swept      time.Time
}

// A search is when a rollback first and last found no leader.
type search struct{ first, last time.Time }

// screen takes the reply to a rollback, and returns an error if that is not to be tried again.
func (r *rollbacks) screen(start uint64, reply *kvrpcpb.BatchRollbackResponse) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leaderless == nil {
		r.leaderless = map[uint64]search{}
	}
	now := time.Now()
	if now.Sub(r.swept) > time.Second {
		r.swept = now
		maps.DeleteFunc(r.leaderless, func(_ uint64, s search) bool { return now.Sub(s.last) > leaderlessMemory })
	}
	s, known := r.leaderless[start]
	if !known {
		s.first = now
	}
	switch {
	case reply.RegionError == nil:
		delete(r.leaderless, start)
	case reply.RegionError.NotLeader == nil: // A store that is only busy gets to it in the end.
	case len(r.leaderless) > maxLeaderless && now.Sub(s.first) > rollbackPatience:
		delete(r.leaderless, start)
		return givenUpError{}
	default:
		r.leaderless[start] = search{s.first, now}
	}
	return nil
}
