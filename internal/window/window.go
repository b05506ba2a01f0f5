package window

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

// ErrOverloaded refuses a call that has waited for too long.
var ErrOverloaded = errors.New("the cluster or this writer is overloaded, so the call was not sent and nothing was written; try again later")

const (
	// While calls wait, they are looked at once in each tick, and counted in periods of so many ticks.
	tick, periodTicks = 25 * time.Millisecond, 10
	// The window is outrun once more calls have come than it has let in for so many periods. It remembers that, and its refusals, for as many.
	outrunPeriods = 4
	// A call then waits for one part in patienceShare of the time to its deadline, and at most for maxPatience.
	patienceShare, maxPatience = 4, 10 * time.Second
)

// A Window has a place for each call that may be open. It is safe for concurrent use.
type Window struct {
	mu    sync.Mutex
	size  size
	open  list.List    // Of places, the oldest first.
	lines [2]list.List // Of waiters, the oldest first. Calls that have already done some work have the first.

	ticker *time.Timer // It is nil unless calls wait.
	ticks  int
	period counts
	// outrunFor counts periods in a row. The other two count down the periods for which they still hold.
	outrunFor, impatient, newestFirst int
	// No waiter's patience ends before firstImpatient, and none is hopeless before firstHopeless.
	firstImpatient, firstHopeless time.Time
}

type counts struct{ came, letIn, ended, refused int }

// A Place is one call's. Only that call may use it.
type Place struct {
	window   *Window
	began    time.Time
	allowed  time.Duration // Until its deadline, or zero.
	patience time.Duration // That of WithPatience, or zero.
	among    int           // The calls that were open when it began, itself included.
	element  *list.Element // It is nil once the place no longer counts.
}

type waiter struct {
	place               *Place
	deadline            time.Time
	impatient, hopeless time.Time
	answer              chan bool
}

// New returns a window of the first size.
func New() *Window { return &Window{size: size{places: firstPlaces}} }

type patienceKey struct{}

// WithPatience has calls wait for no longer than d in a window that is outrun, and take little more than that once they are let in.
// It is for callers whose real deadline is not known.
func WithPatience(ctx context.Context, d time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, d)
}

// Enter waits for a place. It fails with ErrOverloaded or the error of ctx. Otherwise the caller must leave the place.
func (w *Window) Enter(ctx context.Context) (*Place, error) {
	p := &Place{window: w}
	return p, p.take(ctx, &w.lines[1])
}

// Continue is Enter for a call that has already done some work, and so goes ahead of those that have done none.
func (w *Window) Continue(ctx context.Context) (*Place, error) {
	p := &Place{window: w}
	return p, p.Return(ctx)
}

// Return takes a place again that was left. It goes ahead as Continue does.
func (p *Place) Return(ctx context.Context) error {
	if p.Bypasses() {
		return nil
	}
	return p.take(ctx, &p.window.lines[0])
}

func (p *Place) take(ctx context.Context, line *list.List) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	w, now := p.window, time.Now()
	deadline, _ := ctx.Deadline()
	p.patience, _ = ctx.Value(patienceKey{}).(time.Duration)
	w.mu.Lock()
	w.period.came++
	if w.lapse(now); w.open.Len() < w.size.places && w.waiting() == 0 {
		defer w.mu.Unlock()
		w.admit(p, deadline, now)
		return nil
	}
	wait := newWaiter(ctx, p, now)
	inLine := line.PushBack(wait)
	w.noteTimes(wait)
	if w.ticker == nil {
		w.ticks, w.period, w.ticker = 0, counts{}, time.AfterFunc(tick, w.tick)
	}
	w.letIn(now)
	w.mu.Unlock()
	select {
	case admitted := <-wait.answer:
		return refusalUnless(admitted)
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(wait.answer) > 0 {
		return refusalUnless(<-wait.answer)
	}
	line.Remove(inLine)
	w.period.refused++
	return ctx.Err()
}

func refusalUnless(admitted bool) error {
	if admitted {
		return nil
	}
	return ErrOverloaded
}

var never = time.Unix(1<<40, 0)

func newWaiter(ctx context.Context, p *Place, now time.Time) *waiter {
	wait := &waiter{place: p, hopeless: never, answer: make(chan bool, 1)}
	patience := cmp.Or(p.patience, maxPatience)
	if wait.deadline, _ = ctx.Deadline(); !wait.deadline.IsZero() {
		left := wait.deadline.Sub(now)
		// A call that began any later would mostly end with an unknown outcome.
		patience, wait.hopeless = min(patience, left/patienceShare), wait.deadline.Add(-min(left/3, maxPatience))
	}
	wait.impatient = now.Add(patience)
	return wait
}

// An Ending is what a call's end says about the load.
type Ending uint8

// The endings.
const (
	// Unmeasured says nothing, as after a conflict.
	Unmeasured Ending = iota
	// Succeeded has the time that the call took count.
	Succeeded
	// Overloaded is for a call that the cluster has refused for its load, or that has run out of time.
	Overloaded
)

