package replica

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A guardLine is a session that keeps the guards which its store asks for.
type guardLine struct{ guards []sequence.Guard }

func (l *guardLine) Send(m *sequence.Up) { l.guards = append(l.guards, m.Guards...) }
func (l *guardLine) Close()              {}

// beginLog ends every store's gap, and lets that grow too old to serve as a guard.
func (c *rig) beginLog() {
	gap := sequence.Gap{End: c.now()}
	for _, n := range c.running() {
		n.host.watermarks.gap = func() sequence.Gap { return gap }
	}
	c.run(2 * sequence.MaxGuardLife)
}

func TestAPrewriteWaitsUntilItsGuardIsStampedOrTheLogStops(t *testing.T) {
	for name, release := range map[string]func(*rig, *node, *guardLine){
		"stamped": func(c *rig, n *node, l *guardLine) {
			n.host.Sequenced(l, &sequence.Down{Guards: []timestamp.TS{c.now()}})
			c.settle() // No tick or fence is needed.
		},
		"the log stops": func(c *rig, n *node, _ *guardLine) {
			n.host.watermarks.gap = nil
			c.run(2 * TickInterval)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRig(t, 3)
			c.split("m")
			c.beginLog()
			n, l := c.leader("a"), &guardLine{}
			n.host.OpenSession(l)
			n.submit(c.client().prewrite("a"))
			if c.run(40 * time.Millisecond); n.locks() != 0 || len(l.guards) != 1 || string(l.guards[0].Span.End) != "m" {
				t.Fatalf("the store has %d locks, and has asked for %+v", n.locks(), l.guards)
			}
			if release(c, n, l); n.locks() != 1 {
				t.Error("the prewrite still waits")
			}
		})
	}
}
