package tikv

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

const (
	// hopelessWaiters is how many of a connection's reads must be waiting for room
	// before further ones join them untried. Otherwise a client that reads none of
	// its replies could have the store read any number of values, only to drop them.
	hopelessWaiters = 16
	// maxGuessBytes bounds the room that is set aside for a reply of unknown size.
	maxGuessBytes = 8 << 20
	// maxShortKeys is the most keys that a short read names.
	maxShortKeys = 64
)

// A lane has readers of its own, so that short reads never wait for those that may take seconds.
type lane int

const (
	short lane = iota
	// A scan's limit does not bound the rows that it must pass over, so each is tried with a little work first.
	trial
	long
	lanes
)

func (p *pending) lane() lane {
	switch keys := len(p.call.command.Keys); {
	case p.long || keys > txn.MaxBriefKeys:
		return long
	case keys == 0 || keys > maxShortKeys:
		return trial
	}
	return short
}

// readQueues let connections take turns, both for room and for goroutines.
type readQueues struct {
	// wanting lists the accounts that have reads waiting for room.
	wanting []*account
	// starved says that the first of those lacks room in the store for a large
	// reply. No other large reply is given any meanwhile, or it might wait for ever.
	starved bool
	// runnable lists the accounts that have reads waiting for a goroutine.
	runnable [lanes][]*account
	readers  [lanes]int
}

// accountReads are one connection's reads that are not running.
type accountReads struct {
	waiting []*pending        // For room. They hold no view of the engine.
	queued  [lanes][]*pending // For a goroutine. They wait only for other reads, never for a client.
	readers [lanes]int
	// guessBytes is the size of a recent large reply. It decays as small ones follow.
	guessBytes int
}

// queueRead implements replica.Request.RunRead. What the read holds in the queue is the first of its reply's room.
func (p *pending) queueRead(bytes int, read func(txn.Room)) {
	if !p.grow(bytes) {
		read(noRoom)
		return
	}
	l, a := p.stream.ledger, p.stream.account
	l.mu.Lock()
	if !p.hasView && len(a.waiting) < hopelessWaiters {
		p.hasView = l.take(a, views, 1) == admitted
	}
	if !p.hasView {
		l.unlock()
		read(noRoom)
		return
	}
	p.read = read
	in := p.lane()
	if len(a.queued[in]) == 0 {
		l.runnable[in] = append(l.runnable[in], a)
	}
	a.queued[in] = append(a.queued[in], p)
	start := l.readers[in] < l.Limits.Readers.Store && a.readers[in] < l.Limits.Readers.Connection
	var first *pending
	if start {
		first = l.nextRead(in)
		l.readers[in]++
	}
	l.unlock()
	if start {
		l.store.Read(func() { l.runReads(in, first) })
	}
}

func noRoom(int) bool { return false }

// runReads runs p, and then other reads of its lane for as long as any may run.
func (l *ledger) runReads(in lane, p *pending) {
	for p != nil {
		a, read, room := p.stream.account, p.read, txn.Room(p.grow)
		if p.hopeless {
			room = noRoom
		}
		p.read = nil
		read(room)
		l.mu.Lock()
		a.readers[in]--
		p = l.nextRead(in)
		if p == nil {
			l.readers[in]--
		}
		l.unlock()
	}
}

// nextRead takes a read from the first connection that may run another, and
// sends that connection to the back. It returns nil if there is none.
func (l *ledger) nextRead(in lane) *pending {
	i := slices.IndexFunc(l.runnable[in], func(a *account) bool { return a.readers[in] < l.Limits.Readers.Connection })
	if i < 0 {
		return nil
	}
	a := l.runnable[in][i]
	p := pop(&a.queued[in])
	a.readers[in]++
	l.runnable[in] = slices.Delete(l.runnable[in], i, i+1)
	if len(a.queued[in]) > 0 {
		l.runnable[in] = append(l.runnable[in], a)
	}
	p.hopeless = p.stream.closed || !p.woken && len(a.waiting) >= hopelessWaiters
	return p
}

func pop[T any](queue *[]T) (first T) {
	first, (*queue)[0] = (*queue)[0], first
	*queue = (*queue)[1:]
	return first
}

// grow is a running read's txn.Room. It takes a little more than is asked for,
// so that a scan does not need the mutex for each row.
func (p *pending) grow(bytes int) bool {
	p.replyBytes = max(p.replyBytes, bytes)
	if bytes <= max(p.room, inlineReplyBytes) {
		return true
	}
	l := p.stream.ledger
	l.mu.Lock()
	defer l.unlock()
	return p.reserve(bytes + min(bytes/2, smallBytes/2))
}

// reserve replaces p's room with that many bytes or, failing that, with none.
func (p *pending) reserve(bytes int) bool {
	l, a := p.stream.ledger, p.stream.account
	p.setRoom(0)
	if l.starved && bytes > smallBytes || l.take(a, replies, bytes) != admitted {
		return false
	}
	p.room = bytes
	return true
}

func (p *pending) setRoom(bytes int) {
	p.stream.account.of[replies].Charge(bytes - p.room)
	p.room = bytes
}

// wait keeps a read whose reply did not fit until there is room for another try.
func (p *pending) wait() {
	l, a := p.stream.ledger, p.stream.account
	p.setRoom(0)
	if p.replyBytes > 0 {
		// A scan learns only that it needs more. Doubling bounds the work that it repeats.
		p.wantBytes = min(max(p.replyBytes, 2*p.wantBytes), l.Limits.Of[replies].largest())
	}
	p.replyBytes = 0
	if !slices.Contains(l.wanting, a) {
		l.wanting = append(l.wanting, a)
	}
	a.waiting = append(a.waiting, p)
}

// wakeAll gives room to as many waiting reads as fit, one connection after another.
func (l *ledger) wakeAll() {
	l.starved = false
	var passed []*account
	for len(l.wanting) > 0 {
		a := pop(&l.wanting)
		if l.wakeOne(a) {
			l.wanting = append(l.wanting, a)
		} else if len(a.waiting) > 0 {
			passed = append(passed, a)
		}
	}
	l.wanting = passed
}

// wake follows the freeing of that many bytes of a's replies. A few are not
// worth a walk over all connections, which checkStalls makes soon in any case.
func (l *ledger) wake(a *account, freedBytes int) {
	if freedBytes > smallBytes {
		l.wakeAll()
		return
	}
	for l.wakeOne(a) {
	}
}

// wakeOne reports whether a's first waiting read has stopped waiting.
func (l *ledger) wakeOne(a *account) bool {
	if len(a.waiting) == 0 {
		return false
	}
	p := a.waiting[0]
	if p.stream.closed {
		pop(&a.waiting).release()
		return true
	}
	bytes, limit := p.wantBytes, l.Limits.Of[replies]
	if bytes == 0 {
		bytes = a.guessBytes
	}
	if l.take(a, views, 1) != admitted {
		return false
	}
	if bytes > inlineReplyBytes && !p.reserve(bytes) {
		a.of[views].Charge(-1)
		if bytes > smallBytes && a.of[replies].Used() < limit.Connection && l.pools[replies].Used()+bytes > limit.largest() {
			l.starved = true
		}
		return false
	}
	p.hasView, p.woken = true, true
	l.resubmit = append(l.resubmit, pop(&a.waiting))
	return true
}
