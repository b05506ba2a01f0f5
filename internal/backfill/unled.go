package backfill

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// unledPatience is how long a lookup waits for a store before it asks whether to give the call up, and then asks again.
const unledPatience = 50 * time.Millisecond

type unledKey struct{}

// WithUnled returns a context whose lookups of previous values wait only briefly for a store, if unled says
// that the range of one of the call's keys has no leader that is heard. Such a call counts as unanswered.
func WithUnled(ctx context.Context, unled func(key []byte) bool) context.Context {
	return context.WithValue(ctx, unledKey{}, unled)
}

// untilUnled returns the context for one call about some keys. The caller must call end after it.
func untilUnled(ctx context.Context, keys [][]byte) (call context.Context, end func()) {
	unled, watched := ctx.Value(unledKey{}).(func([]byte) bool)
	if !watched {
		return ctx, func() {}
	}
	call, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for sleep.For(call, unledPatience) && !slices.ContainsFunc(keys, unled) {
		}
		cancel()
	})
	return call, func() { cancel(); watcher.Wait() }
}
