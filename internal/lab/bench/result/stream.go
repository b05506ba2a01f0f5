package result

import (
	"bytes"
	"fmt"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Stream checks one reader's feed as it arrives, and keeps its account.
type Stream struct {
	Ledger   *Ledger
	Arrivals []Mark
	Received []int

	commitOrder bool
	stride      uint64
	checkpoint  timestamp.TS
	lastTS      timestamp.TS
	lastKey     []byte
}

// NewStream begins to check a feed of the changes above from.
func NewStream(p Plan, from timestamp.TS, commitOrder bool) *Stream {
	return &Stream{Ledger: NewLedger(p), commitOrder: commitOrder, stride: p.ArrivalStride(), checkpoint: from}
}

// Change takes the next change, and returns the promise that it breaks, if any.
func (s *Stream) Change(at Micros, ts timestamp.TS, key, value []byte, deleted bool) error {
	switch {
	case len(key) == 0:
		return fmt.Errorf("nothing else: a change at %s has no key", ts)
	case ts <= s.checkpoint:
		return fmt.Errorf("a checkpoint is final: %q at %s followed checkpoint %s", key, ts, s.checkpoint)
	case s.commitOrder && (ts < s.lastTS || ts == s.lastTS && bytes.Compare(key, s.lastKey) <= 0):
		return fmt.Errorf("ordered: %q at %s followed %q at %s", key, ts, s.lastKey, s.lastTS)
	}
	s.lastTS, s.lastKey = ts, append(s.lastKey[:0], key...)
	s.Ledger.Enter(ts, key, value, deleted)
	*secondOf(&s.Received, at)++
	if Sampled(ts, s.stride) {
		if n := len(s.Arrivals); n > 0 && s.Arrivals[n-1].TS == ts {
			s.Arrivals = s.Arrivals[:n-1]
		}
		s.Arrivals = append(s.Arrivals, Mark{at, ts})
	}
	return nil
}

// Checkpoint takes the next checkpoint, and returns the promise that it breaks, if any.
func (s *Stream) Checkpoint(ts timestamp.TS) error {
	if ts <= s.checkpoint {
		return fmt.Errorf("checkpoints strictly increase: %s followed %s", ts, s.checkpoint)
	}
	s.checkpoint = ts
	return nil
}

// Absorb adds the account of one of the consumer's streams.
func (c *Consumer) Absorb(s *Stream) {
	c.Ledger.Absorb(s.Ledger)
	c.Arrivals = append(c.Arrivals, s.Arrivals...)
	for second, n := range s.Received {
		*secondOf(&c.Received, Micros(second)*Second) += n
	}
}

// Reached records that all the consumer's streams have a checkpoint at or
// above ts. To bound the record, only the last of each short slot of time is
// kept, which can overstate the lag by a slot and never understates it.
func (c *Consumer) Reached(p Plan, at Micros, ts timestamp.TS) {
	slot := max(Micros(p.Seconds)*Second/Micros(p.MaxSamples), 1)
	if n := len(c.Checkpoints); n > 1 && c.Checkpoints[n-1].At/slot == at/slot {
		c.Checkpoints = c.Checkpoints[:n-1]
	}
	c.Checkpoints = append(c.Checkpoints, Mark{at, ts})
}
