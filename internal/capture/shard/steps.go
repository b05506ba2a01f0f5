package shard

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/capture/pending"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// Each of hundreds of stores can raise the checkpoint in turn, and each seal
// wakes every reader. So after a seal Run rests for as long as it took, within
// these bounds.
const (
	minSealRest = time.Millisecond
	maxSealRest = 10 * time.Millisecond
)

// flushRest lets one wake-up of the flusher write several frames.
const flushRest = 5 * time.Millisecond

// Run seals, spills and flushes until ctx ends, and then returns nil. It
// returns an error if the disk is full or failing.
func (s *Shard) Run(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return repeat(ctx, s.spillDue, s.Spill) })
	flushed := make(chan struct{}, 1)
	g.Go(func() error { return repeat(ctx, flushed, func() error { return s.index(ctx) }) })
	g.Go(func() error {
		return repeat(ctx, s.dirty, func() error {
			defer nudge(flushed)
			defer time.Sleep(flushRest)
			return s.Flush()
		})
	})
	g.Go(func() error {
		return repeat(ctx, s.sealDue, func() error {
			began := time.Now()
			err := s.Seal()
			sleep.For(ctx, max(min(time.Since(began), maxSealRest), minSealRest, s.crowd.Rest()))
			return err
		})
	})
	return g.Wait()
}

func repeat(ctx context.Context, due <-chan struct{}, step func() error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-due:
		}
		if err := step(); err != nil {
			return err
		}
	}
}

// Seal moves the changes at or below the checkpoint to the log.
func (s *Shard) Seal() error {
	s.sealMu.Lock()
	defer s.sealMu.Unlock()
	defer s.sealed.fire()
	for {
		s.mu.Lock()
		view, checkpoint := s.set.View(), s.checkpoint
		s.mu.Unlock()
		if view.Lost > s.log.Head() {
			s.log.Skip(view.Lost)
		}
		var err error
		if head := s.log.Head(); checkpoint > head {
			s.framer.Reset()
			if err = view.Merge(head, checkpoint, s.framer.Add); err == nil {
				err = s.framer.End(checkpoint)
			}
		}
		if err == nil {
			s.update(func() []*pending.Run { return s.set.Trim(checkpoint) })
			return nil
		}
		if !s.Discard(err) {
			return err
		}
	}
}

// publish appends a frame. While a long backlog is being sealed, it lets readers
// start on it, and frees the spill as the log takes its place.
func (s *Shard) publish(f log.Frame) error {
	s.log.Append(f)
	s.sealedChanges.Add(f.Sum.Count)
	s.sealedBytes.Add(uint64(len(f.Changes)))
	if s.cfg.Sealed != nil && len(f.Changes) > 0 {
		s.mu.Lock()
		newest := s.newest
		s.mu.Unlock()
		s.cfg.Sealed(f.Changes, newest)
	}
	if s.log.Stats().Unwritten <= s.cfg.TailBytes {
		return nil
	}
	s.sealed.fire()
	head := s.log.Head()
	s.update(func() []*pending.Run { return s.set.Trim(head) })
	return s.Flush()
}

// Discard deals with an error from reading the pending set, by giving up the run
// that caused it. It reports whether the read should be tried on a new view.
func (s *Shard) Discard(err error) bool {
	bad, ok := errors.AsType[*pending.RunError](err)
	if !ok {
		return false
	}
	s.update(func() []*pending.Run {
		dropped := s.set.LoseRun(bad.Run)
		if len(dropped) > 0 {
			s.noteDamage(err)
		}
		return dropped
	})
	nudge(s.sealDue)
	return true
}

func (s *Shard) noteDamage(err error) {
	s.losses.Add(1)
	s.cfg.Log.Warn("capture's disk is damaged; readers get that part from the stores", "error", err)
}

// Spill frees memory until the pending set is within its budget.
func (s *Shard) Spill() error {
	s.spillMu.Lock()
	defer s.spillMu.Unlock()
	// The newest quarter stays, for the readers that follow the arrivals.
	diskBytes := s.diskBytes.Load() / 2
	runBytes := min(s.cfg.PendingBytes*3/4, diskBytes/2)
	for u := s.usage(); u.Chunks > s.cfg.PendingBytes; u = s.usage() {
		if u.Disk+runBytes <= diskBytes && u.Index <= s.cfg.IndexBytes {
			spilled, err := s.writeRun(runBytes)
			if err != nil {
				return err
			}
			if spilled {
				continue
			}
		}
		s.losses.Add(1)
		s.update(s.set.LoseOldest)
		nudge(s.sealDue)
	}
	return nil
}

func (s *Shard) writeRun(maxBytes int64) (spilled bool, err error) {
	// The log makes way first, so that the two never exceed the budget.
	s.spilling.Store(maxBytes)
	defer s.spilling.Store(0)
	if err := s.Flush(); err != nil {
		return false, err
	}
	run, err := s.Pending().Spill(maxBytes)
	if err != nil {
		return false, diskError(s.cfg.Dir, err)
	}
	if run == nil {
		return false, nil
	}
	s.update(func() []*pending.Run { s.set.Spilled(run); return nil })
	return true, nil
}

// Flush writes the log's tail, and deletes what is needless or over the budget.
func (s *Shard) Flush() error {
	s.mu.Lock()
	garbage, spill, spilling := s.garbage, s.set.Usage().Disk, s.spilling.Load()
	s.garbage = nil
	s.mu.Unlock()
	for _, run := range garbage {
		if err := run.Remove(); err != nil {
			return diskError(s.cfg.Dir, err)
		}
	}
	changes, previous := s.log.Stats(), s.previous.Stats()
	budget := s.fitDisk(spill + changes.Bytes - changes.Unwritten + previous.Bytes - previous.Unwritten)
	if err := s.flushLogs(budget - spill - spilling - s.spooled.Load()); err != nil {
		return diskError(s.cfg.Dir, err)
	}
	return nil
}
