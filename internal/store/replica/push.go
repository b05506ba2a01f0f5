package replica

import (
	"github.com/rangefeed/rangefeed/internal/store/admission"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/push"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// takeOverLocks follows a leader's coming by locks that it did not propose itself.
func (h *Host) takeOverLocks(r *replica) {
	r.leader.firstRound = h.peers.NextRound()
	h.pusher.Inherit(r.table.Holders())
}

// A notedHorizon was known before a round of probes began.
type notedHorizon struct {
	horizon timestamp.TS
	round   uint64
}

func (h *Host) noteHorizon() {
	if h.horizon > h.noted.horizon {
		h.noted = notedHorizon{h.horizon, h.peers.NextRound()}
	}
}

// settled returns a timestamp at or below which none of the locks of a range that this store leads can commit.
//
// A new leader does not know how far its locks had been pushed. But the horizon never passes a commit that
// is still to come, so any horizon will do, unless a later leader has committed the locks meanwhile.
func (h *Host) settled(rangeID uint64) timestamp.TS {
	r := h.replicas[rangeID]
	if r == nil || !r.serving() || r.frozen {
		return 0
	}
	l := r.leader
	if l.settled < h.noted.horizon && l.resolved.Quorum().Confirmed(h.peers.Probe).Round >= max(h.noted.round, l.firstRound) {
		l.settled = h.noted.horizon
	}
	return l.settled
}

// makeRoom has transactions rolled back that overstay in the reserve of locks, if others have been refused for it.
func (h *Host) makeRoom() {
	h.pusher.Evict(h.quota.Review(h.clock.HighestFence, h.clock.Now))
}

// Holders implements lockquota.Tables.
func (h *Host) Holders() (all []*txn.Holder) {
	h.each(func(r *replica) { all = append(all, r.table.Holders()...) })
	return all
}

// locked reports whether any replica has a lock of the transaction that began at start.
func (h *Host) locked(start timestamp.TS) (locked bool) {
	h.each(func(r *replica) { locked = locked || r.table.Holds(start) })
	return locked
}

// Table implements lockquota.Tables.
func (h *Host) Table(rangeID uint64) *txn.Table {
	if r := h.replicas[rangeID]; r != nil {
		return r.table
	}
	return nil
}

func (h *Host) doPushWork(work push.Work) {
	for _, call := range work.Calls {
		h.counts.Pushes += uint64(len(call.Pushes))
		h.counts.PushCalls++
		h.env.Push(call)
	}
	if len(work.Locate) > 0 {
		h.env.Locate(work.Locate)
	}
	for _, f := range work.Finishes {
		class := admission.Feed
		if f.MinCommit() == timestamp.Max { // It was rolled back, and holds nothing up.
			class = admission.Cleanup
		}
		// The pusher sees for itself whether the locks have gone.
		h.enqueue(&Request{Range: f.Range(), Command: txn.Finish(f.Holder), Done: func(any, error) { f.Done() }, class: class})
	}
}

// Pushed takes the answers to a call that was given to Env.Push, or nil if it failed.
func (h *Host) Pushed(call *push.Call, answers []txn.Status) {
	h.doPushWork(h.pusher.Returned(call, answers))
}

// Located takes what was found of the keys that were given to Env.Locate.
func (h *Host) Located(ranges []*pb.RangeState) { h.pusher.Located(ranges) }

// Push answers some store's pushes. They wait in no queue and for no latch. It calls
// done at once, or from within Env.Read if some of the answers are on disk.
func (h *Host) Push(pushes []txn.Push, done func([]txn.Status)) {
	type read struct {
		answer *txn.Status
		run    func(engine.Reader) (txn.Status, error)
	}
	var reads []read
	answers := make([]txn.Status, len(pushes))
	h.counts.PushesAnswered += uint64(len(pushes))
	for i, p := range pushes {
		// A frozen range's keys may already be led elsewhere, though its quorum still confirms it.
		r := h.holding([]byte(p.Primary))
		if r == nil || !r.serving() || r.frozen || !r.desc.HasQuorum(h.peers.Alive) {
			continue
		}
		pushed := h.viewOf(r).Push(p)
		answers[i] = pushed.Status
		if pushed.Read != nil {
			reads = append(reads, read{&answers[i], pushed.Read})
		}
		if pushed.Abandoned {
			h.expire(p)
		}
	}
	if len(reads) == 0 {
		done(answers)
		return
	}
	view := h.disk.View()
	h.env.Read(func() {
		for _, r := range reads {
			var err error
			*r.answer, err = r.run(view)
			h.must(err)
		}
		view.Close()
		done(answers)
	})
}

// expire rolls back an abandoned transaction's primary. The next push finds it so.
func (h *Host) expire(p txn.Push) {
	id := p.ID
	if h.expiring[id] {
		return
	}
	class := admission.Cleanup
	if id.Start <= h.horizon { // Pushes may give it no bound meanwhile, and then it holds the checkpoint.
		class = admission.Feed
	}
	h.expiring[id] = true
	h.enqueue(&Request{Command: txn.Expire(p), Done: func(any, error) { delete(h.expiring, id) }, class: class})
}
