package placement

import (
	"testing"
	"time"
)

func TestTheOracleMovesOnlyToAMuchBetterFooting(t *testing.T) {
	const ms, calm, strained = time.Millisecond, 0.3, 0.95
	for name, c := range map[string]struct {
		oracle, peer Footing
		busy         float64
		moves        bool
	}{
		"all is well":                       {Footing{4 * ms, 6.8}, Footing{2 * ms, 7.5}, calm, false},
		"only its link is slow":             {Footing{300 * ms, 7}, Footing{2 * ms, 7}, 0, true},
		"all are far apart":                 {Footing{80 * ms, 7}, Footing{60 * ms, 7}, calm, false},
		"it is further, but near enough":    {Footing{20 * ms, 7}, Footing{ms, 7}, calm, false},
		"only its machine is starved":       {Footing{9 * ms, 1.3}, Footing{2 * ms, 7.5}, strained, true},
		"all machines are starved":          {Footing{90 * ms, 1.3}, Footing{9 * ms, 0.4}, strained, false},
		"its small machine keeps up":        {Footing{2 * ms, 2}, Footing{2 * ms, 30}, calm, false},
		"the roomier peer is remote":        {Footing{9 * ms, 1.3}, Footing{300 * ms, 7.5}, strained, false},
		"the peer is of an earlier release": {Footing{300 * ms, 1.3}, Footing{}, calm, false},
		"its own cores are not known":       {Footing{2 * ms, 0}, Footing{2 * ms, 7.5}, strained, false},
	} {
		if got := c.peer.Betters(c.oracle, c.busy); got != c.moves {
			t.Errorf("%s: it moves: %t", name, got)
		}
	}
}
