package client

import "errors"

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

// A splice makes one feed of several nodes' streams, by taking each change and checkpoint from the first to bring it.
// It takes something from a stream only once that stream has had exactly the changes that have been handed out.
// So the result is always what that one node has sent, apart from where the checkpoints fall. It does no I/O.
type splice struct {
	course
	history string    // Of checkpoint.
	highest Timestamp // No change or checkpoint above it has been handed out.
	// skipsTo bounds the changes that a stream may have been asked to skip.
	skipsTo Timestamp
}

func minus(a, b Sum) Sum { return Sum{Count: a.Count - b.Count, Digest: a.Digest - b.Digest} }

// fork returns the course of a stream that begins at the last checkpoint.
func (s *splice) fork() course { return course{s.checkpoint, s.covered, s.covered} }

// take returns what is new in the next batch of the stream that has come as far as own. With early set, it leaves the checkpoint out.
// Changes that a checkpoint follows are not hashed here, since whoever takes the result compares them with that checkpoint.
func (s *splice) take(own *course, b Batch, early bool) (Batch, error) {
	before, last := *own, Timestamp(0)
	if c := b.Checkpoint; c != nil {
		covered := own.covered.Plus(c.Sum)
		*own, last = course{c.TS, covered, covered}, c.TS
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
	if early {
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
