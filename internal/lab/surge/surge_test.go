//go:build linux && overload

package main

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// coresEach is what one overload takes. They run side by side only if each has its own.
const coresEach = 7

// lastPhase finds the rate that was offered at the end, and the rate that then committed.
var lastPhase = regexp.MustCompile(`\[(\d+)/s: \d+/s, last 5 s (\d+)/s, age \d+ ms\] elections`)

func TestAnOverloadOfRealProcessesKeepsThePromises(t *testing.T) {
	const slowCheckpoint = "An overload can hold the checkpoint for over two seconds"
	const flood = "-spread -writers 1 -phases 1s=500,10s=500,3s=500"
	overloads := []struct {
		name, issue string
		storeCores  int
		args        string
	}{
		{"status checks of nothing", "", 3, flood + " -attack status -conns 32"},
		{"a hot range", slowCheckpoint, 1, "-writers 5 -phases 1s=2000,15s=30000,5s=2000 -hot"},
		{"our own client", slowCheckpoint, 1, "-writers 5 -phases 1s=3000,10s=15000,22s=3000 -carry -kv"},
		{"the largest transactions", "On crowded cores the largest transactions hold the checkpoint too long", 3, flood + " -phases 1s=500,20s=500,1s=500 -attack largest -hogs 9 -allowed 2.96s"},
		{"twelve stores to a core", slowCheckpoint, 2, "-writers 4 -stores 24 -ranges 240 -phases 3s=1000,12s=8000,5s=1000"},
	}
	for i, o := range overloads {
		t.Run(o.name, func(t *testing.T) {
			first := 0
			if runtime.NumCPU() >= coresEach*(i+1) { // The rest run first, one at a time.
				t.Parallel()
				first = coresEach * i
			}
			if runtime.NumCPU() < coresEach { // The nodes then share their cores with the flood.
				o.issue = cmp.Or(o.issue, slowCheckpoint)
			}
			if o.issue != "" && knownbug.Expected(t, o.issue) {
				return
			}
			core := func(n int) int { return min(first+n, runtime.NumCPU()-1) }
			cores := fmt.Sprintf("%d-%d/%d/%d-%d", core(0), core(o.storeCores-1), core(o.storeCores), core(o.storeCores+1), core(coresEach-1))
			surge := filepath.Join(t.TempDir(), "surge")
			if out, err := exec.Command("go", "build", "-o", surge, ".").CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			args := append([]string{"-quiet", "-binary", clustertest.Binary(t), "-cores", cores}, strings.Fields(o.args)...)
			out, err := exec.CommandContext(t.Context(), surge, args...).CombinedOutput()
			rates := lastPhase.FindStringSubmatch(string(out))
			if err != nil || rates == nil {
				t.Fatalf("%v\n%s", err, out)
			}
			if offered, committed := must(strconv.Atoi(rates[1])), must(strconv.Atoi(rates[2])); committed < offered/2 {
				t.Errorf("the overload has outlasted its cause:\n%s", out)
			}
		})
	}
}
