package replica

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/store/latch"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A request that cannot run yet waits for one particular thing: a latch, a lock, a fence, a
// leader, or the confirmation of this one. When that comes, or its time is up, it goes
// back into the queue. Nothing tries a waiting request again just in case, so the number
// that wait adds nothing to a turn.

// nextStamp is a latch that nobody takes, and that is released whenever a higher fence is heard of.
var nextStamp = latch.ID{}.For(timestamp.Max)

// wakeForStamp follows any rise of the highest fence.
func (h *Host) wakeForStamp() {
	if h.clock.HighestFence != h.wokenAt {
		h.wokenAt = h.clock.HighestFence
		h.ahead.release(h.clock.HighestFence)
		h.latches.Release(nextStamp, h.enqueue)
	}
}

// overdue notes that req has to wait, and reports whether it has waited long enough.
func (h *Host) overdue(req *Request) bool {
	if !req.waited {
		req.waited, req.waitingSince = true, h.clock.Now
	}
	return h.clock.Now >= req.waitingSince+maxParkedTime
}

func (h *Host) awaitLatch(req *Request, id latch.ID) {
	if h.overdue(req) {
		req.Done(nil, ErrBusy)
		return
	}
	h.latches.Wait(req, id, req.waitingSince+maxParkedTime)
}

// awaitTick waits for a latch that nobody ever takes, until the next tick.
func (h *Host) awaitTick(req *Request) {
	if h.overdue(req) {
		req.Done(nil, ErrBusy)
		return
	}
	h.latches.Wait(req, latch.ID{}, h.clock.Now+1)
}

// awaitLock does what a command asked for. One that still asks when it is impatient has
// no answer that it could give instead.
func (h *Host) awaitLock(req *Request, w *txn.Wait, impatient bool) {
	if impatient {
		req.Done(nil, ErrBusy)
		return
	}
	if w.Push != nil {
		h.pusher.Hurry(w.Push)
	}
	h.overdue(req)
	h.latches.Wait(req, latch.On(w.Key, w.Owner), min(h.clock.Now+max(w.AtMost, 1), req.waitingSince+maxLockedTime))
}

// fencedSince reports whether the latest fence is above all that the oracle had handed out when this was
// first asked for req. The next one may have been asked for before then, but the one after that was not.
func (h *Host) fencedSince(req *Request) bool {
	if req.judgeAt == 0 {
		req.judgeAt = h.clock.Fences + 2
	}
	return h.clock.Fences >= req.judgeAt
}

// awaitFence holds a request whose timestamp lies well ahead of the latest fence. Perhaps
// it is the fence that is old.
func (h *Host) awaitFence(req *Request) {
	if h.fencedSince(req) {
		req.Done(nil, &FutureError{TS: req.Command.Latest, Now: h.clock.HighestFence})
		return
	}
	h.awaitTick(req)
}

// confirmed reports whether r's leader is known to have led at some time after req came.
func (h *Host) confirmed(r *replica, req *Request) bool {
	l := r.leader
	return req.round >= l.firstRound && req.round <= l.resolved.Quorum().Confirmed(h.peers.Probe).Round
}

func (h *Host) awaitConfirmation(r *replica, req *Request) {
	req.round = h.peers.NextRound()
	h.peers.ProbeVoters(r.desc)
	h.confirming.add(r)
	h.park(r, &r.unconfirmed, req, ErrBusy)
}

// wakeConfirmed reports whether any of r's requests are still unconfirmed.
func (h *Host) wakeConfirmed(r *replica) bool {
	for len(r.unconfirmed) > 0 && r.unconfirmed[0].round <= r.leader.resolved.Quorum().Confirmed(h.peers.Probe).Round {
		h.enqueue(r.unconfirmed[0])
		r.unconfirmed[0], r.unconfirmed = nil, r.unconfirmed[1:]
	}
	return len(r.unconfirmed) > 0
}

// park adds req to one of r's lists, or refuses it if it has waited long enough.
func (h *Host) park(r *replica, list *[]*Request, req *Request, refusal error) {
	if h.overdue(req) || len(*list) >= h.limits.WaitingRequests {
		req.Done(nil, refusal)
		return
	}
	*list = append(*list, req)
	h.waiting.add(r)
}

// wake empties one of a replica's lists into the queue.
func (h *Host) wake(list *[]*Request) {
	for _, req := range *list {
		h.enqueue(req)
	}
	*list = nil
}

// wakeOverdue returns the requests that may go on waiting.
func (h *Host) wakeOverdue(list []*Request) []*Request {
	return slices.DeleteFunc(list, func(req *Request) bool {
		overdue := h.overdue(req)
		if overdue {
			h.enqueue(req)
		}
		return overdue
	})
}

// wakeParked wakes the requests that wait for r to have a leader, if it now has one.
func (h *Host) wakeParked(r *replica) {
	if len(r.parked) > 0 && !h.unavailable(r) {
		h.wake(&r.parked)
	}
}
