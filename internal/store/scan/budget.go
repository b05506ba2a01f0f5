package scan

import (
	"context"
	"runtime"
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
		owed += time.Since(began)
	})
	const minRest, maxRest = 2 * time.Millisecond, 200 * time.Millisecond
	if owed < minRest {
		b.gentle <- owed
	} else {
		time.AfterFunc(min(owed, maxRest), func() { b.gentle <- 0 })
	}
	return nil
}
