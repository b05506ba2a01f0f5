package client

import (
	"errors"
	"fmt"
	"iter"

	"github.com/rangefeed/rangefeed/internal/change"
)

// A Change is one write of a committed transaction, or one row of a snapshot.
// Its slices share the memory of its Batch.
type Change struct {
	// TS is the commit timestamp. Changes with the same one are a transaction.
	// For a row it is the snapshot's timestamp.
	TS     Timestamp
	Key    []byte
	Value  []byte
	Delete bool
	// Before is the previous value, with Options.Before. It is nil if there was
	// none, and empty but not nil if that value was empty.
	Before []byte
	// Row marks a row of a snapshot.
	Row bool
}

// Sum returns the change's own count and digest, for a consumer that keeps sums
// of its own, say for each hour. [Sum.Add] does the same faster for a Record.
func (c Change) Sum() Sum {
	var s Sum
	var buf [512]byte
	r, _ := Block(buf[:0]).Append(change.Change{TS: c.TS, Key: c.Key, Value: c.Value, Delete: c.Delete}).Cut()
	s.Add(r)
	return s
}

// A Checkpoint says that every change at or below TS has been handed out, and
// that none will be again.
type Checkpoint struct {
	TS Timestamp
	// Sum covers the changes above the previous checkpoint, and at or below TS.
	Sum
	// History ties TS to this cluster and to what it held. It is opaque, and
	// differs from one checkpoint to the next. Save it with TS, and pass it
	// as Options.History.
	History string
	// Partial says that rows of a rolling snapshot may still follow, so a copy of the data is not yet whole. The checkpoint
	// may be acknowledged. But to resume from it without skipping those rows, save [Reader.History] in place of History.
	Partial bool
}

// A Heartbeat follows each second without a checkpoint. It promises nothing.
type Heartbeat struct {
	// Range, Store and Cause name what holds the checkpoint back. Cause is
	// empty if nothing is known to. Range and Store are zero if no store has
	// reported the range since control restarted.
	Range, Store uint64
	Cause        string
	// Txn is the start timestamp of the transaction, if the cause is a lock.
	Txn Timestamp
}

func (h Heartbeat) String() string {
	switch {
	case h.Cause == "":
		return "no cause known"
	case h.Range == 0:
		return "a range that no store has reported: " + h.Cause
	case h.Txn != 0:
		return fmt.Sprintf("range %d on store %d: %s of transaction %s", h.Range, h.Store, h.Cause, h.Txn)
	}
	return fmt.Sprintf("range %d on store %d: %s", h.Range, h.Store, h.Cause)
}

// Progress says how far a snapshot has come.
type Progress struct {
	// After is a key at or below which every row has been handed out. It can be
	// passed as Options.SnapshotAfter.
	After []byte
	// RangesDone of Ranges have been read. Both shift as ranges split and merge.
	RangesDone, Ranges uint64

	// Resume is set in a rolling snapshot, in place of After. It is for Options.SnapshotResume.
	Resume string
	// Rows is about how many a rolling snapshot has had, over all its connections, and Fraction estimates the part of it that is done.
	Rows     uint64
	Fraction float64
}

// A Batch is the next part of the feed. Any field may be empty, and they are in
// the feed's order. Its memory is the caller's, to keep or to [Batch.Release].
type Batch struct {
	// Assignment comes alone, and only from a [Worker].
	Assignment *Assignment
	// Rows are rows of a snapshot.
	Rows     Block
	Progress *Progress
	// History comes with Rows, or with the Progress of a rolling snapshot. Save it with them, to resume the snapshot with.
	History string
	// Skipped is what a node sends in place of changes that a resuming reader has had. A [Reader] hands out none.
	Skipped Sum
	// Changes may end in mid-transaction, unless a Checkpoint follows.
	Changes Block
	// Before, with Options.Before, has a record for each change: a put of the
	// previous value, or a delete if there was none.
	Before     Block
	Checkpoint *Checkpoint
	Heartbeat  *Heartbeat

	memory *memory
	// In commit order, the last change and the sum of all since the last checkpoint.
	// They mean nothing if the batch has a checkpoint.
	last            Record
	sinceCheckpoint Sum
}

// All yields the batch's rows and changes, without allocating.
func (b Batch) All() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for r := range b.Rows.Records() {
			c := r.Change()
			if !yield(Change{TS: c.TS, Key: c.Key, Value: c.Value, Row: true}) {
				return
			}
		}
		for rest := b.run(); !rest.empty(); {
			r, before := rest.cut()
			c := r.Change()
			out := Change{TS: c.TS, Key: c.Key, Value: c.Value, Delete: c.Delete}
			if before != nil {
				if previous := before.Change(); !previous.Delete {
					out.Before = previous.Value
				}
			}
			if !yield(out) {
				return
			}
		}
	}
}

func (b Batch) bytes() int { return len(b.Rows) + len(b.Changes) + len(b.Before) }

func (b Batch) empty() bool {
	return len(b.Rows)+len(b.Changes) == 0 && b.Progress == nil && b.Checkpoint == nil && b.Heartbeat == nil && b.Skipped.Count == 0
}

func (b Batch) run() run { return run{b.Changes, b.Before} }

// A run is changes with their previous values, if any, kept in step.
type run struct {
	changes, before Block
}

func (r *run) empty() bool { return len(r.changes) == 0 }

func (r *run) cut() (c, before Record) {
	c, r.changes = r.changes.Cut()
	if len(r.before) > 0 {
		before, r.before = r.before.Cut()
	}
	return c, before
}

func (r *run) add(c, before Record) {
	r.changes = r.changes.AppendRecord(c)
	if before != nil {
		r.before = r.before.AppendRecord(before)
	}
}

// decodeBatch checks that m's blocks can be read.
func decodeBatch(m *message) (Batch, error) {
	b := Batch{Rows: m.GetRows(), History: m.GetHistory(), Changes: m.GetChanges(), Before: m.GetBefore(), Skipped: m.GetSkipped().Decode(), memory: m.memory}
	if err := errors.Join(b.Rows.Check(), b.Changes.Check(), b.Before.Check()); err != nil {
		return Batch{}, broken("%v", err)
	}
	if len(b.Before) > 0 && count(b.Before) != count(b.Changes) {
		return Batch{}, broken("%d changes came with %d previous values", count(b.Changes), count(b.Before))
	}
	if p := m.GetProgress(); p != nil {
		b.Progress = &Progress{After: p.GetAfter(), RangesDone: p.GetRangesDone(), Ranges: p.GetRanges(), Resume: p.GetResume(), Rows: p.GetRows(), Fraction: p.GetFraction()}
	}
	if c := m.GetCheckpoint(); c != nil {
		b.Checkpoint = &Checkpoint{TS: Timestamp(c.GetTs()), Sum: c.GetSum().Decode(), History: c.GetHistory(), Partial: c.GetPartial()}
	}
	if m.GetHeartbeat() != nil {
		h := m.GetHeartbeat().GetHeldBy()
		b.Heartbeat = &Heartbeat{Range: h.GetRange(), Store: h.GetStore(), Cause: h.GetCause(), Txn: Timestamp(h.GetTxn())}
	}
	return b, nil
}

func count(b Block) (n int) {
	for range b.Records() {
		n++
	}
	return n
}
