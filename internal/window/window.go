package window

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"time"

	"github.com/rangefeed/rangefeed/internal/steps"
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
	// Each waiter keeps a goroutine, so a flood cannot be left to wait for that long. It is one once the window has been outrun for floodPeriods,
	// though one part in floodTurnover of its calls ended in each, and floodLine wait. No more may then wait than are served in a period.
	floodPeriods, floodTurnover, floodLine = 2, 8, 8192
)

// A Window has a place for each call that may be open. It is safe for concurrent use.
type Window struct {
	steps steps.Queue // Only those use the other fields.
	size  size
	open  list.List    // Of tickets, the oldest first.
	lines [2]list.List // Of tickets, the oldest first. Calls that have already done some work have the first.
	// Each ticket in a line is in both.
	patienceEnds, hopeEnds limits

	ticker *time.Timer // It is nil unless calls wait.
	ticks  int
	period counts
	// The first two count periods in a row. The other two count down the periods for which they still hold.
	outrunFor, floodedFor, impatient, newestFirst int
	// maxLine is zero, unless there is a flood.
	maxLine int
}

type counts struct{ came, letIn, ended, refused int }

// A Place is one call's. Only that call may use it.
type Place struct {
	window *Window
	ticket *ticket // It is nil once the place has been left.
}

// A ticket stands for a call from when it asks for a place until it leaves that.
type ticket struct {
	deadline time.Time
	patience time.Duration // That of WithPatience, or zero.
	answered chan struct{}
	refusal  error

	in      *list.List // A line, the open calls, or nil.
	element *list.Element
	// These are for its time in a line. A patient call waits in one of any length.
	impatient, hopeless limit
	patient             bool
	// These are set when it is let in.
	began   time.Time
	allowed time.Duration // Until its deadline, or zero.
	among   int           // The calls that were open then, itself included.
}

func (t *ticket) join(l *list.List) { t.in, t.element = l, l.PushBack(t) }

func (t *ticket) quit() {
	t.in.Remove(t.element)
	t.in, t.element = nil, nil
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
	w, t := p.window, &ticket{answered: make(chan struct{})}
	t.deadline, _ = ctx.Deadline()
	t.patience, _ = ctx.Value(patienceKey{}).(time.Duration)
	w.steps.Do(func() { w.come(t, line, time.Now()) })
	select {
	case <-t.answered:
	case <-ctx.Done():
		err := ctx.Err()
		w.steps.Do(func() {
			if t.in == line {
				w.refuse(t, err)
			}
		})
		<-t.answered
	}
	if t.refusal == nil {
		p.ticket = t
	}
	return t.refusal
}

// An Ending is what a call's end says about the load.
type Ending uint8

// The endings.
const (
	// Unmeasured says nothing, as after a conflict.
	Unmeasured Ending = iota
	// Succeeded has the time that the call took count.
	Succeeded
	// Refused is for a call that the cluster has refused for its load.
	Refused
	// TimedOut is for one that has run out of time.
	TimedOut
)

// Leave gives the place to another call. It does nothing if the place has been left.
func (p *Place) Leave(how Ending) {
	w, t := p.window, p.ticket
	if t == nil {
		return
	}
	p.ticket = nil
	w.steps.Do(func() { w.leave(t, how, time.Now()) })
}

// Places returns how many calls may be open just now.
func (w *Window) Places() (places int) {
	w.steps.Await(func() { places = w.size.places })
	return places
}

// The methods below are for steps.

func (w *Window) waiting() int { return w.lines[0].Len() + w.lines[1].Len() }

var never = time.Unix(1<<40, 0)

func (w *Window) come(t *ticket, line *list.List, now time.Time) {
	w.period.came++
	if w.lapse(now); w.open.Len() < w.size.places && w.waiting() == 0 {
		w.admit(t, now)
		return
	}
	patience, hopeless := cmp.Or(t.patience, maxPatience), never
	if !t.deadline.IsZero() {
		left := t.deadline.Sub(now)
		// A call that began any later would mostly end with an unknown outcome.
		patience, hopeless = min(patience, left/patienceShare), t.deadline.Add(-min(left/3, maxPatience))
	}
	t.impatient, t.hopeless, t.patient = limit{at: now.Add(patience), ticket: t}, limit{at: hopeless, ticket: t}, patience >= maxPatience
	t.join(line)
	w.patienceEnds.add(&t.impatient)
	w.hopeEnds.add(&t.hopeless)
	if w.ticker == nil {
		w.ticks, w.period, w.ticker = 0, counts{}, time.AfterFunc(tick, func() { w.steps.Do(w.tick) })
	}
	w.letIn(now)
}

