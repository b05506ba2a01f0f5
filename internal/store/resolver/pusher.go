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
	// All questions go out together, so that they share messages, and a large batch
	// lengthens the pause that follows. Those that hold the feed furthest back go first.
	askEvery    = 20 * time.Millisecond
	pausePerAsk = 50 * time.Microsecond
	maxAsks     = 1024
	// In an overload ordinary transactions grow old too, and end by themselves after a
	// question or two. Batches are halved after each window in which
	// one ended for every asksPerEnding questions, and doubled after any other.
	maxHalvings   = 5
	asksPerEnding = 4
	thriftWindow  = 200 * time.Millisecond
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

// An inquiry is one transaction that has been asked about, however many ranges it has locks in.
type inquiry struct {
	status   txn.Status
	askedAt  timestamp.TS
	finishAt time.Duration
	// These are round numbers.
	seen, finishing uint64
}

// A question is about some old locks. The lowest turn goes first.
type question struct {
	*txn.Holder
	turn timestamp.TS
}

type pusher struct {
	txns map[txnID]*inquiry
	// askAt is on the oracle's clock, which is finer than the host's.
	askAt  timestamp.TS
	thrift thrift

	// The round under way.
	round     uint64
	fence     timestamp.TS
	now       time.Duration
	questions []question
	work      Work
}

// A thrift keeps questions from feeding an overload.
type thrift struct {
	halvings, asks, endings int
	windowEnd               time.Duration
}

func (t *thrift) batch(now time.Duration) int {
	if now >= t.windowEnd {
		halvings := max(t.halvings-1, 0)
		if t.asks > maxAsks>>maxHalvings && t.endings*asksPerEnding >= t.asks {
			halvings = min(t.halvings+1, maxHalvings)
		}
		*t = thrift{halvings: halvings, windowEnd: now + thriftWindow}
	}
	return maxAsks >> t.halvings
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
		if p.fence >= p.askAt {
			p.questions = append(p.questions, question{h, h.MinCommit})
		}
		return h.MinCommit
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
		// Locks whose primaries cannot be reached must not fill every batch.
		p.questions = append(p.questions, question{h, max(bound, q.askedAt.Add(-farBehind))})
	}
	q.seen = p.round
	return bound
}

func (p *pusher) end() Work {
	before := len(p.txns)
	maps.DeleteFunc(p.txns, func(_ txnID, q *inquiry) bool { return q.seen != p.round })
	p.thrift.endings += before - len(p.txns)
	if batch := p.thrift.batch(p.now); len(p.questions) > 0 {
		p.ask(batch)
	}
	return p.work
}

func (p *pusher) ask(batch int) {
	slices.SortFunc(p.questions, func(a, b question) int { return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(a.Start, b.Start)) })
	for _, h := range p.questions {
		id := txnID{h.Start, string(h.Primary)}
		if p.txns[id] == nil {
			p.txns[id] = &inquiry{}
		}
		if q := p.txns[id]; q.askedAt != p.fence {
			q.askedAt = p.fence
			p.work.Asks = append(p.work.Asks, txn.Ask{Start: h.Start, Primary: h.Primary, Fence: p.fence, Abandoned: h.Abandoned(p.fence, p.now)})
		}
		if len(p.work.Asks) == batch {
			break
		}
	}
	clear(p.questions)
	p.thrift.asks += len(p.work.Asks)
	p.questions, p.askAt = p.questions[:0], p.fence.Add(max(askEvery, time.Duration(len(p.work.Asks))*pausePerAsk))
}

// Answer takes in what an Ask's primary said.
func (rs *Resolver) Answer(ask txn.Ask, status txn.Status) {
	q := rs.pusher.txns[txnID{ask.Start, string(ask.Primary)}]
	if q != nil && !q.status.Final && (status.Final || status.MinCommit > q.status.MinCommit) {
		q.status = status
	}
}
