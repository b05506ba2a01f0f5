package backfill

import (
	"context"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// maxLookupsPerStore bounds the answers that a store may have for this client and not yet have sent. Each may be a value of 4 MiB.
	maxLookupsPerStore = 16
	// A store is slow on purpose with lookups of changes that are older than recentAge, so those have slots of their own.
	recentAge = 10 * time.Second
)

// lookupSlots are for each store by itself, so that one which is silent holds back no lookup of the others.
type lookupSlots struct{ byStore sync.Map }

// take waits for a slot. It gives up after patience, since the range may have another leader by then.
func (l *lookupSlots) take(ctx context.Context, store uint64, oldest timestamp.TS, patience time.Duration) (release func(), err error) {
	type kind struct {
		store  uint64
		recent bool
	}
	found, _ := l.byStore.LoadOrStore(kind{store, time.Since(oldest.Time()) < recentAge}, make(chan struct{}, maxLookupsPerStore))
	slots := found.(chan struct{})
	select {
	case slots <- struct{}{}:
		return func() { <-slots }, nil
	case <-time.After(patience):
		return nil, errSilent
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
