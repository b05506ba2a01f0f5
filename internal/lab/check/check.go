// Package check judges recorded histories against the promises, each by name.
//
// It first works out what was committed from the writers' records alone, and then
// holds every feed, read and audit to that. It shares no code with the product,
// does no I/O, and gives the same report for the same histories, so a seeded
// simulation can call it as well as a run of real processes.
//
// The histories must hold every transaction that wrote the keys that they read.
package check

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/lab/history"
)

// maxExamples bounds the violations that one checker spells out.
const maxExamples = 5

// checkers lists those of the numbered promises in order, and then the others.
var checkers = []struct {
	promise int
	name    string
	run     func(*world, *Result)
}{
	{1, "complete", complete},
	{2, "nothing-else", nothingElse},
	{3, "duplicates-identical", duplicatesIdentical},
	{4, "ordered", ordered},
	{5, "checkpoint-complete", checkpointComplete},
	{6, "checkpoint-final", checkpointFinal},
	{7, "checkpoints-increase", checkpointsIncrease},
	{8, "resume-exact", resumeExact},
	{9, "refusal-never-gaps", refusalNeverGaps},
	{10, "recovers", recovers},
	{11, "timestamps-real-time", timestampsRealTime},
	{12, "no-node-stops", noNodeStops},
	{12, "closed-stays-closed", closedStaysClosed},
	{12, "no-writer-holds", noWriterHolds},
	{13, "one-history", oneHistory},

	{0, "protocol", protocol},
	{0, "digests", digests},
	{0, "filters", filters},
	{0, "snapshots", snapshots},
	{0, "before-values", beforeValues},
	{0, "audits", audits},
	{0, "captures-agree", capturesAgree},
	{0, "replay-equals-store", replayEqualsStore},
	{0, "no-commit-lost", noCommitLost},
	{0, "snapshot-isolation", snapshotIsolation},
	{0, "living-spared", livingSpared},
	{0, "bank-total", bankTotal},
	{0, "oracle-linearizable", oracleLinearizable},
	{0, "keys-linearizable", keysLinearizable},
	{0, "strays-contained", straysContained},
	{0, "future-refused", futureRefused},
	{0, "returns-to-calm", returnsToCalm},
}

// Options tune a check. The zero value is ready to use.
type Options struct {
	// SearchTimeout bounds each search for a linearization. Zero is no bound,
	// which keeps the report independent of the machine's speed.
	SearchTimeout time.Duration
	// Workers is how many checkers may run at once. Zero means one.
	Workers int
}

// A Result is one checker's verdict.
type Result struct {
	Name       string   `json:"name"`
	Promise    int      `json:"promise,omitzero"` // Its number, or zero for another check.
	Checked    int      `json:"checked"`          // Zero means that the run proved nothing here.
	Violations int      `json:"violations"`
	Timeouts   int      `json:"timeouts"` // Searches given up: neither passes nor violations.
	Examples   []string `json:"examples,omitzero"`
	Note       string   `json:"note,omitzero"` // What a check of time measured.
	// ByLargest is how many of the violations are a checkpoint that the largest transactions have held, for at most twice as long as allowed.
	ByLargest int `json:"-"`
}

// expect counts one check, and reports whether it held. The caller explains a
// failure with explain, so that a passing check formats nothing.
func (r *Result) expect(ok bool) bool {
	r.Checked++
	if !ok {
		r.Violations++
	}
	return ok
}

func (r *Result) explain(format string, args ...any) {
	if len(r.Examples) < maxExamples {
		r.Examples = append(r.Examples, fmt.Sprintf(format, args...))
	}
}

// A Report holds every checker's verdict, and says how much there was to judge.
type Report struct {
	Committed   int      `json:"committed"`
	Aborted     int      `json:"aborted"`
	Unknown     int      `json:"unknown"`   // Of those two, how many the client never learned.
	Unsettled   int      `json:"unsettled"` // Of those, how many the store was not asked about.
	Connections int      `json:"connections"`
	Refusals    int      `json:"refusals"`
	Results     []Result `json:"results"`
}

// Run checks the histories of one run, one for each process that took part.
func Run(opts Options, histories ...*history.History) Report {
	var report Report
	w := newWorld(opts, histories, &report)
	report.Results = make([]Result, len(checkers))
	var workers errgroup.Group
	workers.SetLimit(max(opts.Workers, 1))
	for i, c := range checkers {
		workers.Go(func() error { // The world is only read from here on.
			result := Result{Name: c.name, Promise: c.promise}
			c.run(w, &result)
			report.Results[i] = result
			return nil
		})
	}
	_ = workers.Wait() // None fails.
	return report
}

// Err describes the violations, or is nil if there are none.
func (r Report) Err() error {
	var errs []error
	for _, res := range r.Results {
		if res.Violations > 0 {
			errs = append(errs, fmt.Errorf("%s is broken %d times, first: %s", res.Name, res.Violations, res.Examples[0]))
		}
	}
	return errors.Join(errs...)
}

// String lays the report out for a terminal.
func (r Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d transactions committed and %d aborted; %d had an unknown outcome (%d left unsettled)\n",
		r.Committed, r.Aborted, r.Unknown, r.Unsettled)
	fmt.Fprintf(&b, "%d feed connections, %d refused as too old\n\n", r.Connections, r.Refusals)
	for _, res := range r.Results {
		number, verdict := "", "ok"
		if res.Promise > 0 {
			number = fmt.Sprint(res.Promise)
		}
		switch {
		case res.Violations > 0:
			verdict = fmt.Sprintf("BROKEN %d times", res.Violations)
		case res.Timeouts > 0:
			verdict = fmt.Sprintf("UNDECIDED: %d searches timed out", res.Timeouts)
		case res.Checked == 0:
			verdict = "not exercised"
		}
		if res.Note != "" {
			verdict += ": " + res.Note
		}
		fmt.Fprintf(&b, "%2s %-21s %9d checks  %s\n", number, res.Name, res.Checked, verdict)
		for _, example := range res.Examples {
			fmt.Fprintf(&b, "     %s\n", example)
		}
	}
	return b.String()
}
