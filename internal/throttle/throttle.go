// Package throttle keeps a flood of client work from starving a node's own goroutines.
//
// Go has no priorities. Each call of a client is a goroutine that runs beside the
// oracle, a store's loop or capture's streams, so enough calls stop those, and with
// them the checkpoint. Refusing does not help, since a refusal costs about as much
// as an answer.
//
// So only so much client work passes in each round of the scheduler, which is the
// time in which every runnable goroutine runs once. The rest waits in order. With
// cores to spare a round takes no time, and nothing is held up.
package throttle

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// A Throttle lets a fixed amount of work pass in each round.
type Throttle struct {
	// Round is what is left of the present round. A test can hold it, as if the round never ended.
	Round *semaphore.Weighted
	await func()
}

// New returns a throttle for perRound units of work. If await is set, a round also lasts until that returns.
func New(perRound int, await func()) *Throttle {
	return &Throttle{semaphore.NewWeighted(int64(perRound)), await}
}

// Wait returns when it is the turn of so many units of work, or with false if ctx ends first.
// It gives their share of the round back before it returns, so a slow client holds up no other.
func (t *Throttle) Wait(ctx context.Context, units int) bool {
	if t.Round.Acquire(ctx, int64(units)) != nil {
		return false
	}
	if t.await != nil {
		t.await()
	}
	runtime.Gosched() // After await too, or its goroutine and the waiters would wake each other ahead of all others.
	t.Round.Release(int64(units))
	return true
}
