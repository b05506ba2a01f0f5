package backfill

import (
	"bytes"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/routecache"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// doubtAfterRetries is how often a store may say that some keys are not yet resolved before
// the directory is asked again. One that was deposed unawares would say so for ever.
const doubtAfterRetries = 4

// Spans without routes are asked for separately if minRoutesBetweenGaps lie between them, and maxGapsAtOnce at a time.
const minRoutesBetweenGaps, maxGapsAtOnce = 128, 8

// A route leads to the store last known to lead some keys, or to 0 if none is known.
type route = routecache.Route[uint64]

// routes caches the directory, since a replay reads the same ranges for slice
// after slice. A route is forgotten when its store fails to serve it.
type routes struct {
	directory Directory

	mu    sync.Mutex
	known *routecache.Cache[uint64] // Without overlaps.
}

func newRoutes(directory Directory) routes {
	return routes{directory: directory, known: routecache.New[uint64]()}
}

// gaps are the spans to ask the directory for, in order.
type gaps []span.Span

// addGapLocked joins sp to the last gap, unless many routes are known between them. A few leaders are
// always moving in a large cluster, and one span around all of those would have the directory list nearly every range.
func (r *routes) addGapLocked(g gaps, sp span.Span) gaps {
	if n := len(g); n > 0 && !r.known.HasBetween(g[n-1].End, sp.Start, minRoutesBetweenGaps) {
		g[n-1].End = sp.End
		return g
	}
	return append(g, sp)
}

// fill asks the directory once for each gap.
func (r *routes) fill(ctx context.Context, unknown gaps) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxGapsAtOnce)
	for _, sp := range unknown {
		g.Go(func() error {
			states, err := r.directory.Ranges(ctx, sp)
			r.learn(states)
			return err
		})
	}
	return g.Wait()
}

// find tiles spans, which must ascend, with routes.
func (r *routes) find(ctx context.Context, spans []span.Span) ([][]route, error) {
	found, unknown := r.cached(spans)
	if len(unknown) == 0 {
		return found, nil
	}
	if err := r.fill(ctx, unknown); err != nil {
		return nil, err
	}
	found, _ = r.cached(spans)
	return found, nil
}

// leaders returns the store of each of n keys, which must ascend. A lookup has thousands of keys in a few ranges.
func (r *routes) leaders(ctx context.Context, n int, key func(i int) []byte) ([]uint64, error) {
	stores, unknown := r.cachedLeaders(n, key)
	if len(unknown) == 0 {
		return stores, nil
	}
	if err := r.fill(ctx, unknown); err != nil {
		return nil, err
	}
	stores, _ = r.cachedLeaders(n, key)
	return stores, nil
}

func (r *routes) cachedLeaders(n int, key func(i int) []byte) (stores []uint64, unknown gaps) {
	r.mu.Lock()
	defer r.mu.Unlock()
	stores = make([]uint64, n)
	var last route
	for i := range stores {
		if last.Target == 0 || !last.Span.Contains(key(i)) {
			last, _ = r.known.Find(key(i))
		}
		if stores[i] = last.Target; last.Target == 0 {
			unknown = r.addGapLocked(unknown, span.Key(key(i)))
		}
	}
	return stores, unknown
}

func (r *routes) cached(spans []span.Span) (found [][]route, unknown gaps) {
	r.mu.Lock()
	defer r.mu.Unlock()
	found = make([][]route, len(spans))
	for i, rest := range spans {
		gap := func(sp span.Span) {
			unknown = r.addGapLocked(unknown, sp)
			found[i] = append(found[i], route{Span: sp})
		}
		finished := false
		for _, known := range r.known.Overlapping(rest) {
			sp := known.Span.Intersect(rest)
			if !bytes.Equal(sp.Start, rest.Start) {
				gap(span.Span{Start: rest.Start, End: sp.Start})
			}
			found[i] = append(found[i], route{Span: sp, Target: known.Target})
			rest.Start, finished = sp.End, bytes.Equal(sp.End, rest.End)
		}
		if !finished {
			gap(rest)
		}
	}
	return found, unknown
}

func (r *routes) learn(states []*pb.RangeState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range states {
		sp := s.GetRange().Span()
		if r.known.Evict(sp); s.GetLeader() != 0 {
			r.known.Put(sp, s.GetLeader())
		}
	}
}

func (r *routes) forget(sp span.Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.known.Evict(sp)
}
