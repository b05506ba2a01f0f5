//go:build linux && overload && integration

package main

import (
	"fmt"
	"math"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/note"
)

const (
	// yardstick is the commit of the build that shows how slow a machine is.
	yardstick = "f024a890"
	// Each build runs so many times, whatever the outcomes are.
	runsEach = 8
	// slowestAnywhere holds however slow the machine is.
	slowestAnywhere = 30 * time.Second
)

// These find what committed in a second before the surge, and in the whole run.
var firstPhase, acknowledged = regexp.MustCompile(`\[\d+/s: (\d+)/s`), regexp.MustCompile(`(\d+) acknowledged`)

// How these stores fare depends on the machine, and on chance: one build has had 10 and 19 s at the same moment.
// So it runs several times, beside as many runs of an earlier build, and the two take turns on the cores.
func TestTwelveStoresToACoreKeepThePromises(t *testing.T) {
	o := overload{"", slowCheckpoint, 2, 50, "-writers 4 -stores 24 -ranges 240 -phases 3s=1000,12s=8000,5s=1000"}
	binaries, together := [2]string{clustertest.Binary(t), outside.Earlier(t, yardstick)}, min(max(runtime.NumCPU()/coresEach, 1), 4)
	var outcomes [2][runsEach]outcome
	for first := 0; first < 2*runsEach; first += together {
		var plays []func()
		for i := first; i < min(first+together, 2*runsEach); i++ {
			cmd := o.commands(t, binaries[i%2], coresEach*((i+first/together)%together))(o.args)
			plays = append(plays, func() { outcomes[i%2][i/2] = play(t, cmd) })
		}
		var wave sync.WaitGroup
		for _, play := range plays {
			wave.Go(play)
		}
		wave.Wait()
	}
	o.judgeBeside(t, outcomes[0][:], outcomes[1][:])
}

// A tally has the geometric means of some runs, the greatest age of any, and how many were beyond slowestCheckpoint.
type tally struct {
	age, firstRate, commits float64
	worst                   time.Duration
	beyond                  int
}

func tallyOf(runs []outcome) tally {
	mean := func(of func(outcome) float64) float64 {
		var sum float64
		for _, r := range runs {
			sum += math.Log2(of(r))
		}
		return math.Exp2(sum / float64(len(runs)))
	}
	count := func(pattern *regexp.Regexp) func(outcome) float64 {
		return func(r outcome) float64 {
			if found := pattern.FindStringSubmatch(r.out); found != nil {
				return must(strconv.ParseFloat(found[1], 64))
			}
			return 0
		}
	}
	all := tally{age: mean(func(r outcome) float64 { return max(r.age()-r.stalled, *allowed).Seconds() }), firstRate: mean(count(firstPhase)), commits: mean(count(acknowledged))}
	for _, r := range runs {
		if all.worst = max(all.worst, r.age()-r.stalled); r.age()-r.stalled > slowestCheckpoint {
			all.beyond++
		}
	}
	return all
}

func (all tally) String() string {
	return fmt.Sprintf("an age of %.1f s and %s at worst, %d runs beyond %s, %.0f commits a second at first, and %.0f in all",
		all.age, all.worst, all.beyond, slowestCheckpoint, all.firstRate, all.commits)
}

// judgeBeside holds the usual run to the earlier build's, and each run to twice the worst that is known of this machine.
func (o overload) judgeBeside(t testing.TB, ours, theirs []outcome) {
	if i := slices.IndexFunc(theirs, func(r outcome) bool {
		return r.exitCode != 0 && r.exitCode != exitOnlyLate
	}); i >= 0 {
		t.Error("the earlier build has failed:\n" + theirs[i].out)
		return
	}
	got, earlier := tallyOf(ours), tallyOf(theirs)
	both := fmt.Sprintf("this build has %s; %s has %s", got, yardstick, earlier)
	switch note.Printf(t, "%s", both); {
	case earlier.firstRate == 0 || earlier.commits == 0:
		t.Error("a run of the earlier build has committed nothing, so there is no yardstick: " + both)
	case got.age > 1.6*earlier.age, got.firstRate < 0.8*earlier.firstRate, 3*got.commits < 2*earlier.commits:
		t.Error("the usual run is worse: " + both)
	case earlier.beyond == 0 && got.beyond >= 2, got.beyond >= earlier.beyond+4:
		t.Error("too many runs are beyond the cap: " + both)
	}
	for _, r := range ours {
		o.judge(t, r, min(max(slowestCheckpoint, 2*earlier.worst), slowestAnywhere))
	}
}

func TestOnlyAnEarlierBuildThatIsSlowTooExcusesASlowRun(t *testing.T) {
	t.Setenv("RANGEFEED_KNOWN_BUGS", "")
	runs := func(firstRate, commits int, ages ...int) (all []outcome) {
		for _, age := range ages {
			all = append(all, outcome{exitCode: exitOnlyLate, out: fmt.Sprintf("[1000/s: %d/s, last 5 s %[1]d/s, age 60 ms] "+
				"[500/s: 500/s, last 5 s 500/s, age 60 ms] elections 1, %d acknowledged\nFAIL: the checkpoint was %ds old", firstRate, commits, age)})
		}
		return all
	}
	quick, slow := runs(931, 12000, 3, 4, 4, 4), runs(700, 7000, 6, 10, 12, 19)
	for name, c := range map[string]struct {
		ours, theirs []outcome
		fails        bool
	}{
		"alike on a quick machine":          {runs(910, 10000, 3, 4, 5, 7), quick, false},
		"alike on a slow one":               {runs(650, 6000, 7, 10, 17, 19), slow, false},
		"one run beyond the cap":            {runs(931, 12000, 3, 3, 3, 11), quick, true},
		"always older, within the cap":      {runs(931, 12000, 7, 7, 7, 7), quick, true},
		"always older on a slow machine":    {runs(700, 7000, 19, 19, 19, 19), slow, true},
		"one run beyond any cap":            {runs(700, 7000, 6, 6, 6, 31), slow, true},
		"the first load is not carried":     {runs(700, 12000, 3, 4, 4, 4), quick, true},
		"too few commit in all":             {runs(931, 7000, 3, 4, 4, 4), quick, true},
		"always beyond the cap":             {runs(700, 7000, 11, 11, 11, 11, 11, 11, 11, 11), runs(700, 7000, 7, 7, 7, 7, 7, 7, 7, 7), true},
		"far more often beyond it":          {runs(700, 7000, 11, 11, 11, 11, 11, 11, 11, 11), runs(700, 7000, 7, 7, 7, 7, 7, 7, 7, 11), true},
		"twice beyond it, and never":        {runs(700, 7000, 7, 7, 11, 11), runs(700, 7000, 7, 7, 7, 7), true},
		"the earlier build commits nothing": {quick, append(runs(0, 12000, 4), quick...), true},
		"the earlier build has crashed":     {quick, []outcome{{exitCode: 2, out: "panic"}}, true},
		"one history is wrong":              {append([]outcome{{exitCode: exitWrong, out: quick[0].out}}, quick...), slow, true},
	} {
		v := &verdict{TB: t}
		if (overload{issue: slowCheckpoint, percent: 50}).judgeBeside(v, c.ours, c.theirs); v.failed != c.fails {
			t.Errorf("%s: failed is %t", name, v.failed)
		}
	}
}
