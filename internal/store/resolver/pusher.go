package resolver

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// askAfter is the age at which a lock is asked about. Nearly all are gone by then.
	askAfter = 50 * time.Millisecond
	// All questions go out together, so that they share messages. In an overload
	// ordinary transactions grow old too, so each one lengthens the pause that follows.
	askEvery    = 20 * time.Millisecond
	pausePerAsk = 50 * time.Microsecond
	// maxAsks bounds one batch. Those that hold the feed furthest back go first.
	maxAsks = 1024
	// finishEvery paces the finishing of one transaction's locks, should a try fail.
	finishEvery = 250 * time.Millisecond
)

// Work is what the store must do to get locks out of the way.
type Work struct {
	// Asks go to the primaries' leaders, the most pressing first. Any may be dropped:
	// it is put again for as long as it matters.
	Asks     []txn.Ask
	Finishes []Finish
}

// A Finish is a decided transaction that still has locks in a range.
type Finish struct {
	Range   uint64
	Start   timestamp.TS
	Primary string
	// Commit is zero for a rollback.
	Commit timestamp.TS
}

type txnID struct {
	start   timestamp.TS
	primary string
}

// An inquiry is one old transaction, however many ranges it has locks in.
type inquiry struct {
	status   txn.Status
	askedAt  timestamp.TS
	finishAt time.Duration
	// These are round numbers.
	seen, finishing uint64
}

// A question is about locks that hold their range below bound.
type question struct {
	*txn.Holder
	inquiry *inquiry
	bound   timestamp.TS
}

// turn keeps locks whose primaries cannot be reached from filling every batch.
func (q question) turn() timestamp.TS { return max(q.bound, q.inquiry.askedAt.Add(-farBehind)) }

type pusher struct {
	txns map[txnID]*inquiry
	// askAt is on the oracle's clock, which is finer than the host's.
	askAt timestamp.TS

	// The round under way.
	round     uint64
	fence     timestamp.TS
	now       time.Duration
	questions []question
	work      Work
}

func (p *pusher) begin(fence timestamp.TS, now time.Duration) {
	p.round++
	p.fence, p.now, p.work = fence, now, Work{}
}

// consider plans what h needs, and returns the least timestamp it can commit at.
func (p *pusher) consider(r *Range, h *txn.Holder) timestamp.TS {
	if p.now-h.Since < askAfter {
		return h.MinCommit
	}
	q := p.txns[txnID{h.Start, string(h.Primary)}]
	if q == nil {
		q = &inquiry{}
		p.txns[txnID{h.Start, string(h.Primary)}] = q
	}
	bound := max(h.MinCommit, q.status.MinCommit)
	switch {
	case q.status.Final:
		if p.now >= q.finishAt {
			q.finishing, q.finishAt = p.round, p.now+finishEvery
		}
		if q.finishing == p.round {
			f := Finish{Range: r.Range.Id, Start: h.Start, Primary: string(h.Primary), Commit: q.status.MinCommit}
			if n := len(p.work.Finishes); n == 0 || p.work.Finishes[n-1] != f {
				p.work.Finishes = append(p.work.Finishes, f)
			}
		}
	case q.seen != p.round && p.fence >= p.askAt:
		p.questions = append(p.questions, question{h, q, bound})
	}
	q.seen = p.round
	return bound
}

func (p *pusher) end() Work {
	maps.DeleteFunc(p.txns, func(_ txnID, q *inquiry) bool { return q.seen != p.round })
	if len(p.questions) == 0 {
		return p.work
	}
	slices.SortStableFunc(p.questions, func(a, b question) int { return cmp.Compare(a.turn(), b.turn()) })
	for _, q := range p.questions[:min(len(p.questions), maxAsks)] {
		q.inquiry.askedAt = p.fence
		p.work.Asks = append(p.work.Asks, txn.Ask{Start: q.Start, Primary: q.Primary, Fence: p.fence, Abandoned: q.Abandoned(p.fence, p.now)})
	}
	clear(p.questions)
	p.questions, p.askAt = p.questions[:0], p.fence.Add(max(askEvery, time.Duration(len(p.work.Asks))*pausePerAsk))
	return p.work
}

// Answer takes in what an Ask's primary said.
func (rs *Resolver) Answer(ask txn.Ask, status txn.Status) {
	q := rs.pusher.txns[txnID{ask.Start, string(ask.Primary)}]
	if q != nil && !q.status.Final && (status.Final || status.MinCommit > q.status.MinCommit) {
		q.status = status
	}
}
