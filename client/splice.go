package client

import (
	"errors"
	"slices"
)

// errNodesDiffer ends a connection whose nodes have sent different changes, as they may across a restore.
// The Reader then resumes from its position, and the check of that position says what has happened.
var errNodesDiffer = errors.Join(errAskAgain, errors.New("two capture nodes have sent different changes"))

// A course is how far a feed in commit order has come since its connection began.
// Every node sends the same changes in the same order, so a count names a place in all their streams, and a digest proves it.
type course struct {
	checkpoint Timestamp
	covered    Sum // Of the changes up to checkpoint.
	total      Sum // Of all changes.
}

// A strand is one stream's share of a splice.
type strand struct {
	course
	// repeats has, in key order, the changes that have been handed out and that this stream has yet to bring.
	repeats map[mark]struct{}
}

// A splice makes one feed of several nodes' streams, by taking each change and checkpoint from the first to bring it.
// It takes something from a stream only once that stream has had exactly the changes that have been handed out.
// So the result is always what that one node has sent, apart from where the checkpoints fall. It does no I/O.
type splice struct {
	course
	history string    // Of checkpoint.
	highest Timestamp // No change or checkpoint above it has been handed out.
	// skipsTo bounds the changes that a stream may have been asked to skip.
	skipsTo Timestamp

	// In key order, where each node has an order of its own, early has the changes above the checkpoint, and strands all the streams.
	early   tally
	strands []*strand
}

// A splice in key order takes no further stream while over maxSplicedEarly changes are above its checkpoint.
const maxSplicedEarly = 1 << 18

func newSplice(from Timestamp, keyOrder bool) splice {
	return splice{course: course{checkpoint: from}, highest: from, early: tally{keyOrder: keyOrder, checkpoint: from, maxEarly: maxSplicedEarly}}
}

func minus(a, b Sum) Sum { return Sum{Count: a.Count - b.Count, Digest: a.Digest - b.Digest} }

// fork returns the strand of a stream that begins at the last checkpoint, or nil if its repeats could not be told. End it with forget.
func (s *splice) fork() *strand {
	if len(s.early.lumps) > 0 {
		return nil
	}
	own := &strand{course{s.checkpoint, s.covered, s.covered}, map[mark]struct{}{}}
	for _, m := range s.early.early {
		own.repeats[m] = struct{}{}
	}
	s.strands = append(s.strands, own)
	return own
}

func (s *splice) forget(own *strand) {
	s.strands = slices.DeleteFunc(s.strands, func(other *strand) bool { return other == own })
}

// level reports whether a stream has brought exactly what has been handed out.
func (s *splice) level(own *strand) bool { return own.course == s.course && len(own.repeats) == 0 }

// take returns what is new in the next batch of the stream that has come as far as own. With tooSoon set, it leaves the checkpoint out.
// Changes that a checkpoint follows are not hashed here, since whoever takes the result compares them with that checkpoint.
func (s *splice) take(own *strand, b Batch, tooSoon bool) (Batch, error) {
	if s.early.keyOrder {
		return s.takeByKey(own, b, tooSoon)
	}
	before, last := own.course, Timestamp(0)
	if c := b.Checkpoint; c != nil {
		covered := own.covered.Plus(c.Sum)
		own.course, last = course{c.TS, covered, covered}, c.TS
	} else {
		if own.total = own.total.Plus(b.Skipped); b.Skipped.Count > 0 {
			last = s.skipsTo
		}
		for r := range b.Changes.Records() {
			own.total.Add(r)
			last = r.TS()
		}
	}
	if before != s.course {
		if err := s.trim(&b, before.total, own.total); err != nil || own.total.Count < s.total.Count {
			return Batch{Heartbeat: b.Heartbeat}, err
		}
	}
	if tooSoon {
		b.Checkpoint = nil
	}
	s.total, s.highest = own.total, max(s.highest, last)
	if c := b.Checkpoint; c != nil {
		c.Sum = minus(s.total, s.covered)
		s.checkpoint, s.covered, s.history = c.TS, s.total, c.History
	}
	return b, nil
}

// trim takes what has been handed out off b, which takes its stream from one total to another.
func (s *splice) trim(b *Batch, from, to Sum) error {
	c, fresh := b.Checkpoint, b.run()
	switch {
	case to.Count < s.total.Count && c != nil && c.TS >= s.highest:
		return errNodesDiffer
	case to.Count < s.total.Count:
		return nil
	case to.Count == s.total.Count:
		from, fresh, b.Skipped = to, run{}, Sum{}
	case b.Skipped.Count > 0: // The lineage compares the total of what was skipped.
		from, b.Skipped = s.total, minus(to, s.total)
	}
	for from.Count < s.total.Count && !fresh.empty() {
		r, _ := fresh.cut()
		from.Add(r)
	}
	if from != s.total || !fresh.empty() && fresh.changes.First().TS() <= s.checkpoint {
		return errNodesDiffer
	}
	if b.Changes, b.Before = fresh.changes, fresh.before; c != nil && c.TS <= s.checkpoint {
		b.Checkpoint = nil
	}
	return nil
}

// takeByKey is take in key order. A change is new if no stream has brought it. Its key's earlier ones have then been handed out, since this stream has brought them.
func (s *splice) takeByKey(own *strand, b Batch, tooSoon bool) (Batch, error) {
	level, sifts := s.level(own), len(own.repeats) > 0
	var fresh run
	for rest := b.run(); !rest.empty(); {
		r, before := rest.cut()
		m := markOf(r)
		if _, repeated := own.repeats[m]; repeated {
			delete(own.repeats, m)
			continue
		}
		if err := s.early.add(m); err != nil && level {
			return Batch{}, err
		} else if err != nil {
			return Batch{}, errNodesDiffer
		}
		for _, other := range s.strands {
			if other != own {
				other.repeats[m] = struct{}{}
			}
		}
		if sifts {
			fresh.add(r, before)
		}
	}
	if sifts {
		b.Changes, b.Before = fresh.changes, fresh.before
	}
	c := b.Checkpoint
	if c == nil {
		return b, nil
	}
	covered := own.covered.Plus(c.Sum)
	if own.course = (course{c.TS, covered, covered}); tooSoon || !level && c.TS <= s.checkpoint {
		b.Checkpoint = nil
		return b, nil
	}
	c.Sum = minus(covered, s.covered)
	if err := s.early.check(*c); err != nil && !level {
		return Batch{}, errNodesDiffer
	}
	s.course, s.history = own.course, c.History
	return b, nil
}
