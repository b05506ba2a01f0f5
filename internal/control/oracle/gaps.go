package oracle

import (
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The stores take each gap in the log of decisions as a guard of all keys, so they need no other while the log is off.
// An epoch begins in a gap, unless it goes on with its predecessor's complete batches. See sequence.Bridge.

// Gap returns the latest gap that this node knows of. While no log is kept, it reaches every timestamp that the node has handed out.
func (o *Oracle) Gap() sequence.Gap {
	if t := o.term.Load(); t != nil {
		return t.latestGap()
	}
	o.relay.mu.Lock()
	defer o.relay.mu.Unlock()
	return o.relay.gap
}

func (r *relay) hearGap(gap sequence.Gap) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.gap = r.gap.Later(gap)
}

func (t *term) latestGap() sequence.Gap {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.logging {
		t.gap.End = t.clock.last
	}
	return t.gap
}

// continueLogging has a term that has yet to serve begin with no gap, and returns its floor.
func (t *term) continueLogging() timestamp.TS {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.logging, t.gap = true, sequence.Gap{}
	return t.clock.last
}

// beginLogging ends the gap, unless the oracle has no timestamp to spare. The next complete batch must follow on from after.
func (t *term) beginLogging() (after timestamp.TS, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// A fresh timestamp is above the last complete batch, so capture sees even the briefest gap.
	if after, ok = t.clock.take(1, 1, t.physicalLocked()); ok {
		t.logging, t.gap.End = true, after
	}
	return after, ok
}

// endLogging begins a gap. No batch above fence may be complete until the next beginLogging, not even one that is yet to be synced.
func (t *term) endLogging(fence timestamp.TS) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.logging, t.gap.After = false, fence
}
