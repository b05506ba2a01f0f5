// Package stall measures how long the machine has kept a test's programs waiting, for a core or for the disk.
// That, and nothing that the product says of itself, is what may excuse a test that judges real time.
//
// The probe is a process of its own, so a product that runs inside the test cannot delay it by crowding Go's scheduler.
package stall

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// Least is the shortest silence for which a node suspects another. Stalls that add up to less excuse nothing.
	Least = 200 * time.Millisecond
	// patience is how long stalls may keep a test from a verdict.
	patience = 3 * time.Minute
)

// A Watch is a stopwatch that tells stalls from the rest of the time.
type Watch struct {
	t      testing.TB
	began  time.Time
	before time.Duration
}

// Start returns a watch that counts from now.
func Start(t testing.TB) Watch {
	w := Watch{t: t}
	w.before, w.began = w.Stalled(), time.Now()
	return w
}

// Stalled returns the sum of the stalls so far.
func (w Watch) Stalled() time.Duration {
	total, err := askProbe()
	if err != nil {
		w.t.Errorf("the probe of stalls has failed: %v", err)
	}
	return total - w.before
}

// Elapsed returns the time so far, without the stalls.
func (w Watch) Elapsed() time.Duration { return time.Since(w.began) - w.Stalled() }

// Context returns a context that ends once limit has passed, without the stalls. The caller cancels it.
func Context(t testing.TB, limit time.Duration) (context.Context, context.CancelFunc) {
	w, ended := Start(t), make(chan struct{})
	ctx, cancel := context.WithCancelCause(t.Context())
	go func() {
		defer close(ended)
		for left := limit; left > 0 && time.Since(w.began) < limit+patience && sleep.For(ctx, max(left, 10*tick)); {
			left = limit - w.Elapsed()
		}
		cancel(fmt.Errorf("%s have passed, not counting the machine's stalls", limit))
	}()
	return ctx, func() {
		cancel(nil)
		<-ended
	}
}
