// Package frontier merges the resolved timestamps of key spans into one
// checkpoint.
//
// It tracks keys, not range ids, so a span that nobody serves keeps its old
// timestamp and holds the checkpoint back. A span that follows a store has no
// timestamp of its own: it reads the store's. A watermark therefore costs
// O(log stores), plus a lookup for each span that joins or lags.
//
// # Invariants
//
//   - Pieces tile the watched span, with no gap and no overlap.
//   - A key's timestamp never falls, so the checkpoint never does.
//   - A key belongs to the highest (version, term) that ever claimed it.
//   - A watermark moves only keys that followed its store before it was given.
//
// The package does no I/O and is not safe for concurrent use. The caller must
// deliver a span's changes before it forwards that span, and must not modify
// the keys that it passes in.
package frontier

import (
	"bytes"
	"cmp"
	"container/heap"

	"github.com/google/btree"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Claim is a store's word that it leads a range.
type Claim struct {
	Span                        span.Span
	Store, Range, Version, Term uint64
}

func (c *Claim) outranks(o *Claim) bool {
	return cmp.Or(cmp.Compare(c.Version, o.Version), cmp.Compare(c.Term, o.Term)) > 0
}

// A Frontier maps every key of a span to the timestamp that it is resolved to.
type Frontier struct {
	watched span.Span
	pieces  *btree.BTreeG[*piece]
	stores  map[uint64]*source
	// oldest holds the pieces that are not level, and the stores that have one that is.
	oldest  oldestFirst
	probe   piece    // The key of a lookup, kept here to save an allocation.
	scratch []*piece // The result of cut.
}

// New returns a frontier with all of watched at start.
func New(watched span.Span, start timestamp.TS) *Frontier {
	f := &Frontier{watched: watched, pieces: newTree(), stores: map[uint64]*source{}}
	f.insert(&piece{span: watched, claim: &Claim{}, own: entry{ts: start}, cause: pb.Cause_CAUSE_NO_LEADER})
	return f
}

// Claim gives c's store those of its keys that no higher claim has had. They
// keep their timestamps, and stand still until Follow or Forward.
func (f *Frontier) Claim(c Claim) {
	for _, p := range f.cut(c.Span) {
		if !p.claim.outranks(&c) {
			f.release(p, pb.Cause_CAUSE_CATCHING_UP)
			p.claim, p.former = &c, p.claim.Store
		}
	}
}

// Name labels the keys of sp that have never been claimed, for Status to show.
func (f *Frontier) Name(sp span.Span, store, rangeID uint64) {
	for _, p := range f.cut(sp) {
		if p.claim.Version == 0 && p.source == nil {
			p.claim = &Claim{Span: sp, Store: store, Range: rangeID}
		}
	}
}

// Follow puts the keys of sp that belong to store under its later watermarks.
func (f *Frontier) Follow(store uint64, sp span.Span) {
	s := f.source(store)
	for _, p := range f.cut(sp) {
		if p.claim.Store == store && p.source == nil {
			p.source = s
			s.apart = append(s.apart, p)
			p.apartIndex = len(s.apart) - 1
			s.highest = max(s.highest, p.own.ts)
		}
	}
}

// Unfollow takes the keys of sp that belong to store out from under its
// watermarks, for the given reason.
func (f *Frontier) Unfollow(store uint64, sp span.Span, cause pb.Cause) {
	for _, p := range f.cut(sp) {
		if p.claim.Store == store {
			f.release(p, cause)
		}
	}
}

// Hold is Unfollow for keys that their store has left out of its watermarks.
func (f *Frontier) Hold(store uint64, sp span.Span, why *pb.Laggard) {
	for _, p := range f.cut(sp) {
		if p.claim.Store == store {
			f.release(p, why.GetCause())
			p.laggard = why
		}
	}
}

// Forget unfollows every key that follows store, as when its stream breaks.
func (f *Frontier) Forget(store uint64) {
	s := f.source(store)
	f.unlevelAll(s)
	for len(s.apart) > 0 {
		f.release(s.apart[len(s.apart)-1], pb.Cause_CAUSE_NO_LEADER)
	}
	delete(f.stores, store)
}

// Forward records that sp is resolved to ts. Stale reports are harmless.
func (f *Frontier) Forward(sp span.Span, ts timestamp.TS) {
	for _, p := range f.cut(sp) {
		if ts > p.resolved() {
			f.unlevel(p)
			f.raise(p, ts)
		}
	}
}

// Watermark advances the keys that follow store.
func (f *Frontier) Watermark(store uint64, w *pb.Watermark) {
	s, ts := f.source(store), timestamp.TS(w.GetTs())
	if ts < s.own.ts {
		// The store restarted. Its old watermark must not pass to keys that joined since.
		f.unlevelAll(s)
	}
	s.round++
	for _, l := range w.GetLaggards() {
		for _, p := range f.cut(l.Span()) {
			if p.source == s {
				f.unlevel(p)
				f.raise(p, timestamp.TS(l.GetResolved()))
				p.cause, p.laggard, p.laggedIn = l.GetCause(), l, s.round
			}
		}
	}
	s.own.ts, s.highest = ts, max(s.highest, ts)
	if s.level.Len() > 0 {
		heap.Fix(&f.oldest, s.own.index)
	}
	// Backwards, because a piece that draws level is replaced by the last one.
	for i := len(s.apart) - 1; i >= 0; i-- {
		if p := s.apart[i]; p.laggard == nil || p.laggedIn != s.round {
			p.cause, p.laggard = pb.Cause_CAUSE_UNSPECIFIED, nil
			p.former = 0
			if p.own.ts <= ts {
				f.level(p)
			}
		}
	}
}

// Promised returns a timestamp that no key following store is resolved above.
// A change above it needs no lookup to be known for new.
func (f *Frontier) Promised(store uint64) timestamp.TS { return f.source(store).highest }

func (f *Frontier) source(store uint64) *source {
	s := f.stores[store]
	if s == nil {
		s = &source{level: newTree()}
		s.own.source = s
		f.stores[store] = s
	}
	return s
}

func newTree() *btree.BTreeG[*piece] {
	const degree = 16
	return btree.NewG(degree, func(a, b *piece) bool { return bytes.Compare(a.span.Start, b.span.Start) < 0 })
}
