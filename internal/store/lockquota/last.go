package lockquota

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// One origin gets one part in originShare of the last reserve.
	originShare = 8
	// The loans that have been repaid are looked for at most once in recountInterval.
	recountInterval = 100 * time.Millisecond
	// A store that leads the locks of mostLimits transactions at the limit lends nothing from it. Loans are
	// forgotten when their replica moves or the store restarts, so nothing else would bound their sum.
	mostLimits = 12
)

// A lastReserve is for the small transactions that the reserve has no room for.
//
// Connections cost a writer nothing, and through other leaders it can give a store any amount of locks. So
// this one is shared out by origin, and only the store's own loans count against it.
type lastReserve struct {
	loans     []loan
	lent      txn.Size
	lentTo    map[txn.Origin]txn.Size
	countedAt time.Duration
}

func (r *lastReserve) fits(origin txn.Origin, size, limit txn.Size) bool {
	return r.lent.Plus(size).Within(limit) && r.lentTo[origin].Plus(size).Within(limit.Scaled(1, originShare))
}

func (r *lastReserve) lend(l loan) {
	r.loans = append(r.loans, l)
	r.count(l)
}

func (r *lastReserve) count(l loan) {
	if r.lentTo == nil {
		r.lentTo = map[txn.Origin]txn.Size{}
	}
	r.lent, r.lentTo[l.origin] = r.lent.Plus(l.size), r.lentTo[l.origin].Plus(l.size)
}

// lastHasRoom reports whether the last reserve can make a loan.
func (q *Quota) lastHasRoom(origin txn.Origin, size txn.Size, now time.Duration) bool {
	if origin == 0 || !q.led.Within(q.Limit.Scaled(mostLimits, 1)) {
		return false
	}
	if !q.last.fits(origin, size, q.Limit) && now-q.last.countedAt >= recountInterval {
		q.recountLast(now)
	}
	return q.last.fits(origin, size, q.Limit)
}

// recountLast drops the loans of transactions that have no lock left in any range, so a split repays nothing.
func (q *Quota) recountLast(now time.Duration) {
	if len(q.last.loans) == 0 {
		return
	}
	sought, gone := map[timestamp.TS]bool{}, map[uint64]bool{}
	for _, l := range q.last.loans {
		if !q.stands(l.claim) {
			sought[l.start], gone[l.mark] = true, true
		}
	}
	if len(gone) > 0 {
		for _, h := range q.tables.Holders() {
			if sought[h.Start] {
				delete(gone, markOf(h.ID))
			}
		}
	}
	q.last = lastReserve{countedAt: now, loans: slices.DeleteFunc(q.last.loans, func(l loan) bool { return gone[l.mark] })}
	for _, l := range q.last.loans {
		q.last.count(l)
	}
}
