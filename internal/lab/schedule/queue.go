//go:build linux

package main

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Cores are booked in hundredths. A quarter of each stays free, since tests work in bursts.
	wholeCore, bookable = 100, 75
	// The quiet tests leave three quarters free.
	bookableWhenQuiet = 25
	// leastBooking bounds how many idle clusters run at once, and so the memory and the ports that they take.
	leastBooking = 25
	// A test books at least a whole core while it starts its nodes and servers.
	startUp = 2 * time.Second
)

// runQueue calls run for each test, and returns when all have ended. The quiet tests follow the usual ones, and the timed
// tests come last, one after another. Pinning them to cores of their own beside the others is not enough: see journal/scheduling-tests.md.
func runQueue(ctx context.Context, tests []test, costs costs, cores int, run func(test)) {
	slices.SortFunc(tests, func(a, b test) int {
		return cmp.Or(cmp.Compare(costs.of(b).seconds, costs.of(a).seconds), cmp.Compare(a.key(), b.key()))
	})
	var usual, quiet, timed []test
	for _, t := range tests {
		switch {
		case t.timed:
			timed = append(timed, t)
		case t.quiet:
			quiet = append(quiet, t)
		default:
			usual = append(usual, t)
		}
	}
	runSideBySide(ctx, usual, costs, int64(cores*bookable), run)
	runSideBySide(ctx, quiet, costs, int64(cores*bookableWhenQuiet), run)
	for _, t := range timed {
		if ctx.Err() == nil {
			run(t)
		}
	}
}

// runSideBySide starts each test in turn, once its booking fits into size.
func runSideBySide(ctx context.Context, tests []test, costs costs, size int64, run func(test)) {
	var running sync.WaitGroup
	pool := semaphore.NewWeighted(size)
	for _, t := range tests {
		steady := min(max(int64(costs.of(t).cores*wholeCore), leastBooking), size)
		atFirst := min(max(steady, wholeCore), size)
		if pool.Acquire(ctx, atFirst) != nil {
			break
		}
		running.Go(func() {
			started := sync.OnceFunc(func() { pool.Release(atFirst - steady) })
			timer := time.AfterFunc(startUp, started)
			run(t)
			timer.Stop()
			started()
			pool.Release(steady)
		})
	}
	running.Wait()
}
