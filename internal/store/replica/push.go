package replica

import (
	"github.com/rangefeed/rangefeed/internal/store/admission"
	"github.com/rangefeed/rangefeed/internal/store/parts"
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/push"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// pushes keeps old locks from holding the feed. It does the work of this store's [push.Pusher], and answers other stores' pushes.
type pushes struct {
	*base
	peers     *peers.Set
	pusher    *push.Pusher
	parts     *parts.Tracker
	replicas  *registry
	storage   *storage
	scheduler *scheduler

	expiring map[txn.ID]bool // Abandoned transactions whose rollback is under way.
}

// tick pushes the transactions whose locks have grown old.
func (ps *pushes) tick() {
	ps.pusher.Delayed(ps.scheduler.slowness())
	ps.do(ps.pusher.Tick(ps.clock.HighestFence, ps.clock.Now))
}

// do makes the calls that the pusher asks for, and queues the ending of locks whose outcome it has learnt.
func (ps *pushes) do(work push.Work) {
	for _, call := range work.Calls {
		ps.counts.Pushes += uint64(len(call.Pushes))
		ps.counts.PushCalls++
		ps.env.Push(call)
	}
	if len(work.Locate) > 0 {
		ps.env.Locate(work.Locate)
	}
	for _, f := range work.Finishes {
		class := admission.Feed
		if f.MinCommit() == timestamp.Max { // It was rolled back, and holds nothing up.
			class = admission.Cleanup
		}
		// The pusher sees for itself whether the locks have gone.
		ps.scheduler.enqueue(&Request{Range: f.Range(), Command: txn.Finish(f.Holder), Done: func(any, error) { f.Done() }, class: class})
	}
}

// pushed implements [Host.Pushed].
func (ps *pushes) pushed(call *push.Call, answers []txn.Status) {
	for i, answer := range answers[:min(len(answers), len(call.Pushes))] {
		if call.Pushes[i].Sequenced() { // The floors of later votes must cover a stamp before it is written.
			ps.clock.Observe(answer.Commit)
		}
	}
	ps.do(ps.pusher.Returned(call, answers))
}

// answer implements [Host.Push].
func (ps *pushes) answer(pushes []txn.Push, done func([]txn.Status)) {
	var reads []txn.PushRead
	answers := make([]txn.Status, len(pushes))
	ps.counts.PushesAnswered += uint64(len(pushes))
	for i, p := range pushes {
		// A frozen range's keys may already be led elsewhere, though its quorum still confirms it.
		r := ps.replicas.holding([]byte(p.Primary))
		if r == nil || !r.serving() || r.frozen || !r.desc.HasQuorum(ps.peers.Alive) {
			continue
		}
		pushed := ps.scheduler.viewOf(r).Push(p)
		answers[i] = pushed.Status
		if pushed.Read != nil {
			reads = append(reads, txn.PushRead{Push: &pushes[i], Read: pushed.Read, Answer: &answers[i]})
		}
		if pushed.Seal != nil {
			ps.parts.Seal(pushed.Seal)
		}
		if pushed.Abandoned {
			ps.expire(p)
		}
	}
	if len(reads) == 0 {
		done(answers)
		return
	}
	view, horizon, enough := ps.storage.disk.View(), ps.clock.Horizon, ps.env.TimePushReads()
	ps.env.Read(func() {
		ps.must(txn.ReadPushes(reads, view, horizon, enough))
		view.Close()
		done(answers)
	})
}

// expire rolls back an abandoned transaction's primary. The next push finds it so.
func (ps *pushes) expire(p txn.Push) {
	id := p.ID
	if ps.expiring[id] {
		return
	}
	class := admission.Cleanup
	if id.Sequenced() || id.Start <= ps.clock.Horizon { // Pushes may give it no bound meanwhile, and then it holds the checkpoint.
		class = admission.Feed
	}
	ps.expiring[id] = true
	ps.scheduler.enqueue(&Request{Command: txn.Expire(p), Done: func(any, error) { delete(ps.expiring, id) }, class: class})
}
