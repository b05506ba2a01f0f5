// Package sleep waits for a time, unless a context ends first.
package sleep

import (
	"context"
	"time"
)

// processStart differs among nodes, so they do not all report to control at one moment.
var processStart = time.Now()

// Aligned is For until the next multiple of interval since the process began. A process's periodic
// chores thus share their wakings, which on an idle node cost more than the chores do.
func Aligned(ctx context.Context, interval time.Duration) bool {
	return For(ctx, UntilMultiple(interval))
}

// UntilMultiple returns how long Aligned would wait.
func UntilMultiple(interval time.Duration) time.Duration {
	return interval - (time.Since(processStart)%interval+interval)%interval // A test's clock may be before the start.
}

// For waits for d, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
