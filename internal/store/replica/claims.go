package replica

import (
	"maps"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/latch"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Blind parts share a key, so a steady flow of them would never leave it free for any other writer.
// A writer that finds them in its way therefore claims the key. In the window at the start of each
// period, new blind parts wait for a claimed key. The claim ends soon after the last commit that is not
// blind. It belongs to no one transaction, since the loser must begin again above the sharers' commits.
//
// The windows follow the oracle's clock. So a transaction finds all its keys free together, on
// whichever stores they are, and no client can make a window longer.
//
// A claim only delays parts that have no lock yet. It holds no watermark, and may be lost at any time.
// See journal/bugs/blind-writes-starved-other-writers.md.
const (
	claimPeriod = time.Second
	// claimWindow is longer than the pause between a client's tries, and shorter than the oracle waits for a late part.
	claimWindow = 300 * time.Millisecond
	// claimGrace is how long a claim outlasts a commit, so that the next writer need not wait for new sharers to end.
	claimGrace = 100 * time.Millisecond
	// claimLateness is how far into a window the parts of earlier transactions still pass. An old
	// start does not show that other parts are locked already, since it may have been taken beforehand.
	claimLateness = 100 * time.Millisecond
	// A store takes no claims beyond maxClaims.
	maxClaims = 1 << 14
	// claimants is the owner of a latch that nobody takes, and that is released when a commit shortens its key's claim.
	claimants = sharers - 1
)

// A claim lasts from one fence to another, which is a period after the last defeat, or claimGrace after a later commit.
type claim struct{ since, until timestamp.TS }

// claimSharedKeys follows a wait or a defeat of c. If c needs its keys to itself, it claims those that blind parts have.
func (sch *scheduler) claimSharedKeys(r *replica, c *txn.Command) {
	if c.Kind != txn.Locks || c.Shares {
		return
	}
	fence := sch.clock.HighestFence
	for _, key := range c.Keys {
		id := latch.On(key, claimants)
		if !r.table.Shared(key) && !sch.latches.Held(id.For(sharers)) {
			continue
		}
		cl, known := sch.claims[id]
		if !known && len(sch.claims) >= maxClaims {
			continue
		}
		if cl.until <= fence {
			cl.since = fence
		}
		if sch.claims == nil {
			sch.claims = map[latch.ID]claim{}
		}
		sch.claims[id] = claim{cl.since, fence.Add(claimPeriod)}
	}
}

// awaitClaim reports whether req is a blind part that it has made wait for a claimed key.
func (sch *scheduler) awaitClaim(req *Request) bool {
	c, fence, now := &req.Command, sch.clock.HighestFence, sch.clock.Now
	if len(sch.claims) == 0 || c.Kind != txn.Locks || !c.Shares {
		return false
	}
	opened := timestamp.At(fence.Time().Truncate(claimPeriod))
	left := claimWindow - fence.Sub(opened)
	if req.waited { // The fence stands still while there is no oracle.
		left = min(left, req.waitingSince+claimWindow-now)
	}
	if left <= 0 {
		return false
	}
	for _, key := range c.Keys {
		id := latch.On(key, claimants)
		// An earlier transaction may have locked another claimed key, which it would keep while this part waited.
		cl := sch.claims[id]
		if began := max(cl.since, opened); fence < cl.until && (c.Part.Alone() || c.Start > began || fence > began.Add(claimLateness)) {
			sch.overdue(req)
			sch.latches.Wait(req, id, now+max(min(left, cl.until.Sub(fence)), 1))
			return true
		}
	}
	return false
}

// serveClaims follows the proposal of e, whose locks are still in r's table.
func (sch *scheduler) serveClaims(r *replica, e *txn.Effects) {
	if len(sch.claims) == 0 || !e.Commits() {
		return
	}
	fence := sch.clock.HighestFence
	for _, w := range e.Writes {
		id := latch.On(w.Key, claimants)
		if cl := sch.claims[id]; fence < cl.until && !r.table.Shared(w.Key) {
			sch.claims[id] = claim{cl.since, fence.Add(claimGrace)}
			sch.latches.Release(id, sch.enqueue)
		}
	}
}

func (sch *scheduler) expireClaims() {
	maps.DeleteFunc(sch.claims, func(_ latch.ID, cl claim) bool { return cl.until <= sch.clock.HighestFence })
}
