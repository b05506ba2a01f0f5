package backfill

import (
	"bytes"
	"context"
	"sync"

	"github.com/rangefeed/rangefeed/internal/routecache"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// doubtAfterRetries is how often a store may say that some keys are not yet resolved before
// the directory is asked again. One that was deposed unawares would say so for ever.
const doubtAfterRetries = 4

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

// leaders returns the store of each of n keys, which must ascend. A lookup has thousands of keys in a few ranges.
func (r *routes) leaders(ctx context.Context, n int, key func(i int) []byte) ([]uint64, error) {
	stores, unknown, missed := r.cachedLeaders(n, key)
	if !missed {
		return stores, nil
	}
	states, err := r.directory.Ranges(ctx, unknown)
	if err != nil {
		return nil, err
	}
	r.learn(states)
	stores, _, _ = r.cachedLeaders(n, key)
	return stores, nil
}

func (r *routes) cachedLeaders(n int, key func(i int) []byte) (stores []uint64, unknown span.Span, missed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	stores = make([]uint64, n)
	var last route
	for i := range stores {
		if last.Target == 0 || !last.Span.Contains(key(i)) {
			last = route{}
			for _, known := range r.known.Overlapping(span.Key(key(i))) {
				last = known
			}
		}
		if stores[i] = last.Target; last.Target == 0 {
			if !missed {
				unknown.Start, missed = key(i), true
			}
			unknown.End = span.Key(key(i)).End
		}
	}
	return stores, unknown, missed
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
	return found, unknown, missed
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
