//go:build linux

package main

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// timedCores is what the timed tests have to themselves, on a machine with at least twice as many.
	// On a smaller one they run last, with all of its cores.
	timedCores = 8

	// Cores are booked in hundredths. A quarter of each stays free, since tests work in bursts.
	wholeCore, bookable = 100, 75
	// leastBooking bounds how many idle clusters run at once, and so the memory and the ports that they take.
	leastBooking = 25
	// A test books at least a whole core while it starts its nodes and servers.
	startUp = 2 * time.Second
)

// runQueue calls run for each test, with the cores that it may use, and returns when all have ended.
func runQueue(ctx context.Context, tests []test, costs costs, cores []int, run func(test, []int)) {
	slices.SortFunc(tests, func(a, b test) int {
		return cmp.Or(cmp.Compare(costs.of(b).seconds, costs.of(a).seconds), cmp.Compare(a.key(), b.key()))
	})
	var usual, timed, last []test
	for _, t := range tests {
		switch {
		case t.alone, t.timed && len(cores) < 2*timedCores:
			last = append(last, t)
		case t.timed:
			timed = append(timed, t)
		default:
			usual = append(usual, t)
		}
	}
	inTurn := func(tests []test, own []int) {
		for _, t := range tests {
			if ctx.Err() == nil {
				run(t, own)
			}
		}
	}

	var running sync.WaitGroup
	var shared atomic.Pointer[[]int]
	pool := semaphore.NewWeighted(int64(len(cores) * bookable))
	if shared.Store(&cores); len(timed) > 0 {
		shared.Store(new(cores[:len(cores)-timedCores]))
		pool.TryAcquire(timedCores * bookable)
		running.Go(func() {
			inTurn(timed, cores[len(cores)-timedCores:])
			shared.Store(&cores)
			pool.Release(timedCores * bookable)
		})
	}
	for _, t := range usual {
		most := int64(len(*shared.Load()) * bookable)
		steady := min(max(int64(costs.of(t).cores*wholeCore), leastBooking), most)
		atFirst := min(max(steady, wholeCore), most)
		if pool.Acquire(ctx, atFirst) != nil {
			break
		}
		running.Go(func() {
			started := sync.OnceFunc(func() { pool.Release(atFirst - steady) })
			timer := time.AfterFunc(startUp, started)
			run(t, *shared.Load())
			timer.Stop()
			started()
			pool.Release(steady)
		})
	}
	running.Wait()
	inTurn(last, cores)
}
