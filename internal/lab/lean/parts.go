package lean

import (
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
)

const (
	// A transaction commits in two phases once so many of its attempts have met a store with no session.
	maxUnavailable = 4
	// Spare starts are ordered with any other request for timestamps, or else this long after the last.
	orderSparesAfter = 5 * time.Millisecond
)

// maySendParts is false for whatever must act between its locks and its commit.
func (c *Client) maySendParts(t *txn) bool {
	return t.Intent <= RollBack && t.Hold+t.RoundTrip == 0 && t.Locked == nil && t.unavailable < maxUnavailable && c.advice.Sequenced()
}

// sendParts sends a whole transaction at once, a part to each range, and reports whether it could.
func (c *Client) sendParts(t *txn) bool {
	if t.anchors = nil; !c.maySendParts(t) {
		return false
	}
	var r *route
	parts, anchors := sequence.Divide(t.mutations, func(key []byte) bool {
		if r != nil && r.EndsAfter(key) {
			return false
		}
		r = c.routes.find(key)
		return true
	})
	t.anchors, t.pending = anchors, len(parts)
	from := 0
	for i, part := range parts {
		next := &call{txn: t, kind: prewrite, share: share{from, from + len(part)}}
		if from = next.to; t.Intent == RollBack && i == len(parts)-1 { // The others take their locks all the same.
			next.cancel()
		}
		c.dispatch(next)
	}
	return parts != nil
}

// cancel makes a call bar its part, or else find out what became of it.
func (c *call) cancel() { c.kind, c.to = cancelPart, c.from+1 }

func (c *Client) partAnswered(call *call, a answer) {
	t, dropped := call.txn, false
	for _, r := range a.refusals {
		switch why := r.GetRetryable(); why {
		case "":
			c.clearIfStale(r.GetLocked(), t.start)
		case sequence.Dropped, sequence.Contended:
			dropped = true
		case sequence.Unavailable:
			t.sessionless = true
		default:
			t.result.Busy, t.result.Reason, t.shed = t.result.Busy+1, why, true
		}
	}
	switch {
	case a.commit != 0 && t.commit == 0:
		t.commit, t.result.CommitTS, t.result.Unknown = a.commit, a.commit, call.lost
		c.sequenced++
		t.report(Committed)
	case a.commit != 0:
	case call.lost && !dropped && !t.refused && t.commit == 0 && !t.start.Shed(): // An earlier copy may have been locked.
		call.cancel()
		call.busy++
		c.after(RetryPause(call.busy), func() { c.dispatch(call) })
		return
	case !call.lost || dropped || t.commit == 0:
		t.refused, t.refusal = true, a.refusals
	}
	if t.commit != 0 && (t.refused || a.commit != 0 && a.commit != t.commit) && c.fault == nil {
		c.fault = fmt.Errorf("the parts of transaction %s disagree: one committed at %s, and others answered %d and %v", t.start, t.commit, a.commit, t.refusal)
	}
	c.partEnded(t)
}

func (c *Client) partEnded(t *txn) {
	switch t.pending--; {
	case t.pending > 0:
	case t.commit != 0:
		c.open--
	case t.Intent == RollBack:
		t.report(Aborted)
		c.open--
	default:
		if t.sessionless {
			t.unavailable, t.sessionless = t.unavailable+1, false
		}
		c.retry(t)
	}
}

// partRefusedAsBusy ends a part after a pause. By then the oracle may have dropped the others, so the transaction starts over.
func (c *Client) partRefusedAsBusy(call *call, pause time.Duration) {
	t := call.txn
	if call.lost {
		call.cancel()
		c.after(pause, func() { c.dispatch(call) })
		return
	}
	if t.refused, t.refusal = true, t.result.Reason; t.overdue(c.now.Add(pause)) {
		pause = t.Deadline.Sub(c.now)
	}
	c.after(pause, func() { c.partEnded(t) })
}