func (w *Window) admit(t *ticket, now time.Time) {
	w.period.letIn++
	t.join(&w.open)
	if t.began, t.among = now, w.open.Len(); !t.deadline.IsZero() {
		t.allowed = t.deadline.Sub(now)
	}
	if t.patience > 0 {
		t.allowed = min(cmp.Or(t.allowed, slackShare*t.patience), slackShare*t.patience)
	}
	w.steps.CloseSoon(t.answered)
}

func (w *Window) refuse(t *ticket, why error) {
	w.period.refused++
	w.takeFromLine(t)
	t.refusal = why
	w.steps.CloseSoon(t.answered)
}

func (w *Window) takeFromLine(t *ticket) {
	t.quit()
	w.patienceEnds.remove(&t.impatient)
	w.hopeEnds.remove(&t.hopeless)
}

func (w *Window) leave(t *ticket, how Ending, now time.Time) {
	lapsed := t.in == nil
	if !lapsed {
		t.quit()
	}
	if how == Succeeded {
		w.period.ended++
	}
	if how != Unmeasured {
		// While nobody waits, the window is not what sets the load, and a refusal says more about one store.
		refused := how == Refused && w.waiting() > 0
		w.size.observe(call{among: t.among, took: now.Sub(t.began), allowed: t.allowed, failed: how != Succeeded, refused: refused, lapsed: lapsed}, now)
	}
	w.letIn(now)
}

// lapse stops counting the calls that take far longer than the rest. They wait for a dead range or in their callers' code, and must hold up no others.
func (w *Window) lapse(now time.Time) {
	for e := w.open.Front(); e != nil && now.Sub(e.Value.(*ticket).began) > w.size.lapse(); e = w.open.Front() {
		e.Value.(*ticket).quit()
	}
}

func (w *Window) letIn(now time.Time) {
	for i := range w.lines {
		for line := &w.lines[i]; line.Len() > 0 && w.open.Len() < w.size.places; {
			next := line.Front()
			if w.newestFirst > 0 {
				next = line.Back()
			}
			t := next.Value.(*ticket)
			w.takeFromLine(t)
			w.admit(t, now)
		}
	}
}

func (w *Window) tick() {
	now := time.Now()
	if w.ticks++; w.ticks%periodTicks == 0 {
		w.endPeriod()
	}
	if w.refuseOverdue(&w.hopeEnds, now); w.impatient > 0 {
		w.refuseOverdue(&w.patienceEnds, now)
	}
	for w.maxLine > 0 && w.waiting() > w.maxLine && !w.patienceEnds[0].ticket.patient {
		w.refuse(w.patienceEnds[0].ticket, ErrOverloaded)
	}
	w.lapse(now)
	if w.letIn(now); w.waiting() > 0 {
		w.ticker.Reset(tick)
	} else {
		w.ticker, w.outrunFor, w.floodedFor, w.impatient, w.newestFirst, w.maxLine = nil, 0, 0, 0, 0, 0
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
	if w.floodedFor++; w.outrunFor == 0 || p.ended < w.size.places/floodTurnover {
		w.floodedFor = 0
	}
	flood := w.floodedFor >= floodPeriods && w.waiting() >= floodLine
	if flood || w.outrunFor >= outrunPeriods || w.impatient > 0 && w.outrunFor > 0 {
		w.impatient = outrunPeriods
	}
	if flood || w.maxLine > 0 && w.impatient > 0 {
		w.maxLine = max(served, firstPlaces)
	} else {
		w.maxLine = 0
	}
	if p.refused > p.letIn/margin {
		w.newestFirst = outrunPeriods
	}
}

func (w *Window) refuseOverdue(l *limits, now time.Time) {
	for t := l.overdue(now); t != nil; t = l.overdue(now) {
		w.refuse(t, ErrOverloaded)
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
