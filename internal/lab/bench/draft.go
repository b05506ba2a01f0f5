package bench

import (
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Draft returns what the session has recorded so far, for a process that may not live to call Finish.
// It has the writers that are still at work, and no consumer that is.
func (s *Session) Draft() *result.Part {
	s.mu.Lock()
	part, writers := s.part, slices.Clone(s.writers)
	s.mu.Unlock()
	part.Writers = nil
	for _, w := range writers {
		part.Writers = append(part.Writers, w.draft())
	}
	return &part
}

func (w *writer) draft() *result.Writer {
	w.mu.Lock()
	defer w.mu.Unlock()
	d := w.record // Its acknowledgements are only ever appended to.
	d.Seconds, d.Ledger = slices.Clone(d.Seconds), result.NewLedger(w.session.plan)
	d.Ledger.Absorb(w.record.Ledger)
	d.Draft, d.Unfinished = true, w.openTxns
	d.CertainUpTo = slices.Min(slices.AppendSeq([]timestamp.TS{timestamp.TS(w.session.probed.Load())}, maps.Keys(w.openSince)))
	return &d
}
