package gateway

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/window"
)

// Requests for a range without a leader, or for a stuck key, stand aside, or they would fill the rooms that others need. What the node
// knows of those decides only where a request waits, so it may be wrong. See journal/bugs/a-dead-range-fills-the-gateway.md.

const (
	// A request looks at its ranges again after waitingRecheck while it waits for them, and after runningRecheck once it runs.
	waitingRecheck, runningRecheck = 100 * time.Millisecond, 500 * time.Millisecond
	// failoverTime is more than a range with a quorum needs to replace its leader.
	failoverTime = 5 * time.Second
)

// Leaderless reports whether the range of a key seems to have no leader, and since when.
type Leaderless func(key []byte) (since time.Time, is bool)

// A place is one request's share of a room.
type place struct {
	g    *Gateway
	size int64
	// paidAhead says that all of the body counts in aheadRoom, so that the request may wait in no other.
	paidAhead bool

	mu    sync.Mutex          // Guards the rest.
	room  *semaphore.Weighted // It is nil while the request is in none.
	watch *time.Timer
	// overdue has its keys once they count in stuckKeys.
	overdue [][]byte
}

// enter waits for a room, and then leaves the one before.
func (p *place) enter(ctx context.Context, room *semaphore.Weighted) error {
	if room.Acquire(ctx, p.size) != nil {
		return httpapi.Unavailable("this node has too many transactions under way; try again")
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.exchangeLocked(room)
	return nil
}

func (p *place) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.exchangeLocked(nil); p.watch != nil {
		p.watch.Stop()
	}
	if p.overdue != nil {
		p.g.stuck.count(p.overdue, -1)
		p.overdue = nil
	}
}

func (p *place) exchangeLocked(acquired *semaphore.Weighted) {
	if p.room != nil {
		p.room.Release(p.size)
	}
	p.room = acquired
}

// inTurn runs a request that has been parsed, once the window lets it begin. From then on it counts as size.
// It waits in no room if it can, since a room serves the oldest first, and so would begin each request just as its caller gives up.
func (p *place) inTurn(ctx context.Context, w *window.Window, size int64, keys [][]byte, run func(context.Context, *kv.DB) error) (err error) {
	usual := p.room
	if p.paidAhead {
		p.leave()
		p.size = size
	}
	ctx = window.WithPatience(ctx, overloadPatience)
	turn, err := w.Enter(ctx)
	if err != nil {
		return err
	}
	defer func() {
		ending := window.Unmeasured
		if err == nil {
			ending = window.Succeeded
		} else if kv.IsOverload(err) {
			ending = window.Refused
		} else if ctx.Err() != nil {
			ending = window.TimedOut
		}
		turn.Leave(ending)
	}()
	if p.room == nil {
		if err := p.enter(ctx, usual); err != nil {
			return err
		}
	}
	if err := p.settle(ctx, keys...); err != nil {
		return err
	}
	db, err := p.g.connect(ctx)
	if err != nil {
		return err
	}
	return run(turn.Within(ctx), db)
}

// settle returns once the request is in the right room for its keys. Call it once, before anything is sent to the stores.
func (p *place) settle(ctx context.Context, keys ...[]byte) error {
	if err := p.findRoom(ctx, keys); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watch = time.AfterFunc(runningRecheck, func() { p.standAside(keys) })
	return nil
}

func (p *place) findRoom(ctx context.Context, keys [][]byte) error {
	for usual := p.room; ; {
		since, leaderless := p.g.anyLeaderless(keys)
		hindered := leaderless || p.g.stuck.any(keys)
		if !hindered && p.room != nil {
			return nil
		} else if !hindered { // It looks again afterwards, since that wait may be long.
			if err := p.enter(ctx, usual); err != nil {
				return err
			}
			continue
		}
		if p.paidAhead {
			p.leave()
		}
		if p.room != nil && (!leaderless || time.Since(since) > failoverTime) {
			return p.tryOrRefuse()
		}
		turn, cancel := context.WithTimeout(ctx, waitingRecheck)
		err := p.enter(turn, p.g.trialRoom)
		if cancel(); err == nil {
			return nil
		} else if ctx.Err() != nil {
			return tooManyHindered()
		}
	}
}

func tooManyHindered() error {
	return httpapi.Unavailable("a range of this request has no leader, or a key of it stays locked, and too many others wait likewise; nothing was written, so try again")
}

func (p *place) tryOrRefuse() error {
	if !p.g.trialRoom.TryAcquire(p.size) {
		return tooManyHindered()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.exchangeLocked(p.g.trialRoom)
	return nil
}

// standAside moves a request that is running, if a range of it has lost its leader meanwhile, or a key of it is stuck.
func (p *place) standAside(keys [][]byte) {
	_, stranded := p.g.anyLeaderless(keys)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.room == nil { // It has ended.
		return
	}
	if !stranded {
		if p.overdue == nil {
			p.overdue = keys
			p.g.stuck.count(keys, 1)
		}
		stranded = p.g.stuck.any(keys)
	}
	switch {
	case p.room == p.g.trialRoom:
	case stranded && p.g.strandedRoom.TryAcquire(p.size):
		p.exchangeLocked(p.g.strandedRoom)
	default:
		p.watch.Reset(runningRecheck)
	}
}

func (g *Gateway) anyLeaderless(keys [][]byte) (since time.Time, is bool) {
	for _, key := range keys {
		if since, is = g.leaderless(key); is {
			break
		}
	}
	return since, is
}
