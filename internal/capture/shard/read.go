package shard

import (
	"sync"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/capture/pending"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// BlockBytes returns the bound on the blocks that the shard hands out.
func (s *Shard) BlockBytes() int { return s.cfg.BlockBytes }

// Partition returns the keys that the shard holds.
func (s *Shard) Partition() change.Partition { return s.cfg.Partition }

// ReadLog is log.Log.Read, with damage reported only as the gap that it leaves.
func (s *Shard) ReadLog(after timestamp.TS, at log.Offset, buf []byte) log.Read {
	return s.read(s.log, after, at, buf)
}

func (s *Shard) read(l *log.Log, after timestamp.TS, at log.Offset, buf []byte) log.Read {
	for {
		r, err := l.Read(after, at, buf)
		if err == nil {
			return r
		}
		s.noteDamage(err)
	}
}

// Backlog estimates the sealed bytes above ts.
func (s *Shard) Backlog(ts timestamp.TS) uint64 { return s.log.BytesAbove(ts) }

// Pending returns the changes that are waiting. Pass any error from reading them
// to Discard.
func (s *Shard) Pending() pending.View {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.set.View()
}

// Sealed returns a channel that closes once the log may have more to read.
func (s *Shard) Sealed() <-chan struct{} { return s.sealed.next() }

// Arrived returns a channel that closes once more changes are waiting.
func (s *Shard) Arrived() <-chan struct{} { return s.arrived.next() }

// A signal wakes everyone who waits for it, and costs next to nothing if nobody does.
type signal struct {
	mu      sync.Mutex
	waiters chan struct{}
}

func (s *signal) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiters == nil {
		s.waiters = make(chan struct{})
	}
	return s.waiters
}

func (s *signal) fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiters != nil {
		close(s.waiters)
		s.waiters = nil
	}
}

func nudge(due chan<- struct{}) {
	select {
	case due <- struct{}{}:
	default:
	}
}
