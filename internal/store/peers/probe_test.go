package peers

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/clock"
)

func TestAStoreWithoutFencesProbesSlowPeersLessOften(t *testing.T) {
	const ms = time.Millisecond
	for echo, want := range map[time.Duration]int{ms: 60, 100 * ms: 20, time.Minute: 4} {
		s, probes := NewSet(Config{Store: 1, Clock: &clock.Clock{}}), 0
		p := s.Get(2)
		for p.Active, s.usualEcho = true, echo; s.clock.Now < 6*time.Second; s.clock.Now += clock.TickInterval {
			if s.probeIfDue(); p.out.urgent {
				p.out.urgent, probes = false, probes+1
			}
		}
		if probes != want || 2*s.probeInterval() > s.patience(p) {
			t.Errorf("with echoes of %s, %d probes in 6 s, want %d, and a patience of %s, which must hold two", echo, probes, want, s.patience(p))
		}
	}
}
