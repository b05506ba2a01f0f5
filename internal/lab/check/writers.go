package check

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// noNodeStops is a part of promise 12: whatever was sent, no node ended by itself.
func noNodeStops(w *world, r *Result) {
	for _, h := range w.histories {
		for _, g := range h.Goals {
			if g.What == history.NoExit && !r.expect(g.Missed == "") {
				r.explain("%s", g.Missed)
			}
		}
	}
}

// closedStaysClosed is a part of promise 12. No request out of turn commits a key
// at or below a checkpoint that a consumer already had, and the stores' audit of
// an interval is what each consumer that had closed it received. The second needs
// no writer's record, so it holds even where a writer has torn its transaction.
func closedStaysClosed(w *world, r *Result) {
	for _, t := range w.txns {
		for _, s := range t.Strays {
			// At the primary's own timestamp, the store may have committed the key in good time.
			if s.CommitTS == 0 || s.CommitTS == t.fate() {
				continue
			}
			if closed := w.closedBefore(t.history, s); !r.expect(t.fateOf(s.Key) != s.CommitTS || s.CommitTS > closed) {
				r.explain("%s of %s committed %s at %d, when a consumer had checkpoint %d", s.Request, t, s.Key, s.CommitTS, closed)
			}
		}
	}
	for _, h := range w.histories {
		for _, a := range h.Audits {
			i := slices.IndexFunc(w.conns, func(c *conn) bool {
				return c.Accepted && c.From <= a.From && c.reached >= a.Until && c.Partitions <= 1 && c.Covers(a.Span)
			})
			if a.Horizon != 0 || i < 0 {
				continue
			}
			var count, digest uint64
			for _, e := range w.conns[i].all(history.Change) {
				if e.TS > a.From && e.TS <= a.Until && a.Picks(e.Key) {
					count, digest = count+1, digest+e.Digest
				}
			}
			if !r.expect(a.Count == count && a.Digest == digest) {
				r.explain("%s closed (%d, %d] with %d changes and digest %016x, but the audit has %d and %016x",
					w.conns[i], a.From, a.Until, count, digest, a.Count, a.Digest)
			}
		}
	}
}

// closedBefore returns the highest checkpoint over a stray's key that its process had received before sending it.
func (w *world) closedBefore(h *history.History, s history.Stray) (closed history.TS) {
	for _, c := range w.conns {
		if c.history != h || c.Call > s.Call || c.reached <= closed || !c.Picks(s.Key) {
			continue
		}
		for _, e := range c.all(history.Checkpoint) {
			if e.At >= s.Call {
				break
			} else if e.At != 0 {
				closed = max(closed, e.TS)
			}
		}
	}
	return closed
}

// straysContained checks what became of a transaction whose client broke the
// protocol. A refused request has no effect. One that was not refused may cost the
// transaction any of its secondaries, or commit its own key at its own timestamp.
// The other checkers hold every other transaction to the full promises.
func straysContained(w *world, r *Result) {
	for _, t := range w.txns {
		mayTear := slices.ContainsFunc(t.Strays, func(s history.Stray) bool { return !s.Refused })
		for i, fate := range t.Fates {
			key := t.Writes[i].Key
			asked := slices.ContainsFunc(t.Strays, func(s history.Stray) bool { return !s.Refused && s.Key == key && s.CommitTS == fate })
			lost := mayTear && fate == 0 && i > 0 // The first is the primary.
			if !r.expect(fate == t.fate() || asked || lost) {
				r.explain("the store says that %s of %s ended at %d (zero is a rollback), and its primary at %d; no request that it accepted asked for that",
					key, t, fate, t.fate())
			}
		}
	}
}

// futureRefused checks that no store accepted a timestamp which the oracle had yet to hand out.
func futureRefused(w *world, r *Result) {
	for _, h := range w.histories {
		for _, f := range h.Forgeries {
			if f.TS > f.Oracle && !r.expect(f.Refused) {
				r.explain("%s sent %d as %s at %.3fs, and it was accepted while the oracle was below %d", h.Process, f.TS, f.Field, f.Call.Seconds(), f.Oracle)
			}
		}
	}
}
