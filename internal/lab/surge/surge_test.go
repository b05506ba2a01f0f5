//go:build linux && overload && integration

package main

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/affinity"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/lab/note"
	"github.com/rangefeed/rangefeed/internal/lab/stall"
)

// coresEach is what one overload takes. They run side by side only if each has its own.
const coresEach = 7

// lastPhase finds the rate that was offered at the end, and the rate that then committed.
var lastPhase = regexp.MustCompile(`\[(\d+)/s: \d+/s, last 5 s (\d+)/s, age \d+ ms\] elections`)

const (
	slowCheckpoint   = "An overload can hold the checkpoint for over two seconds"
	crowdOfConsumers = "Thousands of consumers that keep coming can stop a reader of a capture node with one core"
)

// tooOld finds the checkpoint's greatest age, if that was more than is allowed.
var tooOld = regexp.MustCompile(`FAIL: the checkpoint was (\S+) old`)

// slowCheckpoint excuses no more than slowestCheckpoint, which is twice the worst of a usual machine, besides the machine's stalls.
const slowestCheckpoint = 10 * time.Second

// ordinary stands for a load that the stores can carry: 3,000 a second, or 1,100 on cores that carry under 4,500.
// A higher one would be an overload of its own, which never ends. Under a lower one, even a client without our cure recovers.
const ordinary = "ORDINARY"

type overload struct {
	name, issue string
	storeCores  int
	// percent is how much of the last phase's load must commit.
	percent int
	args    string
}

func TestAnOverloadOfRealProcessesKeepsThePromises(t *testing.T) {
	const flood = "-spread -writers 1 -phases 1s=500,10s=500,3s=500"
	const ownClient = "-writers 5 -phases 1s=3000,10s=15000,22s=3000 -carry -kv"
	overloads := []overload{
		{"status checks of nothing", "", 3, 50, flood + " -attack status -conns 32"},
		{"a hot range", slowCheckpoint, 1, 50, "-writers 5 -phases 1s=2000,15s=30000,5s=2000 -hot"},
		{"the largest transactions", "On crowded cores the largest transactions hold the checkpoint too long", 3, 50, flood + " -phases 1s=500,20s=500,1s=500 -attack largest -hogs 9 -allowed 2.96s"},
		{"our own client", slowCheckpoint, 1, 50, ownClient},
		// The mark on the last would also hide a client that never recovers.
		{"our own client recovers", "", 1, 80, "-writers 5 -phases 1s=" + ordinary + ",10s=15000,22s=" + ordinary + " -carry -kv -allowed 1m"},
		{"a stall of every store", "After a stall of every store, TiKV's Go client can be slow to calm", 1, 95, "-writers 5 -phases 1s=3000,8s=3000,20s=3000 -carry -fault stall-all -allowed 1m"},
		// The flood lasts to the end. Without it, the stores carry this load.
		{"a flood of reads", "A flood of reads can have everybody's transactions shed", 1, 90, "-writers 1 -phases 1s=500,8s=500 -attack reads -conns 32 -patience 0 -allowed 1m"},
	}
	waves := slices.Collect(slices.Chunk(overloads, max(runtime.NumCPU()/coresEach, 1)))
	// These are alone and last, so that their calls cannot disturb another row.
	const cheap = "-writers 1 -phases 1s=500,10s=500,3s=500 -conns 32 -attack "
	for _, o := range []overload{
		// The stores share their cores and write all that they can, which leaves little of the two seconds.
		{"unary calls", slowCheckpoint, 2, 50, cheap + "unary"},
		{"calls that are reset", "", 2, 50, cheap + "resets"},
		{"pings of a capture node", "", 2, 50, cheap + "pings -aim capture"},
		{"a crowd of consumers", crowdOfConsumers, 2, 50, "-phases 2s=500,18s=500,2s=500 -attack feeds -aim capture -conns 4000"},
	} {
		waves = append(waves, []overload{o})
	}
	for i, together := range waves {
		t.Run(strconv.Itoa(i), func(t *testing.T) {
			for place, o := range together {
				t.Run(o.name, func(t *testing.T) {
					t.Parallel()
					o.run(t, coresEach*place)
				})
			}
		})
	}
}

