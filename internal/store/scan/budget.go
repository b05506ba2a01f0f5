package scan

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A Budget limits how many steps a store runs at once.
//
// Catch-ups hold the checkpoint back, so they may use every slot, and one is
// theirs alone. Other reads rest for as long as they worked.
type Budget struct {
	slots chan struct{}
	// gentle holds a token for each slot that other reads may use. Its value is
	// the rest still owed, which is too short for a timer.
	gentle chan time.Duration
	// extra is the rest, in nanoseconds, that is owed for steps which used several cores.
	extra atomic.Int64
}

// NewBudget returns a budget that suits this machine: at most half of one core
// for other reads if it has fewer than four, and one core otherwise.
func NewBudget() *Budget {
	slots := 2
	if runtime.GOMAXPROCS(0) >= 4 {
		slots = 3
	}
	b := &Budget{slots: make(chan struct{}, slots), gentle: make(chan time.Duration, slots-1)}
	for range slots - 1 {
		b.gentle <- 0
	}
	return b
}

// Urgent runs a step of a catch-up.
func (b *Budget) Urgent(step func()) {
	b.slots <- struct{}{}
	defer func() { <-b.slots }()
	step()
}

// Gentle runs a step of any other read, unless ctx ends first.
func (b *Budget) Gentle(ctx context.Context, step func()) error {
	var owed time.Duration
	select {
	case owed = <-b.gentle:
	case <-ctx.Done():
		return ctx.Err()
	}
	b.Urgent(func() {
		began := time.Now()
		step()
		owed += time.Since(began) + time.Duration(b.extra.Swap(0))
	})
	const minRest, maxRest = 2 * time.Millisecond, 200 * time.Millisecond
	if owed < minRest {
		b.gentle <- owed
	} else {
		time.AfterFunc(min(owed, maxRest), func() { b.gentle <- 0 })
	}
	return nil
}

// Together runs part of a gentle step on several goroutines, so that they wait for the disk at the same time.
// If they work at the same time too, the rest is that much longer, and the step gets no more of the cores.
func (b *Budget) Together(lanes int, lane func()) {
	if lanes == 1 {
		lane()
		return
	}
	var wg sync.WaitGroup
	var worked atomic.Int64
	began := time.Now()
	for range lanes {
		wg.Go(func() { worked.Add(int64(work(lane))) })
	}
	wg.Wait()
	b.extra.Add(2 * max(worked.Load()-int64(time.Since(began)), 0))
}
