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
	// While the oracle sheds, it is asked once in shedPause, for twice as many timestamps as it last let in, or for leastAsked.
	shedPause, leastAsked = 20 * time.Millisecond, 32
	// A transaction waits for that for half of the time to its deadline, and at most for maxShedWait.
	maxShedWait = 10 * time.Second
)

// starts hands out start timestamps that the oracle has not shed. A transaction with any other would only be refused, so it is never sent.
type starts struct {
	conn *pdconn.Conn

	mu        sync.Mutex
	spares    sequence.Spares
	unordered int
	orderedAt time.Time
	waiting   list.List // Of those that were shed.
	asking    bool
	shed      uint64
}

type shedStart struct {
	count int
	given chan givenStart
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
	if s.asking {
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
	shedding := s.asking
	s.mu.Unlock()
	if !shedding {
		if first, err := s.any(ctx, count); err != nil || !anyShed(first, count) {
			return first, err
		}
	}
	mine := shedStart{count, make(chan givenStart, 1)}
	s.mu.Lock()
	place := s.waiting.PushBack(mine)
	if s.shed++; !s.asking {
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
		// Only those who wait already may have the answer. One who came later could miss a commit that it has heard of.
		var askers []*list.Element
		count := 0
		s.mu.Lock()
		for e := s.waiting.Front(); e != nil && count < most; e = e.Next() {
			askers, count = append(askers, e), count+e.Value.(shedStart).count
		}
		s.asking = count > 0
		s.mu.Unlock()
		if count == 0 {
			return
		}
		first, err := s.any(context.Background(), count)
		next, given := first, 0
		s.mu.Lock()
		for _, e := range askers {
			asker := e.Value.(shedStart)
			if err != nil || !anyShed(next, asker.count) {
				s.waiting.Remove(e)
				asker.given <- givenStart{next, err}
				given += asker.count
			}
			next += Timestamp(asker.count)
		}
		s.mu.Unlock()
		most, wasShed = min(max(2*given, leastAsked), pdconn.MaxTimestamps-1), given < count
	}
}
