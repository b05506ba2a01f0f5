// Package admission decides which of a store's requests run, when, and which are refused.
//
// Each turn of the store's loop has a budget of work. What is already under way, such as
// peers' messages and committed entries, spends it first. Then come the requests that end
// transactions, and only then those that begin one. When a store has more than it can do,
// new transactions therefore wait where they hold no lock, the locks that exist stay
// short-lived, and the checkpoint keeps moving.
//
// New transactions that wait are ranked by a hash of their start timestamp. Every store
// ranks them alike, so overloaded stores refuse the same ones. If each chose for itself,
// most transactions would be let in by one store and refused by another, and would hold
// their locks without being able to commit.
//
// The package has no goroutines, clock or randomness, and is not safe for concurrent use.
package admission

import (
	"math/bits"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Class says what a request is for. Earlier classes go first.
type Class int

const (
	// Feed is the store's own ending of locks that hold the checkpoint.
	Feed Class = iota
	// Ending is whatever a client sends to end a transaction or keep it alive.
	Ending
	// BulkEnding is a commit that moves many bytes.
	BulkEnding
	// Beginning is a prewrite or a read. It is the only class that may be refused.
	Beginning
	// Cleanup is the store's own removal of dead locks that the checkpoint has passed.
	Cleanup
	// BulkBeginning is a prewrite of many bytes.
	BulkBeginning
	classes
)

// Work is a rough measure of the loop's time, in microseconds.
type Work int

// Limits are all the limits of admission. Tests shrink them to reach rare paths.
type Limits struct {
	// TurnWork is the budget of one turn. The request that overdraws it is the turn's last.
	TurnWork Work
	// Beginnings may wait at once, each for up to MaxWait. Beyond either, they are refused.
	Beginnings int
	MaxWait    time.Duration
	// A request that writes more than BulkBytes is bulk. Unpaced, one large transaction would
	// fill the memtables faster than they are flushed. So bulk endings get BytesPerTick, and
	// bulk beginnings get what is left of that by all else that the store writes.
	BulkBytes, BytesPerTick int
	// LockBytes bounds the memory of a store's locks, and OldTransactions how many it may
	// have to push. See [Limits.RoomForLocks].
	LockBytes, OldTransactions int
}

// DefaultLimits suit a real store.
func DefaultLimits() Limits {
	return Limits{
		TurnWork: 4000, Beginnings: 4096, MaxWait: 500 * time.Millisecond, BulkBytes: 8 << 10, BytesPerTick: 3 << 20,
		LockBytes: 1 << 30, OldTransactions: 1 << 18,
	}
}

// Locks is the size of a range's locks, or of all that a store has.
type Locks struct{ Bytes, Transactions int }

// RoomForLocks reports whether a range may take more locks. Once the store is at a limit,
// only the ranges that hold a good part of it are refused, so that one client's locks do not
// stop writers elsewhere. At twice the limit, all are.
func (l Limits) RoomForLocks(store, inRange Locks) bool {
	const goodPart = 1024
	fits := func(total, part, limit int) bool { return total < limit || total < 2*limit && part < limit/goodPart }
	return fits(store.Bytes, inRange.Bytes, l.LockBytes) && fits(store.Transactions, inRange.Transactions, l.OldTransactions)
}

const (
	ranks = 64
	// maxDebtTicks bounds how long other stores' writes can keep our own bulk waiting.
	maxDebtTicks = 10
	// A class that has waited for starveTicks without a turn gets one request in.
	starveTicks = 2
)

type waiting[T any] struct {
	request T
	since   time.Duration
}

// A fifo is a queue whose oldest is first.
type fifo[T any] []waiting[T]

func (q *fifo[T]) pop() T {
	first := (*q)[0].request
	(*q)[0], *q = waiting[T]{}, (*q)[1:]
	return first
}

// A Queue holds requests until they may run.
type Queue[T any] struct {
	limits Limits
	refuse func(T)
	now    time.Duration

	byClass [classes]fifo[T] // Unused for Beginning.
	byRank  [ranks]fifo[T]
	ranked  uint64 // A bit for each rank that has requests.
	counts  [classes]int
	starved [classes]int // Ticks for which the class has waited without running.

	spent Work // In this turn.
	// These are bytes, less what past ticks have allowed: all, and those of bulk endings.
	written, ended int
}

// NewQueue returns an empty queue, which gives the requests that it sheds to refuse.
func NewQueue[T any](limits Limits, refuse func(T)) *Queue[T] {
	return &Queue[T]{limits: limits, refuse: refuse}
}

// Bulk reports whether a request that writes so many bytes belongs in a bulk class.
func (q *Queue[T]) Bulk(bytes int) bool { return bytes > q.limits.BulkBytes }

// rank spreads start timestamps evenly, though their low bits are mostly zero.
func rank(start timestamp.TS) int {
	const odd = 0x9e3779b97f4a7c15
	x := uint64(start) * odd
	return int((x ^ x>>29) * odd >> (64 - bits.Len(ranks-1)))
}

// Add queues a request of the transaction that began at start.
func (q *Queue[T]) Add(request T, class Class, start timestamp.TS) {
	q.counts[class]++
	if class != Beginning {
		q.byClass[class] = append(q.byClass[class], waiting[T]{request, q.now})
		return
	}
	r := rank(start)
	q.byRank[r], q.ranked = append(q.byRank[r], waiting[T]{request, q.now}), q.ranked|1<<r
	if q.counts[Beginning] > q.limits.Beginnings {
		q.refuse(q.popRank(bits.Len64(q.ranked) - 1))
	}
}

func (q *Queue[T]) popRank(r int) T {
	q.counts[Beginning]--
	if len(q.byRank[r]) == 1 {
		q.ranked &^= 1 << r
	}
	return q.byRank[r].pop()
}

// Spend charges work to this turn.
func (q *Queue[T]) Spend(w Work) { q.spent += w }

// Wrote counts bytes that the store writes as a follower.
func (q *Queue[T]) Wrote(bytes int) { q.written += bytes }

// Proposed counts bytes that the store will write for a request of some class.
func (q *Queue[T]) Proposed(class Class, bytes int) {
	q.written += bytes
	if class == BulkEnding {
		q.ended += bytes
	}
}

// Next returns the request to run now, or false if there is none or the turn is spent.
func (q *Queue[T]) Next() (request T, ok bool) {
	for class := range classes {
		if q.counts[class] == 0 || !q.mayRun(class) {
			continue
		}
		q.starved[class] = 0
		if class == Beginning {
			return q.popRank(bits.TrailingZeros64(q.ranked)), true
		}
		q.counts[class]--
		return q.byClass[class].pop(), true
	}
	return request, false
}

func (q *Queue[T]) mayRun(class Class) bool {
	if class == BulkEnding && q.ended >= q.limits.BytesPerTick {
		return false
	}
	if class == BulkBeginning && q.written >= q.limits.BytesPerTick {
		return q.starved[class] > maxDebtTicks
	}
	// What ends a transaction has a budget of its own, so that peers cannot hold it up.
	budget := q.limits.TurnWork
	if class < Beginning {
		budget *= 2
	}
	return q.spent < budget || q.starved[class] >= starveTicks
}

// EndTurn renews the budget, and reports whether another turn has something to run.
func (q *Queue[T]) EndTurn() (more bool) {
	q.spent = 0
	for class := range classes {
		more = more || q.counts[class] > 0 && q.mayRun(class)
	}
	return more
}

// Tick lets bulk writes go on, and refuses the beginnings that have waited too long.
func (q *Queue[T]) Tick(now time.Duration) {
	q.now = now
	q.written = min(max(q.written-q.limits.BytesPerTick, 0), maxDebtTicks*q.limits.BytesPerTick)
	q.ended = max(q.ended-q.limits.BytesPerTick, 0)
	for class, n := range q.counts {
		if n > 0 {
			q.starved[class]++
		} else {
			q.starved[class] = 0
		}
	}
	for r := range q.byRank {
		for len(q.byRank[r]) > 0 && now-q.byRank[r][0].since > q.limits.MaxWait {
			q.refuse(q.popRank(r))
		}
	}
}

// Waiting returns how many requests are in the queue.
func (q *Queue[T]) Waiting() (n int) {
	for _, count := range q.counts {
		n += count
	}
	return n
}
