// Package push keeps the locks of slow and dead clients from holding the checkpoint.
//
// A lock holds its range's resolved timestamp at its min_commit_ts. Once it is older than
// nearly all locks ever get, its store pushes the transaction: it asks the leader of the
// primary for a later min_commit_ts, or for the transaction's fate. It does so again and
// again until the locks are gone. The answers come from [txn.Range.Push].
//
// The pusher visits old transactions in rotation, and looks at the others once or twice. So
// a tick costs little however many locks there are, and transactions whose primaries
// cannot be reached do not crowd out the rest.
//
// The package has no goroutines, clock or I/O, and is not safe for concurrent use.
package push

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A lock is first pushed at an age between these, by a clock that moves in ticks. In an
	// overload ordinary locks live longer, and pushing them all would only add to it. So the age
	// rises in each tick in which more than one in oldShare reaches it, and else falls by ageStep.
	minPushAge, maxPushAge = 60 * time.Millisecond, 160 * time.Millisecond
	ageStep                = 5 * time.Millisecond
	oldShare               = 8
	// fewLocks that reach that age in a tick say nothing of an overload.
	fewLocks = 16
	// rollbackCheckEvery is how often a push asks for more than a bound. See [txn.Push.Since].
	rollbackCheckEvery = 8
	// With n old transactions, a tick pushes rotation×√n of them, or minRotation if that is
	// more. Both the cost of pushing and the wait between two pushes then grow only with
	// the root: at ticks of 20 ms, 100,000 are each pushed every 800 ms.
	rotation, minRotation = 8, 256
	// maxPushes bounds the first pushes of one tick, and the pushes of one call.
	maxPushes = 8192
	// slowCall is how long a call may take before we look for its store's successor.
	slowCall = 100 * time.Millisecond
	// maxFinishers is how many steps of finishing one holder's locks may be in flight.
	maxFinishers = 8
)

// A Call takes pushes to one store. The caller must pass it to [Pusher.Returned] in the
// end, whatever becomes of it.
type Call struct {
	Store  uint64
	Pushes []txn.Push
	sentAt time.Duration
	// A transaction with locks in many ranges has an entry for each, but one push.
	entries []*entry
	pushOf  map[txn.ID]int
}

func (c *Call) add(e *entry, abandoned bool) {
	id := e.holder.ID
	i, shared := c.pushOf[id]
	if !shared {
		if c.pushOf == nil {
			c.pushOf = map[txn.ID]int{}
		}
		i, c.pushOf[id], c.Pushes = len(c.Pushes), len(c.Pushes), append(c.Pushes, txn.Push{ID: id, Abandoned: true, Since: timestamp.Max})
	}
	since := e.answered
	if abandoned || e.pushes%rollbackCheckEvery == 0 {
		since = 0
	}
	e.pushes++
	c.Pushes[i].Since = min(c.Pushes[i].Since, since)
	c.entries, c.Pushes[i].Abandoned = append(c.entries, e), c.Pushes[i].Abandoned && abandoned
}

// A Finish asks the caller to run [txn.Finish] on a holder, and then to call Done.
type Finish struct {
	*txn.Holder
	entry *entry
}

// Done says that the command has ended, whether or not it succeeded.
func (f Finish) Done() { f.entry.finishers-- }

// Work is what the pusher wants done.
type Work struct {
	Calls []*Call
	// Locate has sorted keys whose ranges are wanted. Unless it is empty, the caller must
	// call [Pusher.Located] in the end.
	Locate   [][]byte
	Finishes []Finish
}

// An entry is a holder in one of the pusher's queues.
type entry struct {
	holder *txn.Holder
	since  time.Duration
	pushes int
	// answered is the highest MinCommit that a push has brought. The holder's own may be higher,
	// and above the commit timestamp of a client that took that before it took the lock.
	answered  timestamp.TS
	leader    uint64       // The store that it was last pushed to, unless that failed.
	calling   *destination // Has it in a call, or waiting for one.
	finishers int
}

// A destination is a store that has a call under way. There is at most one, so a store
// that is slow to answer is pushed less.
type destination struct {
	sent *Call // Nil only within Tick.
	next *Call
}

// A Pusher follows the transactions that have locks in the ranges that one store leads.
type Pusher struct {
	// Each entry is in one queue, whose oldest is first.
	young []entry
	due   []*entry // Have not been pushed yet.
	old   []*entry

	pushAge      time.Duration
	routes       routes
	destinations map[uint64]*destination
	locating     bool
}

// New returns a pusher that follows nothing.
func New() *Pusher {
	return &Pusher{pushAge: minPushAge, routes: newRoutes(), destinations: map[uint64]*destination{}}
}

// Track follows a holder that has just taken locks, until it has none or its range is led elsewhere.
func (p *Pusher) Track(h *txn.Holder, now time.Duration) {
	if !h.Tracked {
		h.Tracked, p.young = true, append(p.young, entry{holder: h, since: now})
	}
}

