package store

import (
	"testing"
	"time"
)

func TestThePacerSpacesBusyTurnsButNotQuietOrFullOnes(t *testing.T) {
	const turns = 1000
	for name, c := range map[string]struct{ worked, idle, wantRest time.Duration }{
		"quiet": {100 * time.Microsecond, time.Millisecond, 0},
		"busy":  {500 * time.Microsecond, 0, time.Millisecond},
		"full":  {maxWorkCost, 0, 0},
	} {
		p, now := pacer{pacing: pacingFor(maxCores)}, time.Unix(1, 0)
		var rest time.Duration
		for range turns {
			now = now.Add(c.idle + rest + c.worked)
			p.spend(frameCost)
			owed, _ := p.endTurn(now, c.worked)
			rest = max(owed, 0)
		}
		if rest != c.wantRest {
			t.Errorf("a %s loop rests for %v after each turn, and should for %v", name, rest, c.wantRest)
		}
	}
}
