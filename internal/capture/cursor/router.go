package cursor

import (
	"cmp"
	"context"
	"slices"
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
// each where its changes lie, and wakes only those that have some. Cursors of the same keys share that work, however many keys they want.
// It runs while there are any.
type router struct {
	shard *shard.Shard
	size  atomic.Int64 // Of inboxes.

	passMu sync.Mutex // Held while reading the log. Taken before mu.

	mu      sync.Mutex
	streams map[string]*stream
	twins   map[string]*atomic.Int32 // How many cursors are open for each stream's key, whether they follow it or not.
	eager   map[*inbox]struct{}      // Those that may want a checkpoint without changes.
	routes  routes
	touched []*inbox
	// found want the change in hand, grown some of the frame's, and woken some of the pass's.
	found, grown, woken []*stream
	// It has come to next and through. No change before next is above reach.
	next    log.Offset
	through change.Position
	reach   timestamp.TS
	stop    func()
}

// An inbox is one cursor's part in a stream, from the place where that has joined.
type inbox struct {
	stream *stream
	// wakeFrom is the checkpoint from which the cursor is woken even with no changes.
	wakeFrom timestamp.TS
	wake     chan struct{}
	// It has the changes from start on. None of those before is above reach.
	start log.Offset
	reach timestamp.TS

	// The rest is guarded by the router's mu.
	taken   place
	ended   bool
	touched bool
}

func newRouter(s *shard.Shard) *router {
	return &router{shard: s, streams: map[string]*stream{}, twins: map[string]*atomic.Int32{}, eager: map[*inbox]struct{}{}}
}

// countTwin counts a cursor that is opened or closed, and returns the count for its key.
func (r *router) countTwin(key string, delta int32) *atomic.Int32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	count := cmp.Or(r.twins[key], new(atomic.Int32))
	if r.twins[key] = count; count.Add(delta) == 0 {
		delete(r.twins, key)
	}
	return count
}

// join begins an inbox where the router is. Pass it to leave in the end.
func (r *router) join(key string, filter log.Filter, slots *Slots, wakeFrom timestamp.TS) *inbox {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.streams) == 0 {
		r.jumpToEndLocked()
	}
	s := r.streams[key]
	if s == nil {
		s = &stream{key: key, filter: filter, slots: slots, chunks: []*chunk{{}}}
		r.streams[key] = s
		r.routes.add(filter, s)
	}
	in := &inbox{stream: s, wakeFrom: wakeFrom, wake: make(chan struct{}, 1), start: r.next, reach: r.reach, taken: s.end()}
	if s.inboxes = append(s.inboxes, in); wakeFrom != timestamp.Max {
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

// endLocked routes nothing more to an inbox. Its cursor goes on by itself from what it has taken.
func (r *router) endLocked(in *inbox) {
	if in.ended {
		return
	}
	s := in.stream
	in.ended, s.inboxes = true, slices.DeleteFunc(s.inboxes, func(other *inbox) bool { return other == in })
	delete(r.eager, in)
	if len(s.inboxes) == 0 {
		r.routes.remove(s.filter, s)
		delete(r.streams, s.key)
		s.chunks = nil
	}
}

// collect returns the next stretch of an inbox, or false if that has ended. More says that there is another already.
func (r *router) collect(in *inbox) (p log.Picked, of copies, more, open bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if in.ended {
		return p, of, false, false
	}
	if p, of, more = in.stream.take(&in.taken); !more {
		p.Next, p.Through = r.next, r.through
	}
	return p, of, more, true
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
	for frames := 0; more && frames < maxPassFrames && len(r.streams) > 0; frames++ {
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
	for _, s := range r.woken {
		for _, in := range s.inboxes {
			r.touchLocked(in)
		}
		s.woken = false
	}
	clear(r.woken)
	r.woken = r.woken[:0]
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
	return woken, more && len(r.streams) > 0
}

func (r *router) touchLocked(in *inbox) {
	if !in.touched {
		in.touched, r.touched = true, append(r.touched, in)
	}
}

func (r *router) routeLocked(read log.Read) (more bool) {
	f := read.Frame
	if read.GapEnd != 0 { // Each cursor has to find that for itself.
		for _, s := range r.streams {
			r.dismissLocked(slices.Clone(s.inboxes))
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
		for _, s := range r.found {
			if s.add(record, ref, r.shard.BlockBytes()); !s.grown {
				s.grown, r.grown = true, append(r.grown, s)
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
	for _, s := range r.grown {
		if s.grown = false; !s.woken {
			s.woken, r.woken = true, append(r.woken, s)
		}
		r.dismissLocked(s.endFrame(r.next, r.through, r.shard.BlockBytes()))
	}
	clear(r.grown)
	r.grown = r.grown[:0]
	return !read.AtEnd
}

func (r *router) dismissLocked(inboxes []*inbox) {
	for _, in := range inboxes {
		r.touchLocked(in)
		r.endLocked(in)
	}
}
