package store

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/store/replica"
)

// ticks tells the host of the time. Waking the process costs far more than a tick does, so a
// host that rests is not woken for ticks. It gets one before whatever ends its rest. Only the loop calls these methods.
type ticks struct {
	tick  func(elapsed time.Duration)
	delay *loopDelay
	// timer goes through the inbox, so that a peer is not blamed for the silence of frames that are waiting there.
	timer *time.Timer

	last, due time.Time
	resting   bool
}

func (s *store) newTicks() *ticks {
	t := &ticks{last: time.Now(), due: time.Now(), delay: &s.loopDelay, tick: func(elapsed time.Duration) {
		s.host.Tick(elapsed)
		s.link.SetDelay(s.id, s.host.Delay())
	}}
	t.timer = time.AfterFunc(replica.TickInterval, func() { s.do(t.tickIfDue) })
	return t
}

func (t *ticks) tickIfDue() {
	if elapsed := time.Since(t.last); elapsed >= replica.TickInterval {
		t.last = t.last.Add(elapsed)
		t.delay.observe(t.last.Sub(t.due), elapsed)
		t.tick(elapsed)
	}
}

func (t *ticks) beginTurn() {
	if t.resting {
		t.tickIfDue()
	}
}

// endTurn takes what [replica.Host.Rest] has returned.
func (t *ticks) endTurn(rest time.Duration) {
	t.resting = rest > 0
	if due := t.last.Add(replica.TickInterval + rest); !due.Equal(t.due) {
		t.due = due
		t.timer.Reset(time.Until(due))
	}
}
