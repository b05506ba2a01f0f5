package lockquota

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// A store is full once it has the locks of storeLimits transactions at the limit. Its reserve
	// has room for one more.
	storeLimits = 3
	// Against brief locks, those that have been held for longLife count as agedLimits at most, until there are twice as many.
	agedLimits = storeLimits - 1
	// To use the reserve, a transaction must stay within one part in smallShare of the limit,
	// and its writer within one in clientShare.
	smallShare, clientShare = 256, 64

	// evictionAge is the time that a transaction has to end before it can be evicted.
	evictionAge = 5 * time.Second
)

// A Quota decides which new locks a store takes.
//
// The checkpoint cannot pass a commit until all its locks have become versions, and each
// replica keeps every lock in memory. So one transaction's locks in a range have a limit,
// and so has the sum of a store's. Were that all, a client that filled the store and never
// let go would stop every writer. So a full store has a reserve for small transactions, of
// which no one writer gets much.
//
// A writer can pass for many, and a time to live that was acknowledged must be honoured. So only
// brief locks get the second half of the reserve, which is then free soon after their writer has gone.
// For the same reason, old locks never take all the room from a large transaction that is brief.
// Behind all that is a [lastReserve].
type Quota struct {
	// Limit is the most that one transaction may lock in one range.
	Limit txn.Size
	Totals

	tables Tables
	open   openLimit

	// These are the locks that are proposed and not yet applied.
	inFlight          txn.Size
	inFlightOf        map[timestamp.TS]txn.Size
	questionsInFlight int

	debts map[txn.Writer]*debt
	last  lastReserve
	census
	// exhausted says that a brief lock has been refused for want of any reserve since the last call of Review.
	exhausted bool
}

// Tables gives a Quota the store's tables of locks.
type Tables interface {
	// Table returns that of a range, or nil.
	Table(rangeID uint64) *txn.Table
	// Holders returns those of all tables, led here or not.
	Holders() []*txn.Holder
}

// New returns a store's Quota. silent reports whether a primary's range has long answered no push.
func New(limit txn.Size, tables Tables, silent func(primary string) bool) *Quota {
	return &Quota{Limit: limit, tables: tables, open: openLimit{silent: silent}}
}

// Totals are the sums over the store's tables, and nothing else, so that they can be counted afresh from zero.
type Totals struct {
	// Held is the size of the tables, and Open counts their holders.
	Held txn.Size
	Open int
	// questions is the sum of [txn.Table.Questions].
	questions int
}

// Count adds a table's locks to the store's totals, or with a sign of -1 takes them out.
// The caller does the one after each change to a table, and the other before it.
func (s *Totals) Count(t *txn.Table, sign int) {
	s.Held.Keys += sign * t.Size().Keys
	s.Held.Bytes += sign * t.Size().Bytes
	s.Open += sign * len(t.Holders())
	s.questions += sign * t.Questions()
}

// A census is what the last call of Review found.
type census struct {
	// led is the size of the locks that the store leads, if it has many.
	led txn.Size
	// extra is the room that brief locks get because others are old. What they use of it takes none of the reserve.
	extra, extraUsed txn.Size
	// kept is the size of the locks that are never evicted, if the store is crowded. Other leaders can give
	// a store any amount of those, and what is too much does not count against its reserve.
	kept txn.Size
	// overstay is the size of the overstayers, which do not count against it either while they are within the limit.
	overstay txn.Size
}

// halfway is where the second half of the reserve begins.
func (q *Quota) halfway() txn.Size { return q.Limit.Scaled(2*storeLimits+1, 2) }

// Crowded reports whether the store is using the second half of its reserve.
func (q *Quota) Crowded() bool { return !q.Held.Plus(q.inFlight).Within(q.halfway()) }

// briefHalf is where that half begins for brief locks.
func (q *Quota) briefHalf() txn.Size { return q.halfway().Plus(q.extra).AtLeast(q.kept) }

