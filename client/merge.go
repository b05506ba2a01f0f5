package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
)

// mergedBatchBytes ends a merged batch once its changes reach it.
const mergedBatchBytes = 64 << 10

// A merger joins the feeds of disjoint shards under one checkpoint. Shards cut
// their checkpoints at different timestamps, so it sums the changes afresh. A
// merged checkpoint has the history of the shard that cut it. It does no I/O.
type merger struct {
	shards []shardFeed
	tally  tally
}

// A shardFeed is what has arrived from a shard and is not merged yet.
type shardFeed struct {
	run
	checkpoint *Checkpoint // Follows run.
	of         Batch       // What run is the rest of.
	passed     Timestamp   // Everything at or below it is merged.
	history    string      // Of passed.
}

func (s *shardFeed) drained() bool { return s.empty() && s.checkpoint == nil }

// precedes orders two shards' next items. A checkpoint follows its changes.
func (s *shardFeed) precedes(o *shardFeed) bool {
	switch {
	case s.empty() && o.empty():
		return s.checkpoint.TS < o.checkpoint.TS
	case s.empty():
		return s.checkpoint.TS < o.head().TS()
	case o.empty():
		return s.head().TS() <= o.checkpoint.TS
	}
	return change.Compare(s.head(), o.head()) < 0
}

func (s *shardFeed) head() Record {
	r, _ := s.changes.Cut()
	return r
}

func newMerger(shards int, start tally) *merger {
	m := &merger{shards: make([]shardFeed, shards), tally: start}
	for i := range m.shards {
		m.shards[i].passed = start.checkpoint
	}
	return m
}

// passOn merges in key order, where changes wait for nothing.
func (m *merger) passOn(shard int, b Batch) (Batch, error) {
	err := m.tally.addAll(b.Changes)
	if b.Checkpoint != nil {
		m.shards[shard].passed, m.shards[shard].history, b.Checkpoint = b.Checkpoint.TS, b.Checkpoint.History, nil
		lowest := slices.MinFunc(m.shards, func(a, b shardFeed) int { return cmp.Compare(a.passed, b.passed) })
		if ts := m.tally.exactAt(lowest.passed); ts > m.tally.checkpoint {
			b.Checkpoint = new(m.tally.take(ts))
			b.Checkpoint.History = lowest.history
		}
	}
	return b, err
}

// starved returns a shard that must be given a batch before sort, or -1.
func (m *merger) starved() int {
	return slices.IndexFunc(m.shards, func(s shardFeed) bool { return s.drained() })
}

func (m *merger) give(shard int, b Batch) {
	s := &m.shards[shard]
	s.of.Release()
	s.run, s.checkpoint, s.of = b.run(), b.Checkpoint, b
}

// sort merges in commit order, until a shard is starved. Each shard has an item
// waiting, so nothing can arrive that precedes the lowest of them. In
// particular the lowest, if it is a checkpoint, holds for all shards.
func (m *merger) sort() (Batch, error) {
	waiting := 0
	for _, s := range m.shards {
		waiting += len(s.changes)
	}
	size := min(waiting, mergedBatchBytes+mergedBatchBytes/8)
	out := run{changes: slices.Grow(reuse(size), size)}
	var checkpoint *Checkpoint
	for len(out.changes)+len(out.before) < mergedBatchBytes {
		lowest := &m.shards[0]
		for i := 1; i < len(m.shards); i++ {
			if m.shards[i].precedes(lowest) {
				lowest = &m.shards[i]
			}
		}
		if lowest.empty() {
			if ts := lowest.checkpoint.TS; ts > m.tally.checkpoint {
				checkpoint = new(m.tally.take(ts))
				checkpoint.History = lowest.checkpoint.History
			}
			lowest.checkpoint = nil
			break
		}
		r, before := lowest.cut()
		if err := m.tally.add(markOf(r)); err != nil {
			return Batch{}, err
		}
		if out.add(r, before); lowest.drained() {
			break
		}
	}
	return Batch{Changes: out.changes, Before: out.before, Checkpoint: checkpoint, memory: &memory{out.changes}}, nil
}

// A merge is a merger fed by a goroutine for each shard, which also checks that
// shard's own digests.
type merge struct {
	*merger
	ctx      context.Context
	inboxes  []chan arrival // In key order these are all one.
	failures chan error
	ended    int
	spokeAt  time.Time // When it last yielded a checkpoint or heartbeat.
}

type arrival struct {
	shard int
	batch Batch
	ended bool
}

// startMerge begins each of its tallies as start, which must be empty.
func startMerge(ctx context.Context, tasks *sync.WaitGroup, shards []source, start tally) *merge {
	m := &merge{merger: newMerger(len(shards), start), ctx: ctx, failures: make(chan error, len(shards))}
	inbox := make(chan arrival)
	for range shards {
		if !start.keyOrder {
			inbox = make(chan arrival)
		}
		m.inboxes = append(m.inboxes, inbox)
	}
	for i, shard := range shards {
		tasks.Go(func() {
			if err := m.pump(i, shard, start); err != nil {
				m.failures <- err
			}
		})
	}
	return m
}

func (m *merge) pump(i int, shard source, t tally) error {
	for {
		b, err := shard.next()
		ended := errors.Is(err, io.EOF)
		if err != nil && !ended {
			return err
		}
		if err = t.addAll(b.Changes); err == nil && b.Checkpoint != nil {
			err = t.check(*b.Checkpoint)
		}
		if err != nil {
			return err
		}
		select {
		case m.inboxes[i] <- arrival{i, b, ended}:
		case <-m.ctx.Done():
			return nil
		}
		if ended {
			return nil
		}
	}
}

func (m *merge) next() (b Batch, err error) {
	for err == nil && b.empty() {
		b, err = m.step()
		// Every shard sends heartbeats, and one a second is enough.
		if b.Heartbeat != nil && time.Since(m.spokeAt) < 900*time.Millisecond {
			b.Heartbeat = nil
		}
	}
	if b.Checkpoint != nil || b.Heartbeat != nil {
		m.spokeAt = time.Now()
	}
	return b, err
}

func (m *merge) step() (Batch, error) {
	if m.ended == len(m.shards) {
		return Batch{}, io.EOF
	}
	shard := m.starved()
	if shard < 0 {
		return m.sort()
	}
	select {
	case err := <-m.failures:
		return Batch{}, err
	case <-m.ctx.Done():
		return Batch{}, m.ctx.Err()
	case a := <-m.inboxes[shard]:
		switch {
		case a.ended:
			// All shards end at one checkpoint. In commit order it has been
			// merged by the time that the first of them is asked for more.
			if m.ended++; !m.tally.keyOrder {
				m.ended = len(m.shards)
			}
			return Batch{}, nil
		case m.tally.keyOrder:
			return m.passOn(a.shard, a.batch)
		}
		m.give(a.shard, a.batch)
		return Batch{Heartbeat: a.batch.Heartbeat}, nil
	}
}
