// Package txn is optimistic two-phase commit on one range, at snapshot isolation.
//
// The leader evaluates a [Command] against the range's [Table] of locks. What
// it decides to write is its [Effects], which go through Raft, and which every
// replica applies to its own table without deciding anything again.
//
// # Invariants
//
//   - A key has at most one lock, and its commits are in timestamp order.
//   - A transaction's fate is the version on its primary key.
//   - Only a primary's lock can turn a commit back, and never one at or above
//     its MinCommit and its floor unless the range was already resolved past it.
//
// The caller keeps two commands from having effects in flight on one key.
package txn

import (
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/wire"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

type op byte

const (
	opLock op = iota + 1
	opCommit
	opRollback
	opExtend // Raises a primary's MinCommit or TTL.
)

// Effects are what one transaction does to some keys of a range, in one step.
type Effects struct {
	op    op
	start timestamp.TS
	// ts is the commit timestamp for opCommit, and otherwise MinCommit.
	ts        timestamp.TS
	ttlMillis uint64
	pushable  bool
	primary   []byte
	Writes    []Write
	// Bytes is about what applying the effects will write. Only the leader knows it.
	Bytes int
}

// A Write names a key of some effects. Only a new lock has the other fields.
type Write struct {
	Key   []byte
	kind  mvcc.Kind
	value []byte
}

// add appends a write that moves a value of some size.
func (e *Effects) add(w Write, valueBytes int) {
	e.Writes, e.Bytes = append(e.Writes, w), e.Bytes+len(w.Key)+valueBytes
}

// Locks reports whether the effects add locks.
func (e *Effects) Locks() bool { return e.op == opLock }

// Append encodes the effects.
func (e *Effects) Append(b []byte) []byte {
	b = wire.AppendUints(b, uint64(e.op), uint64(e.start), uint64(e.ts), e.ttlMillis, wire.Flag(e.pushable))
	b = wire.AppendUints(wire.AppendBytes(b, e.primary), uint64(len(e.Writes)))
	for _, w := range e.Writes {
		b = wire.AppendBytes(wire.AppendUints(wire.AppendBytes(b, w.Key), uint64(w.kind)), w.value)
	}
	return b
}

// Decode overwrites e with what Append wrote. The result shares b's memory.
func (e *Effects) Decode(b []byte) error {
	r := wire.NewReader(b)
	e.op, e.start, e.ts = op(r.Uint()), timestamp.TS(r.Uint()), timestamp.TS(r.Uint())
	e.ttlMillis, e.pushable, e.primary = r.Uint(), r.Flag(), r.Bytes()
	clear(e.Writes)
	e.Writes = e.Writes[:0]
	for range r.Count() {
		e.Writes = append(e.Writes, Write{r.Bytes(), mvcc.Kind(r.Uint()), r.Bytes()})
	}
	if e.op < opLock || e.op > opExtend || r.More() {
		r.Fail()
	}
	return r.Err()
}
