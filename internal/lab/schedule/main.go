//go:build linux

// Schedule runs the project's tests so that no test's verdict depends on which others run beside it.
//
// Each test is a process of its own. All of them wait in one queue, longest first, and a test starts
// only when the cores that it needs are free. costs.txt says how long each takes and how many cores it
// uses. The tests that judge real time run last, on a quiet machine. No test is run twice.
//
//	go run ./internal/lab/schedule -suites unit,integration [-run PATTERN] [PACKAGES]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

const costsFile = "internal/lab/schedule/costs.txt"

var (
	suiteNames = flag.String("suites", unit.name, "which of unit, integration and race to run")
	pattern    = flag.String("run", "", "run only the tests whose names match; a slash begins a pattern of subtests, as in go test")
	quick      = flag.Bool("quick", false, "run only the tests that take under two seconds")
	count      = flag.Int("count", 1, "run each test this many times, side by side")
	record     = flag.Bool("record", false, "write what each test has taken to "+costsFile)
	onlyBuild  = flag.Bool("build", false, "only compile, so that a later run begins sooner")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := schedule(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "schedule:", err)
		os.Exit(1)
	}
}

func schedule(ctx context.Context) (err error) {
	top, subtests, _ := strings.Cut(*pattern, "/")
	wanted, err := regexp.Compile(top)
	if err != nil {
		return err
	}
	wantedBelow, err := regexp.Compile(subtests)
	if err != nil {
		return err
	}
	suites, err := suitesNamed(strings.Split(*suiteNames, ","))
	if err != nil {
		return err
	}
	costs, err := readCosts(costsFile)
	if err != nil {
		return fmt.Errorf("%w; run this from the root of the repository", err)
	}
	scratch, err := makeScratch(runtime.NumCPU())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scratch.remove()) }()
	built, err := clustertest.BuildAll()
	if err != nil {
		return err
	}
	tests, err := findTests(ctx, suites, flag.Args(), scratch.binaries)
	if err != nil || *onlyBuild {
		return err
	}
	tests, err = applyRules(tests, rules, suites, len(flag.Args()) == 0)
	if err != nil {
		return err
	}
	tests = slices.DeleteFunc(tests, func(t test) bool {
		name, subtest, _ := strings.Cut(t.name, "/")
		return !wanted.MatchString(name) || subtest != "" && !wantedBelow.MatchString(subtest) || *quick && costs.of(t) != brief
	})
	if len(tests) == 0 {
		return errors.New("no test matches")
	}

	tests = slices.Repeat(tests, *count)
	report := newReport(os.Stdout, tests)
	r := runner{scratch: scratch, subtests: subtests, env: []string{built, chance.ByName}}
	runQueue(ctx, tests, costs, runtime.NumCPU(), func(t test) { report.add(r.run(ctx, t)) })
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	if *record {
		err = costs.update(report.results).write(costsFile)
	}
	return errors.Join(err, report.finish(costs))
}
