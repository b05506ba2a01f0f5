package kv

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sequence"
)

const (
	// Spare starts are ordered at most once in orderGap.
	orderGap = 5 * time.Millisecond
	// While the oracle sheds, it is asked once in shedPause, for twice as many timestamps as it has lately let in, or for leastAsked.
	shedPause, leastAsked = 20 * time.Millisecond, 32
	// A transaction waits for that for half of the time to its deadline, and at most for maxShedWait.
	maxShedWait = 10 * time.Second
)

// A timeSource is a [pdconn.Conn].
type timeSource interface {
	Consecutive(ctx context.Context, count int) (Timestamp, error)
	Timestamps(count int, deliver func(first Timestamp))
	Demoted() bool
}

// starts hands out start timestamps that the oracle has not shed. A transaction with any other would only be refused, so it is never sent.
type starts struct {
	conn timeSource

	mu        sync.Mutex
	spares    sequence.Spares
	unordered int
	orderedAt time.Time
	waiting   list.List // Of those that were shed.
	asking    bool      // A goroutine serves those.
	shedding  bool      // New calls join them, and do not ask for themselves.
	shed      uint64
}

type shedStart struct {
	count  int
	number uint64 // In the order of their coming.
	given  chan givenStart
}

type givenStart struct {
	first Timestamp
	err   error
}

// any returns the first of some consecutive timestamps, which may be shed. Those are as good as others for reads.
func (s *starts) any(ctx context.Context, count int) (Timestamp, error) {
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= oraclePatience {
		return s.conn.Consecutive(ctx, count)
	}
	ctx, cancel := context.WithTimeout(ctx, oraclePatience)
	defer cancel()
	return s.conn.Consecutive(ctx, count)
}

// spare returns a start that was taken beforehand, or zero if there is none, and orders another.
func (s *starts) spare() Timestamp {
	if s.conn.Demoted() { // The orders would pile up.
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shedding {
		return 0
	}
	now := time.Now()
	if s.unordered++; now.Sub(s.orderedAt) >= orderGap {
		count := min(s.unordered, pdconn.MaxTimestamps)
		s.unordered, s.orderedAt = 0, now
		s.conn.Timestamps(count, func(first Timestamp) {
			s.mu.Lock()
			defer s.mu.Unlock()
			for i, now := Timestamp(0), time.Now(); i < Timestamp(count); i++ {
				s.spares.Add(first+i, now)
			}
		})
	}
	return s.spares.Take(now)
}

func anyShed(first Timestamp, count int) bool {
	return first.Shed() || (first + Timestamp(count) - 1).Shed()
}

// admitted returns the first of one or two consecutive timestamps that are not shed. In an overload it waits for them, or fails with ErrOverloaded.
func (s *starts) admitted(ctx context.Context, count int) (Timestamp, error) {
	s.mu.Lock()
	shedding := s.shedding
	s.mu.Unlock()
	if !shedding {
		if first, err := s.any(ctx, count); err != nil || !anyShed(first, count) {
			return first, err
		}
	}
	s.mu.Lock()
	mine := shedStart{count, s.shed, make(chan givenStart, 1)}
	place := s.waiting.PushBack(mine)
	if s.shed, s.shedding = s.shed+1, s.shedding || !shedding; !s.asking {
		s.asking = true
		go s.askWhileAnyWaits()
	}
	s.mu.Unlock()

	patience := maxShedWait
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	late := time.NewTimer(patience)
	defer late.Stop()
	err := ErrOverloaded
	select {
	case given := <-mine.given:
		return given.first, given.err
	case <-late.C:
	case <-ctx.Done():
		err = ctx.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting.Remove(place)
	return 0, err
}

// askWhileAnyWaits asks for all who wait, so that the oracle's work does not grow with their number.
func (s *starts) askWhileAnyWaits() {
	for most, wasShed := leastAsked, true; ; {
		if wasShed {
			time.Sleep(shedPause)
		}
		s.mu.Lock()
		count, came := 0, s.shed
		for e := s.waiting.Front(); e != nil && count < most; e = e.Next() {
			count += e.Value.(shedStart).count
		}
		s.asking, s.shedding = count > 0, s.shedding && count > 0
		s.mu.Unlock()
		if count == 0 {
			return
		}
		first, err := s.any(context.Background(), count)
		s.mu.Lock()
		given, unserved := s.handOut(first, count, came, err)
		// One answer with nothing in it says little, since a busy oracle gives its timestamps in bursts.
		most, wasShed = min(max(2*given, most*7/8, leastAsked), pdconn.MaxTimestamps-1), anyShed(first, count)
		s.shedding = unserved
		s.mu.Unlock()
	}
}

// handOut gives an answer to those who still wait, and came before it was asked for. One who came later could miss a commit that it has heard of.
// It reports whether any of those are left. It needs the lock.
func (s *starts) handOut(first Timestamp, count int, came uint64, err error) (given int, unserved bool) {
	for e := s.waiting.Front(); e != nil && e.Value.(shedStart).number < came; e = s.waiting.Front() {
		asker, next := e.Value.(shedStart), first+Timestamp(given)
		if err == nil && (given+asker.count > count || anyShed(next, asker.count)) {
			return given, true
		}
		s.waiting.Remove(e)
		asker.given <- givenStart{next, err}
		given += asker.count
	}
	return given, false
}
