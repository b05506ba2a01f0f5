package frontier

import (
	"fmt"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Status is how far some keys are resolved, and why no further.
type Status struct {
	Span     span.Span
	Resolved timestamp.TS
	// Range and Store are of the highest claim, or 0 if there has been none.
	Range, Store uint64
	// Following says that the keys are under Store's watermarks.
	Following bool
	// Cause is unspecified for keys that are simply at their store's watermark.
	Cause pb.Cause
	// Txn and Primary name the transaction, for a lock.
	Txn     timestamp.TS
	Primary []byte
}

func (p *piece) status() Status {
	return Status{
		Span: p.span, Resolved: p.resolved(), Range: p.claim.Range, Store: p.claim.Store,
		Following: p.source != nil, Cause: p.cause,
		Txn: timestamp.TS(p.laggard.GetTxn()), Primary: p.laggard.GetPrimary(),
	}
}

// Checkpoint returns the timestamp that every watched key is resolved to.
func (f *Frontier) Checkpoint() timestamp.TS { return f.oldest[0].ts }

// HeldBy returns the cause of some keys at the checkpoint, as in a Status, and the store
// that they have just left, if any. It is cheap enough for every frame.
func (f *Frontier) HeldBy() (cause pb.Cause, former uint64) {
	if oldest := f.oldest[0]; oldest.source == nil {
		return oldest.piece.cause, oldest.piece.former
	}
	return pb.Cause_CAUSE_UNSPECIFIED, 0
}

// Oldest returns the keys of sp that are furthest behind. Their timestamp is
// the checkpoint of sp. If sp has no watched key, that is timestamp.Max.
//
// The cost does not grow with the width of sp: it is at most a lookup for each
// store and each laggard that is further behind still.
func (f *Frontier) Oldest(sp span.Span) Status {
	if sp = sp.Intersect(f.watched); sp.Empty() {
		return Status{Span: sp, Resolved: timestamp.Max}
	}
	const walkedPieces = 8 // Up to this many are cheaper to look at than the heap.
	best := f.floor(f.pieces, sp.Start)
	walked := 0
	f.pieces.AscendGreaterOrEqual(best, func(p *piece) bool {
		if !sp.EndsAfter(p.span.Start) {
			return false
		}
		if p.resolved() < best.resolved() {
			best = p
		}
		walked++
		return walked < walkedPieces
	})
	if walked == walkedPieces {
		best = f.olderIn(sp, 0, best)
	}
	return best.status()
}

// olderIn searches the heap from index i for a piece in sp that is behind best.
func (f *Frontier) olderIn(sp span.Span, i int, best *piece) *piece {
	if i >= len(f.oldest) || f.oldest[i].ts >= best.resolved() {
		return best
	}
	p := f.oldest[i].piece
	if s := f.oldest[i].source; s != nil {
		if p = f.floor(s.level, sp.Start); p == nil || !p.span.Overlaps(sp) {
			s.level.AscendGreaterOrEqual(&f.probe, func(q *piece) bool { p = q; return false })
		}
	}
	if p.span.Overlaps(sp) {
		return p // Nothing below it in the heap is older.
	}
	return f.olderIn(sp, 2*i+2, f.olderIn(sp, 2*i+1, best))
}

// At returns the status of one key, which must be watched.
func (f *Frontier) At(key []byte) Status {
	if !f.watched.Contains(key) {
		panic(fmt.Sprintf("frontier: %q is outside %s", key, f.watched))
	}
	return f.floor(f.pieces, key).status()
}

// A Stretch is a run of neighbouring ranges.
type Stretch struct {
	Span   span.Span
	Ranges int
	Oldest Status
}

// Summary tiles the watched span with at most n stretches of about as many
// ranges each, in key order. It visits every range.
func (f *Frontier) Summary(n int) []Stretch {
	each := (f.pieces.Len() + n - 1) / n
	out := make([]Stretch, 0, min(n, f.pieces.Len()))
	f.pieces.Ascend(func(p *piece) bool {
		if len(out) == 0 || out[len(out)-1].Ranges == each {
			out = append(out, Stretch{Span: p.span, Oldest: p.status()})
		}
		s := &out[len(out)-1]
		s.Span.End = p.span.End
		s.Ranges++
		if p.resolved() < s.Oldest.Resolved {
			s.Oldest = p.status()
		}
		return true
	})
	return out
}

// A Mark is a span and the timestamp that it is resolved to.
type Mark struct {
	Span     span.Span
	Resolved timestamp.TS
}

// Marks tiles the watched span, in key order. It visits every range.
func (f *Frontier) Marks() []Mark {
	out := make([]Mark, 0, f.pieces.Len())
	f.pieces.Ascend(func(p *piece) bool {
		out = append(out, Mark{p.span, p.resolved()})
		return true
	})
	return out
}
