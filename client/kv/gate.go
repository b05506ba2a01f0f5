package kv

import (
	"container/list"
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// placesPerCore is how many calls may always be under way, and how many more may begin at once.
	placesPerCore = 16
	// While calls wait, a gate lets a quarter of that many more in at each gateTick, unless the process is busy.
	gateTick = time.Millisecond
	// A busy process lets one in at every busyTicks, since those that are under way may all be waiting. Its ticks can be very slow.
	// So it also lets one in for each sign that a call waits for a dead range, up to one for each busyPause.
	busyTicks, busyPause = 10, 10 * time.Millisecond
	// A call is taken to be waiting, and needs no place, once every place could have been used so many times since it began.
	overtakings = 4
	// A process is busy while more than runnablePerCore goroutines wait for each core.
	runnablePerCore = 8
)

// A gate keeps the transactions of TiKV's client from beginning faster than the process can work on them. Nothing tells
// when those end, so they cannot have a window as a DB's do. Once thousands share its cores, each takes
// so long that it loses a conflict, or has a store taken for dead, and all begin again. Calls that merely wait for the
// cluster hold up no others. See journal/bugs/a-go-writer-never-recovered-from-a-burst.md.
type gate struct {
	places int
	busy   func() bool
	// setbacks counts the requests that have found no leader, and the look-ups that were repeated, since it was last read.
	setbacks atomic.Int64

	mu              sync.Mutex
	underWay, limit int
	waiting         list.List // Of waiters, the oldest first.
	pacing          bool
	last            ticket
	// recent has the latest tickets that are still under way, each at its number modulo the length. overtaken counts the others.
	recent    []ticket
	overtaken int
}

// A waiter is sent its call's ticket. By late, half of its time has gone.
type waiter struct {
	admitted chan ticket
	late     time.Time
}

// A ticket is a call's number, in the order in which they were let in.
type ticket uint64

func newGate() *gate {
	cores := runtime.GOMAXPROCS(0)
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	return gateOf(placesPerCore*cores, func() bool {
		metrics.Read(runnable)
		return int(runnable[0].Value.Uint64()) > runnablePerCore*cores
	})
}

func gateOf(places int, busy func() bool) *gate {
	return &gate{places: places, limit: places, busy: busy, recent: make([]ticket, overtakings*places)}
}

// enter waits for a place. Unless it fails, the caller must leave.
func (g *gate) enter(ctx context.Context) (ticket, error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	g.mu.Lock()
	if g.underWay < g.limit {
		defer g.mu.Unlock()
		return g.admit(), nil
	}
	admitted := make(chan ticket, 1)
	patience := oraclePatience
	if deadline, ok := ctx.Deadline(); ok {
		patience = time.Until(deadline)
	}
	place := g.waiting.PushBack(waiter{admitted, time.Now().Add(patience / 2)})
	if !g.pacing {
		g.pacing = true
		go g.pace()
	}
	g.mu.Unlock()
	select {
	case t := <-admitted:
		return t, nil
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case t := <-admitted:
		return t, nil
	default:
		g.waiting.Remove(place)
		return 0, ctx.Err()
	}
}

// admit needs the lock.
func (g *gate) admit() ticket {
	g.last++
	g.underWay++
	if *g.slot(g.last) != 0 {
		g.overtaken++
	}
	*g.slot(g.last) = g.last
	return g.last
}

func (g *gate) slot(t ticket) *ticket { return &g.recent[t%ticket(len(g.recent))] }

func (g *gate) leave(t ticket) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.underWay--; *g.slot(t) == t {
		*g.slot(t) = 0
	} else {
		g.overtaken--
	}
	g.setLimit(min(g.limit, g.underWay+g.places))
}

// setLimit needs the lock.
func (g *gate) setLimit(limit int) {
	for g.limit = limit; g.underWay < limit && g.waiting.Len() > 0; {
		next := g.waiting.Front()
		if time.Now().After(next.Value.(waiter).late) { // If all waited that long, each would begin just as its deadline passes.
			next = g.waiting.Back()
		}
		g.waiting.Remove(next).(waiter).admitted <- g.admit()
	}
}

func (g *gate) noteSetback() { g.setbacks.Add(1) }

// pace moves the limit for as long as calls wait.
func (g *gate) pace() {
	g.setbacks.Store(0)
	for tick, paid, pacing := 1, time.Now(), true; pacing; tick++ {
		time.Sleep(gateTick)
		busy, due := g.busy(), time.Since(paid).Truncate(busyPause)
		paid = paid.Add(due)
		extra := 0
		if due > 0 {
			extra = min(int(due/busyPause), int(g.setbacks.Swap(0)))
		}
		if tick%busyTicks == 0 {
			extra = max(extra, 1)
		}
		g.mu.Lock()
		g.setLimit(max(g.limit, g.underWay+extra))
		if busy {
			g.setLimit(g.places + g.overtaken)
		} else {
			g.setLimit(max(g.limit, g.underWay+g.places/4))
		}
		pacing = g.waiting.Len() > 0
		g.pacing = pacing
		g.mu.Unlock()
	}
}
