package backfill

import (
	"bytes"
	"context"
	"sync"

	"github.com/google/btree"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// doubtAfterRetries is how often a store may say that some keys are not yet resolved before
// the directory is asked again. One that was deposed unawares would say so for ever.
const doubtAfterRetries = 4

// A route is the store last known to lead some keys, or 0.
type route struct {
	span  span.Span
	store uint64
}

// routes caches the directory, since a replay reads the same ranges for slice
// after slice. A route is forgotten when its store fails to serve it.
type routes struct {
	directory Directory

	mu    sync.Mutex
	known *btree.BTreeG[route] // Without overlaps.
}

func newRouteTree() *btree.BTreeG[route] {
	const degree = 16
	return btree.NewG(degree, func(a, b route) bool { return bytes.Compare(a.span.Start, b.span.Start) < 0 })
}

// find tiles spans, which must ascend, with routes. It asks the directory at
// most once.
func (r *routes) find(ctx context.Context, spans []span.Span) ([][]route, error) {
	found, unknown, missed := r.cached(spans)
	if !missed {
		return found, nil
	}
	states, err := r.directory.Ranges(ctx, unknown)
	if err != nil {
		return nil, err
	}
	r.learn(states)
	found, _, _ = r.cached(spans)
	return found, nil
}

// cached also returns one span around all the keys that have no route.
func (r *routes) cached(spans []span.Span) (found [][]route, unknown span.Span, missed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	found = make([][]route, len(spans))
	for i, rest := range spans {
		gap := func(sp span.Span) {
			if !missed {
				unknown.Start, missed = sp.Start, true
			}
			unknown.End = sp.End
			found[i] = append(found[i], route{span: sp})
		}
		finished := false
		for _, known := range r.overlapping(rest) {
			sp := known.span.Intersect(rest)
			if !bytes.Equal(sp.Start, rest.Start) {
				gap(span.Span{Start: rest.Start, End: sp.Start})
			}
			found[i] = append(found[i], route{sp, known.store})
			rest.Start, finished = sp.End, bytes.Equal(sp.End, rest.End)
		}
		if !finished {
			gap(rest)
		}
	}
	return found, unknown, missed
}

func (r *routes) overlapping(sp span.Span) (out []route) {
	first := route{span: sp}
	r.known.DescendLessOrEqual(first, func(known route) bool { first = known; return false })
	r.known.AscendGreaterOrEqual(first, func(known route) bool {
		if known.span.Overlaps(sp) {
			out = append(out, known)
		}
		return sp.EndsAfter(known.span.Start)
	})
	return out
}

func (r *routes) learn(states []*pb.RangeState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range states {
		sp := s.GetRange().Span()
		if r.forgetLocked(sp); s.GetLeader() != 0 {
			r.known.ReplaceOrInsert(route{sp, s.GetLeader()})
		}
	}
}

func (r *routes) forget(sp span.Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forgetLocked(sp)
}

func (r *routes) forgetLocked(sp span.Span) {
	for _, known := range r.overlapping(sp) {
		r.known.Delete(known)
	}
}