// Took must be called once e has given its locks to h, and Held counts them.
func (q *Quota) Took(h *txn.Holder, e *txn.Effects) {
	h.MarkEarly(len(e.Writes), q.Held.Within(q.halfway().Plus(q.extra)))
}

// A debt is a writer's use of the reserve.
type debt struct {
	loans []loan
	size  txn.Size
}

// A loan is some locks that were admitted while the store was full. They may have gone since.
type loan struct {
	claim
	origin txn.Origin
	size   txn.Size
}

// SetInFlight must be called when effects are proposed, and again when their outcome is known.
func (q *Quota) SetInFlight(e *txn.Effects, inFlight bool) {
	size := e.Size()
	if size.Keys == 0 {
		return
	}
	if !inFlight {
		size, q.questionsInFlight = txn.Size{}.Minus(size), q.questionsInFlight-e.Questions
	} else {
		q.questionsInFlight += e.Questions
	}
	if q.inFlightOf == nil {
		q.inFlightOf = map[timestamp.TS]txn.Size{}
	}
	q.inFlight = q.inFlight.Plus(size)
	if own := q.inFlightOf[e.Start()].Plus(size); own.Keys > 0 {
		q.inFlightOf[e.Start()] = own
	} else {
		delete(q.inFlightOf, e.Start())
	}
}

// AdmitSize returns nil if e may take its locks in t, which this store must lead, and otherwise
// the reply to its prewrite, which is c.
func (q *Quota) AdmitSize(e *txn.Effects, t *txn.Table, c *txn.Command, now time.Duration) *kvrpcpb.PrewriteResponse {
	// What is in flight may be for other ranges, so a transaction that is over the limit only
	// in sum can be refused too. One that is within it in sum never is.
	own := t.SizeOf(e.Start()).Plus(q.inFlightOf[e.Start()]).Plus(e.Size())
	all, full := q.Held.Plus(q.inFlight).Plus(e.Size()), q.Limit.Scaled(storeLimits, 1)
	brief := e.Brief(t)
	room, reserve := full, q.halfway().Plus(q.extraUsed)
	if brief {
		room, reserve = full.Plus(q.extra), q.briefHalf().Plus(q.overstay.AtMost(q.Limit)).Plus(q.Limit.Scaled(1, 2))
	}
	next := func() loan { return loan{claimOf(e, t), c.Origin, e.Size()} }
	switch {
	case !own.Within(q.Limit):
		amount, flag := exceeded(own, q.Limit)
		return &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{txn.Abort(
			"transaction %d is too large: the limit is %s; write it as several smaller ones, or raise the stores' %s", e.Start(), amount, flag)}}
	case all.Within(room):
		return nil
	case !own.Within(q.Limit.Scaled(1, smallShare)):
		// Small transactions come and go at all times. The large ones together get one writer's
		// share of the reserve, so that those few locks do not cost one of them its last prewrite.
		if all.Within(room.Plus(q.Limit.Scaled(1, clientShare))) {
			return nil
		}
	case all.Within(reserve):
		if q.lend(c.Writer, next()) {
			return nil
		}
	case q.lastHasRoom(c.Origin, e.Size(), now):
		if l := next(); q.lend(c.Writer, l) {
			q.last.lend(l)
			return nil
		}
	case !brief:
		return txn.BeginAgain(fmt.Errorf("the store has too many locks, and takes only those whose time to live ends within %s", txn.BriefLife))
	default:
		q.exhausted = true
	}
	amount, flag := exceeded(all, full)
	return txn.BeginAgain(fmt.Errorf("the store has too many locks: its limit for all transactions together is %s, which is %d times its %s", amount, storeLimits, flag))
}

