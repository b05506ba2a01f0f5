package backfill

import (
	"bytes"
	"slices"

	"github.com/rangefeed/rangefeed/internal/span"
)

const (
	// MaxOpenSpans and MaxBoundBytes limit what a sweep has left, since a reader saves that as its position:
	// the number of spans, and the size of their bounds. Keys that exceed them at the start are read in order until they fit.
	MaxOpenSpans, MaxBoundBytes = 128, 16 << 10
	// maxCallsPerStore of one sweep are in flight.
	maxCallsPerStore = 4
)

// A piece is what a sweep has yet to read of one range.
type piece struct {
	rest  span.Span
	store *storeQueue
	next  *piece // The one that begins where this ends, if any.
	// An open piece may be read. It is the start of a span of what is left, or counts as one.
	open, busy bool
	large      bool // Its last answer was.
}

type storeQueue struct {
	busy   int
	pieces []*piece // In key order. The first is not open.
}

// A sweepPlan decides what a sweep reads next. It does no I/O.
//
// If each store simply went through its own ranges, fast stores would run ahead of slow ones, and leave a hole for
// nearly every range. So only MaxOpenSpans pieces are open. The end of one opens the next in key order. Where the next has
// been opened already, two spans have met, and that leaves room to open a piece of the store that has least to do.
type sweepPlan struct {
	left   span.Set
	open   []*piece
	stores []*storeQueue
	busy   int
	// narrow says that the bounds have been too long, so that only the first piece is read until it ends.
	narrow bool
}

// newSweepPlan takes keys, and the routes that tile each of their spans.
func newSweepPlan(keys span.Set, routes [][]route) *sweepPlan {
	plan, byID := &sweepPlan{left: keys}, map[uint64]*storeQueue{}
	var firsts []*piece
	for _, tiles := range routes {
		pieces := make([]piece, len(tiles))
		for i, r := range tiles {
			q := byID[r.Target]
			if q == nil {
				q = &storeQueue{}
				byID[r.Target], plan.stores = q, append(plan.stores, q)
			}
			pieces[i], q.pieces = piece{rest: r.Span, store: q}, append(q.pieces, &pieces[i])
			if i > 0 {
				pieces[i-1].next = &pieces[i]
			}
		}
		firsts = append(firsts, &pieces[0])
	}
	for _, p := range firsts {
		plan.begin(p)
	}
	return plan
}

func (s *sweepPlan) begin(p *piece) {
	p.open, s.open = true, append(s.open, p)
	for q := p.store; len(q.pieces) > 0 && q.pieces[0].open; {
		q.pieces = q.pieces[1:]
	}
}

func (s *sweepPlan) isFirst(p *piece) bool { return bytes.Equal(p.rest.Start, s.left.Spans()[0].Start) }

// take returns a piece to read from its start, or nil if there is none just now.
func (s *sweepPlan) take() *piece {
	var best *piece
	load := maxCallsPerStore
	for _, p := range s.open {
		if !p.busy && p.store.busy < load && (!s.narrow || s.isFirst(p)) {
			best, load = p, p.store.busy
		}
	}
	if len(s.open) < MaxOpenSpans && !s.narrow {
		for _, q := range s.stores {
			if len(q.pieces) > 0 && q.busy < load {
				best, load = q.pieces[0], q.busy
			}
		}
	}
	if best == nil {
		return nil
	}
	if !best.open {
		s.begin(best)
	}
	best.busy = true
	best.store.busy++
	s.busy++
	return best
}

// finish takes the start of a piece as read. It reports false if the rows must be dropped, and read again later.
func (s *sweepPlan) finish(p *piece, read span.Span) bool {
	p.busy = false
	p.store.busy--
	s.busy--
	left, first := s.left.Without(read), s.isFirst(p)
	if !first && boundBytes(left.Spans()...) > MaxBoundBytes {
		s.narrow = true
		return false
	}
	if s.left = left; span.CompareEnds(read.End, p.rest.End) < 0 {
		p.rest.Start = read.End
		return true
	}
	s.open, s.narrow = slices.DeleteFunc(s.open, func(o *piece) bool { return o == p }), s.narrow && !first
	if p.next != nil && !p.next.open {
		s.begin(p.next)
	}
	return true
}

func boundBytes(spans ...span.Span) (n int) {
	for _, sp := range spans {
		n += len(sp.Start) + len(sp.End)
	}
	return n
}
