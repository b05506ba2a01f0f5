//go:build linux

package main

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// A failure is shown whole when it happens. The last lines of the run repeat this much of its beginning.
	repeatedBytes = 1500
	// misplaced is by how many seconds a test must outlast its recorded cost to be pointed out.
	misplaced = 60
)

// A report prints each failure at once, and a line for each package when its last test has ended.
type report struct {
	out   io.Writer
	began time.Time

	mu       sync.Mutex
	packages map[[2]string]*tally
	results  []result
}

type tally struct{ all, ended, failed int }

func newReport(out io.Writer, tests []test) *report {
	r := &report{out: out, began: time.Now(), packages: map[[2]string]*tally{}}
	for _, t := range tests {
		key := [2]string{t.suite, t.dir}
		if r.packages[key] == nil {
			r.packages[key] = &tally{}
		}
		r.packages[key].all++
	}
	return r
}

func (r *report) add(res result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.packages[[2]string{res.suite, res.dir}]
	if p.ended++; res.err != nil {
		p.failed++
		fmt.Fprintf(r.out, "=== FAILED after %.0f s: %s: %v\n%s\n", res.seconds, res.key(), res.err, res.output)
	}
	res.output = append([]byte(nil), res.output[:min(len(res.output), repeatedBytes)]...)
	r.results = append(r.results, res)
	if p.ended == p.all {
		verdict := "ok  "
		if p.failed > 0 {
			verdict = "FAIL"
		}
		fmt.Fprintf(r.out, "%s %5.0f s  %-11s %s (%d)\n", verdict, time.Since(r.began).Seconds(), res.suite, res.dir, p.all)
	}
}

// finish returns an error if any test has failed.
func (r *report) finish(recorded costs) error {
	failed, coreSeconds := 0, 0.0
	for _, res := range r.results {
		coreSeconds += res.seconds * res.cores
		if res.seconds > recorded.of(res.test).seconds+misplaced {
			fmt.Fprintf(r.out, "%s took %.0f s, far longer than recorded, so it may have started late. \"make test-costs\" records it.\n", res.key(), res.seconds)
		}
	}
	for _, res := range r.results {
		if res.err != nil {
			failed++
			fmt.Fprintf(r.out, "\n%s\nThat test failed (%v). To run it again: go run ./internal/lab/schedule -suites %s -run '^%s$' %s\n", res.output, res.err, res.suite, res.name, res.dir)
		}
	}
	fmt.Fprintf(r.out, "The tests took %.0f s, and %.0f s of CPU.\n%d passed, %d failed\n", time.Since(r.began).Seconds(), coreSeconds, len(r.results)-failed, failed)
	if failed > 0 {
		return fmt.Errorf("%d of the tests failed", failed)
	}
	return nil
}
