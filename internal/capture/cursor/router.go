package cursor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// minRouterRest is the shortest that is worth a timer.
	minRouterRest = 500 * time.Microsecond
	// maxPassFrames are routed before readers are woken, so that they start on a long backlog.
	maxPassFrames = 1024
)

// A router reads the end of the log once for all the cursors that want few of its keys. It tells
// each where its changes lie, and wakes only those that have some. It runs while there are any.
type router struct {
	shard *shard.Shard
	size  atomic.Int64 // Of inboxes.

	passMu sync.Mutex // Held while reading the log. Taken before mu.

	mu      sync.Mutex
	inboxes map[*inbox]struct{}
	eager   map[*inbox]struct{} // Those that may want a checkpoint without changes.
	routes  routes
	touched []*inbox
	found   []*inbox
	// It has come to next and through. No change before next is above reach.
	next    log.Offset
	through change.Position
	reach   timestamp.TS
	stop    func()
}

// An inbox is what a router has found for one cursor, from the place where that has joined.
type inbox struct {
	filter log.Filter
	// wakeFrom is the checkpoint from which the cursor is woken even with no changes.
	wakeFrom timestamp.TS
	wake     chan struct{}
	// It has the changes from start on. None of those before is above reach.
	start log.Offset
	reach timestamp.TS

	// The rest is guarded by the router's mu.
	log.Picked // Next and Through are set only once it has ended, and are the router's until then.
	ended      bool
	touched    bool
}

func newRouter(s *shard.Shard) *router {
	return &router{shard: s, inboxes: map[*inbox]struct{}{}, eager: map[*inbox]struct{}{}}
}

// join begins an inbox where the router is. Pass it to leave in the end.
func (r *router) join(filter log.Filter, wakeFrom timestamp.TS) *inbox {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.inboxes) == 0 {
		r.jumpToEndLocked()
	}
	in := &inbox{filter: filter, wakeFrom: wakeFrom, wake: make(chan struct{}, 1), start: r.next, reach: r.reach}
	r.inboxes[in] = struct{}{}
	if r.routes.add(filter, in); wakeFrom != timestamp.Max {
		r.eager[in] = struct{}{}
	}
	if r.size.Add(1) == 1 {
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { r.run(ctx) })
		r.stop = func() { cancel(); running.Wait() }
	}
	return in
}

func (r *router) leave(in *inbox) {
	r.mu.Lock()
	r.endLocked(in)
	stop := func() {}
	if r.size.Add(-1) == 0 {
		stop = r.stop
	}
	r.mu.Unlock()
	stop()
}

func (r *router) jumpToEndLocked() {
	r.through = change.Position{}
	r.next, r.through.TS, r.reach = r.shard.Sieve().End()
}

// endLocked routes nothing more to an inbox. What it has is still good.
func (r *router) endLocked(in *inbox) {
	if in.ended {
		return
	}
	for len(in.Refs) > 0 && in.Refs[len(in.Refs)-1].At >= r.next {
		in.Refs = in.Refs[:len(in.Refs)-1]
	}
	in.ended, in.Next, in.Through = true, r.next, r.through
	r.routes.remove(in.filter, in)
	delete(r.inboxes, in)
	delete(r.eager, in)
}

// collect replaces p, which must be spent, by what the inbox has. It reports whether more may follow.
func (r *router) collect(in *inbox, p *log.Picked) (open bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !in.ended {
		in.Next, in.Through = r.next, r.through
	}
	*p, in.Refs = in.Picked, p.Refs[:0]
	return !in.ended
}

func (r *router) run(ctx context.Context) {
	for ctx.Err() == nil {
		sealed := r.shard.Sealed()
		woken, more := r.pass()
		// Readers that are woken more often than the cores can serve them would leave no time for the stores' streams.
		if rest := r.shard.Crowd().RestAfter(woken); rest >= minRouterRest {
			sleep.For(ctx, rest)
		}
		if !more {
			select {
			case <-sealed:
			case <-ctx.Done():
			}
		}
	}
}

// pass routes what has been sealed since the last, and wakes the readers that it concerns.
func (r *router) pass() (woken int, more bool) {
	r.passMu.Lock()
	defer r.passMu.Unlock()
	var header [log.FrameHeaderBytes]byte // With no more room, frames come singly.
	r.mu.Lock()
	defer r.mu.Unlock()
	began := r.through
	more = true
	for frames := 0; more && frames < maxPassFrames && len(r.inboxes) > 0; frames++ {
		at, after := r.next, r.through.Complete()
		r.mu.Unlock()
		read := r.shard.ReadLog(after, at, header[:0])
		r.mu.Lock()
		if at == r.next { // Otherwise all have left meanwhile, and another has joined.
			more = r.routeLocked(read)
		}
	}
	if r.through.TS != began.TS || r.through.Inside() != began.Inside() {
		for in := range r.eager {
			if r.through.Complete() >= in.wakeFrom {
				r.touchLocked(in)
			}
		}
	}
	for _, in := range r.touched {
		select {
		case in.wake <- struct{}{}:
			woken++
		default: // It is busy, or has stalled.
		}
		in.touched = false
	}
	clear(r.touched)
	r.touched = r.touched[:0]
	return woken, more && len(r.inboxes) > 0
}

func (r *router) touchLocked(in *inbox) {
	if !in.touched {
		in.touched, r.touched = true, append(r.touched, in)
	}
}

func (r *router) routeLocked(read log.Read) (more bool) {
	f := read.Frame
	if read.GapEnd != 0 { // Each cursor has to find that for itself.
		for in := range r.inboxes {
			r.touchLocked(in)
			r.endLocked(in)
		}
		return false
	}
	var record change.Record
	at := read.Next - log.Offset(len(f.Changes))
	for rest := f.Changes; len(rest) > 0; at += log.Offset(record.Size()) {
		record, rest = rest.Cut()
		if r.found = r.routes.match(record.Key(), r.found[:0]); len(r.found) == 0 {
			continue
		}
		ref := log.RefTo(record, at)
		for _, in := range r.found {
			if r.touchLocked(in); len(in.Refs) < log.MaxRefs {
				in.Refs = append(in.Refs, ref)
			} else {
				r.endLocked(in)
			}
		}
	}
	through := change.Position{TS: f.Through}
	if f.Through == 0 && record != nil {
		through = record.Position()
	}
	if through.Compare(r.through) > 0 { // Amid a transaction, the log's head lies further back.
		r.through = through
	}
	r.next, r.reach = read.Next, max(r.reach, through.TS)
	return !read.AtEnd
}
