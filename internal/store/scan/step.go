// Package scan reads old changes in bounded steps, under one budget per store.
//
// A step ends with a position, and the next may use another snapshot. So no
// scan holds a slot, an iterator or a snapshot while its reader is slow.
package scan

import (
	"bytes"
	"cmp"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Part is what is left of a span.
type Part struct {
	Span span.Span
	// After says that the versions of the key Span.Start at or below it are done.
	After timestamp.TS
}

// Within returns what is left of sp.
func (p Part) Within(sp span.Span) Part {
	rest := Part{Span: p.Span.Intersect(sp)}
	if bytes.Equal(rest.Span.Start, p.Span.Start) {
		rest.After = p.After
	}
	return rest
}

// Work is counted in bytes of output. These are the other costs in that unit.
const (
	versionBytes = 32
	// Stepping over a version costs this many times less than copying it out.
	skipDiscount = 4
	// trailStepBytes is for each step of an [mvcc.Trail].
	trailStepBytes = versionBytes / skipDiscount
	// usualPreviousBytes is about what a previous value costs, with the search for it.
	usualPreviousBytes = 1 << 10
)

// A Step reads from one snapshot until its allowance is spent.
type Step struct {
	Reader    engine.Reader
	Partition change.Partition
	// Allowance is the work left. While it is positive, a call makes progress.
	Allowance int
	// Slack is for the work that gives no output, which uses up the allowance only after this.
	Slack int
}

func (s *Step) skip(cost int) {
	spare := min(cost, s.Slack)
	s.Slack, s.Allowance = s.Slack-spare, s.Allowance-(cost-spare)
}

// Changes visits the changes of p above from and at or below until, in order of
// key and then of time. It reports whether it reached the end, and if not, the rest.
func (s *Step) Changes(p Part, from, until timestamp.TS, visit func(change.Change)) (rest Part, done bool, err error) {
	return s.changes(s.Partition.Contains, p, from, until, visit)
}

// NewTrail returns what [Step.Previous] needs, for any number of parts. It must be closed.
func (s *Step) NewTrail(until timestamp.TS) *mvcc.Trail {
	return mvcc.NewTrail(s.Reader, until, s.Allowance/usualPreviousBytes)
}

// Previous is Changes, with the value that each has replaced in place of its own. One that has replaced none is a delete.
func (s *Step) Previous(trail *mvcc.Trail, p Part, from, until timestamp.TS, visit func(change.Change)) (rest Part, done bool, err error) {
	var failure error
	trail.Jump()
	rest, done, err = s.changes(func([]byte) bool { return false }, p, from, until, func(c change.Change) {
		value, steps, err := trail.Replaced(c.Key, c.TS)
		failure = cmp.Or(failure, err)
		visit(change.Change{TS: c.TS, Key: c.Key, Value: value, Delete: value == nil})
		s.Allowance -= len(value)
		s.skip(steps * trailStepBytes)
	})
	return rest, done, cmp.Or(failure, err)
}

func (s *Step) changes(withValue func(key []byte) bool, p Part, from, until timestamp.TS, visit func(change.Change)) (rest Part, done bool, err error) {
	if s.Allowance <= 0 {
		return p, false, nil
	}
	key := bytes.Clone(p.Span.Start) // Of the last version seen.
	done = true
	each := func(v mvcc.Version, within bool) bool {
		newKey := !bytes.Equal(v.Key, key)
		// A step may end within a key, since a commit still to come lands above all its changes.
		if s.Allowance <= 0 && (newKey || within) {
			rest, done = Part{Span: span.Span{Start: bytes.Clone(v.Key), End: p.Span.End}}, false
			if !newKey {
				rest.After = v.TS - 1
			}
			return false
		}
		if newKey {
			key = append(key[:0], v.Key...)
		}
		cost := versionBytes + len(v.Key) + len(v.Value)
		switch {
		case within && s.Partition.Contains(v.Key):
			visit(change.Change{TS: v.TS, Key: v.Key, Value: v.Value, Delete: v.Kind == mvcc.Delete})
			s.Allowance -= cost
		case within || !bytes.Equal(v.Key, p.Span.Start):
			// The first key's old versions are free, or a step could end where it began.
			s.skip(cost / skipDiscount)
		}
		return true
	}
	sp := p.Span
	if p.After > from {
		first := span.Key(sp.Start)
		if err := mvcc.WalkSome(s.Reader, first.Intersect(sp), p.After, until, withValue, each); err != nil || !done {
			return rest, done, err
		}
		sp.Start = first.End
	}
	err = mvcc.WalkSome(s.Reader, sp, from, until, withValue, each)
	return rest, done, err
}

// A Range is what a reader must know of a led range, at the moment of a snapshot.
type Range struct {
	Span span.Span
	// Resolved is the timestamp up to which the snapshot holds all its changes.
	Resolved timestamp.TS
	// LastWrite is a timestamp that none of its versions is above.
	LastWrite timestamp.TS
}
