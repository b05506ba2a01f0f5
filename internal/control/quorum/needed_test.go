package quorum

import (
	"testing"
	"time"
)

func TestANodeIsNeededOnlyWhileAnotherHasLongBeenAway(t *testing.T) {
	t.Parallel()
	const long, short = time.Minute, 100 * time.Millisecond
	for _, c := range []struct {
		what, address string
		b, c          time.Duration // Their silences.
		want          bool
	}{
		{"all answer", "a", short, short, false},
		{"all answer", "b", short, short, false},
		{"the third is away", "a", short, long, true},
		{"the third is away", "b", short, long, true},
		{"the third is away, and the second stalls", "a", time.Second, long, true},
		{"the third is away, and the second stalls", "b", time.Second, long, true},
		{"it is the one that is away", "c", short, long, false},
		{"this node is cut off from both", "a", long, long + short, false},
	} {
		now := time.Now()
		heard := []hearing{{hello: hello{Address: "b"}, at: now.Add(-c.b)}, {hello: hello{Address: "c"}, at: now.Add(-c.c)}}
		if got := needs(c.address, "a", heard, 3); got != c.want {
			t.Errorf("when %s, %s is needed: %t", c.what, c.address, got)
		}
	}
}

// A successor that believed them would leave its timestamps ahead, and each further one would add a second.
func TestHellosThatWereReadLateDoNotSetTheClockBack(t *testing.T) {
	t.Parallel()
	const stall = 10 * clockTolerance
	now := time.Now()
	late := hearing{hello: hello{UnixMicros: now.Add(-stall).UnixMicro()}, at: now, took: stall}
	q := &Quorum{cfg: Config{Clock: time.Now}, heard: map[string]hearing{"b": late, "c": late}}
	if got := q.Now(); got.Before(now.Round(0).Add(-time.Millisecond)) {
		t.Errorf("the time is %s behind", now.Sub(got))
	}
}
