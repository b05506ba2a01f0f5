package kv

import (
	"container/list"
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// placesPerCore is how many calls may always be under way, and how many more may begin at once.
	placesPerCore = 16
	// While calls wait, a gate lets a quarter of that many more in at each gateTick, unless the process is busy.
	gateTick = time.Millisecond
	// A busy process lets one in at every busyTicks, since those that are under way may all be waiting for a dead range.
	busyTicks = 10
	// A process is busy while more than runnablePerCore goroutines wait for each core.
	runnablePerCore = 8
)

// A gate keeps calls from beginning faster than the process can work on them. Once thousands share its cores, each takes
// so long that it loses a conflict, or has a store taken for dead, and all begin again. Calls that merely wait for the
// cluster hold up no others. See journal/bugs/a-go-writer-never-recovered-from-a-burst.md.
type gate struct {
	places int
	busy   func() bool

	mu              sync.Mutex
	underWay, limit int
	waiting         list.List // Of channels, which are closed to let their calls in.
	pacing          bool
}

func newGate() *gate {
	cores := runtime.GOMAXPROCS(0)
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	return &gate{places: placesPerCore * cores, limit: placesPerCore * cores, busy: func() bool {
		metrics.Read(runnable)
		return int(runnable[0].Value.Uint64()) > runnablePerCore*cores
	}}
}

// enter waits for a place. Unless it fails, the caller must leave.
func (g *gate) enter(ctx context.Context) error {
	g.mu.Lock()
	if g.underWay < g.limit {
		g.underWay++
		g.mu.Unlock()
		return nil
	}
	admitted := make(chan struct{})
	place := g.waiting.PushBack(admitted)
	if !g.pacing {
		g.pacing = true
		go g.pace()
	}
	g.mu.Unlock()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-admitted:
		return nil
	default:
		g.waiting.Remove(place)
		return ctx.Err()
	}
}

func (g *gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.underWay--
	g.setLimit(min(g.limit, g.underWay+g.places))
}

// setLimit needs the lock.
func (g *gate) setLimit(limit int) {
	for g.limit = limit; g.underWay < limit && g.waiting.Len() > 0; g.underWay++ {
		close(g.waiting.Remove(g.waiting.Front()).(chan struct{}))
	}
}

// pace moves the limit for as long as calls wait.
func (g *gate) pace() {
	for tick, pacing := 1, true; pacing; tick++ {
		time.Sleep(gateTick)
		busy := g.busy()
		g.mu.Lock()
		if !busy {
			g.setLimit(max(g.limit, g.underWay+g.places/4))
		} else {
			if tick%busyTicks == 0 {
				g.setLimit(g.underWay + 1)
			}
			g.setLimit(g.places)
		}
		pacing = g.waiting.Len() > 0
		g.pacing = pacing
		g.mu.Unlock()
	}
}
