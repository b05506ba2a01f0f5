package txn

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// This file has what package lockquota needs to know of how long locks will live.

const (
	// The reserve's second half is only for locks that expire within BriefLife.
	BriefLife = 30 * time.Second
	// A transaction that has more than LongLife left is lasting. The gap keeps one that is brief from ever counting as such.
	LongLife = 2 * BriefLife
	// maxLife is the most that any store grants: an hour, and a minute for the client's clock. A time to live must be
	// honoured and a secondary lives as long as its primary, so nothing else ends the locks of a writer that has gone.
	maxLife = time.Hour + time.Minute
)

// Lasting reports whether a transaction has over LongLife left, as far as h knows.
func (h *Holder) Lasting(fence timestamp.TS) bool {
	return !expired(h.Start, h.ttlMillis, fence.Add(LongLife))
}

// ByLife returns the size of h's locks that are lasting or early, and whether any of the others has outlived its own time to live.
// It goes by each lock's own, since a merge can put secondaries that got in by being brief beside a lasting primary.
func (h *Holder) ByLife(fence timestamp.TS) (kept Size, overdue bool) {
	for _, l := range h.locks {
		switch {
		case l.holder != h:
		case l.early || !expired(h.Start, l.ttlMillis, fence.Add(LongLife)):
			kept = kept.Plus(l.size())
		case expired(h.Start, l.ttlMillis, fence):
			overdue = true
		}
	}
	return kept, overdue
}

// ttlFor returns the time to live that ends life after now.
func ttlFor(life time.Duration, start, now timestamp.TS) uint64 {
	return uint64((max(now, start).Sub(start) + life).Milliseconds())
}

// Brief reports whether the locks that e takes, and those that its transaction has in t, expire within BriefLife.
func (e *Effects) Brief(t *Table) bool {
	return max(e.ttlMillis, t.ttlOf(e.start)) <= ttlFor(BriefLife, e.start, e.ts)
}

// MarkEarly says whether h's latest locks were taken before the second half of the reserve was in use.
func (h *Holder) MarkEarly(locks int, early bool) {
	for _, l := range h.locks[len(h.locks)-locks:] {
		l.early = early
	}
}

// Since returns when this store first saw the locks.
func (h *Holder) Since() time.Duration { return h.since }

// AliveUntil returns a fixed time after this store last saw the transaction take a lock.
func (h *Holder) AliveUntil() time.Duration { return h.aliveUntil }
