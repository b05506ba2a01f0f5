package check

import (
	"testing"
	"time"

	h "github.com/rangefeed/rangefeed/internal/lab/history"
)

const pulseTime = 50 * time.Millisecond

// A pace is how the control client fares during a phase.
type pace struct {
	pulses  int
	takes   time.Duration
	behind  int // By how many pulses the checkpoint comes to trail.
	fails   bool
	starved time.Duration // In each pulse.
}

var calmMachine = pace{pulses: 100, takes: pulseTime, behind: 1}

func heldFor(d time.Duration) pace {
	return pace{pulses: 100, takes: pulseTime, behind: int(d/pulseTime) + 1}
}

// withTrial gives a history the three phases, in place of any that it had.
func withTrial(baseline, siege, aftermath pace) func(*h.History) {
	return func(x *h.History) {
		x.Pulses, x.Phases = nil, nil
		now, ts, checkpoint := time.Second, h.TS(1000), h.TS(0)
		add := func(kind h.PhaseKind, p pace) {
			began := now
			for range p.pulses {
				ts++
				checkpoint = max(checkpoint, ts-h.TS(p.behind))
				x.Pulses = append(x.Pulses, h.Pulse{Interval: when(now, now+p.takes), TS: ts, Committed: !p.fails, Starved: p.starved, Checkpoint: checkpoint})
				now += p.takes
			}
			x.Phases = append(x.Phases, h.Phase{Interval: when(began, now), Kind: kind})
		}
		add(h.Baseline, baseline)
		add(h.Siege, siege)
		add(h.Aftermath, aftermath)
	}
}

// withStall has the control client give up on so many pulses of a calm siege, after a second
// each. The checkpoint stands meanwhile. Of each second, the client's machine took starved.
func withStall(pulses int, starved time.Duration) func(*h.History) {
	return func(x *h.History) {
		withTrial(calmMachine, calmMachine, calmMachine)(x)
		const first = 150
		var late time.Duration
		for i := first; i < len(x.Pulses); i++ {
			p := &x.Pulses[i]
			p.Call += late
			if i < first+pulses {
				late += time.Second - pulseTime
				p.Committed, p.Starved, p.Checkpoint = false, starved, x.Pulses[first-1].Checkpoint
			}
			p.Return += late
		}
		x.Phases[1].Return += late
		x.Phases[2].Interval = when(x.Phases[1].Return, x.Pulses[len(x.Pulses)-1].Return)
	}
}

// withStrain has the machine take one part in so many of the siege from the nodes.
func withStrain(x *h.History, share time.Duration) {
	for at := x.Phases[1].Call; at < x.Phases[1].Return; at += time.Second {
		x.Strains = append(x.Strains, h.Strain{Interval: when(at, at+time.Second), Lost: time.Second / share})
	}
}

func TestChecksOfTimeAllowFor(t *testing.T) {
	slow := pace{pulses: 100, takes: 600 * time.Millisecond, behind: 6, starved: 300 * time.Millisecond}
	for what, change := range map[string]func(*h.History){
		"a machine that is slow throughout":   withTrial(slow, slow, slow),
		"a stall of a second":                 withStall(1, 0),
		"a machine too busy to commit at all": withStall(5, 800*time.Millisecond),
		"a hold of just two seconds":          withTrial(calmMachine, heldFor(2*time.Second), calmMachine),
		"a machine that stands still for a minute": func(x *h.History) {
			withTrial(calmMachine, heldFor(time.Second), calmMachine)(x)
			const stall = 150
			for i := stall; i < len(x.Pulses); i++ {
				x.Pulses[i].Call += time.Minute
				x.Pulses[i].Return += time.Minute
			}
			x.Pulses[stall].Starved = time.Minute
			x.Phases[1].Return += time.Minute
			x.Phases[2].Interval = when(x.Phases[1].Return, x.Pulses[len(x.Pulses)-1].Return)
		},
		"nodes that wait for a core half of the time": func(x *h.History) {
			withTrial(calmMachine, pace{pulses: 100, takes: 300 * time.Millisecond, behind: 13}, calmMachine)(x)
			withStrain(x, 2)
		},
		"a second for each 100 MB": func(x *h.History) {
			withTrial(calmMachine, heldFor(3*time.Second), calmMachine)(x)
			x.Phases[1].LockedBytes = 100e6
		},
	} {
		t.Run(what, func(t *testing.T) {
			hist := good()
			change(hist)
			if err := Run(Options{}, hist).Err(); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestOnlyAShortHoldIsPutDownToTheLargestTransactions(t *testing.T) {
	for _, c := range []struct {
		held             time.Duration
		largest, excused bool
	}{{3 * time.Second, true, true}, {3 * time.Second, false, false}, {4500 * time.Millisecond, true, false}} {
		x := good()
		withTrial(calmMachine, heldFor(c.held), calmMachine)(x)
		x.Phases[1].Largest = c.largest
		for _, r := range Run(Options{}, x).Results {
			if r.Name == "no-writer-holds" && (r.Violations == 0 || (r.ByLargest == r.Violations) != c.excused) {
				t.Errorf("%+v: %d of %d violations are put down to them", c, r.ByLargest, r.Violations)
			}
		}
	}
}
