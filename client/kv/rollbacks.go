package kv

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"strings"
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

// strays bounds the rollbacks in a range that has no store up. The stock client sends those nowhere, and only looks the range up again.
type strays struct {
	mu     sync.Mutex
	ranges map[uint64]search // By id, which is zero for the keys that no store has reported.
	second time.Time         // When counts began.
	counts map[uint64]int
}

// tooMany counts a rollback's look-up. It reports whether those of its range have gone on
// for rollbackPatience, and there have been over maxLeaderless in this second.
func (s *strays) tooMany(rangeID uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.ranges == nil {
		s.ranges = map[uint64]search{}
	}
	if now.Sub(s.second) > time.Second {
		s.second, s.counts = now, map[uint64]int{}
		maps.DeleteFunc(s.ranges, func(_ uint64, r search) bool { return now.Sub(r.last) > rollbackPatience/2 })
	}
	r, known := s.ranges[rangeID]
	if !known {
		r.first = now
	}
	s.ranges[rangeID] = search{r.first, now}
	s.counts[rangeID]++
	return s.counts[rangeID] > maxLeaderless && now.Sub(r.first) > rollbackPatience
}

// rollingBack reports whether the stock client is looking a range up for a rollback. Nothing in the call or its context says so.
func rollingBack() bool { return calledBy("(*twoPhaseCommitter).cleanupMutations") }

// calledBy reports whether one of some methods of the stock client is among the latest callers.
func calledBy(methods ...string) bool {
	var calls [17]uintptr
	frames := runtime.CallersFrames(calls[:runtime.Callers(2, calls[:])])
	for more := true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if slices.ContainsFunc(methods, func(method string) bool { return strings.HasSuffix(frame.Function, method) }) {
			return true
		}
	}
	return false
}
