package push

import (
	"bytes"
	"slices"
	"time"
)

// A change of oracle sends every store to control at once, each for thousands of keys. If they asked for more than control
// can answer in good time, they would give up and ask again, and control would do nothing but read requests for ever.
// So a store has one look-up under way, waits for its answer, and sizes the next by how long that took.

const (
	// All stores together begin one look-up in each locateGap at the most.
	locateGap = 125 * time.Microsecond
	// The stores share firstKeys at first. A look-up that is slower than slowLookUp halves a store's number of keys.
	// A quick one that was full raises it, by up to maxGrowth times. Control answers no more than maxKeys at once.
	firstKeys, minKeys, maxKeys = 100_000, 32, 4096
	slowLookUp, maxGrowth       = 250 * time.Millisecond, 4
	// The number begins afresh after a pause of forgetSizeAfter.
	forgetSizeAfter = 5 * time.Second
)

// lookUps is a Pusher's questions to control.
type lookUps struct {
	// locating has the entries whose primaries control is being asked about, and unrouted the next.
	locating, unrouted            []*entry
	askedAt, answeredAt, locateAt time.Duration
	keysAtOnce                    int
}

// locate asks for the routes that are wanted, unless control is already being asked or has only just been.
func (p *Pusher) locate(work *Work) {
	if len(p.locating) > 0 || p.now+usualTick <= p.locateAt { // The clock moves only by ticks.
		return
	}
	if len(p.unrouted) == 0 {
		return
	}
	if p.keysAtOnce == 0 || p.now-p.answeredAt > forgetSizeAfter {
		p.keysAtOnce = min(max(firstKeys/max(p.stores, 1), minKeys), maxKeys)
	}
	sought := map[string]bool{} // A question is repeated while it waits.
	for len(p.unrouted) > 0 && len(sought) < p.keysAtOnce {
		e := p.unrouted[0]
		e.unrouted, p.unrouted[0], p.unrouted = false, nil, p.unrouted[1:]
		if p.route(e) { // The last answer has had its range too.
			continue
		}
		if p.locating = append(p.locating, e); !sought[e.holder.Primary] {
			sought[e.holder.Primary], work.Locate = true, append(work.Locate, []byte(e.holder.Primary))
		}
	}
	slices.SortFunc(work.Locate, bytes.Compare)
	if len(work.Locate) > 0 {
		p.askedAt, p.locateAt = p.now, p.now+time.Duration(p.stores)*locateGap
	}
}

// resize follows the end of a look-up.
func (l *lookUps) resize(now time.Duration) {
	switch took := now - l.askedAt; {
	case took > slowLookUp:
		l.keysAtOnce = max(l.keysAtOnce/2, minKeys)
	case len(l.locating) >= l.keysAtOnce:
		l.keysAtOnce = min(l.keysAtOnce*int(slowLookUp/max(took, slowLookUp/maxGrowth)), maxKeys)
	}
	l.answeredAt = now
}
