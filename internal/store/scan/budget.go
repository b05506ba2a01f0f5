package scan

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// maxGentleSteps may wait for the disk at once.
	maxGentleSteps = 8
	// A rest below minRest is too short for a timer, and is carried over. One step is owed at most maxRest.
	minRest, maxRest = 2 * time.Millisecond, 200 * time.Millisecond
	// The lanes that lookups may add to their own: those for recent changes, and the others.
	maxLiveLanes, maxGentleLanes = 64, 32
)

// A Budget limits what reads of history take from a store.
//
// Catch-ups hold the checkpoint back, so they have slots of their own and never rest. Other reads are gentle.
// Their time on a core is rationed, and apart from that, how many of them may wait for the disk at once.
// So a slow disk does not make them rest.
type Budget struct {
	// Live is for the previous values of recent changes, whose number the rate of writes bounds.
	Live *Lanes
	// Old is for other lookups, within a gentle step.
	Old *Lanes

	urgent, gentle chan struct{}
	// turnstile is held by the gentle step that is next to begin.
	turnstile chan struct{}
	// price is how many nanoseconds pay for one on a core.
	price int64
	// usual is about what a gentle step costs, in nanoseconds on a core. Each pays that in
	// advance, so that steps overlap only while they wait, and never take all cores at once.
	usual atomic.Int64

	mu        sync.Mutex
	paidUntil time.Time // When the work so far will have been paid for.
}

// NewBudget returns a budget that suits this machine: at most half of one core
// for gentle reads if it has fewer than four, and one core otherwise.
func NewBudget() *Budget {
	slots, price := 2, int64(2)
	if runtime.GOMAXPROCS(0) >= 4 {
		slots, price = 3, 1
	}
	b := &Budget{urgent: make(chan struct{}, slots), gentle: make(chan struct{}, maxGentleSteps), turnstile: make(chan struct{}, 1), price: price}
	b.Live = &Lanes{slots: make(chan struct{}, maxLiveLanes), run: func(lane func()) { lane() }}
	b.Old = &Lanes{slots: make(chan struct{}, maxGentleLanes), run: b.metered}
	return b
}

// Urgent runs a step of a catch-up.
func (b *Budget) Urgent(step func()) {
	b.urgent <- struct{}{}
	defer func() { <-b.urgent }()
	step()
}

// Gentle runs a step of any other read, unless ctx ends first.
func (b *Budget) Gentle(ctx context.Context, step func()) error {
	select {
	case b.gentle <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-b.gentle }()
	b.turnstile <- struct{}{}
	for rest := b.owed(); rest >= minRest && sleep.For(ctx, rest); {
		rest = b.owed()
	}
	if ctx.Err() != nil {
		<-b.turnstile
		return ctx.Err()
	}
	began, advance := time.Now(), time.Duration(b.usual.Load())
	b.charge(began, advance)
	<-b.turnstile

	excess := Work(step) - advance
	b.charge(began, excess)
	b.usual.Store(int64(advance + excess/4))
	return nil
}

func (b *Budget) owed() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Until(b.paidUntil)
}

// charge books work that began at some time, or gives back an advance. Idle time before then earns nothing.
func (b *Budget) charge(began time.Time, worked time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.paidUntil.Before(began) {
		b.paidUntil = began
	}
	b.paidUntil = b.paidUntil.Add(min(time.Duration(int64(worked)*b.price), worked.Abs()+maxRest))
}

func (b *Budget) metered(lane func()) {
	began := time.Now()
	b.charge(began, Work(lane))
}

// Together runs part of a gentle step on several goroutines, so that they wait for the disk at the same time.
// Their work is paid for like the step's own.
func (b *Budget) Together(lanes int, lane func()) {
	var others sync.WaitGroup
	for i := range lanes {
		if i == lanes-1 {
			lane()
		} else {
			others.Go(func() { b.metered(lane) })
		}
	}
	others.Wait()
}
