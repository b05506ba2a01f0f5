package frontier

import (
	"bytes"
	"container/heap"

	"github.com/google/btree"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A piece is a span whose keys share one state. It follows no store, or follows
// one and is apart from its watermark, or is level with it.
type piece struct {
	span   span.Span
	claim  *Claim
	source *source // The store that it follows, if any.
	level  bool
	own    entry // Out of use while level.

	apartIndex int
	cause      pb.Cause
	former     uint64 // The store of the claim before, until a watermark has covered the keys.
	laggard    *pb.Laggard
	laggedIn   uint64 // The source's round that listed laggard.
}

// A source is a store and the pieces that follow it.
type source struct {
	own     entry // Its latest watermark.
	level   *btree.BTreeG[*piece]
	apart   []*piece // Laggards, and pieces that its watermark has yet to reach.
	round   uint64   // Counts watermarks.
	highest timestamp.TS
}

func (p *piece) resolved() timestamp.TS {
	if p.level {
		return p.source.own.ts
	}
	return p.own.ts
}

// insert adds a piece that is not yet in any index.
func (f *Frontier) insert(p *piece) {
	f.pieces.ReplaceOrInsert(p)
	p.own.piece = p
	if p.level {
		p.source.level.ReplaceOrInsert(p)
		return
	}
	f.setApart(p)
}

func (f *Frontier) setApart(p *piece) {
	heap.Push(&f.oldest, &p.own)
	if s := p.source; s != nil {
		p.apartIndex = len(s.apart)
		s.apart = append(s.apart, p)
	}
}

func (s *source) removeApart(p *piece) {
	last := len(s.apart) - 1
	s.apart[p.apartIndex], s.apart[last].apartIndex = s.apart[last], p.apartIndex
	s.apart[last] = nil
	s.apart = s.apart[:last]
}

// raise moves a piece that is not level.
func (f *Frontier) raise(p *piece, ts timestamp.TS) {
	if ts <= p.own.ts {
		return
	}
	p.own.ts = ts
	heap.Fix(&f.oldest, p.own.index)
	if s := p.source; s != nil {
		s.highest = max(s.highest, ts)
	}
}

// level makes a piece read its store's watermark, and joins it with level
// neighbours of the same claim. Otherwise each merge would leave a piece behind.
func (f *Frontier) level(p *piece) {
	s := p.source
	s.removeApart(p)
	heap.Remove(&f.oldest, p.own.index)
	if s.level.Len() == 0 {
		heap.Push(&f.oldest, &s.own)
	}
	p.level = true
	s.level.ReplaceOrInsert(p)
	if p.span.Equal(p.claim.Span) {
		return
	}
	if len(p.span.End) > 0 {
		f.join(p, f.floor(f.pieces, p.span.End))
	}
	var left *piece
	f.pieces.DescendLessOrEqual(p, func(q *piece) bool { left = q; return q == p })
	f.join(left, p)
}

func (f *Frontier) join(left, right *piece) {
	if left != right && left.level && right.level && left.claim == right.claim {
		f.pieces.Delete(right)
		right.source.level.Delete(right)
		left.span.End = right.span.End
	}
}

// unlevel gives a piece a timestamp of its own again.
func (f *Frontier) unlevel(p *piece) {
	if !p.level {
		return
	}
	s := p.source
	p.level, p.own.ts = false, s.own.ts
	if s.level.Delete(p); s.level.Len() == 0 {
		heap.Remove(&f.oldest, s.own.index)
	}
	f.setApart(p)
}

func (f *Frontier) unlevelAll(s *source) {
	for s.level.Len() > 0 {
		p, _ := s.level.Max()
		f.unlevel(p)
	}
}

// release makes a piece follow no store.
func (f *Frontier) release(p *piece, cause pb.Cause) {
	if p.source != nil {
		f.unlevel(p)
		p.source.removeApart(p)
	}
	p.source, p.cause, p.laggard = nil, cause, nil
}

// floor returns the last piece of tree that starts at or before key, or nil.
func (f *Frontier) floor(tree *btree.BTreeG[*piece], key []byte) (p *piece) {
	f.probe.span.Start = key
	tree.DescendLessOrEqual(&f.probe, func(q *piece) bool { p = q; return false })
	return p
}

// cut returns pieces that tile the watched part of sp exactly. The result is
// valid until the next call.
func (f *Frontier) cut(sp span.Span) []*piece {
	sp = sp.Intersect(f.watched)
	f.scratch = f.scratch[:0]
	if sp.Empty() {
		return nil
	}
	p := f.floor(f.pieces, sp.Start)
	if !bytes.Equal(p.span.Start, sp.Start) {
		p = f.split(p, sp.Start)
	}
	for {
		f.scratch = append(f.scratch, p)
		switch c := span.CompareEnds(p.span.End, sp.End); {
		case c > 0:
			f.split(p, sp.End)
			return f.scratch
		case c == 0:
			return f.scratch
		}
		p = f.floor(f.pieces, p.span.End)
	}
}

// split ends p at key and returns the rest of it.
func (f *Frontier) split(p *piece, key []byte) *piece {
	right := *p
	p.span.End, right.span.Start = key, key
	f.insert(&right)
	return &right
}

// An entry is a piece's or a source's place among the oldest.
type entry struct {
	ts     timestamp.TS
	index  int
	piece  *piece
	source *source
}

type oldestFirst []*entry

func (h oldestFirst) Len() int           { return len(h) }
func (h oldestFirst) Less(i, j int) bool { return h[i].ts < h[j].ts }

func (h oldestFirst) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *oldestFirst) Push(x any) {
	e, _ := x.(*entry)
	e.index = len(*h)
	*h = append(*h, e)
}

func (h *oldestFirst) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return e
}
