package oracle

import (
	"context"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A change of oracle leaves every open sequenced commit in doubt, and those then ask control where their other parts
// are. On a busy control that brings about the next change. So while one node is away, and no successor could do without
// the holder anyway, nobody takes a stall for a failure. journal/collapses.md has the runs.

const (
	// neededPatience is how long the others wait for a holder that is needed, and that one for their answers.
	neededPatience = 3 * time.Second
	// maxRaiseTime is how long such a holder tries to write one mark, while its rounds are confirmed. Commits go on
	// meanwhile for up to maxLag, and then wait. It cannot wait for ever, since its peers may hear each other after all.
	maxRaiseTime = 4 * raiseTimeout
)

// awaitsHolder reports whether a silent holder's silence says nothing yet. One that is needed must first
// show that it runs, and has nevertheless begun no round. A claim could not be written any sooner.
func (o *Oracle) awaitsHolder(holder string) bool {
	q, silence := o.cfg.Quorum, o.silence()
	return silence < neededPatience && q.Needs(holder) && !q.HeardSince(holder, time.Now().Add(takeoverAfter-silence))
}

// doubtsOfficeLocked reports whether rounds have gone unconfirmed for so long that there may be a successor.
func (t *term) doubtsOfficeLocked() bool {
	unconfirmed := time.Since(t.confirmedAt)
	return unconfirmed > takeoverAfter/2 && (unconfirmed > neededPatience || !t.oracle.needed())
}

func (o *Oracle) needed() bool { return o.cfg.Quorum.Needs(o.cfg.Address) }

func (t *term) lastConfirmed() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.confirmed
}

// watchWrite deposes the holder unless ctx ends in time. A deadline would not do: etcd ignores it while it waits for its database.
func (o *Oracle) watchWrite(ctx context.Context, t *term) {
	for w := (slowWrite{round: t.lastConfirmed()}); sleep.For(ctx, raiseInterval); {
		if w.hopeless(t.lastConfirmed(), o.needed()) {
			t.depose(errCannotRaise)
			return
		}
	}
}

// A slowWrite decides when to give up on the write of a mark. It counts looks and not time,
// so a holder that has itself stalled lets the write go on. It is a pure core.
type slowWrite struct {
	waited, unconfirmed time.Duration
	round               uint64
}

// hopeless must be called in each raiseInterval, with the latest round that has been confirmed.
func (w *slowWrite) hopeless(round uint64, needed bool) bool {
	if w.waited, w.unconfirmed = w.waited+raiseInterval, w.unconfirmed+raiseInterval; round > w.round {
		w.round, w.unconfirmed = round, 0
	}
	return w.waited >= maxRaiseTime || w.waited >= raiseTimeout && (!needed || w.unconfirmed >= neededPatience)
}
