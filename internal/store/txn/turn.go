package txn

import (
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// A transaction needs a turn if its primary's range has more of its locks than this, or had before a split.
	turnKeys, turnBytes = 4 << 10, 4 << 20
	// maxTurn ends the turn of a transaction whose other locks are in a range without a quorum.
	maxTurn = 5 * time.Second
	// maxTurnWait is for all the turns ahead of a transaction together, since other writers may take any number.
	maxTurnWait = 2 * maxTurn
	// A turn outlasts its locks by one part in restShare of the time that they took. Capture and the
	// readers still have the transaction to deal with, and on crowded cores the next would slow them.
	restShare = 3
	// amidTime is about how long a starved store takes to pass on a large transaction's last changes.
	amidTime = time.Second
	// turnRenewal is how often a commit that waits for its turn has its time to live replicated.
	turnRenewal = 500 * time.Millisecond
	// turnPoll is how often a commit that waits for its turn looks again.
	turnPoll = 20 * time.Millisecond
)

// A Turn lets the large transactions whose primaries a store holds commit one after another.
//
// Until its primary commits, a transaction can be pushed, and holds nothing up. From then on it holds
// the checkpoint until its last lock has ended. Were several to commit together, each would hold it
// for as long as the store needs for all of them.
type Turn struct {
	// Locked reports whether a transaction has locks in any of the store's replicas. It may be slow.
	Locked func(start timestamp.TS) bool

	start            timestamp.TS // Of the transaction that has the turn.
	since, until     time.Duration
	lookAt, lockedAt time.Duration // When to look at its locks next, and when they were last seen.
}

// free reports whether nobody but the transaction that began at start has the turn.
func (t *Turn) free(start timestamp.TS, now time.Duration) bool {
	if start != t.start && t.lookAt <= now && now < t.until {
		if t.lookAt = now + turnPoll; t.Locked(t.start) {
			t.lockedAt = now
		} else {
			t.until = min(t.until, t.lockedAt+(t.lockedAt-t.since)/restShare)
		}
	}
	return start == t.start || now >= t.until
}

func (t *Turn) give(start timestamp.TS, now time.Duration) {
	t.start, t.since, t.lockedAt, t.until = start, now, now, now+maxTurn
}

// follow gives the turn, if it is free, to a transaction whose primary's commit the store applies, though another
// store may lead that. So whoever takes the range over amid the commit lets no other begin beside it.
func (t *Turn) follow(start timestamp.TS, now time.Duration) {
	if t != nil && start != t.start && t.free(start, now) {
		t.give(start, now)
	}
}

// large counts the locks that have committed too.
func (h *Holder) large() bool {
	return h.wasLarge || !h.size.Plus(h.committed).Within(Size{turnKeys, turnBytes})
}

// AmidLargeCommit reports whether a large transaction is committing in the table, or has so lately that
// the feed may not have passed it. A new leader would have to send all of it again.
func (t *Table) AmidLargeCommit(now time.Duration) bool { return now < t.amidUntil }

// largePrimary returns the lock among some that is the primary of a transaction that needs a turn, or nil.
func (r *Range) largePrimary(locks []*lock) *lock {
	for _, l := range locks {
		if r.Applier.Turn != nil && l.primary && l.holder.large() {
			return l
		}
	}
	return nil
}

// inTurn returns granted, which commits the primary l, or else what to do until it is l's turn. Its
// timestamp would grow stale meanwhile, so its client is sent for another as soon as a push has
// overtaken it. A client that may not know to come again goes out of turn, as does one that has waited too long.
func (r *Range) inTurn(l *lock, commit timestamp.TS, granted Outcome) Outcome {
	h := l.holder
	if r.Applier.Turn.free(h.Start, r.Now) {
		r.Applier.Turn.give(h.Start, r.Now)
		return granted
	}
	if h.outOfTurnAt == 0 {
		h.outOfTurnAt = r.Now + maxTurnWait
	}
	if !h.pushable || r.Now >= h.outOfTurnAt {
		return granted
	}
	// Clients send no heartbeats for a transaction that they expect to be quick, so the commit stands for one.
	ttl := uint64((max(r.Fence.Sub(h.Start), 0) + maxSilence).Milliseconds())
	h.ttlMillis = max(h.ttlMillis, ttl)
	r.push(l)
	// It is not the client that is slow, so it earns no leeway when this timestamp is refused.
	h.heardAt, h.refusedBelow = r.Now, max(h.refusedBelow, commit+1)
	if ttl > l.ttlMillis+uint64(turnRenewal.Milliseconds()) { // The next leader must know of it too.
		return Outcome{Effects: &Effects{op: opExtend, start: h.Start, ttlMillis: ttl, Writes: []Write{{Key: l.Key}}}, Again: true}
	}
	if refusal := r.checkPrimary(l, commit); refusal != nil {
		return Outcome{Reply: &kvrpcpb.CommitResponse{Error: refusal}}
	}
	return waitFor(l, turnPoll)
}