// commands returns a way to run a build on the cores that this process may use, from the first on.
func (o overload) commands(t *testing.T, binary string, first int) func(args string) *exec.Cmd {
	allowed := must(affinity.Allowed())
	core := func(n int) int { return allowed[min(first+n, len(allowed)-1)] }
	sets := fmt.Sprintf("%d-%d/%d/%d-%d", core(0), core(o.storeCores-1), core(o.storeCores), core(o.storeCores+1), core(coresEach-1))
	surge := filepath.Join(t.TempDir(), "surge")
	if out, err := exec.Command("go", "build", "-o", surge, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return func(args string) *exec.Cmd {
		return exec.CommandContext(t.Context(), surge, append([]string{"-quiet", "-binary", binary, "-cores", sets}, strings.Fields(args)...)...)
	}
}

func (o overload) run(t *testing.T, first int) {
	if runtime.NumCPU() < coresEach { // The nodes then share their cores with the flood.
		o.issue = cmp.Or(o.issue, slowCheckpoint)
	}
	command := o.commands(t, clustertest.Binary(t), first)
	if strings.Contains(o.args, ordinary) {
		// Through the stock client, so that a fault of ours cannot lower its own bar.
		out, err := command("-writers 5 -phases 2s=5000 -allowed 1m").CombinedOutput()
		rates := lastPhase.FindSubmatch(out)
		if err != nil || rates == nil {
			t.Fatalf("%v\n%s", err, out)
		}
		peak := must(strconv.Atoi(string(rates[2])))
		note.Printf(t, "the stores carry %d a second", peak)
		load := "1100"
		if peak >= 4500 {
			load = "3000"
		}
		o.args = strings.ReplaceAll(o.args, ordinary, load)
	}
	o.judge(t, play(t, command(o.args)), slowestCheckpoint)
}

// An outcome is how one run of the command has ended.
type outcome struct {
	exitCode int
	out      string
	stalled  time.Duration
}

func play(t *testing.T, cmd *exec.Cmd) outcome {
	watch := stall.Start(t)
	out, err := cmd.CombinedOutput()
	if err != nil {
		out = fmt.Appendln(out, err)
	}
	return outcome{cmd.ProcessState.ExitCode(), string(out), watch.Stalled()}
}

// age is the checkpoint's greatest, or zero if that was allowed.
func (r outcome) age() time.Duration {
	if late := tooOld.FindStringSubmatch(r.out); late != nil {
		return must(time.ParseDuration(late[1]))
	}
	return 0
}

// judge lets o's issue excuse a late checkpoint or too few commits, and nothing else.
func (o overload) judge(t testing.TB, r outcome, slowest time.Duration) {
	exitCode, out, rates := r.exitCode, r.out, lastPhase.FindStringSubmatch(r.out)
	switch {
	case exitCode != 0 && exitCode != exitOnlyLate, rates == nil:
		t.Error(out)
	case o.issue == slowCheckpoint && r.age() > slowest+r.stalled:
		t.Error(out)
	case exitCode == exitOnlyLate:
		knownbug.Excuse(t, o.issue, out)
	case 100*must(strconv.Atoi(rates[2])) < o.percent*must(strconv.Atoi(rates[1])):
		knownbug.Excuse(t, o.issue, "the overload has outlasted its cause:\n"+out)
	default:
		note.Printf(t, "%v", out)
	}
}

// A verdict notes a failure in place of failing.
type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Error(...any) { v.failed = true }

func TestAKnownIssueExcusesOnlyTimeAndProgress(t *testing.T) {
	t.Setenv("RANGEFEED_KNOWN_BUGS", "")
	const calm, stuck = "[500/s: 500/s, last 5 s 500/s, age 60 ms] elections", "[500/s: 0/s, last 5 s 0/s, age 60 ms] elections"
	for _, c := range []struct {
		issue    string
		exitCode int
		out      string
		fails    bool
	}{
		{"", 0, calm, false},
		{"", exitOnlyLate, calm, true},
		{"", 0, stuck, true},
		{slowCheckpoint, exitOnlyLate, calm + "FAIL: the checkpoint was 2.5s old", false},
		{slowCheckpoint, exitOnlyLate, calm + "FAIL: the checkpoint was 11s old", true},
		{slowCheckpoint, 0, stuck, false},
		{slowCheckpoint, exitWrong, calm, true},
		{slowCheckpoint, 2, "panic", true},
	} {
		v := &verdict{TB: t}
		if (overload{issue: c.issue, percent: 50}).judge(v, outcome{exitCode: c.exitCode, out: c.out}, slowestCheckpoint); v.failed != c.fails {
			t.Errorf("%+v: failed is %t", c, v.failed)
		}
	}
}
