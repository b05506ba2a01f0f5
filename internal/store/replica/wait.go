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

// nextFence is a latch that nobody takes, and that is released whenever a higher fence is heard of.
var nextFence = latch.ID{}.For(timestamp.Max)

// wakeForFence follows any rise of the highest fence.
func (sch *scheduler) wakeForFence() {
	if sequenced := sch.parts.Sequenced(); sch.clock.HighestFence != sch.wokenAt || sequenced != sch.sequenced {
		sch.sequenced = sequenced
		sch.wokenAt = sch.clock.HighestFence
		sch.ahead.release(sch.clock.HighestFence)
		sch.latches.Release(nextFence, sch.enqueue)
	}
}

// awaitsFence reports whether a request or a reply waits for a higher fence.
func (sch *scheduler) awaitsFence() bool {
	return sch.latches.Awaited(nextFence) || len(sch.ahead.replies) > 0
}

// overdue notes that req has to wait, and reports whether it has waited long enough.
func (sch *scheduler) overdue(req *Request) bool {
	if !req.waited {
		req.waited, req.waitingSince = true, sch.clock.Now
	}
	return sch.clock.Now >= req.waitingSince+maxParkedTime
}

func (sch *scheduler) awaitLatch(req *Request, id latch.ID) {
	if sch.overdue(req) {
		req.Done(nil, ErrBusy)
		return
	}
	sch.latches.Wait(req, id, req.waitingSince+maxParkedTime)
}

// awaitTick waits for a latch that nobody ever takes, until the next tick.
func (sch *scheduler) awaitTick(req *Request) { sch.awaitTickOr(req, latch.ID{}) }

// awaitTickOr waits for a latch, but only until the next tick.
func (sch *scheduler) awaitTickOr(req *Request, id latch.ID) {
	if sch.overdue(req) {
		req.Done(nil, ErrBusy)
		return
	}
	sch.latches.Wait(req, id, sch.clock.Now+1)
}

// awaitLock does what a command asked for. One that still asks when it is impatient has
// no answer that it could give instead.
func (sch *scheduler) awaitLock(req *Request, w *txn.Wait, impatient bool) {
	if impatient {
		req.Done(nil, ErrBusy)
		return
	}
	if w.Fence {
		sch.awaitLatch(req, nextFence)
		return
	}
	if w.Push != nil {
		sch.pusher.Hurry(w.Push)
	}
	sch.overdue(req)
	sch.latches.Wait(req, latch.On(w.Key, w.Owner), min(sch.clock.Now+max(w.AtMost, 1), req.waitingSince+maxLockedTime))
}

// fencedSince reports whether the latest fence is above all that the oracle had handed out when this was
// first asked for req. The next one may have been asked for before then, but the one after that was not.
func (sch *scheduler) fencedSince(req *Request) bool {
	if req.judgeAt == 0 {
		req.judgeAt = sch.clock.Fences + 2
	}
	return sch.clock.Fences >= req.judgeAt
}

// awaitFence holds a request whose timestamp lies well ahead of the latest fence. Perhaps
// it is the fence that is old.
func (sch *scheduler) awaitFence(req *Request) {
	if sch.fencedSince(req) {
		req.Done(nil, &FutureError{TS: req.Command.Latest, Now: sch.clock.HighestFence})
		return
	}
	sch.awaitTickOr(req, nextFence)
}

// confirmed reports whether r's leader is known to have led at some time after req came.
func (sch *scheduler) confirmed(r *replica, req *Request) bool {
	l := r.leader
	return req.round >= l.firstRound && req.round <= l.resolved.Quorum().Confirmed(sch.peers.Probe).Round
}

func (sch *scheduler) awaitConfirmation(r *replica, req *Request) {
	req.round = sch.peers.NextRound()
	sch.peers.ProbeVoters(r.desc)
	sch.confirming.add(r)
	sch.park(r, &r.unconfirmed, req, ErrBusy)
}

// wakeConfirmed reports whether any of r's requests are still unconfirmed.
func (sch *scheduler) wakeConfirmed(r *replica) bool {
	for len(r.unconfirmed) > 0 && r.unconfirmed[0].round <= r.leader.resolved.Quorum().Confirmed(sch.peers.Probe).Round {
		sch.enqueue(r.unconfirmed[0])
		r.unconfirmed[0], r.unconfirmed = nil, r.unconfirmed[1:]
	}
	return len(r.unconfirmed) > 0
}

// park adds req to one of r's lists, or refuses it if it has waited long enough.
func (sch *scheduler) park(r *replica, list *[]*Request, req *Request, refusal error) {
	if sch.overdue(req) || len(*list) >= sch.limits.WaitingRequests {
		req.Done(nil, refusal)
		return
	}
	*list = append(*list, req)
	sch.waiting.add(r)
}

// wake empties one of a replica's lists into the queue.
func (sch *scheduler) wake(list *[]*Request) {
	for _, req := range *list {
		sch.enqueue(req)
	}
	*list = nil
}

// wakeOverdue returns the requests that may go on waiting.
func (sch *scheduler) wakeOverdue(list []*Request) []*Request {
	return slices.DeleteFunc(list, func(req *Request) bool {
		overdue := sch.overdue(req)
		if overdue {
			sch.enqueue(req)
		}
		return overdue
	})
}

// wakeParked wakes the requests that wait for r to have a leader, if it now has one.
func (sch *scheduler) wakeParked(r *replica) {
	if len(r.parked) > 0 && !sch.unavailable(r) {
		sch.wake(&r.parked)
	}
}

// wakeAllConfirmed follows a new echo or grant.
func (sch *scheduler) wakeAllConfirmed() { sch.confirming.keep(sch.wakeConfirmed) }

// tickParked wakes the parked requests that can now run, or have waited long enough.
func (sch *scheduler) tickParked() {
	sch.waiting.keep(func(r *replica) bool {
		sch.wakeParked(r)
		r.parked, r.unconfirmed = sch.wakeOverdue(r.parked), sch.wakeOverdue(r.unconfirmed)
		return len(r.parked) > 0 || len(r.unconfirmed) > 0
	})
}