// Leave gives the place to another call. It does nothing if the place has been left.
func (p *Place) Leave(how Ending) {
	if p.began.IsZero() {
		return
	}
	w, now := p.window, time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	lapsed := p.element == nil
	if !lapsed {
		w.open.Remove(p.element)
	}
	if how == Succeeded {
		w.period.ended++
	}
	if how != Unmeasured {
		w.size.observe(call{among: p.among, took: now.Sub(p.began), allowed: p.allowed, failed: how == Overloaded, lapsed: lapsed}, now)
	}
	p.element, p.began = nil, time.Time{}
	w.letIn(now)
}

// Places returns how many calls may be open just now.
func (w *Window) Places() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.size.places
}

// The methods below need the lock.

func (w *Window) waiting() int { return w.lines[0].Len() + w.lines[1].Len() }

func (w *Window) admit(p *Place, deadline, now time.Time) {
	w.period.letIn++
	p.element = w.open.PushBack(p)
	if p.began, p.among, p.allowed = now, w.open.Len(), 0; !deadline.IsZero() {
		p.allowed = deadline.Sub(now)
	}
	if p.patience > 0 {
		p.allowed = min(cmp.Or(p.allowed, slackShare*p.patience), slackShare*p.patience)
	}
}

// lapse stops counting the calls that take far longer than the rest. They wait for a dead range or in their callers' code, and must hold up no others.
func (w *Window) lapse(now time.Time) {
	for e := w.open.Front(); e != nil && now.Sub(e.Value.(*Place).began) > w.size.lapse(); e = w.open.Front() {
		w.open.Remove(e).(*Place).element = nil
	}
}

func (w *Window) letIn(now time.Time) {
	for i := range w.lines {
		for line := &w.lines[i]; line.Len() > 0 && w.open.Len() < w.size.places; {
			next := line.Front()
			if w.newestFirst > 0 {
				next = line.Back()
			}
			wait := line.Remove(next).(*waiter)
			w.admit(wait.place, wait.deadline, now)
			wait.answer <- true
		}
	}
}

func (w *Window) noteTimes(wait *waiter) {
	if wait.impatient.Before(w.firstImpatient) {
		w.firstImpatient = wait.impatient
	}
	if wait.hopeless.Before(w.firstHopeless) {
		w.firstHopeless = wait.hopeless
	}
}

func (w *Window) tick() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if w.ticks++; w.ticks%periodTicks == 0 {
		w.endPeriod()
	}
	if now.After(w.firstHopeless) || w.impatient > 0 && now.After(w.firstImpatient) {
		w.refuseOverdue(now)
	}
	w.lapse(now)
	if w.letIn(now); w.waiting() > 0 {
		w.ticker.Reset(tick)
	} else {
		w.ticker, w.outrunFor, w.impatient, w.newestFirst = nil, 0, 0, 0
	}
}

// endPeriod takes neither a burst nor a stall for an overload. In the first calls soon stop coming, and in the second none ends.
func (w *Window) endPeriod() {
	const margin = 10 // One part in so many is no difference.
	p := w.period
	served := max(p.letIn, p.ended) // A window that shrinks lets in fewer than end.
	w.period, w.impatient, w.newestFirst = counts{}, max(w.impatient-1, 0), max(w.newestFirst-1, 0)
	if w.outrunFor++; p.ended == 0 || p.came <= served+served/margin {
		w.outrunFor = 0
	}
	if w.outrunFor >= outrunPeriods || w.impatient > 0 && w.outrunFor > 0 {
		w.impatient = outrunPeriods
	}
	if p.refused > p.letIn/margin {
		w.newestFirst = outrunPeriods
	}
}

func (w *Window) refuseOverdue(now time.Time) {
	w.firstImpatient, w.firstHopeless = never, never
	for i := range w.lines {
		for e := w.lines[i].Front(); e != nil; {
			this, wait := e, e.Value.(*waiter)
			if e = e.Next(); now.After(wait.hopeless) || w.impatient > 0 && now.After(wait.impatient) {
				w.lines[i].Remove(this)
				w.period.refused++
				wait.answer <- false
			} else {
				w.noteTimes(wait)
			}
		}
	}
}

type placeKey struct{}

// Within returns a context for the work of a call that has p. A library that finds the place there needs none of its own.
func (p *Place) Within(ctx context.Context) context.Context {
	return context.WithValue(ctx, placeKey{}, p)
}

// Bypassed returns a context for a call that is not to be held back at all. It lets the lab load a cluster as a writer without a window would.
func Bypassed(ctx context.Context) context.Context { return new(Place).Within(ctx) }

// Bypasses reports whether the place is that of [Bypassed].
func (p *Place) Bypasses() bool { return p.window == nil }

// PlaceOf returns the place that [Place.Within] has put into ctx, or nil.
func PlaceOf(ctx context.Context) *Place {
	p, _ := ctx.Value(placeKey{}).(*Place)
	return p
}
