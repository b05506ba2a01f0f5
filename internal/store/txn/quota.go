package txn

import (
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Size measures some locks. Bytes are those of their keys and values, and of the
// primary's key once for each lock.
type Size struct{ Keys, Bytes int }

// Plus returns the sum of two sizes.
func (s Size) Plus(o Size) Size { return Size{s.Keys + o.Keys, s.Bytes + o.Bytes} }

// Minus returns their difference.
func (s Size) Minus(o Size) Size { return Size{s.Keys - o.Keys, s.Bytes - o.Bytes} }

func (s Size) scaled(by, over int) Size { return Size{s.Keys * by / over, s.Bytes * by / over} }
func (s Size) within(limit Size) bool   { return s.Keys <= limit.Keys && s.Bytes <= limit.Bytes }

// DefaultLimit is the default of [Quota.Limit]. A store then takes eight transactions of
// 10,000 rows of 1 KB at once, and ends them all within the time that the feed may be held.
func DefaultLimit() Size { return Size{Keys: 32 << 10, Bytes: 32 << 20} }

const (
	// A store is full once it has the locks of storeLimits transactions at the limit. Its reserve
	// has room for one more.
	storeLimits = 3
	// To use the reserve, a transaction must stay within one part in smallShare of the limit,
	// and its connection within one in clientShare.
	smallShare, clientShare = 256, 64
)

// A Quota decides which new locks a store takes.
//
// The checkpoint cannot pass a commit until all its locks have become versions, and each
// replica keeps every lock in memory. So one transaction's locks in a range have a limit,
// and so has the sum of a store's. Were that all, a client that filled the store and never
// let go would stop every writer. So a full store has a reserve for small transactions, of
// which no one connection gets much.
type Quota struct {
	// Limit is the most that one transaction may lock in one range.
	Limit Size
	// Held is the size of all the store's tables. The caller keeps it up to date.
	Held Size

	// These are the locks that are proposed and not yet applied.
	inFlight   Size
	inFlightOf map[timestamp.TS]Size
}

// A Client is a connection's use of the reserve. The zero value is ready to use.
type Client struct {
	loans []loan
	size  Size
}

// A loan is some locks that were admitted while the store was full. They may have gone since.
type loan struct {
	rangeID uint64
	start   timestamp.TS
	size    Size
}

// Size returns the size of the locks that the effects take, if they take any.
func (e *Effects) Size() Size {
	if e.op != opLock {
		return Size{}
	}
	return Size{len(e.Writes), e.Bytes}
}

// SetInFlight must be called when effects are proposed, and again when their fate is known.
func (q *Quota) SetInFlight(e *Effects, inFlight bool) {
	size := e.Size()
	if size.Keys == 0 {
		return
	}
	if !inFlight {
		size = Size{}.Minus(size)
	}
	if q.inFlightOf == nil {
		q.inFlightOf = map[timestamp.TS]Size{}
	}
	q.inFlight = q.inFlight.Plus(size)
	if own := q.inFlightOf[e.start].Plus(size); own.Keys > 0 {
		q.inFlightOf[e.start] = own
	} else {
		delete(q.inFlightOf, e.start)
	}
}

// Admit returns nil if e may take its locks in t, which this store must lead, and otherwise
// the reply to its prewrite. tableOf returns the store's table of a range, or nil.
func (q *Quota) Admit(e *Effects, t *Table, c *Client, tableOf func(rangeID uint64) *Table) *kvrpcpb.PrewriteResponse {
	// What is in flight may be for other ranges, so a transaction that is over the limit only
	// in sum can be refused too. One that is within it in sum never is.
	own := t.sizeOf(e.start).Plus(q.inFlightOf[e.start]).Plus(e.Size())
	all, full := q.Held.Plus(q.inFlight).Plus(e.Size()), q.Limit.scaled(storeLimits, 1)
	switch {
	case !own.within(q.Limit):
		amount, flag := exceeded(own, q.Limit)
		return &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{Abort(
			"transaction %d is too large: the limit is %s; write it as several smaller ones, or raise the stores' %s", e.start, amount, flag)}}
	case all.within(full):
		return nil
	case own.within(q.Limit.scaled(1, smallShare)) && all.within(full.Plus(q.Limit)) && q.lend(c, loan{t.led, e.start, e.Size()}, tableOf):
		return nil
	}
	amount, flag := exceeded(all, full)
	return BeginAgain(fmt.Errorf("the store has too many locks: its limit for all transactions together is %s, which is %d times its %s", amount, storeLimits, flag))
}

// lend adds a loan to the client's, unless that would be more than its share.
func (q *Quota) lend(c *Client, next loan, tableOf func(rangeID uint64) *Table) bool {
	share := q.Limit.scaled(1, clientShare)
	if !c.size.Plus(next.size).within(share) {
		c.loans = slices.DeleteFunc(c.loans, func(l loan) bool {
			t := tableOf(l.rangeID)
			repaid := (t == nil || t.byStart[l.start] == nil) && q.inFlightOf[l.start].Keys == 0
			if repaid {
				c.size = c.size.Minus(l.size)
			}
			return repaid
		})
	}
	if !c.size.Plus(next.size).within(share) {
		return false
	}
	c.loans, c.size = append(c.loans, next), c.size.Plus(next.size)
	return true
}

// Loans returns how many of the client's loans an Admit may look at.
func (c *Client) Loans() int { return len(c.loans) }

// exceeded names the part of limit that s is over, and the flag that sets it.
func exceeded(s, limit Size) (amount, flag string) {
	if s.Keys > limit.Keys {
		return fmt.Sprintf("%d keys", limit.Keys), "--max-txn-keys"
	}
	return fmt.Sprintf("%d bytes", limit.Bytes), "--max-txn-size"
}