// Inherit is Track for the holders that a new leader finds. They are pushed at the next
// tick, since they may be old, and their clients' commits wait for the answer.
func (p *Pusher) Inherit(holders []*txn.Holder) {
	for _, h := range holders {
		if !h.Tracked {
			h.Tracked, p.due = true, append(p.due, &entry{holder: h})
		}
	}
}

// Tick returns what is to be done now. fence is the latest timestamp from the oracle.
func (p *Pusher) Tick(fence timestamp.TS, now time.Duration) Work {
	p.ripen(now)
	var work Work
	var idle []*destination
	for _, e := range slices.Concat(take(&p.due, maxPushes), take(&p.old, max(minRotation, int(rotation*math.Sqrt(float64(len(p.old))))))) {
		h := e.holder
		if h.Range() == 0 {
			h.Tracked = false
			continue
		}
		p.old = append(p.old, e)
		if h.Decided() {
			work.finish(e)
			continue
		}
		if e.leader == 0 {
			e.leader = p.routes.leader([]byte(h.Primary))
		}
		leader := e.leader
		d := p.destinations[leader]
		if leader == 0 || d != nil && d.sent != nil && now-d.sent.sentAt > slowCall {
			e.leader, work.Locate = 0, append(work.Locate, []byte(h.Primary))
			continue
		}
		if d == nil {
			d = &destination{next: &Call{Store: leader}}
			p.destinations[leader], idle = d, append(idle, d)
		}
		if e.calling != d && len(d.next.entries) < maxPushes {
			e.calling = d
			d.next.add(e, h.Abandoned(fence, now))
		}
	}
	for _, d := range idle {
		work.Calls = append(work.Calls, d.send(now))
	}
	if p.locating {
		work.Locate = nil
	}
	slices.SortFunc(work.Locate, bytes.Compare)
	p.locating = p.locating || len(work.Locate) > 0
	return work
}

// ripen moves the holders that have grown old from young to due. If so many have that they
// are just the ordinary locks of an overload, it raises the age instead, and pushes none.
func (p *Pusher) ripen(now time.Duration) {
	ripe, locked := 0, 0
	for ; ripe < len(p.young) && now-p.young[ripe].since >= p.pushAge; ripe++ {
		if p.young[ripe].holder.Range() != 0 {
			locked++
		}
	}
	switch {
	case locked <= fewLocks+ripe/oldShare:
		p.pushAge = max(p.pushAge-ageStep, minPushAge)
	case p.pushAge < maxPushAge:
		p.pushAge = min(p.pushAge+4*ageStep, maxPushAge)
		return
	}
	for _, e := range p.young[:ripe] {
		if e.holder.Range() != 0 {
			p.due = append(p.due, &entry{holder: e.holder})
		} else {
			e.holder.Tracked = false
		}
	}
	clear(p.young[:ripe])
	p.young = p.young[ripe:]
}

// take removes up to n entries from the front of a queue.
func take(queue *[]*entry, n int) []*entry {
	n = min(n, len(*queue))
	taken := slices.Clone((*queue)[:n])
	clear((*queue)[:n])
	*queue = (*queue)[n:]
	return taken
}

func (d *destination) send(now time.Duration) *Call {
	d.sent, d.next = d.next, &Call{Store: d.next.Store}
	d.sent.sentAt = now
	return d.sent
}

func (w *Work) finish(e *entry) {
	for e.finishers < min(1+e.holder.Locks()/txn.StepLocks, maxFinishers) && e.holder.Range() != 0 {
		e.finishers++
		w.Finishes = append(w.Finishes, Finish{e.holder, e})
	}
}

// Returned takes the answers to a call, which are nil if it failed.
func (p *Pusher) Returned(call *Call, answers []txn.Status, now time.Duration) (work Work) {
	d := p.destinations[call.Store]
	for _, e := range call.entries {
		i := call.pushOf[e.holder.ID]
		if e.calling == d {
			e.calling = nil
		}
		if len(answers) != len(call.Pushes) || answers[i] == (txn.Status{}) {
			e.leader = 0
			p.routes.forget([]byte(e.holder.Primary), call.Store)
			continue
		}
		e.holder.Learn(answers[i])
		e.answered = max(e.answered, answers[i].MinCommit)
		if e.holder.Decided() {
			work.finish(e)
		}
	}
	if len(d.next.Pushes) == 0 {
		delete(p.destinations, call.Store)
	} else {
		work.Calls = append(work.Calls, d.send(now))
	}
	return work
}

// Located takes whatever was found of the ranges that [Work.Locate] asked for.
func (p *Pusher) Located(ranges []*pb.RangeState) {
	p.locating = false
	for _, r := range ranges {
		p.routes.learn(r)
	}
}

// Old returns about how many holders are being pushed.
func (p *Pusher) Old() int { return len(p.due) + len(p.old) }
