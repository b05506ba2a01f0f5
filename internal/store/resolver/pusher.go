package resolver

import (
	"maps"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// askAfter is the age at which a lock is asked about. Nearly all are gone by then.
	askAfter = 100 * time.Millisecond
	// In an overload ordinary transactions grow that old too, and pushing them
	// only adds work. So the age doubles after each window in which too many of
	// those asked about went on to commit, and halves after a calm one.
	pacingWindow         = 250 * time.Millisecond
	maxNeedlessPerWindow = 64
	maxAskDoublings      = 5
	askEvery             = 50 * time.Millisecond
	// finishEvery paces the finishing of one transaction's locks, should a try fail.
	finishEvery = 250 * time.Millisecond
	// maxAsksInFlight keeps pushing from feeding an overload. Other locks wait their turn.
	maxAsksInFlight = 2048
)

// Work is what the store must do to get locks out of the way.
type Work struct {
	// Asks go to the primaries' leaders. Each must get one Answer, if only an empty one.
	Asks     []txn.Ask
	Finishes []Finish
}

// A Finish is a decided transaction that still has locks in a range.
type Finish struct {
	Range uint64
	Start timestamp.TS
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
	asking   bool
	askAt    time.Duration
	finishAt time.Duration
	// These are round numbers.
	seen, finishing uint64
}

type pusher struct {
	txns     map[txnID]*inquiry
	inFlight int

	doublings, needless int
	windowEnd           time.Duration

	// The round under way.
	round uint64
	fence timestamp.TS
	now   time.Duration
	work  Work
}

func (p *pusher) begin(fence timestamp.TS, now time.Duration) {
	if now >= p.windowEnd {
		if limit := maxNeedlessPerWindow << p.doublings; p.needless > limit { // The window grows too.
			p.doublings = min(p.doublings+1, maxAskDoublings)
		} else if p.needless < limit/4 {
			p.doublings = max(p.doublings-1, 0)
		}
		p.needless, p.windowEnd = 0, now+pacingWindow<<p.doublings
	}
	p.round++
	p.fence, p.now, p.work = fence, now, Work{}
}

// consider plans what h needs, and returns the least timestamp it can commit at.
func (p *pusher) consider(r *Range, h *txn.Holder) timestamp.TS {
	if p.now-h.Since < askAfter<<p.doublings {
		return h.MinCommit
	}
	q := p.txns[txnID{h.Start, string(h.Primary)}]
	if q == nil {
		q = &inquiry{}
		p.txns[txnID{h.Start, string(h.Primary)}] = q
	}
	q.seen = p.round
	switch {
	case q.status.Final:
		if p.now >= q.finishAt {
			q.finishing, q.finishAt = p.round, p.now+finishEvery
		}
		f := Finish{Range: r.Range.Id, Start: h.Start, Commit: q.status.MinCommit}
		if n := len(p.work.Finishes); q.finishing == p.round && (n == 0 || p.work.Finishes[n-1] != f) {
			p.work.Finishes = append(p.work.Finishes, f)
		}
	case !q.asking && p.now >= q.askAt && p.inFlight < maxAsksInFlight:
		q.asking = true
		p.inFlight++
		p.work.Asks = append(p.work.Asks, txn.Ask{Start: h.Start, Primary: h.Primary, Fence: p.fence, Abandoned: h.Abandoned(p.fence, p.now)})
	}
	return max(h.MinCommit, q.status.MinCommit)
}

func (p *pusher) end() Work {
	maps.DeleteFunc(p.txns, func(_ txnID, q *inquiry) bool {
		over := q.seen != p.round && !q.asking
		if rolledBack := q.status.Final && q.status.MinCommit == 0; over && !rolledBack {
			p.needless++
		}
		return over
	})
	return p.work
}

// Answer takes in what an Ask's primary said.
func (rs *Resolver) Answer(ask txn.Ask, status txn.Status, now time.Duration) {
	p := &rs.pusher
	q := p.txns[txnID{ask.Start, string(ask.Primary)}]
	p.inFlight--
	q.asking, q.askAt = false, now+askEvery
	if status.Final || status.MinCommit > q.status.MinCommit {
		q.status = status
	}
}