// lend adds a loan to a writer's, unless that would be more than its share.
func (q *Quota) lend(w txn.Writer, next loan) bool {
	d, share := cmp.Or(q.debts[w], &debt{}), q.Limit.Scaled(1, clientShare)
	if !d.size.Plus(next.size).Within(share) {
		q.dropRepaid(d)
	}
	if !d.size.Plus(next.size).Within(share) {
		return false
	}
	d.loans, d.size = append(d.loans, next), d.size.Plus(next.size)
	if q.debts == nil {
		q.debts = map[txn.Writer]*debt{}
	}
	if w != 0 {
		q.debts[w] = d
	}
	return true
}

func (q *Quota) dropRepaid(d *debt) {
	d.loans = slices.DeleteFunc(d.loans, func(l loan) bool {
		repaid := !q.stands(l.claim)
		if repaid {
			d.size = d.size.Minus(l.size)
		}
		return repaid
	})
}

// Loans returns how many of a writer's loans AdmitSize may look at.
func (q *Quota) Loans(w txn.Writer) int { return len(cmp.Or(q.debts[w], &debt{}).loans) }

// Review must be called every few seconds. It forgets the writers that owe nothing, and returns the transactions
// that are to be evicted.
func (q *Quota) Review(fence timestamp.TS, now time.Duration) (victims []txn.ID) {
	q.reviewOpen(fence, now)
	maps.DeleteFunc(q.debts, func(_ txn.Writer, d *debt) bool {
		q.dropRepaid(d)
		return len(d.loans) == 0
	})
	q.recountLast(now)
	exhausted, mostAged := q.exhausted, q.Limit.Scaled(agedLimits, 1)
	if q.census, q.exhausted = (census{}), false; q.Held.Within(mostAged) {
		return nil
	}
	var aged txn.Size
	all := q.tables.Holders()
	for _, h := range all {
		if h.Range() != 0 {
			q.led = q.led.Plus(h.Size())
		}
		if now-h.Since() >= txn.LongLife {
			aged = aged.Plus(h.Size())
		}
	}
	if q.extra = aged.Minus(mostAged).AtLeast(txn.Size{}).AtMost(mostAged); !q.Crowded() {
		return nil
	}
	for _, h := range all {
		kept, _ := h.ByLife(fence)
		if q.kept = q.kept.Plus(kept); !h.Lasting(fence) {
			q.extraUsed = q.extraUsed.Plus(h.Size()).AtMost(q.extra)
		}
	}
	// To evict may break a time to live, so the store first bears with as many as one transaction may lock.
	if victims, q.overstay = q.overstayers(all, fence, now); !exhausted || q.overstay.Within(q.Limit) {
		return nil
	}
	return victims
}

// overstayers returns those in the second half of the reserve that have outlived their time to live. A secondary
// lives as long as its primary, which another store may have let last for an hour. An eviction ends it only then.
func (q *Quota) overstayers(holders []*txn.Holder, fence timestamp.TS, now time.Duration) (victims []txn.ID, size txn.Size) {
	// They go by their latest locks, or older ones could grow and push into that half a transaction that never used it.
	slices.SortStableFunc(holders, func(a, b *txn.Holder) int {
		return cmp.Or(cmp.Compare(a.AliveUntil(), b.AliveUntil()), cmp.Compare(a.Start, b.Start))
	})
	sum := q.kept
	for _, h := range holders {
		// The age is on both clocks, since the oracle's may leap, and locks that were loaded have none by the store's.
		old := now-h.Since() >= evictionAge && fence.Sub(h.Start) >= evictionAge
		kept, overdue := h.ByLife(fence)
		if sum = sum.Plus(h.Size()).Minus(kept); old && overdue && !sum.Within(q.briefHalf()) {
			victims, size = append(victims, h.ID), size.Plus(h.Size()).Minus(kept)
		}
	}
	return victims, size
}

// exceeded names the part of limit that s is over, and the flag that sets it.
func exceeded(s, limit txn.Size) (amount, flag string) {
	if s.Keys > limit.Keys {
		return fmt.Sprintf("%d keys", limit.Keys), "--max-txn-keys"
	}
	return fmt.Sprintf("%d bytes", limit.Bytes), "--max-txn-size"
}
